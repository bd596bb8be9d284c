package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

func importTuples(t *testing.T, s *Store, tuples []tuple.Tuple) tuple.Revision {
	id := ImportID{byte(s.Applied())}
	must.Do(stage(t, s, Partition{ID: id, Slots: allSlots, Expires: 1 << 40}, tuples))
	applyOne(s, change.Body{Kind: change.Import, Data: id.RecordData()})
	return s.Applied()
}

// listImport reads one row at a time.
func listImport(t *testing.T, s *Store, revision tuple.Revision) (updates []tuple.Update, err error) {
	for after, first := row.Position(nil), true; err == nil && (first || after != nil); first = false {
		after, err = s.ScanImport(t.Context(), tuple.Filter{}, allSlots, revision, after, func(_ ident.Slot, u *tuple.Update) bool {
			updates = append(updates, *u)
			return false
		})
	}
	return updates, err
}

func TestAnImportIsListedUntilItsHistoryGoes(t *testing.T) {
	s := newStore(t, vfs.NewMem())
	s.Hold(allSlots, ident.SlotSet{})
	first := importTuples(t, s, viewers(40))
	must.Do(s.Apply([]change.Record{{Revision: first + 1, Time: 10, Body: change.Body{Kind: change.Tick}}}))
	expired := viewers(1)
	expired[0].Expires = 5
	second := importTuples(t, s, expired)
	must.Do(s.CollectGarbage(t.Context(), second-1))
	if updates := must.Get(listImport(t, s, first)); len(updates) != 40 {
		t.Errorf("a layer gave %d rows, want 40", len(updates))
	}
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	if _, err := listImport(t, s, first); !errors.Is(err, ErrCompacted) {
		t.Errorf("without its history, a merged import gave %v", err)
	}
	if got, want := must.Get(listImport(t, s, second)), []tuple.Update{{Tuple: expired[0]}}; !slices.Equal(got, want) {
		t.Errorf("a row that came expired gave %v, want %v", got, want)
	}
}
