package batch

import "quillhouse.example/pemba/internal/storage/skeleton"

const (
	visitedBits = 13
	ownerBits   = skeleton.WordBits - unionBits
)

// visited remembers some of the unions that a batch has come to, each for an owner such as a goal. A newer one may take
// an older one's cell, which only costs a second visit.
type visited struct {
	// A cell is an owner above a union and a vertex.
	cells *[1 << visitedBits]uint64
	// This batch's owners are counted on from first, so the cells seldom need clearing.
	first int
}

// reset forgets everything. The last batch had so many owners.
func (s *visited) reset(owners int) {
	if s.cells == nil {
		s.cells = new([1 << visitedBits]uint64)
	}
	if s.first += owners; s.first >= 1<<(ownerBits-1) {
		s.first = 0
		clear(s.cells[:])
	}
}

// key is zero for an owner who is beyond the last.
func (s *visited) key(owner int, v visit) uint64 {
	if owner += s.first; owner >= 1<<ownerBits {
		return 0
	}
	return (uint64(owner)<<unionBits|uint64(v.action>>actionBits))<<skeleton.WordBits | uint64(v.vertex)
}

func (s *visited) has(key uint64) bool {
	return s.cells[key*skeleton.Spread>>(64-visitedBits)] == key && key != 0
}

// add notes a visit, and reports whether it was there already.
func (s *visited) add(key uint64) (had bool) {
	cell := &s.cells[key*skeleton.Spread>>(64-visitedBits)]
	had, *cell = *cell == key && key != 0, key
	return had
}
