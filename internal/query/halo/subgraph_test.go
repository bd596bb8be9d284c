package halo

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// probeSubgraph compares all the links that the subgraph gives at a revision, and counts the objects that have them and that do not.
func (w *world) probeSubgraph(at tuple.Revision) (given, marked int) {
	r, ok := w.Reader(at)
	if !ok {
		return 0, 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	e := r.Subgraph()
	for index := range uint32(e.Len()) {
		id, n := e.Object(index)
		links, lowest, ok := e.Open(index, at)
		if found, _ := e.Find(id); found != index || r.ID(n) != id || lowest != uint16(id.Lo) {
			w.Fatalf("object %d is found at %d, or has another's number", index, found)
		}
		if !ok {
			marked++
			continue
		}
		isSame := func(link SubgraphLink, edge list.Edge) bool {
			to, _ := e.Object(link.To)
			return to == edge.Subject && link.Tag == edge.Kind.Tag
		}
		if given++; !slices.EqualFunc(links, w.edgesOf(id, w.lists[at][id]), isSame) || w.lists[at][id].Find(w.plan.Kinds[0].Tag).HasPayloads() {
			w.Fatalf("a subgraph has other links than those at %d", at)
		}
	}
	return given, marked
}

func TestASubgraphGivesOnlyListsThatHaveNotChanged(t *testing.T) {
	inWorld(t, func(w *world) {
		w.stop()
		w.stepTime = time.Millisecond // So that the log goes on while one is made.
		w.start()
		w.grow()
		given, marked := 0, 0
		for i := range 1000 {
			switch {
			case i%50 == 0:
				w.NoteLongSearch(leastOpens, slices.Collect(maps.Keys(w.needed())))
			case i%17 == 0:
				w.load(w.moves(5), i%34 == 0)
			case i%333 == 0:
				w.setSchema(strings.Replace(folderSchema, "parent->view", "parent", 1))
				w.write(w.moves(20))
				w.setSchema(folderSchema)
			default:
				w.write(w.moves(1))
			}
			time.Sleep(20 * time.Millisecond)
			for _, back := range []tuple.Revision{0, min(tuple.Revision(i), 40)} {
				g, m := w.probeSubgraph(w.newest().Revision - back)
				given, marked = given+g, marked+m
			}
		}
		if given < 1000 || marked < 1000 {
			t.Errorf("%d subgraphs gave %d lists, and withheld %d", w.State().Subgraphs, given, marked)
		}
	})
}

func TestASubgraphStaysWithinItsSize(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		r, _ := w.Reader(w.newest().Revision)
		for maxBytes := 0; maxBytes < 2000; maxBytes += 50 {
			e := makeSubgraph(&r, slices.Collect(maps.Keys(w.needed())), maxBytes, func() {})
			w.stamps.subgraph.Store(e)
			if w.probeSubgraph(r.at); e.sizeBytes() > maxBytes || e.sizeBytes() < maxBytes-subgraphObjectBytes {
				t.Fatalf("it takes %d bytes of %d", e.sizeBytes(), maxBytes)
			}
		}
	})
}

// A sweep frees numbers bucket by bucket. A subgraph that is made meanwhile records some that new objects then take.
func TestASubgraphThatIsMadeDuringASweepNamesNoOtherObject(t *testing.T) {
	inWorld(t, func(w *world) {
		w.stop()
		w.stepTime = time.Millisecond
		w.start()
		w.grow()
		var all []ident.ID
		for n := range folders {
			all = append(all, w.folder(n))
		}
		var subgraphs []*Subgraph
		w.extendAll()
		for sweeps := w.State().Sweeps; w.State().Sweeps == sweeps; time.Sleep(20 * time.Millisecond) {
			r, _ := w.Reader(w.newest().Revision)
			subgraphs = append(subgraphs, makeSubgraph(&r, all, mostSubgraphBytes, func() {}))
		}
		freed := func() (count int) {
			w.locked(func() { count = w.table.Load().counts[0] })
			return count
		}
		before := freed()
		for n := range folders {
			w.Extend(w.plan.Type("folder"), w.folder(folders+n))
		}
		if freed() >= before {
			w.Fatal("no number was used again")
		}
		for _, e := range subgraphs {
			w.stamps.subgraph.Store(e)
			w.probeSubgraph(w.newest().Revision)
		}
	})
}

// Readers take no lock, so a sweep may free a number, and a new object take it, between any two of their steps.
func TestANumberNamesOneObjectForAsLongAsItsReaderIsExact(t *testing.T) {
	inWorld(t, func(w *world) {
		w.stop()
		w.stepTime = time.Millisecond
		w.start()
		w.grow()
		type sighting struct {
			Reader
			number
			id ident.ID
		}
		var seen []sighting
		strangers, outdated := folders, 0
		for i := range 2000 {
			if i%97 == 0 {
				w.load(w.moves(5), i%2 == 0)
			}
			w.write(w.moves(1))
			strangers++
			w.Extend(w.plan.Type("folder"), w.folder(strangers))
			time.Sleep(20 * time.Millisecond)
			r, ok := w.Reader(w.newest().Revision)
			for n := i % 16; ok && n < strangers; n += 16 {
				if found, ok := r.Find(w.folder(n)); ok {
					seen = append(seen, sighting{r, found, w.folder(n)})
				}
			}
			seen = slices.DeleteFunc(seen[max(0, len(seen)-1000):], func(s sighting) bool {
				isOther := s.ID(s.number) != s.id
				if isOther && s.IsExact() {
					w.Fatalf("at step %d, a number has passed to another object", i)
				}
				if isOther {
					outdated++
				}
				return isOther
			})
		}
		if outdated == 0 {
			t.Errorf("no number was used again in a halo of %+v", w.State())
		}
	})
}

// Under overload, the searches that call for a subgraph are seconds behind the log.
func TestASubgraphServesSearchesThatBeganBeforeIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		trailing := w.newest().Revision
		w.write(w.moves(10))
		w.NoteLongSearch(leastOpens, slices.Collect(maps.Keys(w.needed())))
		time.Sleep(time.Second)
		if given, marked := w.probeSubgraph(trailing); marked == 0 || given < marked {
			t.Errorf("it gives %d lists, and withholds %d", given, marked)
		}
	})
}
