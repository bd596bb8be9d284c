package skeleton

const (
	visitedBits = 13
	ownerBits   = wordBits - unionBits
)

// visited remembers some of the unions that a batch has come to, each for an owner such as a goal. A newer one may take
// an older one's cell, which only costs a second visit. The zero value is empty.
type visited struct {
	// A cell is an owner above a union and a vertex.
	cells *[1 << visitedBits]uint64
	// This batch's owners are counted on from first, so the cells seldom need clearing. None has yet reached end.
	first, end int
}

// reset forgets everything.
func (s *visited) reset() {
	if s.end >= 1<<(ownerBits-1) {
		s.end = 0
		clear(s.cells[:])
	}
	s.first = s.end
}

// cell returns where a visit would be, and as what. That is zero for an owner who is beyond the last.
func (s *visited) cell(owner int, v visit) (*uint64, uint64) {
	if s.cells == nil {
		s.cells = new([1 << visitedBits]uint64)
	}
	owner += s.first
	key := (uint64(owner)<<unionBits|uint64(v.action.index()))<<wordBits | uint64(v.vertex)
	if owner >= 1<<ownerBits {
		key = 0
	}
	return &s.cells[key*spread>>(64-visitedBits)], key
}

func (s *visited) has(owner int, v visit) bool {
	cell, key := s.cell(owner, v)
	return *cell == key && key != 0
}

// add notes a visit, and reports whether it was there already.
func (s *visited) add(owner int, v visit) (had bool) {
	cell, key := s.cell(owner, v)
	had = *cell == key && key != 0
	*cell, s.end = key, max(s.end, s.first+owner+1)
	return had
}
