package skeleton

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// A shard of the dictionary is crowded at seven eighths, and is then copied to a larger table beside its users: in a
// large graph that takes tens of milliseconds. Only one that gets full before that, at fifteen sixteenths, holds them up.

// shardAccount is guarded by its bank's lock.
type shardAccount struct {
	count int
	// late is not nil while the shard is being copied, and holds the objects that have come meanwhile.
	late []Vertex
}

// cellSupply may be used by any goroutine.
type cellSupply struct {
	mu     sync.Mutex
	cutter hugepage.Cutter[atomic.Uint32]
}

// take returns so many empty cells. Few tables would share a block if they were large, so those are made side by side.
func (s *cellSupply) take(size, blockBytes int) []atomic.Uint32 {
	if size*cellBytes > hugepage.BlockBytes/8 {
		return hugepage.Make[atomic.Uint32](size)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cutter.Cut(nil, size, blockBytes)
}

// growth is the least room that a crowded shard gets, in sevenths of what it holds.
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
	return max(int(math.Pow(sizeRatio, steps+offset)), leastCells) + 1
}

// insert needs its bank's lock.
func (g *Graph) insert(id ident.ID, v Vertex) (grownBytes int) {
	shard := shardOf(id)
	s, c := &g.shards[shard], g.dictionary[shard].Load()
	if s.count++; c == nil || 16*s.count > 15*len(c.all) || !c.canHold(v) {
		grownBytes = g.replaceCells(shard, c, g.copyCells(shard, c, shardSize(shard, growSlowly.cellsFor(s.count)), g.banks[g.bankOf(shard)].highest))
	}
	if g.dictionary[shard].Load().settle(id, v); s.late != nil {
		s.late = append(s.late, v)
	}
	return grownBytes
}

// relieve grows a shard if it is crowded. Any goroutine may call it, and must have the bytes counted.
func (g *Graph) relieve(shard int, by growth) (grownBytes int) {
	return g.resize(shard, func(count, size int) int {
		if growSlowly.cellsFor(count) <= size {
			return size
		}
		if by.cellsFor(count)*dictionaryShards*cellBytes > g.maxBytes/quickShare {
			by = growSlowly
		}
		return shardSize(shard, by.cellsFor(count))
	})
}

// fit is like relieve, but gives a shard its least size, if it has grown quickly or has no cells yet.
func (g *Graph) fit(shard int) (grownBytes int) {
	return g.resize(shard, func(count, size int) int {
		if count == 0 {
			return size
		}
		least := shardSize(shard, growSlowly.cellsFor(count))
		return cmp.Or(min(size, least), least)
	})
}

// resize copies a shard, unless it has the size that is wanted, or is being copied already.
func (g *Graph) resize(shard int, wanted func(count, size int) int) (grownBytes int) {
	b, s := &g.banks[g.bankOf(shard)], &g.shards[shard]
	b.mu.Lock()
	defer b.mu.Unlock()
	old := g.dictionary[shard].Load()
	size := wanted(s.count, old.size())
	if size == old.size() || s.late != nil {
		return 0
	}
	s.late = []Vertex{}
	highest := b.highest
	b.mu.Unlock()
	resized := g.copyCells(shard, old, size, highest)
	if invariants.Enabled {
		g.interleave()
	}
	b.mu.Lock()
	late := s.late
	if s.late = nil; g.dictionary[shard].Load() != old || resized == nil || 16*s.count > 15*size || !resized.canHold(b.highest) {
		return 0
	}
	for _, v := range late {
		if g.findIn(resized, g.ID(v)) == 0 {
			resized.settle(g.ID(v), v)
		}
	}
	return g.replaceCells(shard, old, resized)
}

func (g *Graph) replaceCells(shard int, old, resized *cells) (grownBytes int) {
	g.dictionary[shard].Store(resized)
	return (resized.size() - old.size()) * cellBytes
}

// copyCells returns a table whose cells could hold four times the highest number so far. That is nil if so many objects
// have been added to the old one meanwhile that they do not fit.
func (g *Graph) copyCells(shard int, old *cells, size int, highest Vertex) *cells {
	resized := &cells{all: g.cells.take(size, g.blockBytes), bank: uint16(g.bankOf(shard)), bankBits: uint8(g.bankBits)}
	resized.mask = uint32(min(uint64(1)<<(bits.Len64(uint64(highest>>g.bankBits))+2)-1, math.MaxUint32))
	if old == nil {
		return resized
	}
	var vertices [256]Vertex
	var ids [len(vertices)]ident.ID // Read apart from settling, their waits overlap.
	for some := range slices.Chunk(old.all, len(ids)) {
		for i := range some {
			vertices[i] = old.vertex(some[i].Load())
			ids[i] = g.ID(vertices[i])
		}
		for i, v := range vertices[:len(some)] {
			if v == 0 {
				continue
			}
			if size--; size == 0 || !resized.canHold(v) {
				return nil
			}
			resized.settle(ids[i], v)
		}
	}
	return resized
}
