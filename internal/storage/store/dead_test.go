package store

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestAScanOfRowsThatAreOftenRewrittenHasThemMerged(t *testing.T) {
	s := groupsStore(t)
	s.mergeRowsAtLeast = 1 << 20
	for _, versions := range []int{1, 150} {
		for range versions {
			writeRange(s, viewer, 0, 10, false)
			writeRange(s, subgroup, 0, 10, false)
		}
		rows := must.Get(scanAll(t, s, allSlots, s.Applied()))
		must.Get(s.merger.mergeOnce(t.Context(), true))
		if left := s.Layers().rows.Size(allSlots).Rows; len(rows) != 20 || (left < 40*versions) != (versions > 1) {
			t.Errorf("with %d more versions of each, the scan found %d rows, and the delta then had %d", versions, len(rows), left)
		}
	}
}
