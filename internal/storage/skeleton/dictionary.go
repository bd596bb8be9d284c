package skeleton

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/prefetch"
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

func shardOf(id ident.ID) int { return int(id.Lo >> (64 - dictionaryBits)) }

func (g *graph) shard(id ident.ID) *dictionaryShard { return &g.dictionary[shardOf(id)] }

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

// settle may be called by several goroutines, for different objects.
func (c *cells) settle(id ident.ID, v Vertex) {
	i, taken := c.next(c.home(id), id)
	for taken != 0 || !c.all[i].CompareAndSwap(0, uint32(id.Hi)&^c.mask|uint32(v)) {
		i, taken = c.next(i+1, id)
	}
}

func (g *graph) find(id ident.ID) Vertex {
	if invariants.Enabled {
		g.interleave()
	}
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

// name is an object whose number is looked up together with others'. That waits for memory twice: for its cell, and
// then for the ID that it is compared with.
type name struct {
	id     ident.ID
	vertex Vertex
}

// appendCells adds the names' cells to a burst.
func (g *graph) appendCells(b prefetch.Burst, names []name) prefetch.Burst {
	for i := range names {
		if c := g.shard(names[i].id).table.Load(); c != nil {
			b = prefetch.Append(b, &c.all[c.home(names[i].id)])
		}
	}
	return b
}

// guess follows appendCells. It gives each name its likely number, and adds to a burst the ID and one entry of that.
func (g *graph) guess(b prefetch.Burst, names []name, d direction) prefetch.Burst {
	if invariants.Enabled {
		g.interleave()
	}
	for i := range names {
		n := &names[i]
		if c := g.shard(n.id).table.Load(); c != nil {
			_, n.vertex = c.next(c.home(n.id), n.id)
		}
	}
	for i := range names {
		if v := names[i].vertex; v != 0 {
			b = prefetch.Append(prefetch.Append(b, g.idPlace(v)), g.entryPlace(v, d))
		}
	}
	return b
}

// confirm follows guess, and corrects it.
func (g *graph) confirm(names []name) {
	for i := range names {
		if n := &names[i]; n.vertex != 0 && g.id(n.vertex) != n.id {
			n.vertex = g.find(n.id)
		}
	}
}

// warm makes find quicker for each of a few dozen objects.
func (g *graph) warm(ids []ident.ID) {
	names, b := make([]name, 0, 2*overlap), make(prefetch.Burst, 0, 4*overlap)
	for _, id := range ids {
		names = append(names, name{id: id})
	}
	g.appendCells(b, names).Start()
	g.guess(b, names, down).Start()
}

// growth is the least room that a full shard gets, in sevenths of what it holds. A shard is full at growSlowly.
type growth int

const growSlowly, growQuickly growth = 8, 18

// The dictionary grows quickly only while that leaves it within a quickShare of the budget.
const quickShare = 16

func (by growth) cellsFor(objects int) int { return (objects*int(by) + 6) / 7 }

// shardSize rounds a number of cells up to one of a shard's sizes, each of which is sizeRatio times the last.
//
// Shards fill evenly, so with the same sizes all would grow at once, and the blocks that the old ones share would be freed only
// when the last had grown. So each shard's sizes are a little above those of the one before, and they grow in turn.
func shardSize(shard, leastCells int) int {
	const sizeRatio = 1.3
	offset := float64(shard) / dictionaryShards
	steps := math.Ceil(math.Log(float64(leastCells))/math.Log(sizeRatio) - offset)
	return max(int(math.Pow(sizeRatio, steps+offset)), leastCells)
}

func (g *graph) insert(id ident.ID, v Vertex, by growth) {
	s := g.shard(id)
	s.count++
	if c := s.table.Load(); c == nil || growSlowly.cellsFor(s.count) > len(c.all) || uint32(v) > c.mask {
		if by.cellsFor(g.Objects)*cellBytes > g.maxBytes/quickShare {
			by = growSlowly
		}
		g.Bytes += g.resize(s, shardSize(shardOf(id), by.cellsFor(s.count)))
	}
	s.table.Load().settle(id, v)
}

// fit gives a shard its least size, if it has grown quickly or has no cells yet.
func (g *graph) fit(shard int) {
	s := &g.dictionary[shard]
	if s.count == 0 {
		return
	}
	size := shardSize(shard, growSlowly.cellsFor(s.count))
	if c := s.table.Load(); c == nil || len(c.all) > size+1 {
		g.Bytes += g.resize(s, size)
	}
}

func (g *graph) resize(s *dictionaryShard, size int) (grownBytes int) {
	old := s.table.Load()
	if old == nil {
		old = new(cells)
	}
	resized := &cells{all: g.cellCutter.Cut(&g.supply, size+1, g.blockBytes), mask: 1<<bits.Len(uint(4*g.blocks*blockSize-1)) - 1}
	var ids [256]ident.ID // Read apart from settling, their waits overlap.
	for some := range slices.Chunk(old.all, len(ids)) {
		for i := range some {
			ids[i] = g.id(Vertex(some[i].Load() & old.mask))
		}
		for i := range some {
			if v := Vertex(some[i].Load() & old.mask); v != 0 {
				resized.settle(ids[i], v)
			}
		}
	}
	s.table.Store(resized)
	return (len(resized.all) - len(old.all)) * cellBytes
}
