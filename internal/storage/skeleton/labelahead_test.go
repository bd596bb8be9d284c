package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// inParts gives a mesh its users, and returns its nesting in three parts, each of which has some edges of every hierarchy.
func inParts(t *testing.T, seed uint64) (*mesh, [][]tuple.Update) {
	m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 5)), count: 2, levels: 12, width: 110}
	m.setSchema(hierarchies)
	m.nestAll()
	rows := distinct(m.edges)
	m.random.Shuffle(len(rows), reflect.Swapper(rows))
	for user := range users {
		m.write(testcluster.Touch(fmt.Sprintf("%s#direct@user:%d", m.anyGroup(), user)))
	}
	synctest.Wait()
	m.PauseFloodsWith(func() {})
	return m, slices.Collect(slices.Chunk(rows, len(rows)/3+1))
}

func (m *mesh) requireRightLabels() {
	m.Helper()
	synctest.Wait()
	if broken := m.BrokenNestings(); broken > 0 || !m.LabelsHold() {
		m.Fatalf("at revision %d the labels rule out %d edges, and are in use: %v", m.head.Revision, broken, m.LabelsHold())
	}
}

func TestTheCommitsOfPartsThatWereReadAheadNeedNoLabelling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, parts := inParts(t, 0)
		all := []staged{m.announce(parts[0]), m.announce(parts[1]), m.announce(parts[2])}
		labelled, answers := m.Parts(), map[string]int{}
		for _, i := range []int{1, 2, 0} {
			before := m.head
			m.commitStaged(all[i], asLarge)
			m.requireRightLabels()
			for range 15 {
				q := query(m.check())
				answers[m.compare(before, q)]++
				answers[m.compare(m.head, q)]++
			}
		}
		if counts := m.pass.Searches(); m.Parts() != labelled || counts.Bidirectional == 0 || counts.Unlabelled > 0 || answers["yes"] == 0 || answers["no"] == 0 {
			t.Errorf("the commits labelled %d parts, and %+v gave %v", m.Parts()-labelled, counts, answers)
		}
	})
}

// Between the steps of labelling one part, the log nests groups, and commits another part.
func TestLabelsStayRightWhileTheLogOvertakesLabellingAhead(t *testing.T) {
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			m, parts := inParts(t, seed)
			m.importRows(parts[0])
			s, rival := m.stage(parts[1]), m.stage(parts[2][:[]int{100, len(parts[2])}[seed%2]])
			if seed%3 == 0 {
				rival = m.announce(rival.updates)
			}
			settle()
			m.slow.Store(true)
			var ended atomic.Bool
			go func() { ended.Store(m.ReadAhead(m.Context(), s.parts, time.Hour) == nil) }()
			for !m.IsRelabelling() {
				time.Sleep(time.Second)
				synctest.Wait()
			}
			steps := uint64(0)
			for ; !ended.Load(); steps++ {
				fresh := fmt.Sprint("group:fresh", steps)
				m.write(testcluster.Touch(m.anyGroup()+"#adopted@"+fresh, fresh+"#adopted@"+m.anyGroup()))
				if m.requireRightLabels(); steps == seed {
					m.commitStaged(rival, asLarge)
				}
				time.Sleep(time.Second)
				m.requireRightLabels()
			}
			if steps <= seed {
				t.Errorf("the labelling took only %d steps", steps)
			}
			m.slow.Store(false)
			m.commitStaged(s, asLarge)
			m.requireRightLabels()
			m.compare(m.head, query(m.check()))
		})
	}
}

// A node that relabelled its whole graph for each would never catch up with a steady series of imports.
func TestAnImportThatIsLeftToAReadLabelsOnlyWhatItTouches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, parts := inParts(t, 1)
		m.importRows(parts[0])
		settle()
		relabellings := m.State().Relabellings
		m.stallImports.Store(true)
		m.importRows(parts[1])
		m.importRows(parts[2])
		time.Sleep(2 * skeleton.ImportWait)
		m.write(testcluster.Touch(m.anyGroup() + "#adopted@group:fresh"))
		m.stallImports.Store(false)
		settle()
		m.requireRightLabels()
		for range 20 {
			m.compare(m.head, query(m.check()))
		}
		if state := m.State(); state.Reading || state.Relabellings != relabellings || m.pass.Searches().Bidirectional == 0 {
			t.Errorf("after %d relabellings of the whole graph and %+v, it is %+v", state.Relabellings-relabellings, m.pass.Searches(), state)
		}
	})
}
