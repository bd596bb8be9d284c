package skeleton

import (
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/hugepage"
)

// A position is the index of a slab above an offset in its words.
const (
	positionBits = 36
	offsetBits   = 21
	maxSlabs     = 1 << (positionBits - offsetBits)
	// A graph is full at fullSlabs, which hold 240 GB. The rest are for the step that finds it so.
	fullSlabs = maxSlabs - maxSlabs/8

	leastSlabWords = 256
	// A slab, or a block of any other array, takes at most a slabShare of the budget.
	slabShare = 128
	// Records are moved out of sparse slabs once one of so many of their words is of no use.
	roomyGarbageShare, tightGarbageShare = 5, 10
)

// An offset reaches all of the largest slab that is shared.
const _ = uint(wordBytes<<offsetBits - hugepage.BlockBytes)

// slabTable holds the words of all records and edits. Words are only ever appended, and a table never changes: it is
// replaced when a slab comes or goes. The collector frees a slab once the last reader has left it.
type slabTable struct {
	slabs [][]uint32
	// serial is not zero, and no other table in the process has it.
	serial uint64
	// wide is the graph's.
	wide bool
}

var tablesMade atomic.Uint64

func newSlabTable(slabs [][]uint32, isWide bool) *slabTable {
	return &slabTable{slabs, tablesMade.Add(1), isWide}
}

func (t *slabTable) from(position uint64) []uint32 {
	return t.slabs[position>>offsetBits][position%(1<<offsetBits):]
}

// pile is the slabs of one use. Edits have their own, which are all of no use within seconds.
type pile struct {
	// current is the slab that is being appended to, or nil.
	current *slab
	// used counts the words that have been appended, and live those that a vertex leads to.
	used, live int
}

type slab struct {
	index      int
	pile       *pile
	words      []uint32
	used, live int
}

// memory is the writer's account of a graph's arrays.
type memory struct {
	supply               hugepage.Supply
	maxBytes, blockBytes int
	// slabs is in step with the table, and has nil for an index that is free.
	slabs          []*slab
	records, edits [parts]pile
}

// allocate returns room for so many words, and its position.
func (g *graph) allocate(p *pile, size int) ([]uint32, uint64) {
	s := p.current
	if s == nil || s.used+size > len(s.words) {
		usual := min(max(p.used, leastSlabWords), g.blockBytes/wordBytes)
		s = g.addSlab(p, max(usual, size))
		if size <= usual {
			g.closeCurrent(p)
			p.current = s
		}
	}
	room, position := s.words[s.used:s.used:s.used+size], uint64(s.index)<<offsetBits|uint64(s.used)
	g.use(s, size)
	s.live, p.live = s.live+size, p.live+size
	return room, position
}

func (g *graph) use(s *slab, words int) {
	s.used, s.pile.used, g.Bytes = s.used+words, s.pile.used+words, g.Bytes+words*wordBytes
}

// closeCurrent counts the rest of a pile's slab as garbage.
func (g *graph) closeCurrent(p *pile) {
	if s := p.current; s != nil {
		g.use(s, len(s.words)-s.used)
		p.current = nil
	}
}

func (g *graph) addSlab(p *pile, size int) *slab {
	s := &slab{index: slices.Index(g.slabs, nil), pile: p, words: hugepage.Take[uint32](&g.supply, size)}
	if s.index < 0 {
		s.index, g.slabs = len(g.slabs), append(g.slabs, nil)
	}
	g.slabs[s.index] = s
	g.publishSlabs()
	return s
}

func (g *graph) publishSlabs() {
	table := make([][]uint32, len(g.slabs))
	for i, s := range g.slabs {
		if s != nil {
			table[i] = s.words
		}
	}
	g.table.Store(newSlabTable(table, g.isWide()))
}

// free notes that no vertex leads to some words any more.
func (g *graph) free(position uint64, size int) {
	s := g.slabs[position>>offsetBits]
	s.live, s.pile.live = s.live-size, s.pile.live-size
	if s.live == 0 {
		g.removeSlab(s)
		g.publishSlabs()
	}
}

func (g *graph) removeSlab(s *slab) {
	g.use(s, -s.used)
	s.pile.live -= s.live
	g.slabs[s.index] = nil
	if s.pile.current == s {
		s.pile.current = nil
	}
}

// garbageShare spends more time on moving records once the graph takes over two thirds of its budget.
func (g *graph) garbageShare() int {
	if g.Bytes > g.maxBytes/3*2 {
		return tightGarbageShare
	}
	return roomyGarbageShare
}

// sparseSlabs returns the slabs of a part's records that are worth emptying, by index.
func (g *graph) sparseSlabs(of part) map[int]bool {
	p, sparse, share := &g.records[of], map[int]bool{}, g.garbageShare()
	if (p.used-p.live)*share <= p.used+share*leastSlabWords {
		return nil
	}
	for _, s := range g.slabs {
		if s != nil && s.pile == p && (s.used-s.live)*share > s.used {
			sparse[s.index] = true
		}
	}
	if p.current != nil && sparse[p.current.index] {
		g.closeCurrent(p)
	}
	return sparse
}
