package skeleton_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
)

const hierarchies = `use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition group {
	relation direct: user | user:* | user with senior | user with expiration
	relation nested: group#member | group#member with senior | group#member with expiration
	relation adopted: group
	permission member = direct + nested + adopted->member
}
definition doc {
	relation viewer: group#member
}`

// mesh is some hierarchies, in which each group has three of the next level.
type mesh struct {
	*world
	random               *rand.Rand
	count, levels, width int
	// oddity is the share of relationships that have a payload, or name a wildcard.
	oddity float64
	edges  []tuple.Update
}

func (m *mesh) group(hierarchy, level int) string {
	return fmt.Sprintf("group:h%dl%dg%d", hierarchy, level, m.random.IntN(m.width))
}

func (m *mesh) anyGroup() string { return m.group(m.random.IntN(m.count), m.random.IntN(m.levels)) }

func (m *mesh) odd(text string) tuple.Update {
	u := testcluster.Touch(text)[0]
	switch chance := m.random.Float64(); {
	case chance < m.oddity/2:
		u.Caveat = "senior"
	case chance < m.oddity:
		u.Expires = tuple.TimeOf(time.Now().Add(time.Duration(m.random.IntN(20)) * time.Second))
	}
	return u
}

func (m *mesh) nest(parent, child string) {
	if m.random.IntN(5) == 0 {
		m.edges = append(m.edges, testcluster.Touch(parent+"#adopted@"+child)...)
	} else {
		m.edges = append(m.edges, m.odd(parent+"#nested@"+child+"#member"))
	}
}

const users = 60

func (m *mesh) nestAll() {
	for h := range m.count {
		for level := range m.levels - 1 {
			for i := range 3 * m.width {
				m.nest(fmt.Sprintf("group:h%dl%dg%d", h, level, i/3), m.group(h, level+1))
			}
		}
	}
}

// build has the skeleton read afresh, with tight labels.
func (m *mesh) build() {
	m.writeAll()
	m.Reset(m.head.Snapshot)
	synctest.Wait()
}

func (m *mesh) writeAll() {
	m.setSchema(hierarchies)
	m.nestAll()
	rows := m.edges
	for i := range 2 * users {
		rows = append(rows, m.odd(fmt.Sprintf("%s#direct@user:%d", m.anyGroup(), i/2)))
	}
	if m.oddity > 0 {
		rows = append(rows, testcluster.Touch(m.group(0, 2)+"#direct@user:*")...)
	}
	m.write(distinct(rows))
	synctest.Wait()
}

func distinct(updates []tuple.Update) (kept []tuple.Update) {
	seen := map[tuple.Key]bool{}
	for _, u := range updates {
		if !seen[u.Key] {
			kept, seen[u.Key] = append(kept, u), true
		}
	}
	return kept
}

// renest cuts an edge, and adds one anywhere: upward, or to another hierarchy.
func (m *mesh) renest() {
	cut := m.edges[m.random.IntN(len(m.edges))]
	cut.Delete, cut.Payload = true, tuple.Payload{}
	m.nest(m.anyGroup(), m.anyGroup())
	m.write(distinct([]tuple.Update{cut, m.edges[len(m.edges)-1]}))
}

func (m *mesh) check() string {
	return fmt.Sprintf("%s#member@user:%d", m.anyGroup(), m.random.IntN(users))
}

func TestSearchesFromBothEndsMatchTheReferenceAsLabelsChange(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 1)), count: 3, levels: 9, width: 14, oddity: float64(seed%2) / 8}
			m.build()
			answers := map[string]int{}
			for step := range 40 {
				before := m.head
				m.renest()
				time.Sleep(300 * time.Millisecond)
				for range 6 {
					q := query(m.check())
					if step%2 == 0 {
						q.Context = map[string]any{"level": float64(step % 8)}
					}
					answers[m.compare(before, q)]++
					answers[m.compare(m.head, q)]++
				}
			}
			if counts := m.pass.Searches(); counts.Bidirectional < 50 || m.gets > 0 || answers["yes"] == 0 || answers["no"] == 0 || m.State().Relabellings == 0 {
				t.Errorf("seed %d: %+v and %d lists gave %v, in a skeleton of %+v", seed, counts, m.gets, answers, m.State())
			}
		})
	}
}

// A walk of everything below a group would take thousands of steps.
func TestASearchOfADeepAndWideMeshIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(1, 1)), count: 2, levels: 30, width: 300}
		m.build()
		const checks, steps = 1000, 256
		answers := map[string]int{}
		for range checks {
			answers[m.evaluate(&m.pass, source{m.head, &m.gets}, query(m.check()), steps)]++
		}
		if answers["error"] > checks/100 || answers["yes"] < checks/10 || answers["no"] < checks/10 {
			t.Errorf("within %d steps, the answers were %v", steps, answers)
		}
	})
}

func subgroups(parent string, count int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprintf("%s#nested@group:sub%d#member", parent, i))
	}
	return texts
}

func TestAGroupOfManySubgroupsIsNeverReadThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(hierarchies)
		all := subgroups("group:all", 40_000)
		w.importRows(testcluster.Touch(append(all, "group:sub7#direct@user:ana", "group:sub8#direct@user:bob")...))
		synctest.Wait()
		w.write(testcluster.Delete(all[8]))
		for range 2 {
			for user, want := range map[string]string{"ana": "yes", "bob": "no"} {
				if got := w.evaluate(&w.pass, source{w.head, &w.gets}, query("group:all#member@user:"+user), 16); got != want {
					t.Errorf("in a few steps, %s got %s", user, got)
				}
			}
			time.Sleep(10 * time.Second) // The edits are folded.
		}
	})
}

func TestAFloodThatWouldHoldUpTheLogIsFinishedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(hierarchies)
		w.importRows(testcluster.Touch(append(subgroups("group:all", 10_000), "group:top#nested@group:other#member", "group:sub7#direct@user:ana")...))
		synctest.Wait()
		w.busy.Store(true)
		joined := w.write(testcluster.Touch("group:other#nested@group:all#member"))
		synctest.Wait()
		if w.expect(joined, "group:top#member@user:ana", "yes", true); w.pass.Searches().Unlabelled != 1 {
			t.Errorf("during the flood: %+v", w.pass.Searches())
		}
		w.busy.Store(false)
		settle()
		if w.expect(w.head, "group:top#member@user:ana", "yes", true); w.pass.Searches().Unlabelled != 1 {
			t.Errorf("after the flood: %+v", w.pass.Searches())
		}
	})
}

func TestReadersAreRightWhileTheLogEdits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(2, 2)), count: 4, levels: 8, width: 12}
		m.build()
		for range 12 {
			at, want := m.head, map[string]string{}
			for range 20 {
				text := m.check()
				want[text] = m.truth(at, query(text))
			}
			var reading sync.WaitGroup
			for range 2 {
				reading.Go(func() {
					var p eval.Pass
					for range 30 {
						for text, answer := range want {
							if got := m.evaluate(&p, source{at, new(int)}, query(text), math.MaxInt32); got != answer {
								t.Errorf("%s at revision %d is %s, want %s", text, at.Revision, got, answer)
							}
						}
					}
				})
			}
			for range 10 {
				m.renest()
			}
			reading.Wait()
			time.Sleep(time.Second)
		}
	})
}

// With a bit for each hierarchy, some would share one, and a search between those would exhaust a side.
func TestASearchBetweenHierarchiesEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, length, steps = 60, 300, 32
		w := newWorld(t, roomy)
		w.setSchema(hierarchies)
		var rows []string
		for h := range count {
			for i := range length {
				rows = append(rows, fmt.Sprintf("group:h%dg%d#nested@group:h%[1]dg%[3]d#member", h, i, i+1))
			}
			rows = append(rows, fmt.Sprintf("group:h%dg%d#direct@user:%[1]d", h, length))
		}
		w.write(testcluster.Touch(rows...))
		w.Reset(w.head.Snapshot)
		synctest.Wait()
		for i := range count * count {
			check := fmt.Sprintf("group:h%dg0#member@user:%d", i/count, i%count)
			if got := w.evaluate(&w.pass, source{w.head, &w.gets}, query(check), steps); got != "no" && i/count != i%count {
				t.Fatalf("within %d steps %s is %s", steps, check, got)
			}
		}
	})
}

func TestAnImportOfHierarchiesIsLabelledTogetherAndJoinedToTheOldOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(hierarchies)
		w.write(testcluster.Touch("group:old#nested@group:older#member", "group:older#direct@user:bob"))
		rows := []string{"group:older#nested@group:0x0#member", "group:11x1#nested@group:old#member", "group:11x0#direct@user:ana"}
		random := rand.New(rand.NewPCG(1, 1))
		for level := range 11 {
			for i := range 300 {
				rows = append(rows, fmt.Sprintf("group:%dx%d#nested@group:%dx%d#member", level, i/3, level+1, (i/3+i%3*random.IntN(30)+i%3*30)%100))
			}
		}
		w.importRows(distinct(testcluster.Touch(rows...)))
		synctest.Wait()
		for i := range 12 {
			w.compare(w.head, query(fmt.Sprintf("group:%dx%d#member@user:ana", i, 7*i)))
			w.compare(w.head, query(fmt.Sprintf("group:%dx%d#member@user:bob", i, 7*i)))
		}
		w.expect(w.head, "group:old#member@user:ana", "yes", true)
		if counts := w.pass.Searches(); counts.Bidirectional == 0 || counts.Unlabelled > 0 {
			t.Errorf("the searches were %+v", counts)
		}
	})
}

// A large import commits in parts, each of which has some edges of every hierarchy.
func TestAHierarchyThatIsImportedInPartsIsNeverFlooded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts = 3
		m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(3, 3)), count: 2, levels: 12, width: 120}
		m.setSchema(hierarchies)
		m.nestAll()
		rows := distinct(m.edges)
		m.random.Shuffle(len(rows), reflect.Swapper(rows))
		for user := range users {
			m.write(testcluster.Touch(fmt.Sprintf("%s#direct@user:%d", m.anyGroup(), user)))
		}
		answers := map[string]int{}
		for part := range slices.Chunk(rows, len(rows)/parts+1) {
			before := m.head
			m.PauseFloodsWith(func() {
				if !m.LabelsHold() {
					t.Errorf("searches did without labels during the import after revision %d", before.Revision)
				}
			})
			m.importRows(part)
			synctest.Wait()
			for range 20 {
				q := query(m.check())
				answers[m.compare(before, q)]++
				answers[m.compare(m.head, q)]++
			}
			if broken := m.BrokenNestings(); broken > 0 {
				t.Errorf("at revision %d the labels rule out %d edges", m.head.Revision, broken)
			}
		}
		if counts := m.pass.Searches(); counts.Bidirectional == 0 || counts.Unlabelled > 0 || m.gets > 0 || answers["yes"] == 0 || answers["no"] == 0 {
			t.Errorf("%+v and %d lists gave %v", counts, m.gets, answers)
		}
	})
}

func TestAnImportThatJoinsAFarLargerHierarchyKeepsTheLabelsRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(hierarchies)
		w.importRows(testcluster.Touch(append(subgroups("group:all", 36_000), "group:sub7#direct@user:ana")...))
		rows := []string{"group:new0#nested@group:all#member", "group:sub8#nested@group:new1#member"}
		for i := range 2100 {
			rows = append(rows, fmt.Sprintf("group:top#nested@group:new%d#member", i))
		}
		w.importRows(testcluster.Touch(rows...))
		synctest.Wait()
		w.expect(w.head, "group:top#member@user:ana", "yes", true)
		if broken := w.BrokenNestings(); broken > 0 || !w.LabelsHold() {
			t.Errorf("the labels rule out %d edges, and are in use: %v", broken, w.LabelsHold())
		}
	})
}
