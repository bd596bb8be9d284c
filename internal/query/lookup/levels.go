package lookup

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// reached is a userset from which an ascent has yet to go on.
type reached struct {
	set  tuple.Subject
	role role
}

const reachedBytes = 64

// levels holds back what an ascent reaches until all that is nearer has been read, however long those lists are.
// A level may be very wide, so its lists are made only as the frontier has room for them.
type levels struct {
	// waiting is in the order of reaching. The first so many are of the present level.
	waiting []reached
	present int
	// deep is a stack of those that the walk in depth has reached. It gets them while dives is set.
	deep  []reached
	dives bool
}

// enqueue has the ascent go on from some usersets of one object.
func (a *ascent) enqueue(sets ...reached) {
	for _, s := range sets {
		if s.role&sufficient != 0 {
			a.learn(s.set, outcomeOf(True))
		}
	}
	if a.dives {
		a.deep = append(a.deep, sets...)
	} else {
		a.waiting = append(a.waiting, sets...)
	}
	a.heldBytes += len(sets) * reachedBytes
}

// open returns the lists that lead on from some waiting usersets of one object.
func (a *ascent) open(sets []reached) (lists []*list) {
	for _, s := range sets {
		lists = appendLists(lists, a.plan.probes[memberOf(s.set)], s.set.ID, s.role)
	}
	a.heldBytes -= len(sets) * reachedBytes
	return joinTwins(lists)
}

// joinTwins keeps one list for each filter. A folder's children are then read once, however many roles they inherit.
func joinTwins(lists []*list) []*list {
	const searched = 16
	joined := lists[:0]
	for _, l := range lists {
		recent := joined[max(0, len(joined)-searched):]
		if i := slices.IndexFunc(recent, func(other *list) bool { return other.filter == l.filter }); i >= 0 {
			recent[i].twins = append(recent[i].twins, l)
		} else {
			joined = append(joined, l)
		}
	}
	return joined
}

// refill brings the frontier up to a width from the present level, or begins the next if that is done.
func (a *ascent) refill(width int) {
	if len(a.queue)+a.present == 0 {
		a.present = len(a.waiting)
	}
	for len(a.queue) < width && a.present > 0 {
		n := 1
		for n < a.present && a.waiting[n].set.Object == a.waiting[0].set.Object {
			n++
		}
		a.push(a.open(a.waiting[:n])...)
		a.waiting, a.present = a.waiting[n:], a.present-n
	}
}

// deepest takes the lists of the usersets that the walk in depth reached last, as many as one step reads.
// Where that has come to an end, it goes on from the last that the walk in breadth reached.
func (a *ascent) deepest(c *call) (groups [][]*list) {
	from := &a.deep
	if len(a.deep) == 0 {
		from = &a.waiting
	}
	for rows := a.stepRows(c); rows > 0 && len(*from) > 0; {
		sets := *from
		first := len(sets) - 1
		for first > 0 && sets[first-1].set.Object == sets[first].set.Object {
			first--
		}
		group := a.open(sets[first:])
		*from, a.heldBytes = sets[:first], a.heldBytes+groupBytes(group)
		groups, rows = append(groups, group), rows-c.groupRows(group)
	}
	a.present = min(a.present, len(a.waiting))
	slices.Reverse(groups) // What the deepest leads to is then on top.
	return groups
}
