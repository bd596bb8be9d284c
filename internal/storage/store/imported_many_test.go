package store

import (
	"maps"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

func TestOnePassFindsWhatEachImportsOwnDoes(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, nil)
		for range 16 {
			pick(w.random, w.write, func() { w.loadSpilled(nil) }, func() { w.load(w.randomParts(), w.store) })()
			w.applyAll()
			must.Do(w.store.merger.promote())
			pick(w.random, func() {}, func() {}, w.mergeImports, func() { must.Do(w.store.merger.mergeBase(t.Context(), w.slots(), func() {})) })()
		}
		var revisions []tuple.Revision
		want, got := map[tuple.Revision][]tuple.Update{}, map[tuple.Revision][]tuple.Update{}
		for _, r := range w.log {
			if r.Kind == change.Import && (len(revisions) == 0 || w.random.IntN(4) > 0) {
				revisions, want[r.Revision] = append(revisions, r.Revision), must.Get(listImport(t, w.store, r.Revision))
			}
		}
		for after, first := row.Position(nil), true; first || after != nil; first = false {
			after = must.Get(w.store.ScanImports(t.Context(), tuple.Filter{}, allSlots, revisions, after, func(_ ident.Slot, revision tuple.Revision, u *tuple.Update) bool {
				got[revision] = append(got[revision], *u)
				return w.random.IntN(3) > 0
			}))
		}
		if !maps.EqualFunc(got, want, slices.Equal) {
			t.Errorf("with seed %d, one pass found %v, and not %v", seed, got, want)
		}
	}
}
