package skeleton

import (
	"math/bits"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// The dictionary finds an object's number. It is in shards so that they can grow one at a time.
// Cells are chosen by the low half of an ID: objects arrive in order of the high half, and would pile up.
const (
	dictionaryBits   = 10
	dictionaryShards = 1 << dictionaryBits
	cellBytes        = 4
	// Most searches end within usualProbes cells.
	usualProbes = 6
)

// cells is one shard, and is probed linearly. A cell has a number in the bits of the mask, but for those of its bank. In
// the others it has some bits of its ID, which spare most looks at the wrong one.
type cells struct {
	all      []atomic.Uint32
	mask     uint32
	bank     uint16
	bankBits uint8
}

func shardOf(id ident.ID) int { return int(id.Lo >> (64 - dictionaryBits)) }

func (g *Graph) shard(id ident.ID) *cells { return g.dictionary[shardOf(id)].Load() }

// size is zero for nil.
func (c *cells) size() int {
	if c == nil {
		return 0
	}
	return len(c.all)
}

func (c *cells) home(id ident.ID) int {
	i, _ := bits.Mul64(id.Lo<<dictionaryBits, uint64(len(c.all)))
	return int(i)
}

// withoutBank returns what a cell holds of a number.
func (c *cells) withoutBank(v Vertex) uint64 {
	return uint64(v>>(blockBits+c.bankBits)<<blockBits | v%BlockSize)
}

func (c *cells) canHold(v Vertex) bool { return c.withoutBank(v) <= uint64(c.mask) }

// vertex returns the number in a cell, which is zero if that is empty.
func (c *cells) vertex(cell uint32) Vertex {
	n := Vertex(cell & c.mask)
	return (n>>blockBits<<(c.bankBits%32)|Vertex(c.bank)*Vertex(branchless.Bit(n != 0)))<<blockBits | n%BlockSize
}

// next returns the first cell from i on that is empty or may be the object's, and what it holds.
func (c *cells) next(i int, id ident.ID) (int, uint32) {
	for ; ; i++ {
		if i == len(c.all) {
			i = 0
		}
		if cell := c.all[i].Load(); cell == 0 || (cell^uint32(id.Hi))&^c.mask == 0 {
			return i, cell
		}
	}
}

// settle may be called by several goroutines, for different objects.
func (c *cells) settle(id ident.ID, v Vertex) {
	i, taken := c.next(c.home(id), id)
	for taken != 0 || !c.all[i].CompareAndSwap(0, uint32(id.Hi)&^c.mask|uint32(c.withoutBank(v))) {
		i, taken = c.next(i+1, id)
	}
}

// Find returns an object's number, or zero.
func (g *Graph) Find(id ident.ID) Vertex {
	if invariants.Enabled {
		g.interleave()
	}
	return g.findIn(g.shard(id), id)
}

func (g *Graph) findIn(c *cells, id ident.ID) Vertex {
	if c == nil {
		return 0
	}
	i, cell := c.next(c.home(id), id)
	for ; cell != 0; i, cell = c.next(i+1, id) {
		if v := c.vertex(cell); g.ID(v) == id {
			return v
		}
	}
	return 0
}

// Name is an object whose number is looked up together with others'. That waits for memory twice: for its cell, and
// then for the ID that it is compared with.
type Name struct {
	ID     ident.ID
	Vertex Vertex
}

// AppendCells adds the names' cells to a burst.
func (g *Graph) AppendCells(b prefetch.Burst, names []Name) prefetch.Burst {
	for i := range names {
		if c := g.shard(names[i].ID); c != nil {
			b = prefetch.AppendEnds(b, &c.all[c.home(names[i].ID)], usualProbes*cellBytes)
		}
	}
	return b
}

// Guess follows AppendCells. It gives each name its likely number, and adds to a burst the ID and one entry of that.
func (g *Graph) Guess(b prefetch.Burst, names []Name, d Direction) prefetch.Burst {
	g.guess(names)
	for i := range names {
		if v := names[i].Vertex; v != 0 {
			b = prefetch.Append(prefetch.Append(b, g.IDPlace(v)), g.entryPlace(v, d))
		}
	}
	return b
}

func (g *Graph) guess(names []Name) {
	if invariants.Enabled {
		g.interleave()
	}
	for i := range names {
		n := &names[i]
		if c := g.shard(n.ID); c != nil {
			_, cell := c.next(c.home(n.ID), n.ID)
			n.Vertex = c.vertex(cell)
		}
	}
}

// findAll is Find for up to twice Overlap names, whose links are not about to be read.
func (g *Graph) findAll(names []Name) {
	b := g.AppendCells(make(prefetch.Burst, 0, 4*Overlap), names).Start()
	g.guess(names)
	for i := range names {
		b = prefetch.Append(b, g.IDPlace(names[i].Vertex))
	}
	b.Start()
	g.Confirm(names)
}

// Confirm follows guess, and corrects it.
func (g *Graph) Confirm(names []Name) {
	for i := range names {
		if n := &names[i]; n.Vertex != 0 && g.ID(n.Vertex) != n.ID {
			n.Vertex = g.Find(n.ID)
		}
	}
}

// Warm makes find quicker for each of a few dozen objects.
func (g *Graph) Warm(ids []ident.ID) {
	names, b := make([]Name, 0, 2*Overlap), make(prefetch.Burst, 0, 4*Overlap)
	for _, id := range ids {
		names = append(names, Name{ID: id})
	}
	g.AppendCells(b, names).Start()
	g.Guess(b, names, Down).Start()
}
