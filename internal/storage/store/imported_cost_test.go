package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A Watch pays this for each import that has been merged.
func TestASmallImportIsListedWithoutAPassOverItsBase(t *testing.T) {
	knownbug.Expect(t, "work-that-may-never-end", "rows of the base", func(t *testing.T) {
		s := newStore(t, vfs.NewMem())
		s.Hold(allSlots, ident.SlotSet{})
		importTuples(t, s, viewers(rowsPerImportScan+1))
		small := importTuples(t, s, viewers(1))
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		if next := must.Get(s.ScanImport(t.Context(), tuple.Filter{}, allSlots, small, nil, func(ident.Slot, *tuple.Update) bool { return true })); next != nil {
			t.Errorf("listing an import of one row has passed %d rows of the base, and has not ended", rowsPerImportScan)
		}
	})
}
