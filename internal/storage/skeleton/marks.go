package skeleton

import "math/bits"

// marks holds the sets that a search has been to, and from which side. It is emptied in constant time.
type marks struct {
	cells []markCell // Probed linearly, and at most half full.
	count int
	// stamp is even, and a cell is empty unless its own is that plus a direction.
	stamp uint32
}

type markCell struct {
	state
	stamp uint32
}

const firstMarks, keptMarks = 1 << 8, 1 << 16

type markResult uint8

const (
	unmarked markResult = iota
	markedAlready
	markedOpposite
)

func (m *marks) reset() {
	if m.stamp += 2; m.stamp == 0 || m.cells == nil || cap(m.cells) > keptMarks {
		*m = marks{cells: make([]markCell, firstMarks), stamp: 2}
	}
	m.cells, m.count = m.cells[:firstMarks], 0 // A short search then touches few cache lines.
}

func (m *marks) cell(s state) *markCell {
	const spread = 0x9e3779b97f4a7c15
	for i, _ := bits.Mul64((uint64(s.set)<<32|uint64(s.vertex))*spread, uint64(len(m.cells))); ; i++ {
		if c := &m.cells[i&uint64(len(m.cells)-1)]; c.stamp&^1 != m.stamp || c.state == s {
			return c
		}
	}
}

func (m *marks) has(s state) bool { return m.cell(s).stamp&^1 == m.stamp }

// mark marks a set from one side, unless it has a mark.
func (m *marks) mark(s state, side direction) markResult {
	c := m.cell(s)
	switch c.stamp {
	case m.stamp + uint32(side):
		return markedAlready
	case m.stamp + 1 - uint32(side):
		return markedOpposite
	}
	*c = markCell{s, m.stamp + uint32(side)}
	if m.count++; 2*m.count > len(m.cells) {
		m.grow()
	}
	return unmarked
}

// grow takes a new stamp, which spares clearing the larger table. The marks wait beyond its end meanwhile.
func (m *marks) grow() {
	old, size := m.stamp, 4*len(m.cells)
	if cap(m.cells) < size+m.count {
		m.cells = append(make([]markCell, 0, size+m.count), m.cells...)
	}
	moved := m.cells[size:size]
	for _, c := range m.cells {
		if c.stamp&^1 == old {
			moved = append(moved, c)
		}
	}
	m.cells, m.stamp = m.cells[:size], old+2
	if m.stamp == 0 {
		clear(m.cells)
		m.stamp = 2
	}
	for _, c := range moved {
		*m.cell(c.state) = markCell{c.state, m.stamp + c.stamp&1}
	}
}
