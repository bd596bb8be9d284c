package router

import (
	"time"

	"quillhouse.example/pemba/internal/model/ident"
)

// loadPenalty is how much further off a far node counts for each check that it holds. So a few checks go
// to the nearest region, and a whole region's are spread over all the others.
const loadPenalty = 100 * time.Microsecond

// target is what decides where a call goes.
type target struct {
	// hash picks among nodes that are equally good.
	hash uint64
	// slot is the resource's, if it is located, and likewise the subject's.
	slot, subjectSlot       ident.Slot
	located, subjectLocated bool
	// refuser is the last of the nodes that refused the call.
	refusals int
	refuser  *node
}

func (t *target) refusedBy(n *node) {
	t.refusals++
	t.refuser = n
}

func (t *target) pick() int { return int(t.hash>>33) + t.refusals }

// view is the routes, with one caller's line to each of their nodes. It is immutable.
type view struct {
	*routes
	lines []*line
}

// choose returns the best link that is up, or nil. The last try of a call that is refused goes to another region.
func (v *view) choose(t *target) *link {
	if t.refusals%maxRefusals == maxRefusals-1 {
		if l := v.far(t); l != nil {
			return l
		}
	}
	if l := v.usualLink(t); l != nil {
		return l
	}
	if l := t.among(v.home-v.usual, func(i int) *line { return v.lines[v.usual+i] }); l != nil {
		return l
	}
	if l := v.far(t); l != nil || t.refuser == nil {
		return l
	}
	return v.choose(&target{hash: t.hash})
}

// usualLink returns a link to one of the usual nodes, which owns the resource if any that is up does.
func (v *view) usualLink(t *target) *link {
	if l := v.owner(t); l != nil {
		return l
	}
	return t.among(v.usual, func(i int) *line { return v.lines[i] })
}

// owner returns a link to a usual node that owns the resource, or nil.
func (v *view) owner(t *target) *link {
	if !t.located {
		return nil
	}
	lineIn := func(cell int) *line { return v.ownerIn(v.owners[cell], t.slot) }
	// A node that owns the subject too needs no round, even if it has no room for other nodes' subjects.
	both := t.among(len(v.owners), func(cell int) *line {
		if owners := v.owners[cell]; t.subjectLocated && owners[t.slot] == owners[t.subjectSlot] {
			return lineIn(cell)
		}
		return nil
	})
	if both != nil && both.prompt() {
		return both
	}
	return t.among(len(v.owners), lineIn)
}

// among returns the link of one of count lines, or nil. It prefers one whose node is prompt, and then one that is only behind.
func (t *target) among(count int, lineAt func(int) *line) (slow *link) {
	for i := range count {
		switch l := t.linkOf(lineAt((t.pick() + i) % count)); {
		case l == nil:
		case l.prompt():
			return l
		case slow == nil, l.talks(behind) && !slow.talks(behind):
			slow = l
		}
	}
	return slow
}

// far returns a link to another region, or nil. It prefers an owner.
func (v *view) far(t *target) *link {
	if t.located {
		if l := t.nearest(len(v.farOwners), func(cell int) *line { return v.ownerIn(v.farOwners[cell], t.slot) }); l != nil {
			return l
		}
	}
	return t.nearest(len(v.lines)-v.home, func(i int) *line { return v.lines[v.home+i] })
}

func (t *target) nearest(count int, lineAt func(int) *line) (best *link) {
	var least time.Duration
	for i := range count {
		if l := t.linkOf(lineAt(i)); l != nil {
			cost := l.node.roundTrip() + time.Duration(l.held.Load())*loadPenalty
			if best == nil || cost < least {
				best, least = l, cost
			}
		}
	}
	return best
}

func (v *view) ownerIn(owners *[ident.Slots]int16, slot ident.Slot) *line {
	if owners[slot] == unreachable {
		return nil
	}
	return v.lines[owners[slot]]
}

func (t *target) linkOf(l *line) *link {
	if l == nil || l.node == t.refuser {
		return nil
	}
	return l.link.Load()
}
