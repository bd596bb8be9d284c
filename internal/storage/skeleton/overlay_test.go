package skeleton_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
)

// teams nests so many new groups in the staff. Each has a user, and Bob is in them all.
func teams(count int) []tuple.Update {
	var rows []string
	for i := range count {
		rows = append(rows, fmt.Sprintf("group:staff#member@group:t%d#member", i),
			fmt.Sprintf("group:t%d#member@user:%[1]d", i), fmt.Sprintf("group:t%d#member@user:bob", i))
	}
	return testcluster.Touch(rows...)
}

func TestTheCommitOfAnImportThatWasReadAheadDoesNothingForEachLink(t *testing.T) {
	for _, count := range []int{10, 5000} {
		for _, size := range []bool{asSmall, asLarge} {
			inOffice(t, roomy, func(w *world) {
				settle()
				s := w.announce(teams(count))
				synctest.Wait()
				w.busy.Store(true)
				before, parts := w.State(), w.Parts()
				imported := w.commitStaged(s, size)
				if w.Newest() != imported.Snapshot {
					t.Fatal("the head would be published before the skeleton has reached it")
				}
				synctest.Wait()
				if state := w.State(); state.Relationships > before.Relationships+10 || w.Parts() != parts || state.Reading || state.Behind {
					t.Errorf("the commit has taken the skeleton from %+v to %+v", before, state)
				}
				w.expectWithSubjects(imported, fmt.Sprint("doc:plan#view@user:", count-1), "yes")
				w.expectWithSubjects(imported, bobViews, "yes")
				w.busy.Store(false)
				settle()
				if state := w.State(); state.Relationships != before.Relationships+count || state.Memberships != before.Memberships+2*count || w.BrokenNestings() > 0 {
					t.Errorf("the records lack the import: %+v", state)
				}
			})
		}
	}
}

// Its edits would otherwise be sorted for each check.
func TestTheFirstReaderOfAnObjectThatGainsManyLinksRewritesItsRecord(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		s, before := w.announce(teams(500)), w.head
		w.busy.Store(true)
		imported := w.commitStaged(s, asLarge)
		if w.HasForgotten(before.Snapshot) {
			t.Error("the commit has given up the snapshot before it")
		}
		w.expectWithSubjects(imported, bobViews, "yes")
		if view := w.View(imported.Snapshot); view.HasEdits(view.Find(w.cluster.Of(query(bobViews).Subject.Object))) || !w.HasForgotten(before.Snapshot) {
			t.Error("Bob's links are edits")
		}
		w.compare(before, query(bobViews))
		w.busy.Store(false)
	})
}

// The log edits and folds the same links while the overlays wait, and a second import overwrites the first.
func TestLinksThatAreAppliedLateTakeTheirPlaceAmongTheEdits(t *testing.T) {
	const expired = "[expiration:1999-01-01T00:00:00Z]"
	checks := map[string]string{
		"group:staff#member@group:t0#member": "doc:plan#view@user:0",
		"group:t0#member@user:0":             "doc:plan#view@user:0",
		"group:t0#member@user:bob":           "group:t0#member@user:bob",
	}
	for _, count := range []int{3, 300} {
		for row, check := range checks {
			for order := range 8 {
				inOffice(t, roomy, func(w *world) {
					w.setSchema(expiringOffice)
					settle()
					first := w.announce(teams(count))
					second := w.announce(append(teams(count)[3:], testcluster.Touch(row+expired)...))
					w.busy.Store(true)
					all := []*snapshot{w.write(testcluster.Delete(row)), w.commitStaged(first, order&1 == 0), w.write(testcluster.Delete(row))}
					all = append(all, w.write(testcluster.Touch(row)), w.commitStaged(second, order&2 == 0))
					for round := range 24 {
						for i := range all {
							if order&4 == 0 {
								i = len(all) - 1 - i
							}
							w.compare(all[i], query(check))
						}
						w.busy.Store(round < 6)
						w.slow.Store(round < 18) // The overlays are written a block at a time.
						time.Sleep(time.Second)
					}
					w.expectWithSubjects(w.head, check, "no")
				})
			}
		}
	}
}

func TestFloodsFollowTheNestingOfAnImportThatHasBeenAnnounced(t *testing.T) {
	for _, count := range []int{3, 3000} {
		inOffice(t, roomy, func(w *world) {
			w.write(testcluster.Touch("group:a#member@group:b#member", "group:b#member@group:c#member"))
			settle()
			s := w.announce(teams(count))
			w.write(testcluster.Touch("group:c#member@group:staff#member"))
			w.commitStaged(s, asLarge)
			if synctest.Wait(); w.BrokenNestings() > 0 {
				t.Errorf("the labels rule out %d edges", w.BrokenNestings())
			}
			w.expectWithSubjects(w.head, "group:a#member@user:2", "yes")
		})
	}
}

// The fold has drafted the record without the import's links when a reader makes edits of them.
func TestAFoldKeepsTheLinksThatAReaderAppliesMeanwhile(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only a build that checks invariants lets a test between the writer's steps")
	}
	inOffice(t, roomy, func(w *world) {
		time.Sleep(10500 * time.Millisecond)
		s := w.announce(teams(3))
		w.write(testcluster.Touch("group:staff#member@group:other#member", "group:other#member@user:1"))
		imported, resumed := w.commitStaged(s, asLarge), make(chan struct{})
		var folds atomic.Int32
		view := w.View(imported.Snapshot)
		view.Interleave(new(func() {
			switch at := findCallers(); {
			case at.holdsLock():
			case at.has(".writeOverlay"):
				<-resumed
			case at.has("(*follower).fold") && at.has(".install") && at.wantsLock() && folds.Add(1) == 1:
				w.walk(&w.pass, view, source{imported, new(int)}, query("doc:plan#view@user:nobody"), 1<<20)
				w.walk(&w.pass, view, source{imported, new(int)}, query("doc:plan#view@user:1"), 1<<20)
			}
		}))
		time.Sleep(7 * time.Second)
		view.Interleave(nil)
		if synctest.Wait(); folds.Load() == 0 || w.Overlays() != 2 {
			t.Errorf("there were %d folds beside %d overlays", folds.Load(), w.Overlays())
		}
		w.expectWithSubjects(imported, "doc:plan#view@user:1", "yes")
		w.expectWithSubjects(imported, "doc:plan#view@user:2", "yes")
		close(resumed)
	})
}

const expiringOffice = `use expiration
definition user {}
definition group { relation member: user | group#member | user with expiration | group#member with expiration }
definition folder {
	relation parent: folder
	relation viewer: user | group#member
	permission view = viewer + parent->view
}
definition doc {
	relation parent: folder
	permission view = parent->view
}`

// A check may hold its view for as long as it likes.
func TestAGraphThatHasBeenGivenUpStillAppliesItsOverlays(t *testing.T) {
	for _, count := range []int{3, 300} {
		inOffice(t, roomy, func(w *world) {
			settle()
			s := w.announce(teams(count))
			w.busy.Store(true)
			imported := w.commitStaged(s, asLarge)
			view := w.View(imported.Snapshot)
			w.Reset(imported.Snapshot)
			if got := w.walk(&w.pass, view, source{imported, new(int)}, query(bobViews), 1<<20); got != "yes" {
				t.Errorf("the answer is %s", got)
			}
			w.busy.Store(false)
		})
	}
}

// While an earlier read is under way a reader can only make edits, which take ten times the room.
func TestAReaderAppliesNoMoreOfAnOverlayThanThereIsRoomFor(t *testing.T) {
	const maxBytes, count = 4 << 20, 400
	forms := map[string]struct{ row, query string }{
		"subjects": {"group:t%d#member@user:%d", "group:t0#member@user:%d"},
		"groups":   {"group:t%d#member@group:u%d#member", "group:t%d#member@user:bob"},
	}
	for name, form := range forms {
		t.Run(name, func(t *testing.T) {
			inOffice(t, maxBytes, func(w *world) {
				settle()
				var rows []string
				for i := range count * count * 3 / 4 {
					rows = append(rows, fmt.Sprintf(form.row, i/count, i%count))
				}
				first, second := w.announce(teams(3)), w.announce(testcluster.Touch(rows...))
				w.busy.Store(true)
				defer w.busy.Store(false)
				w.commitStaged(first, asLarge)
				imported := w.commitStaged(second, asLarge)
				view := w.View(imported.Snapshot)
				if w.Overlays() < 3 {
					t.Fatalf("there are only %d overlays", w.Overlays())
				}
				for i := range count {
					w.compare(imported, query(fmt.Sprintf(form.query, i)))
				}
				if view.Graph.Bytes > maxBytes+maxBytes/4 {
					t.Errorf("readers have taken the graph to %d bytes", view.Graph.Bytes)
				}
			})
		})
	}
}

func TestAnOverlayOutlastsTheFailureOfAnEarlierRead(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		s := w.announce(teams(3))
		w.stalled.Store(true)
		w.setSchema(documents + "\ndefinition attachment {\n relation doc: doc\n permission view = doc->view\n}")
		imported := w.commitStaged(s, asLarge)
		w.broken.Store(true)
		w.stalled.Store(false)
		time.Sleep(20 * time.Second)
		for _, at := range []*snapshot{imported, w.write(testcluster.Delete("group:staff#member@group:t0#member"))} {
			w.compare(at, query("group:staff#member@user:0"))
			w.compare(at, query("group:staff#member@user:1"))
		}
		if state := w.State(); state.Relationships < 3 || w.Overlays() > 0 {
			t.Errorf("%d overlays are left beside %+v", w.Overlays(), state)
		}
	})
}

// Each kind of work stops at each of its steps outside the lock. The skeleton is disturbed there, and read.
func TestAnImportIsWholeWhateverHappensBetweenTheStepsOfItsWork(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only a build that checks invariants lets a test between the writer's steps")
	}
	disturbances := map[string]func(*world){
		"shedding": func(w *world) { w.ShedSubjects() },
		"schema": func(w *world) {
			w.setSchema("definition attachment {\n relation doc: doc\n permission view = doc->view\n}\n" + documents)
		},
		"writes": func(w *world) {
			w.write(testcluster.Delete("group:staff#member@group:t0#member", "group:t1#member@user:1"))
			w.write(testcluster.Touch("group:t2#member@group:staff#member", "group:other#member@group:t2#member", "group:t0#member@user:1"))
		},
		"import": func(w *world) {
			w.importRows(testcluster.Touch("group:t0#member@group:team#member", "group:staff#member@group:t0#member"))
		},
	}
	checks := []string{bobViews, "doc:plan#view@user:0", "doc:plan#view@user:1", "doc:plan#view@user:2", "group:other#member@user:ana", "group:t0#member@user:ana"}
	for _, work := range []string{".ReadAhead", ".writeOverlay", ".applyForReader"} {
		for name, disturb := range disturbances {
			for shape, count := range []int{3, 3, 140} {
				for nth, isReached := int64(1), true; isReached; nth++ {
					isReached = false
					t.Run(fmt.Sprintf("%s/%s/shape %d/step %d", work, name, shape, nth), func(t *testing.T) {
						inOffice(t, roomy, func(w *world) {
							settle()
							isReached = w.importAmid(work, nth, teams(count), shape > 0, disturb, checks)
							if !isReached && nth < 2 && work != ".applyForReader" {
								t.Error("the work has hardly run")
							}
						})
					})
				}
			}
		}
	}
}

// importAmid imports some rows, and disturbs the skeleton at the nth step of some work. It reports false if there are fewer.
func (w *world) importAmid(work string, nth int64, rows []tuple.Update, isLarge bool, disturb func(*world), checks []string) bool {
	var steps atomic.Int64
	var lastStep atomic.Value
	stopped, resumed := make(chan struct{}), make(chan struct{})
	view := w.View(w.head.Snapshot)
	view.Interleave(new(func() {
		at := findCallers()
		if !at.has(work) || at.holdsLock() || at.has(".insertEdits") {
			return
		}
		step := at[branchless.Bit(at[:1].has(".entry"))]
		if (lastStep.Swap(step) != step || at.wantsLock()) && steps.Add(1) == nth {
			close(stopped)
			<-resumed
		}
	}))
	defer view.Interleave(nil)
	seen, isReached := []*snapshot{w.head}, false
	disturbIfStopped := func() {
		synctest.Wait()
		select {
		case <-stopped:
			if !isReached {
				isReached = true
				disturb(w)
				seen = append(seen, w.head)
				close(resumed)
			}
		default:
		}
	}
	s := w.stage(rows)
	go func() { _ = w.ReadAhead(w.Context(), s.parts, time.Minute) }() // A disturbance may fail it.
	disturbIfStopped()
	time.Sleep(time.Second / 10)
	seen = append(seen, w.commitStaged(s, isLarge))
	for range 8 {
		if work == ".applyForReader" {
			at := w.head
			answers := make(chan string, 1)
			go func() { answers <- w.evaluate(&w.pass, source{at, new(int)}, query(bobViews), 1<<20) }()
			disturbIfStopped()
			if got, want := <-answers, w.truth(at, query(bobViews)); got != want {
				w.Errorf("the reader's answer is %s, and the reference says %s", got, want)
			}
			view.Interleave(nil)
		}
		disturbIfStopped()
		synctest.Wait()
		for _, at := range seen {
			for _, check := range checks {
				w.compare(at, query(check))
			}
		}
		disturbIfStopped()
		time.Sleep(time.Second)
	}
	view.Interleave(nil)
	if synctest.Wait(); w.BrokenNestings() > 0 || w.Overlays() > 0 {
		w.Errorf("%d edges break the labels' rule, and %d overlays are left", w.BrokenNestings(), w.Overlays())
	}
	return isReached
}
