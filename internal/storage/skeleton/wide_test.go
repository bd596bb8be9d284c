package skeleton_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// newWideWorld numbers its objects from one on.
func newWideWorld(t *testing.T, first skeleton.Vertex, typesWithHighLanes ...string) *world {
	w := newWorld(t, roomy)
	w.wide = true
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
			w := newWideWorld(t, 0)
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
			if !w.IsWide() {
				t.Error("the graph is narrow")
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "gates", "conditions")
}

func TestTheHighestNumbersAndLanesAreSearchedLikeAnyOthers(t *testing.T) {
	const blockSize = 1024
	for seed, first := range []skeleton.Vertex{1<<29 - blockSize, math.MaxUint32 - 8*blockSize} {
		synctest.Test(t, func(t *testing.T) {
			w := newWideWorld(t, first, []string{"user", "group"}[seed])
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
			if counts := m.pass.Searches(); highest < first || counts.Meetings == 0 || m.gets > 0 || answers["yes"] == 0 || answers["no"] == 0 {
				t.Errorf("with numbers up to %d, %+v and %d lists gave %v", highest, counts, m.gets, answers)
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
