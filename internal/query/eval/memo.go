package eval

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// memo finds a pass's earlier visits. It is emptied in constant time, which a map is not.
type memo struct {
	visits []Visit
	cells  []memoCell // Probed linearly, and at most half full.
	pass   uint32
}

// memoCell is empty unless its pass is the current one.
type memoCell struct {
	pass  uint32
	visit int32
}

const (
	firstMemoCells = 64
	keptMemoCells  = 1 << 15
)

func (m *memo) reset() {
	if m.pass++; m.pass == 0 || m.cells == nil || cap(m.cells) > keptMemoCells {
		*m = memo{cells: make([]memoCell, firstMemoCells), pass: 1}
	}
	m.visits, m.cells = m.visits[:0], m.cells[:firstMemoCells] // A short pass then touches few cache lines.
}

func (m *memo) cell(id ident.ID, r *plan.Relation) *memoCell {
	for i := id.Lo + uint64(r.Index)*7; ; i++ {
		c := &m.cells[i&uint64(len(m.cells)-1)]
		if c.pass != m.pass || (m.visits[c.visit].ID == id && m.visits[c.visit].Relation == r) {
			return c
		}
	}
}

// enter returns the index of the visit to a relation of an object, and whether it is new.
func (m *memo) enter(id ident.ID, r *plan.Relation, parent int32) (int32, bool) {
	if 2*len(m.visits) >= len(m.cells) {
		size := 4 * len(m.cells)
		m.cells = append(m.cells[:0], make([]memoCell, size)...)
		for i, v := range m.visits {
			*m.cell(v.ID, v.Relation) = memoCell{pass: m.pass, visit: int32(i)}
		}
	}
	c := m.cell(id, r)
	if c.pass == m.pass {
		return c.visit, false
	}
	*c = memoCell{pass: m.pass, visit: int32(len(m.visits))}
	m.visits = append(m.visits, Visit{ID: id, Relation: r, Parent: parent, busy: true})
	return c.visit, true
}
