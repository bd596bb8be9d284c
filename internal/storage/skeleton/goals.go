package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

const noGoal = -1

// role is what the proof of a goal means for its parent.
type role uint8

const (
	wholeCheck role = iota
	// The proof of a first operand is followed by a visit: for the parent itself, or for a negated goal.
	intersected
	excluded
	// The proof of a negated goal means nothing. Its failure is followed by a visit for the parent.
	negated
	// A conjunct is one of several that must all hold, as their parent counts.
	conjunct
	conjunction
	// A conditional goal proves its parent if its relationship's condition holds.
	conditional
	// A shared goal stands for a gate. It proves its parent, and all others that have come there.
	shared
)

type goal struct {
	check  *checking
	parent int32
	// scope is the nearest negated goal at or above it, or else that of the whole check.
	scope int32
	open  bool
	role  role
	// then is the visit that follows its proof, or its failure.
	then visit
	// number is how many conjuncts are left, or the index of a condition's payload or of a shared gate.
	number int32
}

func (e *Evaluator) addGoal(parent int32, r role, then visit, number int) int32 {
	above := &e.goals[parent]
	e.goals = append(e.goals, goal{check: above.check, parent: parent, scope: above.scope, open: true, role: r, then: then, number: int32(number)})
	return int32(len(e.goals) - 1)
}

// negate enters a visit in a negated goal of its own. If that fails, another visit follows.
func (e *Evaluator) negate(c *checking, v, then visit) {
	v.goal = e.addGoal(v.goal, negated, then, 0)
	e.goals[v.goal].scope = v.goal
	c.negated = append(c.negated, v.goal)
	e.enter(v)
}

// sought returns a goal's check, or nil if the goal no longer matters.
func (e *Evaluator) sought(index int32) *checking {
	if g := &e.goals[index]; g.open && !g.check.done {
		return g.check
	}
	return nil
}

// spend reports whether a check may follow so many more links. If not, it is left undecided.
func (c *checking) spend(links int) bool {
	c.budget -= links
	c.done = c.done || c.budget < 0 || links > longRecord
	return !c.done
}

// openGate gives a gate its goal, and returns the visit to its first operand.
func (e *Evaluator) openGate(v visit, g gate) visit {
	e.counts.Gates++
	then, r := v, intersected
	switch then.action = g.second; g.operator {
	case schema.OpExclude:
		r = excluded
	case schema.OpArrowAll:
		r = conjunction
	default:
	}
	v.goal, v.action = e.addGoal(v.goal, r, then, 0), g.first
	return v
}

// followAll makes a conjunct of each of an arrow's links.
func (e *Evaluator) followAll(v visit, links Links) {
	if v.action&(lacks|undecidable) != 0 {
		e.enter(v)
		return
	}
	u := &e.table.unions[v.action.index()]
	add := func(edge Edge, payload tuple.Payload) {
		if a := u.along(e.graph.lane(edge)); a != 0 {
			e.addConjunct(v.goal, visit{vertex: e.graph.target(edge), action: a}, payload)
		}
	}
	for edge := range links.Plain.all {
		add(edge, tuple.Payload{})
	}
	for _, link := range links.Guarded {
		add(link.Edge, link.Payload)
	}
	e.closeConjunction(v.goal)
}

// addConjunct counts one more than there are, from the first on, so that those which hold at once do not prove the whole.
func (e *Evaluator) addConjunct(all int32, v visit, payload tuple.Payload) {
	if payload.ExpiredAt(e.time) {
		return
	}
	e.goals[all].number = max(e.goals[all].number, 1) + 1
	v.goal = e.addGoal(all, conjunct, visit{}, 0)
	e.followGuarded(v, payload)
}

// closeConjunction follows the last conjunct. An arrow with no links holds for nobody.
func (e *Evaluator) closeConjunction(all int32) {
	if e.goals[all].number > 0 {
		e.countDown(all)
	}
}

func (e *Evaluator) countDown(all int32) {
	e.goals[all].number--
	if e.goals[all].number == 0 {
		e.prove(all)
	}
}

// prove notes that the subject is in a goal. Only now is a gate's second operand looked at.
func (e *Evaluator) prove(index int32) {
	c := e.sought(index)
	if c == nil {
		return
	}
	e.goals[index].open = false
	switch g := e.goals[index]; g.role {
	case wholeCheck:
		c.Verdict, c.done = Allowed, true
	case intersected:
		e.enter(g.then)
	case excluded:
		if e.sought(g.parent) != nil {
			e.negate(c, g.then, visit{goal: g.parent, action: proves})
		}
	case conjunct:
		e.countDown(g.parent)
	case conjunction:
		e.prove(g.parent)
	case conditional:
		e.proveIf(c, g.parent, e.payloads[g.number])
	case shared:
		e.proveWaiters(c, e.shared.all[g.number])
	case negated:
	}
}

func (e *Evaluator) proveIf(c *checking, index int32, payload tuple.Payload) {
	if e.sought(index) == nil {
		return
	}
	switch c.conditions.evaluate(&payload, true) {
	case Allowed:
		e.prove(index)
	case Undecided:
		c.done = true
	case Denied:
	}
}

// settle goes on with the checks that have nothing under way, and drops those that have ended.
func (e *Evaluator) settle() {
	live := e.live[:0]
	for _, c := range e.live {
		for !c.done && c.busy != e.round && c.meetingGoal == noGoal {
			switch last := len(c.negated) - 1; {
			case len(c.unread) > 0:
				e.readPiece(c)
			case len(c.deferred) > 0:
				e.beginMeeting(c)
			case last >= 0:
				g := &e.goals[c.negated[last]]
				c.negated = c.negated[:last]
				if g.open {
					e.enter(g.then)
				}
			default:
				c.Verdict, c.done = Denied, true
			}
		}
		if !c.done {
			live = append(live, c)
		}
	}
	e.live = live
}

// beginMeeting searches from both ends for the groups that one goal has deferred.
func (e *Evaluator) beginMeeting(c *checking) {
	index := c.deferred[0].goal
	e.roots = e.roots[:0]
	c.deferred = slices.DeleteFunc(c.deferred, func(v visit) bool {
		if v.goal == index {
			e.roots = append(e.roots, state{v.vertex, e.table.unions[v.action.index()].group})
		}
		return v.goal == index
	})
	if e.sought(index) == nil {
		return
	}
	c.meetings++
	c.meetingLinks += c.subject.count
	if c.meetings > maxMeetings || c.meetingLinks > e.meetingLinks {
		c.done = true
		return
	}
	e.counts.Meetings++
	c.subject.mergeEdits(&e.kept)
	e.seeds = e.appendSeeds(e.seeds[:0], c.SubjectType, &c.subject, func(ident.ID) {}) // The roots have their numbers already.
	c.meeting = e.takeMeeting()
	c.meeting.begin(&e.View, e.roots, e.seeds, true)
	c.meeting.conditions = &c.conditions
	c.meetingGoal, e.meeting = index, append(e.meeting, c)
}

func (e *Evaluator) takeMeeting() (m *meeting) {
	last := len(e.spareMeetings) - 1
	if last < 0 {
		return new(meeting)
	}
	m, e.spareMeetings = e.spareMeetings[last], e.spareMeetings[:last]
	return m
}

// stepMeeting reports whether a check's search from both ends is over.
func (e *Evaluator) stepMeeting(c *checking) bool {
	c.meetingLinks += c.meeting.work
	if c.meeting.outcome == searching && c.meetingLinks <= e.meetingLinks {
		c.meeting.follow(&e.View)
	}
	switch outcome := c.meeting.outcome; {
	case outcome == met:
		e.prove(c.meetingGoal)
	case outcome == searching && c.meetingLinks <= e.meetingLinks:
		return false
	case outcome != apart:
		c.done, c.Long = true, outcome == searching
	}
	if c.meeting.crossedHub {
		e.counts.Hubs++
	}
	c.meeting.payForLabels(e.graph)
	c.meeting.release()
	e.spareMeetings = append(e.spareMeetings, c.meeting)
	c.meeting, c.meetingGoal = nil, noGoal
	return true
}
