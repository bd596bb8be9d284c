package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// inBlurredMesh writes two dense hierarchies a few edges at a time, in no order, as if among millions of other groups.
// Each has one user at its foot, whose name is the hierarchy's number.
func inBlurredMesh(t *testing.T, seed uint64, test func(*mesh)) {
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 4)), count: 2, levels: 14, width: 50}
		m.setSchema(hierarchies)
		settle()
		m.AssumeLabelled(10_000_000)
		m.nestAll()
		rows := distinct(m.edges)
		m.random.Shuffle(len(rows), reflect.Swapper(rows))
		for h := range m.count {
			for i := range 3 {
				rows = append(rows, testcluster.Touch(fmt.Sprintf("group:h%dl%dg%d#direct@user:%[1]d", h, m.levels-1, i))...)
			}
		}
		for some := range slices.Chunk(rows, 200) {
			m.write(some)
		}
		time.Sleep(10 * time.Second)
		test(m)
	})
}

// denial asks whether the second hierarchy's user is in a top group of the first.
func (m *mesh) denial() reference.Query { return query(m.group(0, 0) + "#member@user:1") }

func (m *mesh) repeatDenials() {
	for range 1200 {
		m.decide(&m.evaluator, m.View(m.head.Snapshot), &inputs{snapshot: m.head, queries: []reference.Query{m.denial()}})
		synctest.Wait()
	}
}

func (m *mesh) deniesAtOnce() bool {
	const steps = 24
	return m.walk(&m.pass, m.View(m.head.Snapshot), source{m.head, &m.gets}, m.denial(), steps) == "no"
}

func TestCostlyDenialsHaveTheirHierarchyRelabelled(t *testing.T) {
	inBlurredMesh(t, 1, func(m *mesh) {
		requireRelabelling := func(cause string) {
			if m.deniesAtOnce() {
				m.Fatalf("%s blurred nothing", cause)
			}
			if m.repeatDenials(); !m.deniesAtOnce() || m.BrokenNestings() > 0 {
				m.Fatalf("after %s, denials still search a hierarchy, or the labels rule out %d edges", cause, m.BrokenNestings())
			}
		}
		requireRelabelling("writing in pieces")

		var bridges []string
		for i := range m.width {
			bridges = append(bridges, fmt.Sprintf("group:h0l%dg%d#nested@group:h1l0g%[2]d#member", m.levels-1, i))
		}
		m.write(testcluster.Touch(bridges...))
		m.write(testcluster.Delete(bridges...))
		time.Sleep(10 * time.Second)
		requireRelabelling("joining the hierarchies for a moment")
	})
}

func TestEdgesThatComeWhileAHierarchyIsRelabelledAreNotHidden(t *testing.T) {
	for seed := range uint64(2) {
		inBlurredMesh(t, seed, func(m *mesh) {
			before := m.State().Relabellings
			m.busy.Store(true) // The new labels wait to be installed.
			m.repeatDenials()
			m.write(testcluster.Touch("group:h0l0g0#nested@group:new#member", fmt.Sprintf("group:new#nested@group:h1l%dg0#member", m.levels-1)))
			for range 5 * seed {
				m.renest()
			}
			m.busy.Store(false)
			time.Sleep(time.Second / 2)
			if m.State().Relabellings == before || m.BrokenNestings() > 0 || !m.LabelsHold() {
				m.Fatalf("seed %d: the labels rule out %d edges, in a skeleton of %+v", seed, m.BrokenNestings(), m.State())
			}
			for i := range 40 {
				m.compare(m.head, query(fmt.Sprintf("%s#member@user:%d", m.anyGroup(), i%2)))
			}
		})
	}
}

func TestCostlySearchesBuyTimeForTheWholeGraphsLabels(t *testing.T) {
	inBlurredMesh(t, 1, func(m *mesh) {
		m.busy.Store(true)
		m.guaranteesHealing.Store(true)
		defer m.busy.Store(false)
		before, view := m.State().Relabellings, m.View(m.head.Snapshot)
		view.PayForLabels(0, 0, 500_000) // That is too little for a part.
		m.AssumeWorn()
		if time.Sleep(2 * time.Second); m.State().Relabellings == before || !m.deniesAtOnce() {
			t.Errorf("the labels are still blurred in %+v", m.State())
		}
	})
}
