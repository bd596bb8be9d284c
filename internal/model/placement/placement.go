// Package placement says which node holds which slots.
//
// A region is made of cells, and each cell holds every slot once. A placement lists only the members:
// every node derives the same slot tables from it, so one small record describes a cluster of any size.
//
// Slots move in two steps. A member that joins or leaves changes its cell's target table, and the new
// owners copy their slots while the current table still routes. Once they hold them on disk, Settle makes
// the target current. Nothing else changes a current table, so no slot is dropped before it has been copied.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/succession"
)

// State says whether a member is in its cell's current table, its target table, or both.
type State uint8

// The states of a member. Their values are stored.
const (
	// Active members are in both tables.
	Active State = iota
	// Joining members are copying their slots.
	Joining
	// Leaving members serve until others have copied their slots, and are then removed.
	Leaving
	// Failed members stopped answering. They become Out once others have copied their slots.
	Failed
	// Out members hold no slots, and join again by themselves when they return.
	Out
)

var stateNames = [...]string{"active", "joining", "leaving", "failed", "out"}

func (s State) String() string { return stateNames[s] }

// IsGivenUp reports whether the member has been taken for dead.
func (s State) IsGivenUp() bool { return s == Failed || s == Out }

func (s State) inCurrent() bool { return s == Active || s == Leaving || s == Failed }
func (s State) inTarget() bool  { return s == Active || s == Joining }

// Member is one node of the cluster.
type Member struct {
	Name   string `cbor:"1,keyasint"`
	Region string `cbor:"2,keyasint"`
	// Cell numbers the member's cell within its region.
	Cell int `cbor:"3,keyasint,omitempty"`
	// Machine names what the member shares its fate with. Empty means a machine of its own.
	Machine string `cbor:"4,keyasint,omitempty"`
	// Addr is where other processes reach the member, and API is where clients do.
	Addr  string `cbor:"5,keyasint,omitempty"`
	API   string `cbor:"6,keyasint,omitempty"`
	State State  `cbor:"7,keyasint,omitempty"`
}

// Placement is the membership of a cluster, the format that all its members read, and its latest promotion. Neither it
// nor anything that it returns may be modified.
type Placement struct {
	format    format.Level
	promotion succession.Promotion
	members   []*Member // by region, cell and name
	byName    map[string]*Member
	regions   []*Region
}

// Region is the part of a placement in one region.
type Region struct {
	Name    string
	Members []*Member // by cell and name
	Cells   []*Cell   // by number
}

// New returns the placement of the given members, in whatever order they come, with the newest format.
func New(members []Member) (*Placement, error) { return build(format.Newest, members) }

func build(level format.Level, members []Member) (*Placement, error) {
	if len(members) == 0 {
		return nil, errors.New("a cluster needs at least one node")
	}
	p := &Placement{format: level, byName: make(map[string]*Member, len(members))}
	for _, m := range members {
		switch {
		case m.Name == "" || m.Region == "":
			return nil, fmt.Errorf("node %q in region %q: a node needs a name and a region", m.Name, m.Region)
		case m.Cell < 0 || m.State > Out:
			return nil, fmt.Errorf("node %q has cell %d and state %d, which is out of range", m.Name, m.Cell, m.State)
		case p.byName[m.Name] != nil:
			return nil, fmt.Errorf("two nodes are named %q", m.Name)
		}
		p.byName[m.Name] = &m
		p.members = append(p.members, &m)
	}
	slices.SortFunc(p.members, func(a, b *Member) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Name, b.Name))
	})
	for _, inRegion := range runs(p.members, func(m *Member) string { return m.Region }) {
		region := &Region{Name: inRegion[0].Region, Members: inRegion}
		for _, inCell := range runs(inRegion, func(m *Member) int { return m.Cell }) {
			if len(inCell) > MaxCellWidth {
				return nil, fmt.Errorf("cell %d of region %q has %d nodes, and the limit is %d: use more cells",
					inCell[0].Cell, region.Name, len(inCell), MaxCellWidth)
			}
			region.Cells = append(region.Cells, newCell(inCell))
		}
		p.regions = append(p.regions, region)
	}
	return p, nil
}

// runs splits sorted members wherever the key changes.
func runs[K comparable](members []*Member, key func(*Member) K) [][]*Member {
	var all [][]*Member
	start := 0
	for i := 1; i <= len(members); i++ {
		if i == len(members) || key(members[i]) != key(members[start]) {
			all, start = append(all, members[start:i:i]), i
		}
	}
	return all
}

// Format returns the level in force.
func (p *Placement) Format() format.Level { return p.format }

// Promotion returns the latest.
func (p *Placement) Promotion() succession.Promotion { return p.promotion }

// Members returns every member, ordered by region, cell and name.
func (p *Placement) Members() []*Member { return p.members }

// Member returns the named member, or nil.
func (p *Placement) Member(name string) *Member { return p.byName[name] }

// Regions returns every region, ordered by name.
func (p *Placement) Regions() []*Region { return p.regions }

// Region returns the named region, or nil.
func (p *Placement) Region(name string) *Region {
	for _, r := range p.regions {
		if r.Name == name {
			return r
		}
	}
	return nil
}

// Cell returns the cell with the given number, or nil.
func (r *Region) Cell(number int) *Cell {
	for _, c := range r.Cells {
		if c.Number == number {
			return c
		}
	}
	return nil
}

// CellOf returns the cell of one of the placement's members.
func (p *Placement) CellOf(m *Member) *Cell { return p.Region(m.Region).Cell(m.Cell) }

// Slots returns the slots that the named node must keep: those that it owns now, and those that it is about to.
func (p *Placement) Slots(name string) ident.SlotSet {
	m := p.Member(name)
	if m == nil {
		return ident.SlotSet{}
	}
	cell := p.CellOf(m)
	return cell.Current().Slots(m).Union(cell.Target().Slots(m))
}
