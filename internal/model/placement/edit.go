package placement

import (
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/succession"
)

// These ask Join to choose the cell. A node always joins the cell of another on its machine.
const (
	// AnyCell starts the region's second cell, or else widens the narrowest.
	AnyCell = -1
	// OwnCell makes the node a replica, which is a cell of one node. If the region has a wide cell, one node
	// may be too small for the data, and it is the same as AnyCell.
	OwnCell = -2
)

// edit returns a placement in which change has been applied to a copy of each member. Those for which it
// returns false are removed.
func (p *Placement) edit(change func(*Member) (keep bool), added ...Member) (*Placement, error) {
	members := added
	for _, old := range p.members {
		if m := *old; change(&m) {
			members = append(members, m)
		}
	}
	next, err := build(p.format, members)
	if err != nil {
		return nil, err
	}
	return next.WithPromotion(p.promotion), nil
}

// WithPromotion returns the placement with another promotion, which needs format.Level6.
func (p *Placement) WithPromotion(promotion succession.Promotion) *Placement {
	next := *p
	next.promotion = promotion
	return &next
}

// WithFormat returns the placement with another format in force. The log takes none that lowers it.
func (p *Placement) WithFormat(level format.Level) *Placement {
	next := *p
	next.format = level
	return &next
}

// Join adds a node to its cell's target table. If the node is a member already, Join records where it runs
// and takes back any verdict that it has failed.
func (p *Placement) Join(node Member) (*Placement, error) {
	if old := p.Member(node.Name); old != nil {
		return p.rejoin(old, node)
	}
	region := p.Region(node.Region)
	if region == nil {
		region = &Region{}
	}
	if node.Cell == AnyCell || node.Cell == OwnCell {
		node.Cell = region.chooseCell(node)
	}
	if err := region.checkMachine(node); err != nil {
		return nil, err
	}
	node.State = Joining
	return p.edit(func(*Member) bool { return true }, node)
}

func (p *Placement) rejoin(old *Member, node Member) (*Placement, error) {
	if old.Region != node.Region {
		return nil, fmt.Errorf("region %q already has a node named %q: choose another name", old.Region, node.Name)
	}
	if node.Cell = old.Cell; node.Machine != old.Machine && node.Addr != old.Addr {
		if err := p.Region(node.Region).checkMachine(node); err != nil {
			return nil, err
		}
	}
	return p.edit(func(m *Member) bool {
		if m.Name == node.Name {
			m.Machine, m.Addr, m.API = node.Machine, node.Addr, node.API
			m.readmit()
		}
		return true
	})
}

// Readmit takes back any verdict that the named nodes have failed.
func (p *Placement) Readmit(names ...string) (*Placement, error) {
	return p.edit(func(m *Member) bool {
		if slices.Contains(names, m.Name) {
			m.readmit()
		}
		return true
	})
}

func (m *Member) readmit() {
	switch m.State {
	case Failed:
		m.State = Active
	case Out:
		m.State = Joining
	}
}

// neighbour returns another member on the node's machine, or nil.
func (r *Region) neighbour(node Member) *Member {
	for _, m := range r.Members {
		if node.Machine != "" && m.Machine == node.Machine && m.Name != node.Name {
			return m
		}
	}
	return nil
}

// checkMachine refuses to let the node's machine into a second cell.
func (r *Region) checkMachine(node Member) error {
	if other := r.neighbour(node); other != nil && other.Cell != node.Cell {
		return fmt.Errorf("machine %q already runs %s in cell %d; with a node in cell %d too, losing it could lose "+
			"both of the region's copies of a slot", node.Machine, other.Name, other.Cell, node.Cell)
	}
	return nil
}

// chooseCell returns the cell for a node that asks for AnyCell or OwnCell.
func (r *Region) chooseCell(node Member) int {
	if neighbour := r.neighbour(node); neighbour != nil {
		return neighbour.Cell
	}
	if len(r.Cells) == 0 {
		return 0
	}
	hasWideCell := len(r.Members) > len(r.Cells)
	if len(r.Cells) == 1 || (node.Cell == OwnCell && !hasWideCell) {
		return r.Cells[len(r.Cells)-1].Number + 1
	}
	return slices.MinFunc(r.Cells, func(a, b *Cell) int { return len(a.Target().members) - len(b.Target().members) }).Number
}

// Leave takes the named nodes out of their cells' target tables. It refuses to empty a region.
func (p *Placement) Leave(names ...string) (*Placement, error) {
	for _, name := range names {
		node := p.Member(name)
		if node == nil {
			return nil, fmt.Errorf("the cluster has no node named %q", name)
		}
		stays := func(m *Member) bool { return m.State.inTarget() && !slices.Contains(names, m.Name) }
		if !slices.ContainsFunc(p.Region(node.Region).Members, stays) {
			return nil, fmt.Errorf("region %q would have no node left to take the slots of %s: add one first, or remove the whole region",
				node.Region, name)
		}
	}
	return p.edit(func(m *Member) bool {
		if !slices.Contains(names, m.Name) {
			return true
		}
		holdsSlots := m.State.inCurrent()
		m.State = Leaving
		return holdsSlots
	})
}

// Fail takes the named nodes out of their cells' target tables until they Join again.
func (p *Placement) Fail(names ...string) (*Placement, error) {
	return p.edit(func(m *Member) bool {
		if slices.Contains(names, m.Name) {
			switch m.State {
			case Active:
				m.State = Failed
			case Joining:
				m.State = Out
			}
		}
		return true
	})
}

// Settle makes the target tables of the given cells current. Their new owners must hold their slots on disk.
func (p *Placement) Settle(cells ...*Cell) (*Placement, error) {
	return p.edit(func(m *Member) bool {
		if slices.Contains(cells, p.CellOf(m)) {
			switch m.State {
			case Joining:
				m.State = Active
			case Failed:
				m.State = Out
			case Leaving:
				return false
			}
		}
		return true
	})
}

// RemoveRegion removes every node of a region at once. The other regions must hold every slot.
func (p *Placement) RemoveRegion(name string) (*Placement, error) {
	if p.Region(name) == nil {
		return nil, fmt.Errorf("the cluster has no region named %q", name)
	}
	return p.edit(func(m *Member) bool { return m.Region != name })
}
