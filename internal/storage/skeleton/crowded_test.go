package skeleton_test

import (
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestEditsAreFoldedEarlyRatherThanEndTheSkeleton(t *testing.T) {
	inCrowdedOffice(t, 1<<20, func(w *world) {
		w.slow.Store(true)
		defer w.slow.Store(false)
		w.guaranteesHealing.Store(true)
		first, rows := w.Numbering(), shares("same", 500)
		for step := range 200 { // The edits of five seconds would take the whole budget twice.
			w.comeAndGo(rows)
			time.Sleep(time.Second / 10)
			if synctest.Wait(); !w.State().Subjects || w.Numbering() != first {
				w.Fatalf("after %d steps the skeleton is %+v", step, w.State())
			}
		}
		before := w.head
		w.write(testcluster.Delete("group:staff#member@group:team#member"))
		w.expectWithSubjects(w.head, anaViews, "no")
		w.expectWithSubjects(before, anaViews, "yes")
	})
}
