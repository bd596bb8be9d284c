package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

func TestTheListsOfAnAnnouncedImportAreInMemoryAtItsCommit(t *testing.T) {
	for name, c := range map[string]struct {
		// before follows the staging, and between follows the announcement.
		before, between func(*Store)
		isInMemory      bool
	}{
		"plain":     {isInMemory: true},
		"abandoned": {between: func(*Store) { time.Sleep(2 * time.Minute) }},
		"no room":   {before: func(s *Store) { s.listBytes = int(s.residentBytes.Load()) }},
		"replanned": {isInMemory: true, between: func(s *Store) {
			applyOne(s, change.Body{Kind: change.Schema, Text: "definition added {}\n" + groupsSchema})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := openStore(t, vfs.NewMem())
				must.Do(s.Reset(change.Checkpoint{Revision: 2, Time: 1, Cluster: *testCluster, SchemaRevision: 2, SchemaText: groupsSchema}))
				s.Hold(allSlots, ident.SlotSet{})
				importTuples(t, s, numbered("doc:%d#viewer@user:ana", 0, 100))
				must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
				must.Do(s.balance(t.Context(), needed))
				isInMemory := func() bool {
					v := s.Layers()
					_, _, ok := v.Get(list.RefOf(list.Resource, v.plan.Type("doc"), testCluster.Of(tuple.Object{Type: "doc", ID: "7"})), s.Applied(), new(Scratch))
					return ok
				}

				parts := []ImportID{{100}}
				must.Do(stage(t, s, Partition{ID: parts[0], Slots: allSlots, Expires: 1 << 40}, numbered("doc:%d#viewer@user:bob", 0, 100)))
				if c.before != nil {
					c.before(s)
				}
				usedBytes := s.ResidentBytes()
				must.Do(s.LoadAhead(t.Context(), parts, time.Minute))
				if isCounted := s.ResidentBytes() > usedBytes; isCounted != (c.before == nil) {
					t.Errorf("the lists took %d bytes, and take %d", usedBytes, s.ResidentBytes())
				}
				if must.Do(s.balance(t.Context(), needed)); !isInMemory() {
					t.Error("a list that checks need has left memory")
				}
				if c.between != nil {
					c.between(s)
				}
				applyOne(s, change.Body{Kind: change.Import, Data: Load{Parts: parts}.RecordData()})
				time.Sleep(2 * time.Minute)
				if isInMemory() != c.isInMemory || s.ahead.sizeBytes.Load() != 0 {
					t.Errorf("the list is in memory: %v, and %d bytes are set aside", isInMemory(), s.ahead.sizeBytes.Load())
				}
			})
		})
	}
}
