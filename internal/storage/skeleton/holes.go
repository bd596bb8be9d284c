package skeleton

import (
	"math/bits"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/reclaim"
)

const (
	// A record's room is rounded up to so many significant bits, which adds at most a sixteenth, and nothing up to 32 words.
	classBits = 5
	// A heap remembers holesPerClass holes of each size, and mostRetiredHoles that readers may still be in.
	// Any more stay unused until a sweep empties their slabs.
	holesPerClass, mostRetiredHoles = 1 << 12, 1 << 16
)

// holes is the room that a heap's replaced records have left, in a free list for each size class.
//
// Folds rewrite the records of the same few thousand busy objects every second. Each takes a hole that another has just
// left, so the heap stays as it is, and needs a sweep only once the sizes of many records have changed.
type holes struct {
	retired reclaim.Queue[hole]
	free    [][]hole
}

type hole struct {
	position uint64
	words    uint32
	// serial is its slab's. The hole is void once the slab at its position has another.
	serial uint32
}

// sizeClass returns the class of a record of so many words, and the room that all records of that class take.
func sizeClass(size int) (class, room int) {
	shift := max(bits.Len(uint(size-1))-classBits, 0)
	units := (size-1)>>shift + 1
	return shift<<(classBits-1) + units, units << shift
}

func (g *Graph) isVoid(h hole) bool {
	s := g.slabAt(h.position)
	return s == nil || s.serial != h.serial
}

func (g *Graph) wordsOf(h hole) []uint32 { return g.table.Load().from(h.position)[:h.words:h.words] }

// allocateRecord returns room for a record of so many words, and its position.
func (g *Graph) allocateRecord(of part, size int) ([]uint32, uint64) {
	h := &g.records[of]
	class, room := sizeClass(size)
	g.collectHoles(&h.holes)
	for free := h.holes.free; class < len(free) && len(free[class]) > 0; {
		last := len(free[class]) - 1
		found := free[class][last]
		if free[class] = free[class][:last]; !g.isVoid(found) {
			g.slabAt(found.position).countLive(room)
			return g.wordsOf(found)[:0], found.position
		}
	}
	return g.allocate(h, room)
}

func (g *Graph) collectHoles(all *holes) {
	all.retired.Collect(&g.readers, func(h hole) {
		class, _ := sizeClass(int(h.words))
		if all.free = Extended(all.free, Lane(class)); !g.isVoid(h) && len(all.free[class]) < holesPerClass {
			invariants.Poison(g.wordsOf(h))
			all.free[class] = append(all.free[class], h)
		}
	})
}

// freeRecord notes that no vertex leads to a record any more.
func (g *Graph) freeRecord(words *SlabTable, record Entry) {
	size, hasText := record.measure(words)
	_, room := sizeClass(size)
	s := g.slabAt(record.position())
	if !g.free(s, room) && !hasText && !s.isClosed {
		s.heap.holes.retired.Retire(hole{record.position(), uint32(room), s.serial}, mostRetiredHoles)
	}
}
