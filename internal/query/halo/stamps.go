package halo

import (
	"math/bits"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

const (
	// There is a cell for each bytesPerCell of memory, within these bounds.
	bytesPerCell          = 4 << 10
	leastCells, mostCells = 1 << 14, 1 << 20
	checkBits             = 16

	_ = uint64(row.MaxRevision << checkBits)
)

// stamps says, for every inner object, a revision after which its list has not changed. One goroutine writes at a time.
//
// Objects share cells by a hash. A cell tells its last change from the earlier ones by some more bits of the hash,
// so it takes two changes in one cell to make another object's list seem to have changed.
type stamps struct {
	// floor is the least stamp. It rises wherever the node cannot tell which lists have changed.
	floor atomic.Uint64
	cells []stampCell
	// These two are told of every change, and may be nil. The second is about to replace the first.
	subgraph     atomic.Pointer[Subgraph]
	nextSubgraph *Subgraph
}

// stampCell has the revision of its last change above that change's check bits. Invariant: earlier <= last>>checkBits.
type stampCell struct{ last, earlier atomic.Uint64 }

func newStampCells(memoryBytes int) []stampCell {
	return make([]stampCell, 1<<(bits.Len(uint(min(max(memoryBytes/bytesPerCell, leastCells), mostCells)))-1))
}

func (s *stamps) cell(key list.ShortKey) (_ *stampCell, check uint64) {
	return &s.cells[key&uint64(len(s.cells)-1)], key >> (list.ShortKeyBits - checkBits)
}

func (s *stamps) get(key list.ShortKey) tuple.Revision {
	c, check := s.cell(key)
	last := c.last.Load()
	stamp := last >> checkBits
	if last%(1<<checkBits) != check {
		stamp = c.earlier.Load()
	}
	return tuple.Revision(max(stamp, s.floor.Load()))
}

func (s *stamps) markSubgraphs(key list.ShortKey) {
	s.subgraph.Load().mark(key)
	s.nextSubgraph.mark(key)
}

func (s *stamps) raise(key list.ShortKey, to tuple.Revision) {
	if s.markSubgraphs(key); s.get(key) >= to {
		return
	}
	c, check := s.cell(key)
	last := c.last.Load()
	if last%(1<<checkBits) != check {
		c.earlier.Store(min(last>>checkBits, uint64(to))) // This comes first, since readers load it last.
	}
	if uint64(to) >= last>>checkBits {
		c.last.Store(uint64(to)<<checkBits | check)
	}
}

func (s *stamps) raiseAll(to tuple.Revision) {
	s.floor.Store(max(s.floor.Load(), uint64(to)))
	s.subgraph.Store(nil)
	s.nextSubgraph = nil
}
