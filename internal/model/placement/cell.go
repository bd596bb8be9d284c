package placement

import (
	"slices"
	"sync"

	"github.com/dchest/siphash"

	"quillhouse.example/pemba/internal/model/ident"
)

const (
	// MaxCellWidth is the most members that a cell may have. Each then owns one slot.
	MaxCellWidth = ident.Slots
)

// Cell is a group of nodes in one region that together hold every slot once.
type Cell struct {
	Number  int
	Members []*Member // by name

	current, target func() *Table
}

func newCell(members []*Member) *Cell {
	c := &Cell{Number: members[0].Cell, Members: members}
	lazily := func(in func(State) bool) func() *Table {
		return sync.OnceValue(func() *Table {
			return newTable(slices.DeleteFunc(slices.Clone(members), func(m *Member) bool { return !in(m.State) }))
		})
	}
	c.current = lazily(State.inCurrent)
	c.target = c.current
	if c.Moving() {
		c.target = lazily(State.inTarget)
	}
	return c
}

// Current returns the table that requests are routed by. It is empty while a new cell fills.
func (c *Cell) Current() *Table { return c.current() }

// Target returns the table that the cell is moving to. It is empty if the whole cell is leaving.
func (c *Cell) Target() *Table { return c.target() }

// Moving reports whether the target table differs from the current one.
func (c *Cell) Moving() bool {
	return slices.ContainsFunc(c.Members, func(m *Member) bool { return m.State.inCurrent() != m.State.inTarget() })
}

// Table assigns every slot to one member of a cell.
//
// It is rendezvous hashing with bounded loads: each slot in turn goes to the member that scores highest for
// it among those that still have room. Loads therefore differ by at most one slot, and since a score
// depends only on a slot and a name, most slots stay where they are when a member comes or goes.
// Every node must compute the same table, so the method is part of the stored format.
type Table struct {
	members []*Member
	owner   [ident.Slots]uint16
}

func newTable(members []*Member) *Table {
	t := &Table{members: members}
	if len(members) < 2 {
		return t
	}
	seeds, load := make([]uint64, len(members)), make([]int, len(members))
	for i, m := range members {
		seeds[i] = siphash.Hash(0, 0, []byte(m.Name))
	}
	share, spare := ident.Slots/len(members), ident.Slots%len(members)
	for slot := range t.owner {
		best, bestScore := -1, uint64(0)
		for i, seed := range seeds {
			hasRoom := load[i] < share || (load[i] == share && spare > 0)
			if s := score(seed, slot); hasRoom && (best < 0 || s > bestScore) {
				best, bestScore = i, s
			}
		}
		if load[best]++; load[best] > share {
			spare--
		}
		t.owner[slot] = uint16(best)
	}
	return t
}

// score is the slot'th output of SplitMix64 from the seed.
func score(seed uint64, slot int) uint64 {
	x := seed + uint64(slot)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Members returns the members that own slots in the table.
func (t *Table) Members() []*Member { return t.members }

// Owner returns the member that owns the slot, or nil if the table is empty.
func (t *Table) Owner(slot ident.Slot) *Member {
	if len(t.members) == 0 {
		return nil
	}
	return t.members[t.owner[slot]]
}

// Slots returns the slots that the member owns.
func (t *Table) Slots(m *Member) ident.SlotSet {
	var set ident.SlotSet
	index := slices.Index(t.members, m)
	for slot, owner := range t.owner {
		if int(owner) == index {
			set.Add(ident.Slot(slot))
		}
	}
	return set
}

// Split groups slots by their owners. The table must not be empty.
func (t *Table) Split(slots ident.SlotSet) map[*Member]*ident.SlotSet {
	shares := map[*Member]*ident.SlotSet{}
	for slot := range slots.All() {
		owner := t.Owner(slot)
		if shares[owner] == nil {
			shares[owner] = new(ident.SlotSet)
		}
		shares[owner].Add(slot)
	}
	return shares
}
