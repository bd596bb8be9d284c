package bulk

import (
	"math/bits"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

// stepPatience is how long one step may stall before a node that passes nothing on is given up.
const stepPatience = 45 * time.Second

// order tells its first target to stage a partition, and to pass the other targets theirs.
//
// The targets are listed group by group, and a group is normally a cell. The first target deals to its own
// group, which takes one copy of the rows, and gives half of the other groups to each of two relays. So no
// node sends more than three copies, however many cells there are.
type order struct {
	ID      store.ImportID
	Expires tuple.Time
	// Spill names the one that the rows are added to. If it is zero, they are sorted alone, at once.
	Spill   store.ImportID `cbor:"Pile,omitzero"`
	Targets []target
	// At is the revision through which a target must vouch for its slots.
	At tuple.Revision
	// SkipsStragglers lets relays give up targets that overrun their allowance.
	SkipsStragglers bool `cbor:",omitempty"`
}

type target struct {
	Name, Addr string
	Slots      ident.SlotSet
	Group      int
	// Late is set if it has just failed to stage a partition.
	Late bool `cbor:",omitempty"`
}

// alone returns an order that goes no further than the target.
func (t target) alone() order { return order{Targets: []target{t}} }

// groups returns the targets, split wherever their group changes.
func (o order) groups() (groups [][]target) {
	start := 0
	for i := 1; i <= len(o.Targets); i++ {
		if i == len(o.Targets) || o.Targets[i].Group != o.Targets[start].Group {
			groups, start = append(groups, o.Targets[start:i]), i
		}
	}
	return groups
}

// onward returns the orders that the first target passes on.
func (o order) onward() (orders []order) {
	groups := o.groups()
	half := 1 + len(groups)/2
	parts := [][]target{slices.Concat(groups[1:half]...), slices.Concat(groups[half:]...)}
	for _, targets := range slices.AppendSeq(parts, slices.Chunk(groups[0][1:], 1)) {
		if len(targets) > 0 {
			o.Targets = targets
			orders = append(orders, o)
		}
	}
	return orders
}

// patience is how long one step may stall at the first target. It is longer for each level of relays, so
// that one stuck disk is given up by the nearest, and costs no other node its partition.
func (o order) patience() time.Duration { return time.Duration(1+o.levels()) * stepPatience }

// levels bounds how often the rows are passed on after the first target.
func (o order) levels() int {
	if len(o.Targets) == 1 {
		return 0
	}
	return bits.Len(uint(len(o.groups())))
}

func (o order) slots() (all ident.SlotSet) {
	for _, t := range o.Targets {
		all = all.Union(t.Slots)
	}
	return all
}
