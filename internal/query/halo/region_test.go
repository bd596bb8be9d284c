package halo

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// reach returns all that a region's objects lead to at a revision, and whether their lists are plain.
func (w *world) reach(e *Subgraph, region Region, at tuple.Revision) (reached map[ident.ID]bool, arePlain bool) {
	reached, arePlain = map[ident.ID]bool{}, true
	var visit func(ident.ID)
	visit = func(id ident.ID) {
		if l := w.lists[at][id]; !reached[id] {
			reached[id], arePlain = true, arePlain && !l.Find(w.plan.Kinds[0].Tag).HasPayloads()
			for _, edge := range w.edgesOf(id, l) {
				visit(edge.Subject)
			}
		}
	}
	for i := range e.objects {
		if e.objects[i].region == region {
			visit(e.objects[i].id)
		}
	}
	return reached, arePlain
}

// probeRegion asks one region about some subjects, each of whose lists names one folder. It counts the cases.
func (w *world) probeRegion(at tuple.Revision, cases map[string]int) {
	r, _ := w.Reader(at)
	w.mu.Lock()
	defer w.mu.Unlock()
	e := r.Subgraph()
	if e.Len() == 0 {
		return
	}
	region, _ := e.RegionOf(uint32(w.random.IntN(e.Len())))
	reached, arePlain := w.reach(e, region, at)
	for n := w.random.IntN(8); n < folders; n += 8 {
		id := w.folder(n)
		held := list.Apply(nil, nil, []list.Edit{{Entry: list.Entry{Tag: 1, ID: id, Limit: math.MaxInt}}})
		switch isRuledOut := r.RulesOut(e, region, held); {
		case isRuledOut && (reached[id] || !arePlain):
			w.Fatalf("at %d a region rules out folder %d, which it leads to: %t", at, n, reached[id])
		case isRuledOut && e.objects[region].firstMarked.Load() != 0:
			cases["ruled out, beyond marked objects"]++
		case isRuledOut:
			cases["ruled out"]++
		case !arePlain:
			cases["not plain"]++
		case reached[id] && !e.isIn(region, id):
			cases["reached outside"]++
		}
	}
}

func TestARegionRulesOutOnlyThoseWhomItDoesNotLeadTo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.stop()
		w.stepTime = time.Millisecond // So that the log goes on while a subgraph is made.
		w.start()
		mostlyPlain := func(count int) []tuple.Update {
			updates := w.moves(count)
			for i := range updates {
				updates[i].Expires *= tuple.Time(w.random.IntN(16) / 15)
			}
			return updates
		}
		w.write(mostlyPlain(3 * folders))
		cases := map[string]int{}
		for i := 0; i < 600 || (len(cases) < 4 && i < 12_000); i++ { // Goroutines take turns by chance, and one case is rare.
			switch {
			case i%40 == 0:
				w.NoteLongSearch(leastOpens, slices.Collect(maps.Keys(w.needed())))
			case i%17 == 0:
				w.load(mostlyPlain(5), i%34 == 0)
			default:
				w.write(mostlyPlain(2))
			}
			time.Sleep(time.Duration(w.random.IntN(100)) * time.Millisecond)
			for _, back := range []tuple.Revision{0, min(tuple.Revision(i), 3), min(tuple.Revision(i), 30)} {
				w.probeRegion(w.newest().Revision-back, cases)
			}
		}
		if len(cases) != 4 {
			t.Errorf("these cases came up: %v", cases)
		}
	})
}
