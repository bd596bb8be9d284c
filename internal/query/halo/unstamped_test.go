package halo

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

func TestAnImportOfMoreListsThanStampsLeavesTheOthersToChecksUnderWay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		before, needed := w.newest().Revision, w.needed()
		var rows []tuple.Update
		for i := range len(w.stamps.cells) {
			rows = append(rows, tuple.Update{Tuple: link(folders+i, folders-1)})
		}
		expectChanged := func() {
			for i := range rows {
				if !w.MayHaveChanged(w.folder(folders+i), before, before+1) {
					w.Fatal("a list that the import changed is said not to have")
				}
			}
		}
		w.load(rows, false)
		expectChanged()
		for id := range needed {
			if !w.expectExact(id, before) || w.MayHaveChanged(id, before, before+1) {
				w.Fatal("a list that the import left alone seems changed")
			}
		}
		time.Sleep(unstampedTime)
		w.write(w.moves(1))
		if expectChanged(); len(*w.unstamped.Load()) > 0 {
			w.Error("the import's keys are still kept")
		}
	})
}
