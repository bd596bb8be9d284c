package skeleton_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/saved"
)

// comeAndGo adds some rows and removes them again, without troubling the world's lists.
func (w *world) comeAndGo(rows []string) {
	for _, updates := range [][]tuple.Update{testcluster.Touch(rows...), testcluster.Delete(rows...)} {
		w.commit(change.Body{Kind: change.Write, Updates: updates}, nil, nil)
	}
}

func shares(name string, count int) (rows []string) {
	for i := range count {
		rows = append(rows, fmt.Sprintf("folder:%s-%d#viewer@group:%[1]s-%[2]d#member", name, i))
	}
	return rows
}

// inCrowdedOffice has many more links than objects, as a graph has that is sized by the manual.
func inCrowdedOffice(t *testing.T, maxBytes int, test func(*world)) {
	inOffice(t, maxBytes, func(w *world) {
		var rows []string
		for i := range 40_000 {
			rows = append(rows, fmt.Sprintf("group:%d#member@user:%d", i%200, i/200))
		}
		w.stop()
		w.write(testcluster.Touch(rows...))
		w.start()
		settle()
		test(w)
	})
}

func TestDeletedObjectsAreReclaimedBeforeTheyCostTheSubjects(t *testing.T) {
	const maxBytes = 2 << 20
	for _, pool := range []int{1, 1000} {
		inCrowdedOffice(t, maxBytes, func(w *world) {
			first := w.Numbering()
			for second := range 120 {
				w.comeAndGo(shares(fmt.Sprint(second%pool), 400))
				time.Sleep(time.Second)
				if synctest.Wait(); !w.State().Subjects || w.State().Bytes > maxBytes*2/3 {
					t.Fatalf("after %d s the skeleton is %+v", second, w.State())
				}
			}
			if w.expectWithSubjects(w.head, anaViews, "yes"); (w.Numbering() == first) != (pool == 1) {
				t.Errorf("with a pool of %d, the graph is the first: %v", pool, w.Numbering() == first)
			}
		})
	}
}

func TestSubjectsComeBackAfterAGraphHasEndedForItsSize(t *testing.T) {
	inOffice(t, 1<<20, func(w *world) {
		w.busy.Store(true)
		for second, first := 0, w.Numbering(); w.Numbering() == first; second++ {
			w.comeAndGo(shares(fmt.Sprint(second), 1000))
			synctest.Wait()
		}
		w.busy.Store(false)
		time.Sleep(3 * time.Minute)
		w.expectWithSubjects(w.head, anaViews, "yes")
	})
}

func TestTheSubjectsPauseBeginsAgainOnceTheyHaveLasted(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		for range 12 {
			time.Sleep(10 * time.Minute)
			w.ShedSubjects()
			time.Sleep(5 * time.Second)
			w.expectWithSubjects(w.head, anaViews, "yes")
		}
	})
}

func TestNoTypeIsLeftOutForTheEditsThatASlowReadHoldsUp(t *testing.T) {
	const maxBytes = 2 << 20
	for writes := 12; writes < 24; writes++ { // The edits end short of the budget, within its slack, and past that.
		inOffice(t, maxBytes, func(w *world) {
			w.write(testcluster.Touch(separateFolders(2000)...))
			w.stalled.Store(true)
			w.Reset(w.head.Snapshot)
			for range writes {
				synctest.Wait()
				w.comeAndGo(shares("same", 1400))
			}
			w.stalled.Store(false)
			time.Sleep(10 * time.Second)
			if w.expectWithSubjects(w.head, anaViews, "yes"); w.State().Omitted > 0 {
				t.Errorf("after %d writes the skeleton is %+v", writes, w.State())
			}
		})
	}
}

func TestAReadStopsGivingWayOnceEditsPileUpBehindIt(t *testing.T) {
	inOffice(t, 2<<20, func(w *world) {
		w.stop()
		w.write(testcluster.Touch(separateFolders(5000)...))
		w.start()
		settle()
		w.slow.Store(true)
		w.guaranteesHealing.Store(true)
		first := w.Numbering()
		w.Retire()
		rows := shares("same", 300)
		for i := range 300 {
			rows = append(rows, fmt.Sprintf("group:same#member@user:%d", i))
		}
		for range 30 { // At its own pace the successor would take minutes.
			w.comeAndGo(rows)
			time.Sleep(time.Second)
		}
		if w.Numbering() == first {
			t.Errorf("the successor has not taken over from %+v", w.State())
		}
	})
}

func TestAnOverlayGivesWayBesideEditsThatItDoesNotHoldUp(t *testing.T) {
	inOffice(t, 4<<20, func(w *world) {
		settle()
		s := w.announce(append(newcomers(10), testcluster.Touch(separateFolders(10_000)...)...))
		synctest.Wait()
		w.PauseFloodsWith(func() {})
		w.busy.Store(true)
		imported := w.commitStaged(s, asLarge)
		time.Sleep(3 * time.Second)
		if view := w.View(imported.Snapshot); !view.IsOverlaid(view.Find(w.cluster.Of(query(bobViews).Subject.Object))) {
			t.Errorf("the overlay has been written while checks left no time: %+v", w.State())
		}
		w.busy.Store(false)
	})
}

// New labels take over half as much again as a graph of nested groups does.
func TestGroupsThatFitAreNotLeftOutForTheMemoryThatLabellingThemTakes(t *testing.T) {
	g := &grid{subjects: 100_000, groups: 1, nests: true, isUnweighed: true}
	synctest.Test(t, func(t *testing.T) {
		g.world = newWorld(t, roomy)
		g.setSchema("definition user {}\ndefinition group { relation member: user | group#member }")
		k, stop := g.run(roomy, saved.File{})
		sizeBytes := k.State().Bytes
		stop()
		for _, maxBytes := range []int{sizeBytes * 11 / 10, sizeBytes * 16 / 10, sizeBytes * 2} { // Only the last can label a second graph.
			k, stop := g.run(maxBytes, saved.File{})
			first := k.Numbering()
			k.Retire()
			settle()
			if state := k.State(); state.Omitted > 0 || state.Relationships != g.subjects || k.Numbering() == first {
				t.Errorf("in %d bytes the skeleton is %+v", maxBytes, state)
			}
			stop()
		}
	})
}
