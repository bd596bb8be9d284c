package skeleton_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const catalogues = `use self
use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition team { relation member: user | user with senior | user with expiration | team#member }
definition space {
	relation child: space | space with senior | space with expiration
	relation reader: user | user:* | user with senior | user with expiration | team#member | team#member with senior | team#member with expiration
	relation banned: user | team#member
	relation staff: user:*
	permission see = reader + child->see
	permission pass = (reader + child->pass) - banned
	permission work = (reader + child->work) & staff
	permission hide = reader - child->see
	permission holds = self + child->holds
}
definition catalogue {
	relation space: space
	permission see = space->see
	permission pass = space->pass
	permission work = space->work
	permission hide = space->hide
	permission holds = space->holds
}`

var cataloguePermissions = []string{"see", "pass", "work", "hide"}

// catalogueRows returns a tree of spaces whose arrows point down. Ana may read the last, and Bob none.
func catalogueRows(spaces, fanOut int) []tuple.Update {
	rows := []string{"catalogue:c#space@space:0", fmt.Sprintf("space:%d#reader@team:t#member", spaces-1), "team:t#member@user:ana", "space:0#reader@user:eve"}
	for i := 1; i < spaces; i++ {
		rows = append(rows, fmt.Sprintf("space:%d#child@space:%d", (i-1)/fanOut, i))
	}
	for i := spaces - 1; i > 0; i = (i - 1) / fanOut {
		rows = append(rows, fmt.Sprintf("space:%d#staff@user:*", i))
	}
	return testcluster.Touch(append(rows, "space:0#staff@user:*")...)
}

// mostSteps returns those of the costliest check of the catalogue.
func (w *world) mostSteps() (most int) {
	for _, permission := range cataloguePermissions {
		for _, user := range []string{"ana", "bob", "eve"} {
			q := query(fmt.Sprintf("catalogue:c#%s@user:%s", permission, user))
			w.walk(&w.pass, w.View(w.head.Snapshot), source{w.head, new(int)}, q, math.MaxInt32)
			most = max(most, w.pass.Steps())
		}
	}
	synctest.Wait()
	return most
}

func TestACheckDoesNotReadEveryDescendant(t *testing.T) {
	const spaces, steps = 2000, 200
	for _, fanOut := range []int{2, spaces} {
		synctest.Test(t, func(t *testing.T) {
			w := newSavingWorld(t)
			w.setSchema(catalogues)
			w.importRows(catalogueRows(spaces, fanOut))
			settle()
			if memberships := w.State().Memberships; memberships != 2 {
				t.Errorf("before any check the skeleton has %d member links, want 2", memberships)
			}
			w.mostSteps()
			if most := w.mostSteps(); most > steps {
				t.Errorf("with %d children to a space, a check took %d steps", fanOut, most)
			}
			for saves := w.State().Saves; w.State().Saves == saves; {
				time.Sleep(10 * time.Second)
			}
			w.restart()
			if most := w.mostSteps(); most > steps || !w.State().Restored {
				t.Errorf("after a restart, a check took %d steps, in a skeleton of %+v", most, w.State())
			}
			w.expect(w.head, "catalogue:c#work@user:ana", "yes", true)
		})
	}
}

func TestASkeletonWithLittleRoomKeepsItsSubjectsInPlaceOfTheWayUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(catalogues)
		w.importRows(catalogueRows(3000, 10))
		settle()
		w.subjectRoom.Store(int64(w.State().Bytes))
		w.mostSteps()
		if settle(); w.State().Memberships != 2 || !w.State().Subjects {
			t.Errorf("the skeleton is %+v", w.State())
		}
	})
}

func TestASaveIsGivenUpIfATrackBeginsMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		w.setSchema(catalogues)
		w.importRows(catalogueRows(3000, 10))
		synctest.Wait()
		for w.slow.Store(true); !w.isSaving(); {
			time.Sleep(100 * time.Millisecond)
		}
		saves := w.State().Saves
		w.askToClimbAll()
		for w.isSaving() {
			time.Sleep(100 * time.Millisecond)
		}
		if w.slow.Store(false); w.State().Saves != saves {
			t.Error("the file may have links in lanes that it calls free")
		}
	})
}

func TestAClimbMissesNoWayThatTheDescentHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(catalogues)
		w.importRows(catalogueRows(600, 600))
		settle()
		before := w.write(append(testcluster.Touch("space:598#child@space:599"), testcluster.Delete("space:0#child@space:599")...))
		w.write(testcluster.Delete("space:598#child@space:599"))
		w.askToClimbAll() // The links that it reads lack the one that was just deleted.
		w.expect(before, "catalogue:c#see@user:ana", "yes", true)
		w.expect(w.head, "catalogue:c#see@user:ana", "no", true)
		w.expect(w.head, "catalogue:c#holds@space:598", "yes", true)
		w.expect(w.head, "catalogue:c#holds@space:599", "no", true)

		w.commitStaged(w.announce(testcluster.Touch("space:598#child@space:599")), asLarge)
		synctest.Wait()
		if view := w.View(w.head.Snapshot); !view.IsOverlaid(view.Find(w.cluster.Of(tuple.Object{Type: "space", ID: "599"}))) {
			t.Error("the import's link is in no overlay")
		}
		w.expect(w.head, "catalogue:c#see@user:ana", "yes", true)
		if climbs := w.numberedClimbs.Load(); climbs < 3 {
			t.Errorf("only %d climbs were completed", climbs)
		}
	})
}

// The spaces form a graph with cycles, which changes between the checks. The way up is read while it does, and is lost once.
func TestClimbsThroughACatalogueMatchTheReference(t *testing.T) {
	const spaces = 400
	climbs, answers := int64(0), map[string]int{}
	for seed := range *skewSeeds / 8 {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 5)), oddity: 0.2}
			some := func(count int) int { return m.random.IntN(count) }
			rows := testcluster.Touch("catalogue:c#space@space:0", "team:0#member@team:1#member")
			for i := 1; i < spaces; i++ {
				rows = append(rows, m.odd(fmt.Sprintf("space:%d#child@space:%d", some(min(i, 2+int(seed)%3*40)), i)))
				if i%5 > 0 {
					rows = append(rows, testcluster.Touch(fmt.Sprintf("space:%d#staff@user:*", i-1))...)
				}
			}
			another := func() []tuple.Update {
				return append(testcluster.Touch(fmt.Sprintf("space:%d#banned@user:%d", some(40), some(20)), fmt.Sprintf("space:%d#banned@team:%d#member", some(40), some(8))),
					m.odd(fmt.Sprintf("space:%d#child@space:%d", some(spaces), some(spaces))), m.odd(fmt.Sprintf("team:%d#member@user:%d", some(8), some(20))),
					m.odd(fmt.Sprintf("space:%d#reader@user:%d", some(spaces), some(20))), m.odd(fmt.Sprintf("space:%d#reader@team:%d#member", some(spaces), some(8))))
			}
			m.setSchema(catalogues)
			m.importRows(distinct(rows))
			for round := range 16 {
				before, cut := m.head, rows[1+some(len(rows)-1)]
				cut.Delete, cut.Payload = true, tuple.Payload{}
				if m.stalled.Store(round < 3); round == 9 {
					m.ShedSubjects()
				}
				m.write(distinct(append(another(), cut)))
				m.askToClimbAll()
				for _, permission := range cataloguePermissions {
					q := query(fmt.Sprintf("catalogue:c#%s@user:%d", permission, some(20)))
					if round%2 == 0 {
						q.Context = map[string]any{"level": float64(some(8))}
					}
					answers[m.compare(before, q)[:2]]++
					answers[m.compare(m.head, q)[:2]]++
				}
				time.Sleep(time.Second)
			}
			climbs += m.numberedClimbs.Load()
		})
	}
	if climbs < 50 || len(answers) != 3 {
		t.Errorf("only %d climbs were completed, and the answers were %v", climbs, answers)
	}
}

// Decoding them all would take a scratch of 48 bytes for each.
func TestACheckDecodesFewOfManyExpiringShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shares = skeleton.KeptScratch + 1000
		w := newWorld(t, roomy)
		w.setSchema(catalogues)
		rows := testcluster.Touch("catalogue:c#space@space:0", "team:7#member@user:ana", "space:0#staff@user:*")
		for i := range shares {
			rows = append(rows, testcluster.Touch(fmt.Sprintf("space:0#reader@team:%d#member[expiration:2100-01-01T00:00:00Z]", i))...)
		}
		w.importRows(rows)
		time.Sleep(10 * time.Second) // The edits are folded.
		w.write(testcluster.Delete("space:0#reader@team:8#member"))
		view := w.View(w.head.Snapshot)
		for _, permission := range cataloguePermissions {
			in := &inputs{snapshot: w.head, queries: []reference.Query{query("catalogue:c#" + permission + "@user:ana")}}
			var answer string
			allocations := testing.AllocsPerRun(3, func() {
				answer = w.walk(&w.pass, view, source{w.head, new(int)}, in.queries[0], 200)
				w.decide(&w.evaluator, view, in)
			})
			if answer != "yes" || allocations > 16 {
				t.Errorf("%s is %s after %v allocations", permission, answer, allocations)
			}
		}
	})
}
