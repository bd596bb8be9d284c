package skeleton

import (
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/platform/reclaim"
)

// A position is the index of a slab above an offset in its words.
const (
	positionBits = 38
	offsetBits   = 21
	maxSlabs     = 1 << (positionBits - offsetBits)
	// A graph is full at fullSlabs, which hold 960 GB. The rest are for the step that finds it so.
	fullSlabs = maxSlabs - maxSlabs/8

	leastSlabWords = 256
	// A slab, or a block of any other array, takes at most a slabShare of the budget.
	slabShare = 128
	// Records are moved out of sparse slabs once one of so many of their words is of no use.
	roomyGarbageShare, tightGarbageShare = 5, 10
	// A record gets a slab of its own, rather than leave over a wastedShare of a shared one empty. Sweeps would never end otherwise.
	wastedShare = 16
	// spareSlabs is how many emptied slabs of edits a heap keeps for reuse.
	spareSlabs = 2
)

// An offset reaches all of the largest slab that is shared.
const _ = uint(wordBytes<<offsetBits - hugepage.BlockBytes)

// SlabTable holds the words of all records and edits. A table never changes: it is replaced when a slab comes or goes.
//
// Words that an entry leads to stay as they are for as long as the reader that loaded the entry holds its pin. After that
// they may be reused, unless they hold the text of a condition: readers keep those strings for as long as they like.
type SlabTable struct {
	slabs [][]uint32
	// serial is not zero, and no other table in the process has it.
	serial uint64
	// width is the graph's.
	width width
	// indexes is the readers' own, and all that changes.
	indexes atomic.Pointer[[indexSlots]indexSlot]
}

var tablesMade atomic.Uint64

func newSlabTable(slabs [][]uint32, w width) *SlabTable {
	return &SlabTable{slabs: slabs, serial: tablesMade.Add(1), width: w}
}

func (t *SlabTable) from(position uint64) []uint32 {
	return t.slabs[position>>offsetBits][position%(1<<offsetBits):]
}

func (t *SlabTable) word(position uint64) *uint32 {
	return &t.slabs[position>>offsetBits][position%(1<<offsetBits)]
}

// heap is the slabs of one use. Records reuse each other's holes (holes.go). Edits are all folded within seconds, so they
// have slabs of their own, which are reused whole.
type heap struct {
	// current is the slab that is being appended to, or nil.
	current *slab
	// used counts the words that have been appended, and live those that a vertex leads to.
	used, live int

	holes holes
	// emptied holds slabs of edits that a reader may still be in, and spare those that no reader is in.
	emptied reclaim.Queue[[]uint32]
	spare   [][]uint32
}

type slab struct {
	index int
	// serial tells it from the earlier slabs at its index. It changes when the slab is to be emptied, which voids its holes.
	serial     uint32
	heap       *heap
	words      []uint32
	used, live int
	// isClosed is set while a sweep moves its records out. hasText is set once an edit with a condition has been put in it.
	isClosed, hasText bool
}

// memory is the writer's account of a graph's arrays.
type memory struct {
	supply               hugepage.Supply
	maxBytes, blockBytes int
	// pieceBytes is the constant, unless a test has lowered it before the graph was used.
	pieceBytes int
	// largestBytes is the size of the largest record that needs a slab of its own. The graph's Bytes count
	// it a second time, so that there is always room to rewrite it.
	largestBytes int
	// slabBytes is the most that a shared slab takes. Unlike blockBytes, only the writer reads it, so a test may lower it.
	slabBytes int
	// slabs is in step with the table, and has nil for an index that is free.
	slabs          []*slab
	lastSerial     uint32
	records, edits [parts]heap
}

// allocate returns room for so many words at the end of a heap, and its position.
func (g *Graph) allocate(h *heap, size int) ([]uint32, uint64) {
	s := h.current
	if s == nil || s.used+size > len(s.words) {
		usual := min(max(h.used, leastSlabWords), g.slabBytes/wordBytes)
		if wastes := s != nil && (len(s.words)-s.used)*wordBytes > g.slabBytes/wastedShare; wastes || size > usual {
			s = g.addSlab(h, hugepage.Make[uint32](size))
		} else {
			s = g.addSlab(h, g.takeWords(h, usual))
			g.closeCurrent(h)
			h.current = s
		}
	}
	room, position := s.words[s.used:s.used:s.used+size], uint64(s.index)<<offsetBits|uint64(s.used)
	g.use(s, size)
	s.countLive(size)
	return room, position
}

func (g *Graph) slabAt(position uint64) *slab { return g.slabs[position>>offsetBits] }

func (s *slab) countLive(words int) { s.live, s.heap.live = s.live+words, s.heap.live+words }

func (g *Graph) use(s *slab, words int) {
	s.used, s.heap.used, g.Bytes = s.used+words, s.heap.used+words, g.Bytes+words*wordBytes
}

// closeCurrent counts the rest of a heap's slab as garbage.
func (g *Graph) closeCurrent(h *heap) {
	if s := h.current; s != nil {
		g.use(s, len(s.words)-s.used)
		h.current = nil
	}
}

// adopt makes a slab of an array that holds one record, and returns its position.
func (g *Graph) adopt(h *heap, record []uint32) uint64 {
	s := g.addSlab(h, record)
	g.use(s, len(record))
	s.countLive(len(record))
	return uint64(s.index) << offsetBits
}

func (g *Graph) addSlab(h *heap, words []uint32) *slab {
	s := &slab{index: slices.Index(g.slabs, nil), serial: g.nextSerial(), heap: h, words: words}
	if s.index < 0 {
		s.index, g.slabs = len(g.slabs), append(g.slabs, nil)
	}
	g.slabs[s.index] = s
	g.publishSlabs()
	return s
}

func (g *Graph) nextSerial() uint32 {
	g.lastSerial++
	return g.lastSerial
}

// takeWords returns at least so many, from an emptied slab if it can. It drops the smaller ones that it passes.
func (g *Graph) takeWords(h *heap, size int) []uint32 {
	g.collectSlabs(h)
	for len(h.spare) > 0 {
		words := h.spare[0]
		if h.spare = slices.Delete(h.spare, 0, 1); len(words) >= size {
			return words
		}
	}
	return hugepage.Take[uint32](&g.supply, size)
}

func (g *Graph) collectSlabs(h *heap) {
	h.emptied.Collect(&g.readers, func(words []uint32) {
		invariants.Poison(words)
		h.spare = append(h.spare, words)
	})
}

func (g *Graph) publishSlabs() {
	table, largestBytes := make([][]uint32, len(g.slabs)), 0
	for i, s := range g.slabs {
		if s == nil {
			continue
		}
		if table[i] = s.words; len(s.words)*wordBytes > g.blockBytes {
			largestBytes = max(largestBytes, len(s.words)*wordBytes)
		}
	}
	g.Bytes, g.largestBytes = g.Bytes+largestBytes-g.largestBytes, largestBytes
	g.table.Store(newSlabTable(table, g.width))
}

// free notes that no vertex leads to some words any more, and reports whether that has removed their slab.
func (g *Graph) free(s *slab, size int) (removed bool) {
	if s.countLive(-size); s.live > 0 {
		return false
	}
	g.removeSlab(s)
	g.publishSlabs()
	return true
}

// freeEdit is free, for an edit.
func (g *Graph) freeEdit(position uint64, size int) {
	s := g.slabAt(position)
	if g.free(s, size) && !s.hasText && len(s.words)*wordBytes <= g.slabBytes {
		s.heap.emptied.Retire(s.words, spareSlabs-len(s.heap.spare))
	}
}

func (g *Graph) removeSlab(s *slab) {
	g.use(s, -s.used)
	s.heap.live -= s.live
	g.slabs[s.index] = nil
	if s.heap.current == s {
		s.heap.current = nil
	}
}

// garbageShare spends more time on moving records once the graph takes over two thirds of its budget.
func (g *Graph) garbageShare() int {
	if g.Bytes > g.maxBytes/3*2 {
		return tightGarbageShare
	}
	return roomyGarbageShare
}
