package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// visit is an object to be added to a goal, in one of its unions.
type visit struct {
	vertex Vertex
	goal   int32
	action action
	// listed is set for the resource, if its links are those of its list.
	listed bool
}

type opened struct {
	visit
	words *slabTable
	at    entry
	// single is room for an edge that lies in the entry.
	single [2]uint32
}

// enter does what can be done for a visit without waiting for memory, and queues the rest.
func (e *Evaluator) enter(v visit) {
	c := e.sought(v.goal)
	switch {
	case c == nil || v.action == 0:
	case v.action == proves:
		e.prove(v.goal)
	case v.action == undecidable || (v.action&lacks != 0 && !v.listed):
		c.done = true
	case v.listed:
		if v.action&tests != 0 {
			e.test(c, v)
		}
		e.followList(c, v)
	default:
		e.reach(c, v)
	}
}

// reach is enter, for a union of an object in the graph. A subject that is not numbered can be tested only by the object's entry.
func (e *Evaluator) reach(c *checking, v visit) {
	queued := v.action&(descends|tests) != 0
	if c.subject.numbered {
		if v.action&tests != 0 && c.subject.mayBeIn(uint32(v.vertex)) {
			e.test(c, v)
		}
		queued = v.action&descends != 0
	}
	if queued {
		e.next, c.busy = append(e.next, v), e.round
	}
}

// test proves a goal if the subject is directly in a union.
func (e *Evaluator) test(c *checking, v visit) {
	id := e.idOf(c, v.vertex)
	for _, kind := range e.table.unions[v.action.index()].held {
		if payload, found := c.subject.membership(e.graph, kind, v.vertex, id); found {
			e.followGuarded(visit{goal: v.goal, action: proves}, payload)
		}
	}
}

// advance takes every check one link further. It waits for memory twice: for entries, and for records.
func (e *Evaluator) advance() {
	e.round++
	for _, c := range e.meeting {
		e.burst = c.meeting.appendNext(e.burst, e.graph)
	}
	burst := e.burst.Start()
	words := e.openFrontier()
	for _, at := range e.entries {
		if !at.isInline() {
			burst = prefetch.AppendSlice(burst, at.firstWords(words), recordBytes)
		}
	}
	burst = burst.Start()
	for _, c := range e.meeting {
		c.meeting.choose(&e.View)
		burst = c.meeting.appendChosen(burst)
	}
	e.burst = burst.Start()
	for i, v := range e.frontier {
		at := e.entries[i]
		if at.isEmpty() && v.action&gated == 0 && e.allNumbered {
			continue // Most groups have no links, and a numbered subject has been tested already.
		}
		c := e.sought(v.goal)
		if c != nil && !c.subject.numbered && v.action&tests != 0 && c.subject.mayBeAt(v.vertex, at) {
			e.test(c, v)
			c = e.sought(v.goal)
		}
		hasLinks := v.action&descends != 0 && !at.isEmpty()
		if c != nil && (hasLinks || v.action&gated != 0) {
			e.follow(c, v, words, at)
		}
		if !at.isShort() {
			e.brief.reset()
		}
	}
	e.meeting = slices.DeleteFunc(e.meeting, e.stepMeeting)
}

// openFrontier makes the frontier of the queued visits whose checks go on, and loads their entries.
func (e *Evaluator) openFrontier() *slabTable {
	g, visits, kept := e.graph, e.next, uint64(0)
	vertices := slices.Grow(e.vertices[:0], len(visits))[:len(visits)]
	for _, v := range visits {
		visits[kept], vertices[kept] = v, v.vertex
		kept += bit(!e.goals[v.goal].check.done)
	}
	e.frontier, e.next, e.vertices = visits[:kept], e.frontier[:0], vertices[:kept]
	e.entries = slices.Grow(e.entries[:0], len(e.vertices))[:kept]
	return g.loadEntries(e.entries, e.vertices)
}

// bit compiles to no branch.
func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// follow enters what an object's links lead to.
func (e *Evaluator) follow(c *checking, v visit, words *slabTable, at entry) {
	remembers := c.hasProofs || c.budget < descentLinks-forgottenGatedLinks
	if remembers && e.hasVisited(c, v) {
		return
	}
	weight := at.weight(words)
	if v.action&meets != 0 {
		if weight > min(c.effort, longRecord) {
			c.deferred = append(c.deferred, v)
			return
		}
		c.effort -= weight
	}
	if at.isShort() && weight <= longRecord { // Nearly always, so it is spared putting Links together.
		u, edges := &e.table.unions[v.action.index()], at.shortEdges(words, new([2]uint32))
		if u.isExclusion && !c.subject.mayBeAt(v.vertex, at) && !e.leadsOn(u.gates[0].second, edges) {
			u = &e.table.unions[u.gates[0].first.index()]
		}
		if len(u.gates) == 0 {
			if c.spend(max(weight, 1)) {
				e.followPlain(c, v.goal, u, edges)
			}
			return
		}
	}
	e.followAny(c, &opened{visit: v, words: words, at: at}, weight)
}

// followAny is the rest of follow, for any record and any union. It overwrites the visit.
func (e *Evaluator) followAny(c *checking, o *opened, weight int) {
	u := &e.table.unions[o.action.index()]
	var links Links
	switch {
	case weight > longRecord && o.action&gated == 0:
		links = e.readNarrowed(c, o, u)
	case !c.spend(max(weight, 1)):
		return
	case o.at.isShort():
		links.Plain = o.at.shortEdges(o.words, &o.single)
	default:
		links = e.memo.read(&e.brief, o.words, o.at, e.revision)
	}
	e.followLinks(c, o, &links)
}

// followLinks is follow, once the links have been read. They serve for the first operands of gates too, which spares a round.
func (e *Evaluator) followLinks(c *checking, o *opened, links *Links) {
	from, u := o.visit, &e.table.unions[o.action.index()]
	if len(u.byLane) > 1 {
		e.followPlain(c, from.goal, u, links.Plain)
		for i := range links.Guarded {
			link := &links.Guarded[i]
			to := visit{vertex: e.graph.target(link.Edge), goal: from.goal, action: u.along(e.graph.lane(link.Edge))}
			if from.action&to.action&meets != 0 {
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
		case g.operator == schema.OpArrowAll:
			e.followAll(first, *links)
		case first.action&(lacks|undecidable) != 0:
			e.enter(first)
		default:
			o.visit = first
			e.followOperand(c, o, links)
		}
	}
}

func (e *Evaluator) followOperand(c *checking, o *opened, links *Links) {
	if o.action&tests != 0 && c.subject.mayBeAt(o.vertex, o.at) {
		e.test(c, o.visit)
	}
	switch {
	case o.action&descends == 0 || e.sought(o.goal) == nil:
	case o.action&(meets|gated) != 0: // It may have to be deferred, or lead back to itself.
		e.follow(c, o.visit, o.words, o.at)
	case c.spend(links.Len()):
		e.followLinks(c, o, links)
	}
}

// followPlain enters what some edges lead to. Most need only be queued or dropped, which it does without a branch.
func (e *Evaluator) followPlain(c *checking, goal int32, u *union, edges Edges) {
	g, unusual := e.graph, lacks|proves|undecidable
	if !c.subject.numbered {
		unusual |= tests
	}
	next, before := e.next, len(e.next)
	for edge := range edges.all {
		v := visit{vertex: g.target(edge), goal: goal, action: u.along(g.lane(edge))}
		if v.action&unusual != 0 || c.subject.mayBeIn(uint32(v.vertex)) {
			e.next = next
			e.enter(v)
			next = e.next
			if c.done {
				return
			}
			continue
		}
		next = append(next, v)[:len(next)+int(bit(v.action&descends != 0))]
	}
	e.next = next
	if len(next) > before {
		c.busy = e.round
	}
}

// hasVisited notes a visit, and reports whether there is no need to make it. Most checks are too short to be worth that.
// The owners of what is visited are first the checks, for what they have proven, and then the goals.
func (e *Evaluator) hasVisited(c *checking, v visit) bool {
	if c.hasProofs && e.visited.has(c.index, v) {
		e.counts.Recalled++
		e.prove(v.goal)
		return true
	}
	if v.action&meets != 0 { // Its effort bounds the descent of groups.
		return false
	}
	forgotten := forgottenLinks
	if e.table.unions[v.action.index()].chained {
		forgotten = forgottenGatedLinks
	}
	return c.budget < descentLinks-forgotten && e.visited.add(len(e.checks)+int(v.goal), v)
}

func (u *union) along(l lane) action { return u.byLane[min(int(l), len(u.byLane)-1)] }

// followGuarded enters a visit that a relationship with a payload leads to. Its condition is left until it matters.
func (e *Evaluator) followGuarded(v visit, payload tuple.Payload) {
	if v.action == 0 || payload.ExpiredAt(e.time) {
		return
	}
	if payload.Caveat != "" {
		if c := e.goals[v.goal].check; !c.Allows(len(payload.Context) / contextBytesPerLink) {
			c.done = true
			return
		}
		v.goal, e.payloads = e.addGoal(v.goal, conditional, visit{}, len(e.payloads)), append(e.payloads, payload)
	}
	e.enter(v)
}

// followNesting is followGuarded between two groups. It tries the condition first, since a goal of its own would need a meeting of its own.
func (e *Evaluator) followNesting(c *checking, v visit, link *Link) {
	if link.ExpiredAt(e.time) || e.sought(v.goal) == nil {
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
