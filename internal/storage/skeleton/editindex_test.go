package skeleton

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

// longChains returns a graph with just a table, and every entry that its vertices have had. Those share a slot.
func longChains(random *rand.Rand, vertices, edits int) (g *Graph, words *SlabTable, entries []Entry) {
	const editWords = editHeader + linkHeader
	g, words = new(Graph), newSlabTable([][]uint32{make([]uint32, edits*editWords)}, leastWidth)
	g.vertexBits, g.lastVertex = 8, 1<<8-1
	heads := make([]Entry, vertices)
	for i := range edits {
		e := Edit{Link: Link{Edge: g.Edge(Lane(random.IntN(3)), Vertex(random.IntN(1<<8)))}, remove: random.IntN(3) == 0}
		if random.IntN(12) == 0 {
			e.Expires = 1
		}
		head := &heads[i%vertices]
		appendLink(putEditHeader(words.slabs[0][i*editWords:], words, *head, tuple.Revision(i+random.IntN(6))), &e)
		*head = editedFlag | Entry(i*editWords)
		entries = append(entries, *head)
	}
	return g, words, entries
}

func TestAnIndexedChainGivesWhatAWalkDoes(t *testing.T) {
	const edits, readers = 600, 3
	for vertices := 1; vertices <= 2; vertices++ {
		g, words, entries := longChains(rand.New(rand.NewPCG(1, 2)), vertices, edits)
		var reading sync.WaitGroup
		for reader := range uint64(readers) {
			reading.Go(func() {
				random, indexed := rand.New(rand.NewPCG(reader, 3)), 0
				for step := range 4 * edits {
					var s, plain Scratch
					newest := step / 4
					at, revision, l := entries[max(0, newest-random.IntN(3))], tuple.Revision(max(0, newest+6-random.IntN(60))), Lane(random.IntN(4))
					var vertices []Vertex
					for v := range Vertex(1 << 8) {
						if random.IntN(8) == 0 {
							vertices = append(vertices, v)
						}
					}
					chain, _ := s.OpenChain(words, at, math.MaxInt)
					indexed += len(chain.sorted)
					walk := func(revision tuple.Revision, wants func(Edge) bool) (Entry, []Edit) {
						record, all := plain.GatherEdits(words, at, revision)
						return record, slices.DeleteFunc(all, func(e Edit) bool { return !wants(e.Edge) })
					}
					compare := func(got []Edit, wants func(Edge) bool) {
						record, all := walk(revision, wants)
						links, want := s.Merge(Links{Plain: words.width.edgesOf(nil)}, got), plain.Merge(Links{Plain: words.width.edgesOf(nil)}, all)
						if record != chain.Record || !slices.Equal(links.Plain.packed(), want.Plain.packed()) || !slices.Equal(links.Guarded, want.Guarded) {
							t.Errorf("at step %d the chain gave %v, want %v", step, links, want)
						}
					}
					compare(s.RunEdits(g, chain, revision, l), func(e Edge) bool { return g.Lane(e) == l })
					compare(s.SelectEdits(g, chain, revision, l, vertices), func(e Edge) bool { return g.Lane(e) == l && slices.Contains(vertices, g.Target(e)) })
					one := g.Edge(l, Vertex(random.IntN(1<<8)))
					if _, all := walk(revision, func(e Edge) bool { return e == one }); new(Scratch).Has(words, at, revision, one) != (len(all) > 0 && !all[0].remove) {
						t.Errorf("at step %d the chain is wrong about an edge with the edits %v", step, all)
					}
					if _, all := walk(math.MaxInt64, func(e Edge) bool { return g.Lane(e) == l }); chain.RunLen(g, l) != len(all) {
						t.Errorf("at step %d a run has %d edits, want %d", step, chain.RunLen(g, l), len(all))
					}
				}
				if indexed == 0 {
					t.Error("no index was used")
				}
			})
		}
		reading.Wait()
	}
}

func TestReadersOfABusyObjectWalkFewOfItsEdits(t *testing.T) {
	const edits, readsPerEdit = 5000, 10
	_, words, entries := longChains(rand.New(rand.NewPCG(1, 2)), 1, edits)
	var s Scratch
	walked := 0
	for read := range edits * readsPerEdit {
		chain, _ := s.OpenChain(words, entries[read/readsPerEdit], math.MaxInt)
		walked += chain.Walked()
	}
	if mean := walked / (edits * readsPerEdit); mean > 100 {
		t.Errorf("a read walked %d edits on average", mean)
	}
	if _, isOpen := s.OpenChain(words, entries[edits/2], 100); isOpen {
		t.Error("a chain that has no index was walked past the limit")
	}
}
