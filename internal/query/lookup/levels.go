package lookup

import "quillhouse.example/pemba/internal/model/tuple"

// reached is a userset from which an ascent has yet to go on.
type reached struct {
	set  tuple.Subject
	role role
}

const reachedBytes = 64

// levels holds back what an ascent reaches until all that is nearer has been read, however long those lists are.
// A level may be very wide, so its lists are made only as the frontier has room for them.
type levels struct {
	present, next []reached
}

// enqueue has the ascent go on from some usersets of one object.
func (a *ascent) enqueue(sets ...reached) {
	for _, s := range sets {
		if s.role&sufficient != 0 {
			a.learn(s.set, outcomeOf(True))
		}
	}
	if a.plan.order < byLevel {
		a.open(sets)
		return
	}
	a.next = append(a.next, sets...)
	a.heldBytes += len(sets) * reachedBytes
}

func (a *ascent) open(sets []reached) {
	var lists []*list
	for _, s := range sets {
		lists = appendLists(lists, a.plan.probes[memberOf(s.set)], s.set.ID, s.role)
	}
	a.push(lists...)
}

// refill brings the frontier up to a width from the present level, or begins the next if that is done.
func (a *ascent) refill(width int) {
	if len(a.queue)+len(a.present) == 0 {
		a.levels = levels{present: a.next}
	}
	for len(a.queue) < width && len(a.present) > 0 {
		n := 1
		for n < len(a.present) && a.present[n].set.Object == a.present[0].set.Object {
			n++
		}
		a.open(a.present[:n])
		a.present = a.present[n:]
		a.heldBytes -= n * reachedBytes
	}
}
