package skeleton

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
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
		if kind := e.layout.plan.Tagged(run.Tag()); kind != nil && kind.Walked && !kind.Wildcard && run.Len() <= longRun {
			if len(e.named)-named+run.Len() > longRecord {
				return false
			}
			for i := range run.Len() {
				e.named = append(e.named, name{id: run.ID(i)})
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
	e.eachListed(c, v, func(to visit, payload *tuple.Payload) {
		to.goal = v.goal
		if payload == nil {
			e.enter(to)
		} else {
			e.followGuarded(to, *payload)
		}
	})
	for _, g := range u.gates {
		if !c.spend(1) {
			return
		}
		first := v
		if first.action = g.first; g.operator != schema.OpExclude || !e.isEmptyInList(c, g.second) {
			first = e.openGate(v, g)
		}
		if g.operator == schema.OpArrowAll && first.action != undecidable {
			e.followAllListed(c, first)
		} else {
			e.enter(first)
		}
	}
}

// followAllListed is followAll, for the resource's list.
func (e *Evaluator) followAllListed(c *checking, v visit) {
	e.eachListed(c, v, func(to visit, payload *tuple.Payload) {
		if payload == nil {
			payload = new(tuple.Payload)
		}
		e.addConjunct(v.goal, to, *payload)
	})
	e.closeConjunction(v.goal)
}

// isEmptyInList is isEmpty, for the resource's list.
func (e *Evaluator) isEmptyInList(c *checking, a action) bool {
	if a&(gated|tests|undecidable) != 0 {
		return false
	}
	u, found := &e.table.unions[a.index()], action(0)
	for i := range c.listed.numbered.Len() {
		tag, _ := c.listed.numbered.At(i)
		found |= u.byTag.get(tag)
	}
	for i := range c.listed.runs {
		found |= u.byTag.get(c.listed.runs[i].Tag())
	}
	return found == 0
}

// eachListed visits the links of the resource's list that matter to a union. The payload is nil for most that have none.
// It follows long runs by itself.
func (e *Evaluator) eachListed(c *checking, v visit, each func(visit, *tuple.Payload)) {
	switch u := &e.table.unions[v.action.index()]; {
	case u.byTag.isEmpty():
	case c.listed.numbered != nil:
		e.eachNumbered(c, u, each)
	default:
		e.eachInRuns(c, v.goal, u, each)
	}
}

func (e *Evaluator) eachNumbered(c *checking, u *union, each func(visit, *tuple.Payload)) {
	l, subject := c.listed.numbered, e.subjectVertex(c)
	c.spend(l.Len())
	for i := 0; i < l.Len() && !c.done; i++ {
		tag, number := l.At(i)
		a := u.byTag.get(tag)
		if Vertex(number) == subject && a&names != 0 {
			each(visit{action: proves}, nil)
		}
		if a&^names != 0 {
			each(visit{vertex: Vertex(number), action: a &^ names}, nil)
		}
	}
}

// subjectVertex looks again for a subject that had no number. It may have got one before the list was numbered.
func (e *Evaluator) subjectVertex(c *checking) Vertex {
	if c.subject.numbered && e.subjects[c.subjectName].vertex != 0 {
		return e.subjects[c.subjectName].vertex
	}
	return e.graph.find(c.Subject)
}

func (e *Evaluator) eachInRuns(c *checking, goal int32, u *union, each func(visit, *tuple.Payload)) {
	for r := range c.listed.runs {
		run := &c.listed.runs[r]
		a := u.byTag.get(run.Tag())
		if a != 0 && run.Overflowed() {
			c.done = true
			return
		}
		if a&names != 0 {
			if i, found := run.Search(c.Subject); found {
				each(visit{action: proves}, e.payloadOf(run, i))
			}
		}
		switch onward := a &^ names; {
		case onward == proves:
			each(visit{action: proves}, e.payloadOf(run, 0))
		case onward == 0:
		case run.Len() > longRun && e.goals[goal].role == conjunction:
			c.done = true
		case run.Len() > longRun:
			e.followLongRun(c, r, visit{goal: goal, action: onward})
		case c.spend(run.Len()):
			for i := 0; i < run.Len() && !c.done; i++ {
				link := e.named[run.first+i]
				each(visit{vertex: c.number(link.vertex, link.id), action: onward}, e.payloadOf(run, i))
			}
		}
	}
}

// payloadOf returns that of an entry, or nil. It lasts until the next call.
func (e *Evaluator) payloadOf(run *listedRun, i int) *tuple.Payload {
	if !run.HasPayloads() {
		return nil
	}
	e.listedPayload = run.Payload(i)
	return &e.listedPayload
}

// numbering is a graph as a list.Numbering.
type numbering struct{ *graph }

func (n numbering) ID(number uint32) ident.ID { return n.id(Vertex(number)) }

func (n numbering) Number(numbers []uint32, ids []ident.ID) {
	for i, id := range ids {
		if i%overlap == 0 {
			n.warm(ids[i:min(i+overlap, len(ids))])
		}
		numbers[i] = uint32(n.find(id))
	}
}

// Numbering returns that of the view's objects, or nil if it holds nothing.
func (v *View) Numbering() list.Numbering {
	if v.graph == nil {
		return nil
	}
	return numbering{v.graph}
}

// Numbering returns that of the skeleton that serves, or nil.
func (k *Keeper) Numbering() list.Numbering {
	if p := k.published(); p != nil {
		return numbering{p.graph}
	}
	return nil
}
