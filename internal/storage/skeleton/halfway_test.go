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
// shedding, until it needs the lock. It reports false if the work has fewer steps.
func (w *world) overlap(work string, nth int64, begin func()) bool {
	var steps atomic.Int64
	var isHalfway atomic.Bool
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
			if at.has(work) && steps.Add(1) == nth {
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

func TestAFoldThatOverlapsASheddingLeavesNoMembershipBehind(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only a build that checks invariants lets a test between the writer's steps")
	}
	for nth, isReached := int64(1), true; isReached; nth++ {
		t.Run(fmt.Sprint("step ", nth), func(t *testing.T) {
			inOffice(t, roomy, func(w *world) {
				time.Sleep(10500 * time.Millisecond) // Steps are counted from between two ticks.
				isReached = w.overlap("(*follower).fold", nth, func() { w.write(testcluster.Touch("group:other#member@user:ana")) })
				if left := w.State().Memberships; left != 0 {
					w.Errorf("%d memberships have outlived the shedding", left)
				}
				w.write(testcluster.Delete("group:team#member@user:ana"))
				time.Sleep(10 * time.Second)
				w.expectWithSubjects(w.head, anaViews, "no")
			})
		})
	}
}
