package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

func TestAScanHoldsFewOfAnObjectsUnmergedRows(t *testing.T) {
	const rows, contextBytes = 3000, 3000
	s := must.Get(Open(Config{FS: vfs.NewMem(), Dir: "data", DeltaBytes: 1 << 30}))
	defer s.Close()
	ana := tuple.Filter{SubjectType: "user", SubjectID: "ana"}
	slot, _ := ScanSlot(testCluster, ana)
	slots := slotRange(int(slot), 1)
	s.Hold(slots, slotRange(0, 0))
	applyOne(s, change.Body{Kind: change.Genesis, Cluster: testCluster})
	write := change.Body{Kind: change.Write}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(rows) {
		grant := tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:ana", i))
		grant.Caveat, grant.Context = "office", strings.Repeat("x", contextBytes)
		write.Updates = append(write.Updates, tuple.Update{Tuple: grant})
	}
	applyOne(s, write)
	for _, where := range []string{"memory", "a file", "a file, beside other long reads"} {
		seen, allowedPerRow := 0, 4*contextBytes
		if strings.HasSuffix(where, "reads") {
			if allowedPerRow = 0; !s.gatherRoom.TryAcquire(sharedGatherBytes) {
				t.Fatal("the scans that have ended still hold memory")
			}
		}
		must.Do(s.examine(t.Context(), ana, selection{at: 2, slots: &slots}, nil, func(c *cursor, _ *row.Edge) bool {
			if seen++; c.all[0].heldBytes() > 256<<10+seen*allowedPerRow {
				t.Errorf("with the rows in %s, a scan holds %d bytes at row %d", where, c.all[0].heldBytes(), seen)
			}
			return !t.Failed()
		}))
		if seen != rows {
			t.Fatalf("with the rows in %s, a scan found %d", where, seen)
		}
		must.Get(s.Sync())
	}
}

func TestReadsThatGatherAFewRowsAtATimeEqualTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(t, seed, nil)
		for range 150 {
			w.store.firstGatherBytes = pick(w.random, 1, 100, 300)
			w.write()
			w.step()
		}
	}
}
