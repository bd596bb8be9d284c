package write

import (
	"context"
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

const viewersOnly = "definition user {}\ndefinition doc {\n relation viewer: user\n}"

// countedReplays is a node that counts its passes over the log.
type countedReplays struct {
	*node
	passes int
}

func (c *countedReplays) Follow(ctx context.Context, after tuple.Revision, apply func([]change.Record) error) error {
	c.passes++
	return c.node.Follow(ctx, after, apply)
}

func TestAChangeReadsTheLogOnceForAllOfItsFilters(t *testing.T) {
	w := newWorld(t, viewersOnly, "doc:a#viewer@user:u1", "doc:a#viewer@user:u2")
	n, c := &countedReplays{node: w.node()}, new(Change)
	for i := range 100 {
		c.Clears = append(c.Clears, tuple.Filter{SubjectType: "user", SubjectID: fmt.Sprint("u", i)})
	}
	w.write("doc:b#viewer@user:u99", "-doc:a#viewer@user:u2", "doc:b#viewer@user:other")
	if _, err := New(n, n).Change(t.Context(), c); err != nil || n.passes != 1 {
		t.Errorf("the change read the log %d times (%v)", n.passes, err)
	}
	if left := w.matching(w.latest(), tuple.Filter{ResourceType: "doc"}); len(left) != 1 || left[0].Subject.ID != "other" {
		t.Errorf("it left %v", left)
	}
}

// crowded is a node on which every filter has one match more than may be deleted.
type crowded struct{ *node }

func (crowded) Scan(context.Context, *replica.Snapshot, tuple.Filter, replica.Cursor, int) ([]tuple.Tuple, replica.Cursor, error) {
	rows, row := make([]tuple.Tuple, MaxDeleteCount+1), tuple.MustParse("doc:a#viewer@user:0")
	for i := range rows {
		row.Subject.ID = fmt.Sprint(i)
		rows[i] = row
	}
	return rows, "", nil
}

func TestAChangeCountsOnlyTheRowsThatItRemoves(t *testing.T) {
	for subject, fits := range map[string]bool{"7": true, "new": false} {
		n := crowded{newWorld(t, viewersOnly).node()}
		c := &Change{Request: request("doc:a#viewer@user:" + subject), Clears: []tuple.Filter{{ResourceType: "doc"}, {SubjectType: "user"}}}
		if _, err := New(n, n).Change(t.Context(), c); fits != (err == nil) {
			t.Errorf("keeping only user:%s gave %v", subject, err)
		}
	}
}
