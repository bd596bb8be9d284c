package batch

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// visit is an object to be added to a goal, in one of its unions.
type visit struct {
	vertex skeleton.Vertex
	goal   int32
	action action
	// listed is set for the resource, if its links are those of its list.
	listed bool
}

type opened struct {
	visit
	words *skeleton.SlabTable
	at    skeleton.Entry
}

// enter does what can be done for a visit without waiting for memory, and queues the rest.
func (e *Evaluator) enter(v visit) {
	c := e.sought(v.goal)
	switch {
	case c == nil || v.action == 0:
	case v.action == proves:
		e.prove(v.goal)
	case v.action == undecidable:
		c.done = true
	case v.action&lacks != 0 && !v.listed:
		e.leave(c, v)
	case v.listed:
		if v.action&tests != 0 {
			e.test(c, v)
		}
		e.followList(c, v)
	default:
		e.reach(c, v)
	}
}

// reach is enter, for a union of an object in the graph.
func (e *Evaluator) reach(c *checking, v visit) {
	if v.action&tests != 0 && c.sets.MayHold(uint32(v.vertex)) {
		e.test(c, v)
	}
	if v.action&c.queues != 0 {
		e.next = append(e.next, v)
		c.queued++
	}
}

// test proves a goal if the subject is directly in a union.
func (e *Evaluator) test(c *checking, v visit) {
	id := e.idOf(c, v.vertex)
	for _, kind := range e.table.unions[v.action.index()].held {
		if payload, found := c.subject.Membership(e.Graph, kind, v.vertex, id); found {
			e.followGuarded(visit{goal: v.goal, action: proves}, payload)
		}
	}
}

// follow enters what an object's links lead to, but leaves doubtful visits on their stack.
func (e *Evaluator) follow(c *checking, v visit, words *skeleton.SlabTable, at skeleton.Entry) {
	u := &e.table.unions[v.action.index()]
	if c.hasProofs && e.visited.has(e.visited.key(c.index, v)) {
		e.counts.Recalled++
		e.prove(v.goal)
		return
	}
	if c.visits += 1 + u.groupMask; c.remembers(u) && e.visited.add(e.visited.key(len(e.checks)+int(v.goal), v)) {
		return
	}
	weight := at.Weight(words)
	if weight&u.groupMask > min(c.effort, longRecord) {
		c.deferred = append(c.deferred, v)
		return
	}
	c.effort -= weight & u.groupMask
	isBrief := at.IsShort() && weight <= longRecord
	if u.isPlainIntersection && isBrief && !c.subject.MayBeAt(v.vertex, at) { // Only the first operand's links matter.
		var isNew bool
		if v, isNew = e.openOrShare(c, v, u.gates[0]); !isNew {
			return
		}
	}
	if !isBrief || v.action&gated != 0 {
		e.followAny(c, &opened{visit: v, words: words, at: at}, weight)
	} else if c.spend(max(weight, 1)) {
		e.followEdges(c, v.goal, &e.table.unions[v.action.index()], at.ShortEdges(words, &e.single))
	}
}

// followAny is the rest of follow, for any record and any union. It overwrites the visit.
func (e *Evaluator) followAny(c *checking, o *opened, weight int) {
	u := &e.table.unions[o.action.index()]
	var links skeleton.Links
	switch {
	case weight > longRecord && o.action&gated == 0:
		links = e.readNarrowed(c, o, u)
	case !c.spend(max(weight, 1)):
		return
	case o.at.IsShort() && !o.at.IsInline():
		links.Plain = o.at.StoredEdges(o.words)
	default:
		links = e.memo.Read(&e.brief, o.words, o.at, e.Revision)
	}
	e.followLinks(c, o, &links)
}

// followLinks is follow, once the links have been read. They serve for the first operands of gates too, which spares a round.
func (e *Evaluator) followLinks(c *checking, o *opened, links *skeleton.Links) {
	from, u := o.visit, &e.table.unions[o.action.index()]
	if u.lanes > 0 {
		e.followEdges(c, from.goal, u, links.Plain)
		for i := range links.Guarded {
			link := &links.Guarded[i]
			to := visit{vertex: e.Graph.Target(link.Edge), goal: from.goal, action: u.along(e.Graph.Lane(link.Edge))}
			if from.action&to.action&nests != 0 {
				e.followNesting(c, to, link)
			} else {
				e.followGuarded(to, link.Payload)
			}
		}
	}
	for _, g := range u.gates {
		o.visit = from
		first, ok := e.passGate(c, o, g, links)
		switch {
		case !ok:
		case g.role == conjunction:
			e.followAll(first, *links)
		case first.action&(lacks|undecidable) != 0:
			e.enter(first)
		default:
			o.visit = first
			e.followOperand(c, o, links)
		}
	}
}

func (e *Evaluator) followOperand(c *checking, o *opened, links *skeleton.Links) {
	if o.action&tests != 0 && c.subject.MayBeAt(o.vertex, o.at) {
		e.test(c, o.visit)
	}
	switch {
	case o.action&descends == 0 || e.sought(o.goal) == nil:
	case o.action&(nests|gated) != 0: // It may have to be deferred, or lead back to itself.
		e.follow(c, o.visit, o.words, o.at)
	case c.spend(links.Len()):
		e.followLinks(c, o, links)
	}
}

// remembers reports whether a visit to a union is worth noting. Most checks are too short for that.
// The owners of what is visited are first the checks, for what they have proven, and then the goals.
func (c *checking) remembers(u *union) bool {
	return c.budget < u.forgottenBudget && c.visits > u.forgottenVisits
}

func (u *union) along(l skeleton.Lane) action { return u.byLane.get(l) }

// followGuarded enters a visit that a relationship with a payload leads to. Its condition is left until it matters.
func (e *Evaluator) followGuarded(v visit, payload tuple.Payload) {
	if v.action == 0 || payload.ExpiredAt(e.Time) {
		return
	}
	if payload.Caveat != "" {
		if c := e.goals[v.goal].check; !c.Allows(len(payload.Context) / contextBytesPerLink) {
			c.done = true
			return
		}
		e.addGoal(&v, conditional).number, e.payloads = int32(len(e.payloads)), append(e.payloads, payload)
	}
	e.enter(v)
}

// followNesting is followGuarded between two groups. It tries the condition first, since a goal of its own would need a search of its own.
func (e *Evaluator) followNesting(c *checking, v visit, link *skeleton.Link) {
	if link.ExpiredAt(e.Time) || e.sought(v.goal) == nil {
		return
	}
	switch c.conditions.ofNesting(link) {
	case Allowed:
		e.enter(v)
	case Undecided:
		e.followGuarded(v, link.Payload)
	case Denied:
	}
}
