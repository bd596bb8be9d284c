package search

import (
	"math/bits"

	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// marks holds the sets that a search has been to, and from which side.
type marks struct {
	// cells is probed linearly, and at most half full. A cell is a set above a flag, the side and a vertex.
	cells []uint64
	count int
	// payer is asked before the table grows. It may be nil.
	payer *Reader
}

const (
	firstMarks, keptMarks = 1 << 9, 1 << 16
	// A table grows fourfold, but from manyMarks cells on its size matters more than its growing.
	manyMarks = 1 << 19

	markSideBit        = skeleton.WordBits
	markFlag    uint64 = 1 << (markSideBit + 1)
	markSetBits        = skeleton.WordBits - 2
)

// markResult says what mark a set had.
type markResult uint8

// The set had no mark, a mark from the same side, or a mark from the other.
const (
	unmarked markResult = iota
	markedAlready
	markedOpposite
)

// reset removes all marks. It must precede their first use.
func (m *marks) reset(payer *Reader) {
	if m.cells == nil || cap(m.cells) > keptMarks {
		m.cells = make([]uint64, firstMarks)
	} else if m.count > 0 {
		m.cells = m.cells[:firstMarks] // A short search then touches few cache lines.
		clear(m.cells)
	}
	m.count, m.payer = 0, payer
}

func markOf(s skeleton.Userset) uint64 {
	return uint64(s.Set)<<(64-markSetBits) | markFlag | uint64(s.Vertex)
}

// cell returns that of a mark, whose side is left out, or else the empty one where it belongs.
func (m *marks) cell(mark uint64) *uint64 {
	for i, _ := bits.Mul64(mark*skeleton.Spread, uint64(len(m.cells))); ; i++ {
		if c := &m.cells[i&uint64(len(m.cells)-1)]; *c == 0 || *c&^(1<<markSideBit) == mark {
			return c
		}
	}
}

// size returns the size of the table.
func (m *marks) size() int { return len(m.cells) }

// has reports whether a set has a mark from either side.
func (m *marks) has(s skeleton.Userset) bool { return *m.cell(markOf(s)) != 0 }

// mark marks a set from one side, unless it has a mark. Once the search has been refused a larger
// table, every new set seems to have one.
func (m *marks) mark(s skeleton.Userset, side skeleton.Direction) markResult {
	c, sided := m.cell(markOf(s)), markOf(s)|uint64(side)<<markSideBit
	switch *c {
	case 0:
	case sided:
		return markedAlready
	default:
		return markedOpposite
	}
	*c = sided
	m.count++
	if 2*m.count > len(m.cells) && !m.grow() {
		*c, m.count = 0, m.count-1
		return markedAlready
	}
	return unmarked
}

// grow keeps the marks beyond the end of the larger table meanwhile. It pays for the table, and for
// a place in a queue for each mark that will fit. It reports false if that is refused.
func (m *marks) grow() bool {
	size := 4 * len(m.cells)
	if len(m.cells) >= manyMarks {
		size /= 2
	}
	room := size + m.count + 1
	if !m.payer.affords(room*markBytes + (size/2-m.count)*2*stateBytes) {
		return false
	}
	if cap(m.cells) < room {
		m.cells = append(make([]uint64, 0, room), m.cells...)
	}
	moved := m.cells[size:size]
	for _, c := range m.cells { // Half are empty, so a branch would often be mispredicted.
		moved = append(moved, c)[:len(moved)+int(branchless.Bit(c != 0))]
	}
	m.cells = m.cells[:size]
	clear(m.cells)
	for _, c := range moved {
		*m.cell(c &^ (1 << markSideBit)) = c
	}
	return true
}
