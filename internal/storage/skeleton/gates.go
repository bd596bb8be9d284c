package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
)

const sharedGateBits = 12

// sharedGates lets all the goals that come to one gate of one object wait for a single answer. Otherwise each would open
// it again, and their number could double at every diamond. A gate that waits only for itself is never proven, so a
// cycle gets its least fixed point.
//
// Only goals of one scope share a gate. So a negated goal depends on nothing outside it, and has failed once nothing inside it is under way.
type sharedGates struct {
	all []sharedGate
	// places holds indexes of all, by hash. One may be stale or overwritten, which only costs a second opening.
	places  *[1 << sharedGateBits]int32
	waiters []waiter
}

type gateName struct {
	gate
	vertex Vertex
	scope  int32
}

type sharedGate struct {
	gateName
	// goal stands for the whole gate. Its parent came first, and lastWaiter begins the list of the others.
	goal, lastWaiter int32
}

type waiter struct{ goal, previous int32 }

const noWaiter = -1

func (s *sharedGates) reset() { s.all, s.waiters = s.all[:0], s.waiters[:0] }

func (s *sharedGates) place(n *gateName) *int32 {
	if s.places == nil {
		s.places = new([1 << sharedGateBits]int32)
	}
	key := (uint64(n.scope)<<unionBits|uint64(n.first.index()))<<wordBits | uint64(n.vertex)
	return &s.places[key*spread>>(64-sharedGateBits)]
}

// shareGate returns a new goal that stands for a visit's gate. If the gate has one already, the visit takes its answer
// from that, and it returns noGoal.
func (e *Evaluator) shareGate(v visit, g gate) int32 {
	s, name := &e.shared, gateName{g, v.vertex, e.goals[v.goal].scope}
	place := s.place(&name)
	if int(*place) >= len(s.all) || s.all[*place].gateName != name {
		*place = int32(len(s.all))
		s.all = append(s.all, sharedGate{name, e.addGoal(v.goal, shared, visit{}, len(s.all)), noWaiter})
		return s.all[*place].goal
	}
	e.counts.Shared++
	if known := &s.all[*place]; e.goals[known.goal].open {
		s.waiters = append(s.waiters, waiter{v.goal, known.lastWaiter})
		known.lastWaiter = int32(len(s.waiters) - 1)
	} else {
		e.prove(v.goal)
	}
	return noGoal
}

// proveWaiters follows the proof of a shared gate. A chain of intersections asks for its second operand at each level, and
// that often leads to the one of the level before. So it is remembered.
func (e *Evaluator) proveWaiters(c *checking, of sharedGate) {
	if of.operator == schema.OpIntersect {
		c.hasProofs = true
		e.visited.add(c.index, visit{vertex: of.vertex, action: of.second})
	}
	e.prove(e.goals[of.goal].parent)
	for i := of.lastWaiter; i != noWaiter; i = e.shared.waiters[i].previous {
		e.prove(e.shared.waiters[i].goal)
	}
}

// passGate returns the visit to a gate's first operand, or false if there is none to make now.
func (e *Evaluator) passGate(c *checking, o *opened, g gate, links *Links) (_ visit, ok bool) {
	v := o.visit
	switch isExclusion := g.operator == schema.OpExclude; {
	case isExclusion && e.isEmpty(c, o, g.second, links):
		v.action = g.first
		return v, true
	case isExclusion && e.isWorthExcludingFirst(g):
		v.action = g.first
		e.counts.ExcludedFirst++
		e.negate(c, visit{vertex: v.vertex, goal: v.goal, action: g.second}, v)
		return v, false
	case e.table.unions[v.action.index()].chained || c.budget < descentLinks-unsharedLinks:
		if v.goal = e.shareGate(v, g); v.goal == noGoal {
			return v, false
		}
	}
	return e.openGate(v, g), true
}

// isWorthExcludingFirst reports whether an exclusion takes only groups from something that leads to more gates.
// Once the groups have failed, the rest needs no goal of its own, so nothing beyond it is visited twice.
func (e *Evaluator) isWorthExcludingFirst(g gate) bool {
	return g.second&(gated|lacks|undecidable) == 0 &&
		e.table.linksTo(g.first, action.isGated) &&
		!e.table.linksTo(g.second, func(a action) bool { return a != 0 && a&(meets|proves) == 0 })
}

// isEmpty reports whether an object plainly has nobody in a union. Most exclusions are so, and then need no gate.
func (e *Evaluator) isEmpty(c *checking, o *opened, a action, links *Links) bool {
	isDirect := a&tests != 0 && c.subject.mayBeAt(o.vertex, o.at) && e.isDirectlyIn(c, o.vertex, a)
	if isDirect || a&(gated|lacks|undecidable) != 0 {
		return false
	}
	u := &e.table.unions[a.index()]
	return !e.leadsOn(a, links.Plain) && !slices.ContainsFunc(links.Guarded, func(l Link) bool { return u.along(e.graph.lane(l.Edge)) != 0 })
}

// leadsOn reports whether any of an object's edges matters to a union.
func (e *Evaluator) leadsOn(a action, edges Edges) bool {
	u, found := &e.table.unions[a.index()], action(0)
	for edge := range edges.all {
		found |= u.along(e.graph.lane(edge))
	}
	return found != 0
}

// isDirectlyIn reports whether one of the subject's own relationships puts it in a union, on whatever terms.
func (e *Evaluator) isDirectlyIn(c *checking, v Vertex, a action) bool {
	id := e.idOf(c, v)
	return slices.ContainsFunc(e.table.unions[a.index()].held, func(kind heldKind) bool {
		_, found := c.subject.membership(e.graph, kind, v, id)
		return found
	})
}
