package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/storage/skeleton"
)

const sharedGateBits = 12

// sharedGates lets all the goals that come to one gate of one object wait for a single answer. Otherwise each would open
// it again, and their number could double at every diamond. A gate that waits only for itself is never proven, so a
// cycle gets its least fixed point.
//
// Only goals of one scope share a gate. So a negated goal depends on nothing outside it, and has failed once nothing inside it is under way.
type sharedGates struct {
	// places holds indexes of goals, by hash. One may be stale or overwritten, which only costs a second opening.
	places *[1 << sharedGateBits]int32
	// The first waiter stands for none.
	waiters []waiter
}

type waiter struct{ goal, previous int32 }

// sharing says which part of a shared gate a goal stands for.
type sharing uint8

const (
	unshared sharing = iota
	// Most first operands are never proven. The goal of one that is hands its place and its waiters to a goal for the whole gate.
	sharedFirst
	sharedWhole
)

func (s *sharedGates) place(first action, v skeleton.Vertex, scope int32) *int32 {
	if s.places == nil {
		s.places = new([1 << sharedGateBits]int32)
	}
	key := (uint64(scope)<<unionBits|uint64(first.index()))<<skeleton.WordBits | uint64(v)
	return &s.places[key*skeleton.Spread>>(64-sharedGateBits)]
}

// openGate gives a gate its goal, and returns the visit to its first operand.
func (e *Evaluator) openGate(v visit, g gate) visit {
	e.counts.Gates++
	opened := e.addGoal(&v, g.role)
	opened.first, opened.second, v.action = g.first, g.second, g.first
	return v
}

// shareGate is openGate. But if the gate has a goal already, the visit takes its answer from that, and it reports false.
func (e *Evaluator) shareGate(v visit, g gate) (_ visit, isNew bool) {
	s, scope := &e.shared, e.goals[v.goal].scope
	place := s.place(g.first, v.vertex, scope)
	known := &e.goals[min(int(*place), len(e.goals)-1)]
	switch {
	case known.vertex != v.vertex || known.scope != scope || known.sharing == unshared || (gate{known.role, known.first, known.second}) != g:
		v = e.openGate(v, g)
		*place, e.goals[v.goal].sharing = v.goal, sharedFirst
		return v, true
	case known.open:
		s.waiters = append(s.waiters, waiter{v.goal, known.lastWaiter})
		known.lastWaiter = int32(len(s.waiters) - 1)
	default: // A first operand's goal would have lost its place at its proof.
		e.prove(v.goal)
	}
	e.counts.Shared++
	return v, false
}

// enterSecond follows the proof of a gate's first operand.
func (e *Evaluator) enterSecond(g goal) {
	v := g.then()
	if g.sharing == sharedFirst {
		g.open, g.sharing = true, sharedWhole
		v.goal, e.goals = int32(len(e.goals)), append(e.goals, g)
		*e.shared.place(g.first, g.vertex, g.scope) = v.goal
	}
	if g.role == intersected {
		e.enter(v)
	} else if e.sought(v.goal) != nil {
		e.negate(g.check, v, proves)
	}
}

// proveGate follows the proof of a whole gate. A chain of intersections asks for its second operand at each level, and
// that often leads to the one of the level before. So it is remembered.
func (e *Evaluator) proveGate(g *goal) {
	if g.role == intersected {
		g.check.hasProofs = true
		e.visited.add(e.visited.key(g.check.index, g.then()))
	}
	e.prove(g.parent)
	for i := g.lastWaiter; i != 0; i = e.shared.waiters[i].previous {
		e.prove(e.shared.waiters[i].goal)
	}
}

// passGate returns the visit to a gate's first operand, or false if there is none to make now.
func (e *Evaluator) passGate(c *checking, o *opened, g gate, links *skeleton.Links) (_ visit, ok bool) {
	v := o.visit
	switch isExclusion := g.role == excluded; {
	case isExclusion && e.isEmpty(c, o, g.second, links):
		v.action = g.first
		return v, true
	case isExclusion && e.isWorthExcludingFirst(g):
		v.action = g.second
		e.counts.ExcludedFirst++
		e.negate(c, v, g.first)
		return v, false
	}
	return e.openOrShare(c, v, g)
}

func (e *Evaluator) openOrShare(c *checking, v visit, g gate) (_ visit, isNew bool) {
	if e.table.unions[v.action.index()].chained || c.budget < descentLinks-unsharedLinks {
		return e.shareGate(v, g)
	}
	return e.openGate(v, g), true
}

// isWorthExcludingFirst reports whether an exclusion takes only groups from something that leads to more gates.
// Once the groups have failed, the rest needs no goal of its own, so nothing beyond it is visited twice.
func (e *Evaluator) isWorthExcludingFirst(g gate) bool {
	return g.second.isPlain() &&
		e.table.linksTo(g.first, action.isGated) &&
		!e.table.linksTo(g.second, func(a action) bool { return a != 0 && a&(nests|proves) == 0 })
}

// isEmpty reports whether an object plainly has nobody in a union. Most exclusions are so, and then need no gate.
func (e *Evaluator) isEmpty(c *checking, o *opened, a action, links *skeleton.Links) bool {
	isDirect := a&tests != 0 && c.subject.MayBeAt(o.vertex, o.at) && e.isDirectlyIn(c, o.vertex, a)
	if isDirect || !a.isPlain() {
		return false
	}
	u, found := &e.table.unions[a.index()], action(0)
	for lane := range e.Graph.Splitter().All(links.Plain) {
		found |= u.along(lane)
	}
	return found == 0 && !slices.ContainsFunc(links.Guarded, func(l skeleton.Link) bool { return u.along(e.Graph.Lane(l.Edge)) != 0 })
}

// isDirectlyIn reports whether one of the subject's own relationships puts it in a union, on whatever terms.
func (e *Evaluator) isDirectlyIn(c *checking, v skeleton.Vertex, a action) bool {
	id := e.idOf(c, v)
	return slices.ContainsFunc(e.table.unions[a.index()].held, func(kind skeleton.HeldKind) bool {
		_, found := c.subject.Membership(e.Graph, kind, v, id)
		return found
	})
}
