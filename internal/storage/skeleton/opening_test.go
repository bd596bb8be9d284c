package skeleton_test

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// awaitingTheLog is inSavedOffice, with a keeper that has done all it can from its disk. Only the log has the last write,
// which lets Bob view.
func awaitingTheLog(t *testing.T, test func(w *world, expected *skeleton.Prospect)) {
	inSavedOffice(t, func(w *world, _ tuple.Revision) {
		w.start()
		w.outliveTheLog()
		w.write(testcluster.Touch("folder:top#viewer@user:bob"))
		w.stop()
		w.startAt(&replica.Opening{Head: w.head.Snapshot, Cluster: &w.cluster})
		settle()
		expected, state := w.Prospect(), w.State()
		if expected == nil || expected.Numbering == nil || state.Objects == 0 {
			w.Fatalf("nothing has been read while the log is away: %+v, %+v", expected, state)
		}
		if w.View(w.head.Snapshot) != (skeleton.View{}) || w.Newest() != nil || !state.Filling {
			w.Fatalf("a skeleton serves that the log has not vouched for: %+v", state)
		}
		test(w, expected)
	})
}

func TestASkeletonIsRestoredBeforeTheLogComesAndServesOnlyAfter(t *testing.T) {
	awaitingTheLog(t, func(w *world, expected *skeleton.Prospect) {
		w.Reset(new(*w.head.Snapshot))
		settle()
		w.expectWithSubjects(w.head, anaViews, "no")
		w.expectWithSubjects(w.head, bobViews, "yes")
		view := w.View(w.head.Snapshot)
		if !w.State().Restored || w.Prospect() != nil {
			w.Errorf("the skeleton is %+v, and %+v is expected", w.State(), w.Prospect())
		}
		if view.Numbering() != expected.Numbering || !slices.Equal(view.Spares(w.head.Plan), expected.Spares) {
			w.Errorf("lists would be read or numbered again: it spares %v, and %+v was expected", view.Spares(w.head.Plan), expected)
		}
	})
}

func TestWhatWasRestoredIsDroppedIfTheFirstHeadIsNotTheDisks(t *testing.T) {
	awaitingTheLog(t, func(w *world, _ *skeleton.Prospect) {
		waiting := w.Keeper
		w.Keeper = skeleton.NewKeeper(skeleton.Config{Source: w}) // It takes the write, which the other never sees.
		w.Reset(w.head.Snapshot)
		w.write(testcluster.Delete("folder:top#viewer@user:bob"))
		w.Keeper = waiting
		w.Reset(w.head.Snapshot)
		settle()
		if w.expect(w.head, bobViews, "no", true); w.State().Restored || w.Prospect() != nil {
			w.Errorf("the skeleton is %+v, and %+v is expected", w.State(), w.Prospect())
		}
	})
}
