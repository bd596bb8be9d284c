package store

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/storage/segment"
)

func TestDeletedRowsAreFreedOnADiskThatAnotherProgramHasFilled(t *testing.T) {
	knownbug.Expect(t, "full-node-never-sweeps", "cannot be merged away", func(t *testing.T) {
		s := groupsStore(t)
		cramped := &crampedFS{countingFS: s.fs.(*countingFS)}
		s.fs = cramped
		writeRange(s, viewer, 0, 1000, false)
		writeRange(s, viewer, 1, 1000, true)
		cramped.freeBytes.Store(50 << 20)
		must.Do(s.CollectGarbage(t.Context(), s.Applied()))
		if err := s.merger.mergeBase(t.Context(), allSlots, func() {}); err != nil {
			t.Errorf("the deleted rows cannot be merged away: %v", err)
		}
	})
}

func TestAListIsNotBuiltFromRowsForEachReadAfterItsKindHasMoved(t *testing.T) {
	knownbug.Expect(t, "imported-list-sorted-for-each-read", "must build the list from its rows", func(t *testing.T) {
		const text = "definition user {}\ndefinition folder { relation viewer: user }\ndefinition doc { relation parent: folder\n%s }"
		s := groupsStore(t)
		applyOne(s, change.Body{Kind: change.Schema, Text: fmt.Sprintf(text, "")})
		importTuples(t, s, numbered("doc:plan#parent@folder:%d", 0, 100))
		applyOne(s, change.Body{Kind: change.Schema, Text: fmt.Sprintf(text, "permission view = parent->viewer")})
		must.Do(s.balance(t.Context(), overdue))
		if _, _, ok, err := s.Read(s.Layers(), refOf(s, "doc", "plan"), s.Applied(), new(segment.ListReader)); !ok && err == nil {
			t.Error("until the next merge, each read must build the list from its rows")
		}
	})
}
