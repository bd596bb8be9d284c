package skeleton_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// newWideWorld numbers its objects from one on.
func newWideWorld(t *testing.T, linkBytes int, first skeleton.Vertex, typesWithHighLanes ...string) *world {
	w := newWorld(t, roomy)
	w.linkBytes = linkBytes
	w.restart()
	if first > 0 {
		w.Skip(first, typesWithHighLanes...)
	}
	return w
}

// compareAll holds to the reference those of the queries that the head's schema allows, alone and in a batch.
func (w *world) compareAll(all []reference.Query, paths map[string]int) {
	var queries []reference.Query
	var truths []string
	for _, q := range all {
		if w.head.Schema.CheckQuery(q.Resource.Type, q.Permission, q.Subject.Type, q.Subject.Relation) == nil {
			w.compareSubjectList(w.head, q.Subject.Object, paths)
			queries, truths = append(queries, q), append(truths, w.compare(w.head, q))
		}
	}
	w.holdBatchTo(truths, w.head, queries, paths)
}

func TestAWideGraphMatchesTheReference(t *testing.T) {
	paths := map[string]int{}
	for seed := range uint64(15) {
		synctest.Test(t, func(t *testing.T) {
			w := newWideWorld(t, 5+int(seed%3), 0)
			c := randomcase.Generate(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: 10 * time.Second})
			for i, step := range c.Steps {
				if step.Schema != nil {
					w.setSchema(step.Schema.Text)
				} else {
					w.write(step.Updates)
				}
				if i%4 == 3 {
					w.Reset(w.head.Snapshot)
				}
				settle()
				w.compareAll(c.Queries, paths)
			}
			if w.LinkBytes() != w.linkBytes {
				t.Errorf("links take %d bytes, want %d", w.LinkBytes(), w.linkBytes)
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "gates", "conditions")
}

func TestTheHighestNumbersAndLanesAreSearchedLikeAnyOthers(t *testing.T) {
	const blockSize = 1024
	for seed, first := range []skeleton.Vertex{1<<29 - 4*blockSize, 1<<32 - 32*blockSize, 1<<31 - 4*blockSize, 1<<32 - 32*blockSize} {
		synctest.Test(t, func(t *testing.T) {
			w := newWideWorld(t, 5+seed%3, first, []string{"user", "group"}[seed%2])
			m := &mesh{world: w, random: rand.New(rand.NewPCG(uint64(seed), 1)), count: 3, levels: 9, width: 14, oddity: 0.05}
			m.writeAll()
			answers := map[string]int{}
			for range 30 {
				m.renest()
				for range 6 {
					answers[m.compare(m.head, query(m.check()))]++
				}
			}
			view := m.View(m.head.Snapshot)
			highest := max(view.Find(m.cluster.Of(m.edges[0].Resource)), view.Find(m.cluster.Of(query(m.check()).Subject.Object)))
			if counts := m.pass.Searches(); highest < first || counts.Bidirectional == 0 || m.gets > 0 || answers["yes"] == 0 || answers["no"] == 0 {
				t.Errorf("with numbers up to %d, %+v and %d lists gave %v", highest, counts, m.gets, answers)
			}
		})
	}
}

// A hundred billion relationships have some 300 GB of records.
func TestTheHighestAddressesAreReadLikeAnyOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const skippedBytes = 900 << 30 * 15 / 16
		w := newWideWorld(t, 5, 0)
		w.SkipSlabs(skippedBytes)
		m := &mesh{world: w, random: rand.New(rand.NewPCG(1, 1)), count: 2, levels: 6, width: 8, oddity: 0.05}
		m.writeAll()
		answers := map[string]int{}
		for range 20 {
			m.renest()
			time.Sleep(time.Second)
			for range 6 {
				answers[m.compare(m.head, query(m.check()))]++
			}
		}
		view, highest := m.View(m.head.Snapshot), 0
		for _, e := range m.edges {
			highest = max(highest, view.PositionBytes(view.Find(m.cluster.Of(e.Resource))))
		}
		if highest < skippedBytes || m.gets > 0 || answers["yes"] == 0 || answers["no"] == 0 {
			t.Errorf("with addresses up to %d, %d lists gave %v", highest, m.gets, answers)
		}
	})
}

// counted is a Counter that claims so many objects of each type.
type counted struct{ objects int }

func (counted) Routes() *replica.Routes { return new(replica.Routes) }

func (c counted) BoundEdges(*plan.Type) (replica.EdgeCount, bool) {
	return replica.EdgeCount{Objects: 1 << 31}, true
}

func (c counted) SampleEdges(context.Context, replica.EdgeQuery) (replica.EdgeCount, error) {
	return replica.EdgeCount{Objects: c.objects}, nil
}

func TestCountsChooseTheWidthBeforeAnythingIsRead(t *testing.T) {
	fills := map[int]int64{}
	for objects, want := range map[int]int{1e6: 4, 140e6: 4, 1200e6: 5} {
		inOffice(t, roomy, func(w *world) {
			w.config.MaxBytes, w.config.Counter = 500<<30, counted{objects}
			w.restart()
			settle()
			if w.expect(w.head, anaViews, "yes", true); w.LinkBytes() != want {
				t.Errorf("for %d groups and as many folders, links take %d bytes, want %d", objects, w.LinkBytes(), want)
			}
			if banks := map[int]int{1e6: 4, 140e6: 256, 1200e6: 256}[objects]; w.Banks() != banks {
				t.Errorf("%d groups and as many folders have %d banks, want %d", objects, w.Banks(), banks)
			}
			fills[want] = int64(w.fills.Load())
		})
	}
	if fills[4] != fills[5] {
		t.Errorf("the readings, by width, were %v", fills)
	}
}

// A hundred billion relationships have a billion groups, and seven billion folders.
func TestATypeThatTheNumbersCannotHoldIsLeftOutBeforeAnythingIsRead(t *testing.T) {
	for objects, omitted := range map[int]int{1800e6: 0, 2000e6: 1} {
		inOffice(t, roomy, func(w *world) {
			w.config.MaxBytes, w.config.Counter = 900<<30, counted{objects}
			w.restart()
			time.Sleep(time.Minute)
			w.expect(w.head, anaIsStaff, "yes", true)
			if w.expect(w.head, anaViews, "yes", omitted == 0); w.State().Omitted != omitted || w.State().Reading {
				t.Errorf("with %d groups and as many folders the skeleton is %+v", objects, w.State())
			}
		})
	}
}

func TestAGraphThatHasWastedItsLastNumbersIsReplacedWhileItServes(t *testing.T) {
	const skipped = 1<<32 - 1<<28
	for _, hadSpare := range []bool{true, false} {
		inOffice(t, roomy, func(w *world) {
			w.config.MaxBytes, w.linkBytes = 500<<30, 5
			w.restart()
			if hadSpare {
				time.Sleep(7 * time.Second)
			}
			w.Skip(skipped)
			w.stalled.Store(true)
			w.write(testcluster.Touch("folder:new#parent@folder:top"))
			time.Sleep(7 * time.Second)
			w.expect(w.head, anaViews, "yes", true)
			w.stalled.Store(false)
			settle()
			view := w.View(w.head.Snapshot)
			number := view.Find(w.cluster.Of(tuple.Object{Type: "folder", ID: "new"}))
			if w.expect(w.head, anaViews, "yes", true); (number < skipped) != hadSpare || !w.State().Subjects {
				t.Errorf("if it has had numbers to spare (%v), a new folder ends with number %d in %+v", hadSpare, number, w.State())
			}
		})
	}
}

func TestAGraphThatRunsShortOfNumbersHasAWideSuccessor(t *testing.T) {
	const narrowBits = 14
	for name, count := range map[string]int{"nearly": 5900, "wholly": 9000} {
		inOffice(t, roomy, func(w *world) {
			w.LimitNarrowGraphs(narrowBits)
			w.Reset(w.head.Snapshot)
			settle()
			w.stalled.Store(true)
			w.write(testcluster.Touch(folders("many", count)...))
			time.Sleep(7 * time.Second)
			w.expect(w.head, anaViews, "yes", name == "nearly")
			w.stalled.Store(false)
			settle()
			if w.expect(w.head, anaViews, "yes", true); !w.IsWide() || !w.State().Subjects || w.State().Omitted > 0 {
				t.Errorf("%s out of numbers, the skeleton became %+v", name, w.State())
			}
		})
	}
}
