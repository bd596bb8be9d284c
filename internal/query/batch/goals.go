package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/query/search"
	"quillhouse.example/pemba/internal/storage/skeleton"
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
)

type goal struct {
	check  *checking
	parent int32
	// scope is the nearest negated goal at or above it, or else that of the whole check.
	scope int32
	// The goal of a gate has its operands. A negated goal has as its second what follows its failure.
	// Both are on the object of the visit that added the goal.
	first, second action
	vertex        skeleton.Vertex
	listed        bool

	open    bool
	role    role
	sharing sharing
	// number is how many conjuncts are left, or the index of a condition's payload.
	number int32
	// lastWaiter begins the list of the goals, other than its parent, that wait for its gate.
	lastWaiter int32
}

// addGoal gives a visit a goal of its own, below the one that it has. The result is valid until the next is added.
func (e *Evaluator) addGoal(v *visit, r role) *goal {
	above := &e.goals[v.goal]
	e.goals = append(e.goals, goal{check: above.check, parent: v.goal, scope: above.scope, vertex: v.vertex, listed: v.listed, open: true, role: r})
	v.goal = int32(len(e.goals) - 1)
	return &e.goals[v.goal]
}

// then returns the visit to a goal's second operand.
func (g *goal) then() visit { return visit{g.vertex, g.parent, g.second, g.listed} }

// negate enters a visit in a negated goal of its own. If that fails, another visit to the same object follows.
func (e *Evaluator) negate(c *checking, v visit, then action) {
	g := e.addGoal(&v, negated)
	g.scope, g.second = v.goal, then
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
	c.done = c.done || links > longRecord || !c.Allows(links)
	return !c.done
}

// followAll makes a conjunct of each of an arrow's links.
func (e *Evaluator) followAll(v visit, links skeleton.Links) {
	if v.action&(lacks|undecidable) != 0 {
		e.enter(v)
		return
	}
	u := &e.table.unions[v.action.index()]
	add := func(edge skeleton.Edge, payload tuple.Payload) {
		if a := u.along(e.Graph.Lane(edge)); a != 0 {
			e.addConjunct(v.goal, visit{vertex: e.Graph.Target(edge), action: a}, payload)
		}
	}
	for edge := range links.Plain.All {
		add(edge, tuple.Payload{})
	}
	for _, link := range links.Guarded {
		add(link.Edge, link.Payload)
	}
	e.closeConjunction(v.goal)
}

// addConjunct counts one more than there are, from the first on, so that those which hold at once do not prove the whole.
func (e *Evaluator) addConjunct(all int32, v visit, payload tuple.Payload) {
	if payload.ExpiredAt(e.Time) {
		return
	}
	e.goals[all].number = max(e.goals[all].number, 1) + 1
	v.goal = all
	e.addGoal(&v, conjunct)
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
	case intersected, excluded, conjunction:
		if g.role == conjunction || g.sharing == sharedWhole {
			e.proveGate(&g)
		} else {
			e.enterSecond(g)
		}
	case conjunct:
		e.countDown(g.parent)
	case conditional:
		e.proveIf(c, g.parent, e.payloads[g.number])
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
	live, kept := e.live, uint64(0)
	for _, c := range live {
		if branchless.Bit(c.done)|uint64(c.queued) == 0 {
			e.resume(c)
		}
		live[kept], c.queued = c, 0
		kept += branchless.Bit(!c.done)
	}
	e.live = live[:kept]
}

// resume finds the next work of a check that has queued no visit. If there is none, the check is denied.
func (e *Evaluator) resume(c *checking) {
	for !c.done && c.queued == 0 && c.searchGoal == noGoal {
		switch last := len(c.negated) - 1; {
		case len(c.unread) > 0:
			e.readPiece(c)
		case len(c.deferred) > 0:
			e.beginSearch(c)
		case last >= 0:
			g := &e.goals[c.negated[last]]
			c.negated = c.negated[:last]
			if g.open {
				e.enter(g.then())
			}
		default:
			c.Verdict, c.done = Denied, true
		}
	}
}

// beginSearch searches from both ends for the groups that one goal has deferred.
func (e *Evaluator) beginSearch(c *checking) {
	index := c.deferred[0].goal
	e.roots = e.roots[:0]
	c.deferred = slices.DeleteFunc(c.deferred, func(v visit) bool {
		if v.goal == index {
			e.roots = append(e.roots, skeleton.Userset{Vertex: v.vertex, Set: e.table.unions[v.action.index()].group})
		}
		return v.goal == index
	})
	if e.sought(index) == nil {
		return
	}
	c.searches++
	c.searchLinks += c.subject.Count
	if c.searches > maxSearches || c.searchLinks > e.searchLinks {
		c.done = true
		return
	}
	e.counts.Bidirectional++
	c.subject.MergeEdits(&e.kept)
	e.seeds = search.AppendSeeds(&e.View, e.seeds[:0], c.SubjectType, &c.subject)
	c.bidirectional = e.takeSearch()
	c.bidirectional.Begin(&e.View, e.roots, e.seeds, true)
	c.bidirectional.Conditions = &c.conditions
	c.searchGoal, e.bidirectional = index, append(e.bidirectional, c)
}

func (e *Evaluator) takeSearch() (m *search.Bidirectional) {
	last := len(e.spareSearches) - 1
	if last < 0 {
		return new(search.Bidirectional)
	}
	m, e.spareSearches = e.spareSearches[last], e.spareSearches[:last]
	return m
}

// stepSearch reports whether a check's search from both ends is over.
func (e *Evaluator) stepSearch(c *checking) bool {
	c.searchLinks += c.bidirectional.Work
	if c.bidirectional.Outcome == search.Searching && c.searchLinks <= e.searchLinks {
		c.bidirectional.Follow(&e.View)
	}
	switch outcome := c.bidirectional.Outcome; {
	case outcome == search.Met:
		e.prove(c.searchGoal)
	case outcome == search.Searching && c.searchLinks <= e.searchLinks:
		return false
	case outcome != search.Apart:
		c.done, c.Long = true, outcome == search.Searching
	}
	if c.bidirectional.CrossedHub {
		e.counts.Hubs++
	}
	c.bidirectional.PayForLabels(&e.View)
	c.bidirectional.Release()
	e.spareSearches = append(e.spareSearches, c.bidirectional)
	c.bidirectional, c.searchGoal = nil, noGoal
	return true
}
