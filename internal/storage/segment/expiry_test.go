package segment

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

func TestLiveSharesFollowTheTime(t *testing.T) {
	// Each document has two rows, which expire at its number and at half of that. One in four has a third, which lasts.
	const docs = 20_000
	var m model
	for doc := 2; doc < docs; doc++ {
		ends := []int{doc, doc / 2}
		if doc%4 == 0 {
			ends = append(ends, 0)
		}
		for user, end := range ends {
			r := tuple.MustParse(fmt.Sprintf("doc:%d#rel0@user:%d", doc, user))
			r.Expires = tuple.Time(end)
			position := row.AppendPosition(nil, row.ByResource, testLayout.Cluster.Of(r.Resource), &r.Key)
			m = append(m, modelRow{position, row.AppendValue(nil, row.ByResource, &r), 1, r})
		}
	}
	slices.SortFunc(m, func(a, b modelRow) int { return bytes.Compare(a.position, b.position) })
	table := must.Get(open(m.encode(testLayout))).Tables[0]
	for now, want := range map[tuple.Time][2]float64{0: {1, 1}, docs / 2: {5.0 / 8, 3.0 / 9}, docs: {1.0 / 4, 1.0 / 9}} {
		if lists, entries := table.LiveShares(now); math.Abs(lists-want[0]) > 0.06 || math.Abs(entries-want[1]) > 0.06 {
			t.Errorf("at %d, %.2f of the lists and %.2f of the entries are live, want %.2f", now, lists, entries, want)
		}
	}
}
