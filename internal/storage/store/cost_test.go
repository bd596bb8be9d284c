package store

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

const groupsSchema = "definition user {}\ndefinition group { relation member: user | group#member }\ndefinition doc { relation viewer: user }"

func groupsStore(t testing.TB) *Store {
	s := openStore(t, vfs.NewMem())
	s.limits = list.DefaultLimits
	must.Do(s.Reset(change.Checkpoint{Revision: 2, Time: 1, Cluster: *testCluster, SchemaRevision: 2, SchemaText: groupsSchema}))
	s.Hold(ident.AllSlots(), ident.SlotSet{})
	return s
}

// writeRange writes or deletes a relationship for each of a range of subjects.
func writeRange(s *Store, like string, from, to int, remove bool) {
	var updates []tuple.Update
	for t := tuple.MustParse(like); from < to; from++ {
		t.Subject.ID = strconv.Itoa(from)
		updates = append(updates, tuple.Update{Tuple: t, Delete: remove})
	}
	for some := range slices.Chunk(updates, 1000) {
		applyOne(s, change.Body{Kind: change.Write, Updates: some})
	}
}

const subgroup, viewer = "group:top#member@group:0#member", "doc:plan#viewer@user:0"

func withSubgroups(t testing.TB, count int) *Store {
	s := groupsStore(t)
	writeRange(s, subgroup, 0, count, false)
	must.Do(s.merger.mergeBase(t.Context(), ident.AllSlots(), func() {}))
	return s
}

func TestTheCostOfAWriteDoesNotGrowWithItsList(t *testing.T) {
	type cost struct{ read, logged, kept, allocated int }
	measure := func(subgroups int) cost {
		s := withSubgroups(t, subgroups)
		counters := func() cost {
			var m runtime.MemStats
			logged := int(s.db.Metrics().WAL.BytesIn) + s.Layers().rows.UnwrittenBytes()
			runtime.ReadMemStats(&m)
			return cost{int(s.fs.(*countingFS).readBytes.Load()), logged, s.Layers().DeltaBytes(), int(m.TotalAlloc)}
		}
		// The least of each leaves out what Pebble does meanwhile, and the growth of tables.
		least := cost{0, math.MaxInt, math.MaxInt, math.MaxInt}
		for range 20 {
			before := counters()
			writeRange(s, subgroup, 1e6, 1e6+1, false)
			after := counters()
			least = cost{
				least.read + after.read - before.read, min(least.logged, after.logged-before.logged),
				min(least.kept, after.kept-before.kept), min(least.allocated, after.allocated-before.allocated),
			}
		}
		v := s.Layers()
		name := list.Name{Type: v.plan.Type("group"), ID: testCluster.Of(tuple.MustParse(subgroup).Resource)}
		if got := must.Get(s.BuildList(v.plan, &name, s.Applied(), nil)).Count(); got != subgroups+1 {
			t.Fatalf("the list has %d subgroups, want %d", got, subgroups+1)
		}
		return least
	}
	if short, long := measure(10), measure(50_000); long.read != 0 || long.logged != short.logged || long.kept != short.kept || long.allocated > 2*short.allocated {
		t.Errorf("in bytes, a write costs %+v on a short list and %+v on a long one", short, long)
	}
}

const liveViewers = 200

// withPastViewers keeps all the history.
func withPastViewers(t testing.TB, past int) *Store {
	s := groupsStore(t)
	writeRange(s, viewer, 0, liveViewers+past, false)
	writeRange(s, viewer, liveViewers, liveViewers+past, true)
	return s
}

func listViewers(t testing.TB, s *Store, at tuple.Revision) (count int) {
	must.Do(s.Scan(t.Context(), tuple.Filter{ResourceType: "doc", ResourceID: "plan"}, allSlots, at, nil, func(row.Position, tuple.Tuple) bool {
		count++
		return true
	}))
	return count
}

// settle does all the merges that the schedule asks for.
func settle(t testing.TB, s *Store) {
	for must.Get(s.merger.mergeOnce(t.Context(), true)) != unneeded {
	}
}

func TestTheCostOfAReadDoesNotGrowWithDeletedRows(t *testing.T) {
	type cost struct{ segmentBytes, steps int }
	measure := func(s *Store) (spent cost) {
		before, count := s.fs.(*countingFS).readBytes.Load(), 0
		c := must.Get(s.openAt(s.Applied(), scanStart(testCluster, tuple.Filter{ResourceType: "doc", ResourceID: "plan"})))
		for ; c.next(); count++ {
			for _, source := range c.all {
				if source.layer == nil {
					spent.steps = max(spent.steps, source.written.Len()+source.written.Postponed())
				}
			}
		}
		if must.Do(c.close()); count != liveViewers {
			t.Fatalf("%d viewers were listed", count)
		}
		spent.segmentBytes = int(s.fs.(*countingFS).readBytes.Load() - before)
		return spent
	}
	const past = 20_000
	fresh, worn := withPastViewers(t, 0), withPastViewers(t, past)
	settle(t, fresh)
	// Then only the read itself can ask for the merge.
	worn.mergeRowsAtLeast = math.MaxInt
	settle(t, worn)
	first := measure(worn)
	settle(t, worn)
	if want, got := measure(fresh), measure(worn); first.steps < past || got.segmentBytes > want.segmentBytes || got.steps > want.steps+10 {
		t.Errorf("with no past viewers a read costs %+v; with many, %+v at first and then %+v", want, first, got)
	}
	if got := listViewers(t, worn, worn.Applied()-past/1000); got != liveViewers+past {
		t.Errorf("the history has %d viewers", got)
	}
}

func BenchmarkAddASubgroup(b *testing.B) {
	for _, subgroups := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint("subgroups=", subgroups), func(b *testing.B) {
			s := withSubgroups(b, subgroups)
			for n := subgroups; b.Loop(); n++ {
				writeRange(s, subgroup, n, n+1, false)
			}
		})
	}
}

func BenchmarkListLiveViewers(b *testing.B) {
	for _, past := range []int{0, 530_000} {
		s := withPastViewers(b, past)
		for _, state := range []string{"unmerged", "merged"} {
			b.Run(fmt.Sprintf("past=%d/%s", past, state), func(b *testing.B) {
				for b.Loop() {
					listViewers(b, s, s.Applied())
				}
			})
			settle(b, s)
		}
	}
}
