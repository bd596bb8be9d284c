package skeleton

import (
	"math/bits"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
)

// The dictionary finds an object's number. It is in shards so that growing one is a short pause.
// Cells are chosen by the low half of an ID: objects arrive in order of the high half, and would pile up.
const (
	dictionaryBits   = 10
	dictionaryShards = 1 << dictionaryBits
	cellBytes        = 4
)

type dictionaryShard struct {
	table atomic.Pointer[cells]
	count int // Only the writer reads it.
}

// cells is probed linearly. A cell has a number in the bits of the mask, and in the others some bits of its ID,
// which spare most looks at the wrong one.
type cells struct {
	all  []atomic.Uint32
	mask uint32
}

func (g *graph) shard(id ident.ID) *dictionaryShard { return &g.dictionary[id.Lo>>(64-dictionaryBits)] }

func (c *cells) home(id ident.ID) int {
	i, _ := bits.Mul64(id.Lo<<dictionaryBits, uint64(len(c.all)))
	return int(i)
}

// next returns the first cell from i on that is empty or may be the object's, and its number.
func (c *cells) next(i int, id ident.ID) (int, Vertex) {
	for ; ; i++ {
		if i == len(c.all) {
			i = 0
		}
		if cell := c.all[i].Load(); cell == 0 || (cell^uint32(id.Hi))&^c.mask == 0 {
			return i, Vertex(cell & c.mask)
		}
	}
}

func (c *cells) settle(id ident.ID, v Vertex) {
	i, taken := c.next(c.home(id), id)
	for taken != 0 {
		i, taken = c.next(i+1, id)
	}
	c.all[i].Store(uint32(id.Hi)&^c.mask | uint32(v))
}

func (g *graph) find(id ident.ID) Vertex {
	c := g.shard(id).table.Load()
	if c == nil {
		return 0
	}
	i, v := c.next(c.home(id), id)
	for v != 0 && g.id(v) != id {
		i, v = c.next(i+1, id)
	}
	return v
}

// warm makes find quicker for each of a few dozen objects. A lookup waits for memory twice, and here the loads for
// all are issued together, so that their waits overlap. The result only keeps the compiler from dropping them.
func (g *graph) warm(ids []ident.ID) (sink uint64) {
	for _, id := range ids {
		if c := g.shard(id).table.Load(); c != nil {
			sink += uint64(c.all[c.home(id)].Load())
		}
	}
	for _, id := range ids {
		if c := g.shard(id).table.Load(); c != nil {
			_, v := c.next(c.home(id), id)
			_, at := g.entry(v, down)
			sink += g.id(v).Lo + uint64(at)
		}
	}
	return sink
}

func (g *graph) insert(id ident.ID, v Vertex) {
	s := g.shard(id)
	s.count++
	if c := s.table.Load(); c == nil || s.count*8 > len(c.all)*7 || uint32(v) > c.mask {
		size := s.count * 3 / 2
		if g.filling {
			size *= 2
		}
		g.Bytes += g.resize(s, size)
	}
	s.table.Load().settle(id, v)
}

func (g *graph) resize(s *dictionaryShard, size int) (grownBytes int) {
	if s.count == 0 {
		return 0
	}
	old := s.table.Load()
	if old == nil {
		old = new(cells)
	}
	resized := &cells{all: make([]atomic.Uint32, size+1), mask: 1<<bits.Len(uint(4*g.blocks*blockSize-1)) - 1}
	ids := make([]ident.ID, len(old.all)) // Read apart from settling, their waits overlap.
	for i := range ids {
		ids[i] = g.id(Vertex(old.all[i].Load() & old.mask))
	}
	for i := range ids {
		if v := Vertex(old.all[i].Load() & old.mask); v != 0 {
			resized.settle(ids[i], v)
		}
	}
	s.table.Store(resized)
	return (len(resized.all) - len(old.all)) * cellBytes
}
