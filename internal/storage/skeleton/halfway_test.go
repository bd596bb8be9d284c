package skeleton_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/branchless"
)

// callers names the functions on the stack of a graph's interleaved step, innermost first.
type callers []string

func findCallers() (names callers) {
	places := make([]uintptr, 64)
	frames := runtime.CallersFrames(places[:runtime.Callers(4, places)])
	for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
		names = append(names, frame.Function)
	}
	return names
}

func (c callers) has(name string) bool {
	return slices.ContainsFunc(c, func(caller string) bool { return strings.HasSuffix(caller, name) })
}

func (c callers) wantsLock() bool { return c[:1].has(".locked") }
func (c callers) holdsLock() bool { return c[1:].has(".locked") }

// overlap stops some work at its nth step outside the lock, and lets it go on in the midst of a
// shedding, until it needs the lock. A loop's turns are one step. It reports false if the work has fewer.
func (w *world) overlap(work string, nth int64, begin func()) bool {
	var steps atomic.Int64
	var isHalfway atomic.Bool
	var lastStep atomic.Value
	isNewStep := func(at callers) bool { return lastStep.Swap(at[0]) != at[0] || at.wantsLock() }
	resumed, ended := make(chan struct{}), make(chan struct{})
	view := w.View(w.head.Snapshot)
	view.Interleave(new(func() {
		switch at := findCallers(); {
		case at.has(".dropSubjects"):
			if !isHalfway.Swap(true) {
				close(resumed)
				synctest.Wait()
			}
		case at.holdsLock():
		default:
			if at.has(work) && isNewStep(at[branchless.Bit(at[:1].has(".entry")):]) && steps.Add(1) == nth {
				<-resumed
			}
			if at.wantsLock() && isHalfway.Load() {
				<-ended
			}
		}
	}))
	defer view.Interleave(nil)
	begin()
	time.Sleep(7 * time.Second)
	synctest.Wait()
	isReached := steps.Load() >= nth
	w.ShedSubjects()
	close(ended)
	synctest.Wait()
	return isReached
}

func TestNoWorkThatOverlapsASheddingLeavesAMembershipBehind(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only a build that checks invariants lets a test between the writer's steps")
	}
	joins := testcluster.Touch("group:other#member@user:ana")
	for name, c := range map[string]struct {
		work  string
		begin func(*world)
	}{
		"fold":    {"(*follower).fold", func(w *world) { w.write(joins) }},
		"read":    {".writeBlock", func(w *world) { w.commitStaged(w.stage(joins), asLarge) }},
		"overlay": {".writeOverlay", func(w *world) { w.commitStaged(w.announce(joins), asLarge) }},
		"save":    {"(*follower).save", func(w *world) { w.setSchema(documents + "\ndefinition other {}") }},
		"sweep": {".rewriteBlock", func(w *world) {
			w.write(testcluster.Touch(fmt.Sprintf("group:other#member@user:ana[expiration:%s]", time.Now().UTC().Add(time.Minute).Format(time.RFC3339))))
			time.Sleep(2 * time.Minute)
			w.write(nil)
			time.Sleep(465 * time.Second) // Links that have expired are looked for after ten minutes.
		}},
	} {
		for _, pieceBytes = range []int{8, 0} { // With the first, Ana's record is a large one.
			for nth, isReached := int64(1), true; isReached; nth++ {
				isReached = false
				t.Run(fmt.Sprintf("%s/pieces of %d/step %d", name, pieceBytes, nth), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						w := newSavingWorld(t)
						w.openOffice()
						time.Sleep(10500 * time.Millisecond) // Steps are counted from between two ticks.
						if isReached = w.overlap(c.work, nth, func() { c.begin(w) }); !isReached && nth < 3 {
							w.Error("the work has hardly run")
						}
						w.expectRevocationToHold()
					})
				})
			}
		}
	}
}

// expectRevocationToHold follows a shedding.
func (w *world) expectRevocationToHold() {
	if left := w.State().Memberships; left != 0 {
		w.Errorf("%d memberships have outlived the shedding", left)
	}
	w.write(testcluster.Delete("group:team#member@user:ana"))
	time.Sleep(10 * time.Second)
	w.expectWithSubjects(w.head, anaViews, "no")
	w.restart()
	settle()
	w.expectWithSubjects(w.head, anaViews, "no")
	w.expectWithSubjects(w.head, "group:team#member@user:ana", "no")
}
