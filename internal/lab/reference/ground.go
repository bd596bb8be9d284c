package reference

import (
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The gates that every grounding starts with.
const (
	never gateID = iota
	always
	root
)

// grounding is the circuit of one check. A userset's gate is true if the subject is in it.
type grounding struct {
	circuit
	Evaluator
	query    Query
	usersets []tuple.Subject // in the order found
	gateOf   map[tuple.Subject]gateID
	doubts   map[gateID]doubt // for each unknown gate
	// namings holds a gate for each relationship that names the subject or its wildcard.
	namings map[gateID]tuple.Key
}

// doubt is why a condition has no value.
type doubt struct {
	missing []string
	err     error
}

// groundings recycles memory, of which a check that reaches thousands of groups needs a lot.
var groundings = sync.Pool{New: func() any { return &grounding{gateOf: map[tuple.Subject]gateID{}} }}

func ground(e Evaluator, q Query) *grounding {
	g := groundings.Get().(*grounding)
	g.Evaluator, g.query, g.doubts, g.namings = e, q, map[gateID]doubt{}, map[gateID]tuple.Key{}
	g.add(or)
	g.add(and)
	g.userset(q.Resource, q.Permission)
	for i := 0; i < len(g.usersets); i++ {
		g.define(g.usersets[i])
	}
	return g
}

func (g *grounding) release() {
	for _, set := range g.usersets {
		delete(g.gateOf, set)
	}
	*g = grounding{circuit: circuit{g.gates[:0], g.wires[:0]}, usersets: g.usersets[:0], gateOf: g.gateOf}
	groundings.Put(g)
}

// userset returns the gate of object#relation, which is defined later if it is new.
func (g *grounding) userset(object tuple.Object, relation string) gateID {
	set := tuple.Subject{Object: object, Relation: relation}
	id, found := g.gateOf[set]
	if !found {
		id = g.add(or)
		g.gateOf[set] = id
		g.usersets = append(g.usersets, set)
	}
	return id
}

// define connects to a userset's gate each way of being in it.
func (g *grounding) define(set tuple.Subject) {
	id, subject := g.gateOf[set], g.query.Subject
	switch relation := g.Schema.Definition(set.Type).Relation(set.Relation); {
	case relation == nil: // The target of an arrow, on a type that lacks it, is empty.
	case set == subject:
		g.connect(always, id)
	case relation.Expr != nil:
		g.connect(g.expression(set.Object, relation.Expr), id)
	default:
		for t := range g.Source.Subjects(set.Object, set.Relation, subject) {
			switch {
			case t.ExpiredAt(g.Now):
			case t.Subject == subject, t.Subject.ID == tuple.Wildcard && t.Subject.Type == subject.Type && subject.Relation == "":
				naming := g.add(or, g.guarded(t, always))
				g.namings[naming] = t.Key
				g.connect(naming, id)
			case t.Subject.Relation != "":
				g.connect(g.guarded(t, g.userset(t.Subject.Object, t.Subject.Relation)), id)
			}
		}
	}
}

func (g *grounding) expression(object tuple.Object, e *schema.Expr) gateID {
	var args []gateID
	for _, arg := range e.Args {
		args = append(args, g.expression(object, arg))
	}
	switch e.Op {
	case schema.OpSelf:
		if g.query.Subject == (tuple.Subject{Object: object}) {
			return always
		}
	case schema.OpRef:
		return g.userset(object, e.Name)
	case schema.OpArrow:
		return g.add(or, g.targets(object, e)...)
	case schema.OpArrowAll:
		if targets := g.targets(object, e); len(targets) > 0 {
			return g.add(and, targets...)
		}
	case schema.OpUnion:
		return g.add(or, args...)
	case schema.OpIntersect:
		return g.add(and, args...)
	case schema.OpExclude:
		return g.add(and, args[0], g.add(not, args[1]))
	}
	return never
}

// targets returns a gate for each relationship on the left of an arrow.
func (g *grounding) targets(object tuple.Object, arrow *schema.Expr) []gateID {
	var targets []gateID
	for t := range g.Source.Subjects(object, arrow.Name, tuple.Subject{}) {
		if !t.ExpiredAt(g.Now) {
			targets = append(targets, g.guarded(t, g.userset(t.Subject.Object, arrow.Target)))
		}
	}
	return targets
}

// guarded returns a gate that holds if both the relationship's condition and the given gate do.
func (g *grounding) guarded(t tuple.Tuple, id gateID) gateID {
	if t.Caveat == "" {
		return id
	}
	outcome, err := g.Schema.Caveat(t.Caveat).Compiled.Eval(t.Context, g.query.Context)
	switch {
	case err != nil || len(outcome.Missing) > 0:
		condition := g.add(unknown)
		g.doubts[condition] = doubt{outcome.Missing, err}
		return g.add(and, condition, id)
	case outcome.Holds:
		return id
	}
	return never
}

// paradox returns the usersets of one cycle through a negation, among gates that all pass.
func (g *grounding) paradox(gates []gateID, passes func(gateID) bool) []tuple.Subject {
	for _, negation := range gates {
		if g.gates[negation].kind != not {
			continue
		}
		if below := g.reach(negation, passes); slices.Contains(below, negation) {
			return slices.DeleteFunc(slices.Clone(g.usersets), func(set tuple.Subject) bool {
				id := g.gateOf[set]
				return !slices.Contains(below, id) || !slices.Contains(g.reach(id, passes), negation)
			})
		}
	}
	return nil
}
