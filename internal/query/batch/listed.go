package batch

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// listed is a resource's list as a batch reads it, in one of two forms.
type listed struct {
	numbered list.Numbered
	runs     []listedRun
}

// listedRun is a run of a list that has IDs. Unless it is a longRun, the numbers of its objects are in the evaluator's named, from first on.
type listedRun struct {
	list.Run
	first int
}

// readList notes a resource's list, and reports whether that is at hand and not too long.
func (e *Evaluator) readList(c *checking) bool {
	stored, ok := e.inputs.List(c.index, list.RefOf(list.Resource, c.Permission.Type, c.Resource))
	c.LacksResource = !ok
	if stored.IsNumbered() {
		c.listed.numbered = list.Numbered(stored)
		return ok
	}
	first, named := len(e.runs), len(e.named)
	for rest := list.List(stored); len(rest) > 0; {
		run := listedRun{first: len(e.named)}
		run.Run, rest = rest.Next()
		if kind := e.Layout.Plan.Tagged(run.Tag()); kind != nil && kind.Walked && !kind.Wildcard && run.Len() <= longRun {
			if len(e.named)-named+run.Len() > longRecord {
				return false
			}
			for i := range run.Len() {
				e.named = append(e.named, skeleton.Name{ID: run.ID(i)})
			}
		}
		e.runs = append(e.runs, run)
	}
	c.listed.runs = e.runs[first:]
	return ok
}

// followList is follow, for the resource's list.
func (e *Evaluator) followList(c *checking, v visit) {
	u := &e.table.unions[v.action.index()]
	switch {
	case u.byTag.isEmpty():
	case c.listed.numbered != nil:
		e.enterDoubtful(e.siftNumbered(c, v.goal, u, unusual))
	default:
		e.eachInRuns(c, v.goal, u, e.followGuarded)
	}
	for _, g := range u.gates {
		if !c.spend(1) {
			return
		}
		first := v
		if first.action = g.first; g.role != excluded || !e.isEmptyInList(c, g.second) {
			first = e.openGate(v, g)
		}
		if g.role == conjunction && first.action != undecidable {
			e.followAllListed(c, first)
		} else {
			e.enter(first)
		}
	}
}

// followAllListed is followAll, for the resource's list.
func (e *Evaluator) followAllListed(c *checking, v visit) {
	add := func(to visit, payload tuple.Payload) { e.addConjunct(v.goal, to, payload) }
	if u := &e.table.unions[v.action.index()]; c.listed.numbered == nil {
		e.eachInRuns(c, v.goal, u, add)
	} else {
		height := e.siftNumbered(c, v.goal, u, anyAction)
		for _, to := range e.doubtful[height:] {
			add(to, tuple.Payload{})
		}
		e.doubtful = e.doubtful[:height]
	}
	e.closeConjunction(v.goal)
}

// isEmptyInList is isEmpty, for the resource's list.
func (e *Evaluator) isEmptyInList(c *checking, a action) bool {
	if a&(gated|tests|undecidable) != 0 {
		return false
	}
	u, found := &e.table.unions[a.index()], action(0)
	for tag := range c.listed.numbered.All {
		found |= u.byTag.get(tag)
	}
	for i := range c.listed.runs {
		found |= u.byTag.get(c.listed.runs[i].Tag())
	}
	return found == 0
}

// subjectVertex looks again for a subject that had no number. It may have got one before the list was numbered.
func (e *Evaluator) subjectVertex(c *checking) skeleton.Vertex {
	if c.subject.Numbered && e.subjects[c.subjectName].Vertex != 0 {
		return e.subjects[c.subjectName].Vertex
	}
	return e.Graph.Find(c.Subject)
}

// eachInRuns visits the links of a list with IDs that matter to a union. It follows long runs by itself.
func (e *Evaluator) eachInRuns(c *checking, goal int32, u *union, each func(visit, tuple.Payload)) {
	for r := range c.listed.runs {
		run := &c.listed.runs[r]
		a := u.byTag.get(run.Tag())
		if a != 0 && run.Overflowed() {
			c.done = true
			return
		}
		if a&names != 0 {
			if i, found := run.Search(c.Subject); found {
				each(visit{goal: goal, action: proves}, run.Payload(i))
			}
		}
		switch onward := a &^ names; {
		case onward == proves:
			each(visit{goal: goal, action: proves}, run.Payload(0))
		case onward == 0:
		case run.Len() > longRun && e.goals[goal].role == conjunction:
			c.done = true
		case run.Len() > longRun:
			e.followLongRun(c, r, visit{goal: goal, action: onward})
		case c.spend(run.Len()):
			for i := 0; i < run.Len() && !c.done; i++ {
				link := e.named[run.first+i]
				each(visit{vertex: c.number(link.Vertex, link.ID), goal: goal, action: onward}, run.Payload(i))
			}
		}
	}
}
