package router

import (
	"cmp"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
)

// loadPenalty is how much further off a far node counts for each check that it holds. So a few checks go
// to the nearest region, and a whole region's are spread over all the others.
const loadPenalty = 100 * time.Microsecond

// target is what decides where a check goes.
type target struct {
	// hash picks among nodes that are equally good.
	hash uint64
	// slot is the resource's, if it is located, and likewise the subject's.
	slot, subjectSlot       ident.Slot
	located, subjectLocated bool
	// refuser is the last of the nodes that refused the check.
	refusals int
	refuser  *node
	// desperate lets the check go to a node that is slow or stopping.
	desperate bool
	// If inTurn is set, turn picks in place of hash: see turns.go.
	inTurn bool
	turn   uint16
}

func (t *target) pick() int {
	if t.inTurn {
		return int(t.turn)
	}
	return int(t.hash >> 33)
}

// linkTo returns the link to a node, unless there is some reason to look elsewhere first.
func (t *target) linkTo(n *node) *link {
	if n == nil || n == t.refuser {
		return nil
	}
	l := n.up()
	if l != nil && l.isLastResort() && !t.desperate {
		return nil
	}
	return l
}

// choose returns the best link that is up, or nil. The last try of a check that is refused goes to another region.
func (r *routes) choose(t *target) *link {
	if t.refusals < maxRefusals-1 {
		l := r.atHome(t)
		if l != nil && l.progress() == overloaded { // A node that seemed slow may only have been the first to be overloaded.
			desperate := *t
			desperate.desperate = true
			l = r.atHome(&desperate)
		}
		if l != nil {
			return r.unlessReturning(l, t)
		}
	}
	if l := r.elsewhere(t); l != nil {
		if homeIsLost := t.refusals == 0; homeIsLost {
			l.node.router.noteAway()
		}
		return l
	}
	return r.first(t.pick(), t.refusals)
}

// atHome returns a link in the home region, or nil. It prefers an owner of the resource.
func (r *routes) atHome(t *target) *link {
	owner := r.owner(t)
	if owner != nil && owner.progress() != overloaded {
		return owner
	}
	// Another node must ask the owner, which about doubles a check's cost. So only one with time to spare stands in.
	l := r.anyAtHome(t)
	if l != nil && l.hasTimeToSpare() {
		return l
	}
	if owner == nil && l != nil {
		owner = r.slowOwner(t)
	}
	return cmp.Or(owner, l)
}

func (l *link) hasTimeToSpare() bool { return l.progress() == keepingUp && !l.busy.Load() }

// slowOwner returns an owner that is passed over only for having been slow, and now reads its
// checks in time, or nil. Its probation lasts for seconds, in which stand-ins could overload the cell.
func (r *routes) slowOwner(t *target) *link {
	desperate := *t
	desperate.desperate = true
	if l := r.owner(&desperate); l != nil && !l.stopping && l.progress() == keepingUp {
		return l
	}
	return nil
}

func (r *routes) anyAtHome(t *target) *link {
	if l := t.among(len(r.usual), func(i int) *node { return r.usual[i] }); l != nil {
		return l
	}
	return t.among(len(r.spares), func(i int) *node { return r.spares[i] })
}

// owner returns a link to a usual node that owns the resource, or nil.
func (r *routes) owner(t *target) *link {
	if !t.located {
		return nil
	}
	// A node that owns the subject too needs no round, even if it has no room for other nodes' subjects.
	ownerOfBoth := func(i int) *node {
		if n := r.cells[i].owner(t.slot); t.subjectLocated && !t.inTurn && n == r.cells[i].owner(t.subjectSlot) {
			return n
		}
		return nil
	}
	if l := t.among(len(r.cells), ownerOfBoth); l != nil && l.progress() == keepingUp {
		return l
	}
	return t.among(len(r.cells), func(i int) *node { return r.cells[i].owner(t.slot) })
}

// among returns the link to whichever of some nodes is making the best progress, or nil.
func (t *target) among(count int, nodeAt func(int) *node) (best *link) {
	for i := range count {
		switch l := t.linkTo(nodeAt((t.pick() + i) % count)); {
		case l == nil:
		case l.progress() == keepingUp:
			return l
		case best == nil || l.isAheadOf(best):
			best = l
		}
	}
	return best
}

// isAheadOf compares two links that are not keeping up. If only progress counted, a node that most checks prefer would go on getting
// them all, and its queue would be seconds long by the time that it had been seen to grow.
func (l *link) isAheadOf(other *link) bool {
	return cmp.Or(cmp.Compare(l.progress(), other.progress()), cmp.Compare(l.held.Load(), other.held.Load())) < 0
}

// elsewhere returns a link to another region, or nil. It prefers an owner of the resource.
func (r *routes) elsewhere(t *target) *link {
	if t.located {
		if l := t.nearest(len(r.farCells), func(i int) *node { return r.farCells[i].owner(t.slot) }); l != nil {
			return l
		}
	}
	return t.nearest(len(r.far), func(i int) *node { return r.far[i] })
}

// nearest passes over an overloaded node. That is given no checks, so by its load alone it would go on seeming the best.
func (t *target) nearest(count int, nodeAt func(int) *node) (best *link) {
	var least time.Duration
	for i := range count {
		if l := t.linkTo(nodeAt(i)); l != nil && l.progress() != overloaded {
			cost := l.node.roundTrip() + time.Duration(l.held.Load())*loadPenalty
			if best == nil || cost < least {
				best, least = l, cost
			}
		}
	}
	return best
}
