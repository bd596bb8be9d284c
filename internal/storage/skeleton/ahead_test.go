package skeleton_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
	"quillhouse.example/pemba/internal/storage/store"
)

// staged is an import that has yet to be committed.
type staged struct {
	parts   []store.ImportID
	updates []tuple.Update
}

var lastPart atomic.Uint64

func (w *world) stage(updates []tuple.Update) staged {
	var part store.ImportID
	binary.BigEndian.PutUint64(part[:], lastPart.Add(1))
	w.imports.Store(part, updates)
	return staged{[]store.ImportID{part}, updates}
}

func (w *world) announce(updates []tuple.Update) staged {
	w.Helper()
	s := w.stage(updates)
	if err := w.ReadAhead(w.Context(), s.parts, time.Minute); err != nil {
		w.Fatal(err)
	}
	return s
}

const asLarge, asSmall = true, false

func (w *world) commitStaged(s staged, isLarge bool) *snapshot {
	load := store.Load{Parts: s.parts}
	if !isLarge {
		touched := list.NewTouched(w.head.Plan, &w.cluster)
		for _, u := range s.updates {
			touched.Add(u.Key)
		}
		load.Touched = touched.Encode()
	}
	w.imports.Store(w.head.Revision+1, s.updates)
	return w.commit(change.Body{Kind: change.Import, Data: load.RecordData()}, s.updates, nil)
}

// Each import is announced up to three steps early, so writes, schemas and other imports come between that and its commit.
func TestImportsThatAreReadAheadMatchTheReference(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorld(t, roomy), rand.New(rand.NewPCG(seed, 1))
			if seed%4 == 3 {
				w.stop()
				w.linkBytes = 5 + int(seed%3)
				w.start()
			}
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: 10 * time.Second})
			announced := map[int]staged{}
			var recent []*snapshot
			for i, step := range c.Steps {
				for later := i; later < min(i+4, len(c.Steps)); later++ {
					if c.Steps[later].Schema == nil && announced[later].parts == nil && random.IntN(5) == 0 {
						announced[later] = w.announce(c.Steps[later].Updates)
					}
				}
				w.slow.Store(random.IntN(3) > 0) // So that overlays outlast later steps.
				switch {
				case step.Schema != nil:
					w.setSchema(step.Schema.Text)
				case announced[i].parts != nil && random.IntN(8) > 0:
					w.commitStaged(announced[i], random.IntN(4) > 0)
				case random.IntN(8) == 0:
					w.commitStaged(w.stage(step.Updates), random.IntN(2) == 0)
				default:
					w.write(step.Updates)
				}
				if seed%10 == 9 && i == len(c.Steps)/2 {
					w.subjectRoom.Store(0)
					time.Sleep(2 * time.Second)
					w.subjectRoom.Store(roomy)
					time.Sleep(time.Duration(55+random.IntN(10)) * time.Second)
				}
				recent = append(recent[max(0, len(recent)-2):], w.head)
				for range 2 {
					synctest.Wait()
					for _, at := range recent {
						w.compareOverlaid(at, c, paths)
					}
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
			}
			paths["read ahead"] += w.State().ReadAhead
		})
	}
	for _, path := range []string{"read ahead", "overlaid ye true", "overlaid no true", "overlaid co true", "overlaid ye false", "overlaid no false"} {
		if paths[path] < 10 {
			t.Errorf("%q hardly came up in %v", path, paths)
		}
	}
}

// compareOverlaid counts the answers about overlaid subjects, and whether they were at the head.
func (w *world) compareOverlaid(at *snapshot, c *randomcase.Case, paths map[string]int) {
	view := w.View(at.Snapshot)
	for _, q := range c.Queries {
		if at.Schema.CheckQuery(q.Resource.Type, q.Permission, q.Subject.Type, q.Subject.Relation) != nil {
			continue
		}
		w.compareSubjectList(at, q.Subject.Object, paths)
		answer := w.compare(at, q)
		hasSubjects := view.HasSubjects(at.Plan.Type(q.Subject.Type), at.Plan.Type(q.Resource.Type).Relation(q.Permission))
		if hasSubjects && view.IsOverlaid(view.Find(w.cluster.Of(q.Subject.Object))) {
			paths[fmt.Sprint("overlaid ", answer[:2], " ", at == w.head)]++
		}
	}
}

const bobViews = "doc:plan#view@user:bob"

// newcomers puts Bob and many others in a new group, and that in an old one.
func newcomers(count int) []tuple.Update {
	rows := []string{"group:staff#member@group:new#member", "group:new#member@user:bob"}
	for i := range count {
		rows = append(rows, fmt.Sprintf("group:new#member@user:%d", i))
	}
	return testcluster.Touch(rows...)
}

func (w *world) expectWithSubjects(at *snapshot, text, answer string) {
	w.Helper()
	w.expect(at, text, answer, true)
	if view := w.View(at.Snapshot); !view.HasSubjects(at.Plan.Type("user"), at.Plan.Type("doc").Relation("view")) || !w.State().Subjects {
		w.Fatalf("the skeleton lacks subjects at revision %d: %+v", at.Revision, w.State())
	}
}

func TestTheCommitOfAnImportThatWasReadAheadTakesNothingFromChecks(t *testing.T) {
	for _, size := range []bool{asSmall, asLarge} {
		inOffice(t, roomy, func(w *world) {
			settle()
			s := w.announce(newcomers(3000))
			before := w.write(testcluster.Delete("group:new#member@user:bob"))
			synctest.Wait()
			w.PauseFloodsWith(func() {})
			w.broken.Store(true)
			w.busy.Store(true)
			imported := w.commitStaged(s, size)
			revoked := w.write(testcluster.Delete("group:new#member@user:bob"))
			synctest.Wait()
			for at, answer := range map[*snapshot]string{before: "no", imported: "yes", revoked: "no"} {
				w.expectWithSubjects(at, bobViews, answer)
			}
			for second := range 20 {
				w.busy.Store(second < 10)
				time.Sleep(time.Second)
				w.expectWithSubjects(revoked, bobViews, "no")
				w.expectWithSubjects(revoked, "doc:plan#view@user:2999", "yes")
			}
			if state := w.State(); state.Memberships != 3001 {
				t.Errorf("the records lack the import: %+v", state)
			}
		})
	}
}

func TestReadersAreRightWhileOverlaysComeAndGo(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		for range 20 {
			imported := w.commitStaged(w.announce(newcomers(300)), asLarge)
			revoked := w.write(testcluster.Delete("group:new#member@user:bob"))
			var readers sync.WaitGroup
			for at, want := range map[*snapshot]string{imported: "yes", revoked: "no"} {
				readers.Go(func() {
					var pass eval.Pass
					for i := range 6 * 20 { // They wake at the instants at which the keeper writes and folds.
						if got := w.evaluate(&pass, source{at, new(int)}, query(bobViews), 1<<20); got != want && got != "error" {
							t.Errorf("the answer at revision %d is %s", at.Revision, got)
						}
						if i%20 == 19 {
							time.Sleep(time.Second)
						}
					}
				})
			}
			readers.Wait()
		}
	})
}

// Readers take no lock, so one may run between any two steps of the writer.
func TestReadersAreRightWhileSubjectsThatHaveOverlaysAreShed(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		imported := w.commitStaged(w.announce(newcomers(300)), asLarge)
		synctest.Wait()
		if view := w.View(imported.Snapshot); !view.IsOverlaid(view.Find(w.cluster.Of(query(bobViews).Subject.Object))) {
			t.Fatal("the import is no overlay")
		}
		// The first reader of an imported link needs the lock, which is held here. Bob's own stay unapplied.
		w.expect(imported, "doc:plan#view@user:1", "yes", true)
		w.expect(imported, "doc:plan#view@user:nobody", "no", true)
		var answers []string
		w.onReserve.Store(new(func() {
			answers = append(answers, w.evaluate(&w.pass, source{imported, new(int)}, query(bobViews), 1<<20))
		}))
		w.ShedSubjects()
		w.onReserve.Store(nil)
		if !slices.Equal(slices.Compact(answers), []string{"yes"}) {
			t.Errorf("the answers meanwhile were %q", answers)
		}
	})
}

func TestAnAbandonedImportGivesItsMemoryBack(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		w.write(newcomers(3000))
		time.Sleep(10 * time.Second)
		before := w.State().Bytes
		s := w.announce(newcomers(3000))
		if held := w.State().Bytes - before; held < 3000*8 {
			t.Errorf("its links count for %d bytes", held)
		}
		if time.Sleep(2 * time.Minute); w.State().Bytes != before {
			t.Errorf("the skeleton takes %d bytes, and took %d", w.State().Bytes, before)
		}
		w.write(testcluster.Delete("group:new#member@user:bob"))
		w.commitStaged(s, asLarge)
		settle()
		w.expectWithSubjects(w.head, bobViews, "yes")
	})
}

func TestReadingAheadNeverCostsTheSkeletonItsSubjects(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		var rows []string
		for i := range 40_000 {
			rows = append(rows, fmt.Sprintf("group:%d#member@user:%d", i%200, i/200))
		}
		time.Sleep(10 * time.Second)
		w.subjectRoom.Store(int64(w.State().Bytes))
		if w.ReadAhead(w.Context(), w.stage(testcluster.Touch(rows...)).parts, time.Minute) == nil {
			t.Error("an import that has no room was read")
		}
		settle()
		w.expectWithSubjects(w.head, anaViews, "yes")
	})
}

func TestACommitThatOvertakesTheReadingAheadIsReadAfterwards(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		w.stalled.Store(true)
		s, ended := w.stage(newcomers(10)), make(chan error)
		go func() { ended <- w.ReadAhead(w.Context(), s.parts, time.Minute) }()
		synctest.Wait()
		if w.commitStaged(s, asLarge); <-ended == nil {
			t.Error("the reading ahead claims to have ended well")
		}
		w.stalled.Store(false)
		settle()
		w.expectWithSubjects(w.head, bobViews, "yes")
	})
}

// Subjects that come back have new tracks, whose lanes may stand for other kinds.
func TestLinksThatWereReadAheadForSubjectsThatWereShedAreNotUsed(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		settle()
		s := w.announce(newcomers(10))
		w.ShedSubjects()
		time.Sleep(10 * time.Second)
		w.commitStaged(s, asLarge)
		settle()
		if w.expectWithSubjects(w.head, bobViews, "yes"); w.State().ReadAhead != 0 {
			t.Error("they were used")
		}
	})
}

func TestSubjectsListsStaySparedWhileAnImportIsReadAfterItsCommit(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		areSpared := func() bool {
			view := w.View(w.head.Snapshot)
			return view.Spares(w.head.Plan)[list.RefOf(list.Subject, w.head.Plan.Type("user"), ident.ID{}).Table]
		}
		settle()
		w.stallImports.Store(true)
		w.commitStaged(w.stage(newcomers(10)), asLarge)
		if time.Sleep(skeleton.ImportWait + time.Second); w.State().Subjects || !areSpared() {
			t.Errorf("they are spared: %v, beside a skeleton of %+v", areSpared(), w.State())
		}
		if w.ShedSubjects(); areSpared() {
			t.Error("they are spared by a skeleton that has shed them")
		}
	})
}

// The first import joins two hierarchies that the labels tell apart. Its read ends while the second is an overlay.
func TestAnImportThatIsReadLateIsLabelledWhileTheNextWaits(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		rows := []string{"group:low40#member@user:eve"}
		for i := range 40 {
			rows = append(rows, fmt.Sprintf("group:high%d#member@group:high%d#member", i, i+1), fmt.Sprintf("group:low%d#member@group:low%d#member", i, i+1))
		}
		w.write(testcluster.Touch(rows...))
		settle()
		w.stallImports.Store(true)
		joined := w.commitStaged(w.stage(testcluster.Touch("group:high40#member@group:low0#member")), asSmall)
		time.Sleep(skeleton.ImportWait + time.Second/2)
		rows = nil
		for i := range 40_000 {
			rows = append(rows, fmt.Sprintf("group:%d#member@user:%d", i%200, i/200))
		}
		w.commitStaged(w.announce(testcluster.Touch(append(rows, "group:low0#member@group:0#member")...)), asSmall)
		if synctest.Wait(); w.Overlays() == 0 {
			t.Fatal("the second import is no overlay")
		}
		w.stallImports.Store(false)
		time.Sleep(time.Second / 4)
		w.expect(w.head, "group:high0#member@user:199", "yes", true)
		w.expect(joined, "group:high0#member@user:eve", "yes", true)
	})
}
