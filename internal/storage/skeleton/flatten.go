package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
)

// Large sets share setParts.
const setParts = 1 << 22

// bounder finds the bounds of one relation after another.
type bounder struct {
	// left is how many more parts the present one may have.
	left int
	met  map[*plan.Relation]bool
}

// spend counts one node of an expression with its kinds, and reports whether the set is still within its allowance.
func (f *bounder) spend(e *plan.Expr) bool {
	f.left -= 1 + len(e.Steps)
	if e.Ref != nil {
		f.left -= len(e.Ref.Direct) + len(e.Ref.Usersets)
	}
	return f.left >= 0
}

// boundsOf returns relations of the same object that between them hold everyone whom a relation does, or nil.
func (f *bounder) boundsOf(r *plan.Relation, parts int) []*plan.Relation {
	f.left, f.met = parts, map[*plan.Relation]bool{}
	if bounds, ok := f.appendBounds(nil, &plan.Expr{Op: schema.OpRef, Ref: r}); ok {
		return bounds
	}
	return nil
}

func (f *bounder) appendBounds(bounds []*plan.Relation, e *plan.Expr) (_ []*plan.Relation, ok bool) {
	switch r := e.Ref; {
	case !f.spend(e):
	case r != nil && r.Expr == nil: // One with a wildcard would bound nothing.
		return append(bounds, r), !slices.ContainsFunc(r.Direct, func(k *plan.Kind) bool { return k.Wildcard })
	case r != nil && !f.met[r]:
		f.met[r] = true // Any second way to it goes without.
		return f.appendBounds(bounds, r.Expr)
	case e.Op == schema.OpExclude:
		return f.appendBounds(bounds, e.Args[0])
	case e.Op == schema.OpIntersect:
		for _, arg := range e.Args {
			if more, ok := f.appendBounds(bounds, arg); ok || f.left < 0 {
				return more, ok
			}
		}
	case e.Op == schema.OpUnion:
		for _, arg := range e.Args {
			if bounds, ok = f.appendBounds(bounds, arg); !ok {
				break
			}
		}
	}
	return bounds, ok
}

// flatten returns a relation's set, as far as its own object tells. Of a gate, it takes the operand that holds all the members.
func (l *Layout) flatten(f *plan.Flattener, r *plan.Relation, parts int) Set {
	s := Set{Relation: r, covered: true}
	f.Begin(parts)
	f.AddRelation(r)
	for i := 0; i < len(f.Gates); i++ {
		g := f.Gates[i]
		s.Excludes, s.loose, s.hasSelf = s.Excludes || g.Op == schema.OpExclude, s.loose || g.Op != schema.OpExclude, s.hasSelf || g.Op == schema.OpSelf
		if len(g.Args) > 0 {
			f.Add(g.Args[0])
		} else {
			f.Open(g)
		}
	}
	for _, way := range f.Leads() {
		s.steps = append(s.steps, step{way.Kind, SetIndex(way.Target.Index)})
	}
	for _, k := range f.Direct {
		if k.Wildcard {
			s.steps = append(s.steps, step{k, SetIndex(len(l.Plan.Relations)) + SetIndex(k.Subject.Index)})
		} else {
			s.Direct, s.covered = append(s.Direct, k), s.covered && k.Held
		}
	}
	if s.loose = s.loose || !s.findBars(f); f.Left() < 0 || !s.covered || !l.isWhole(&s, Down) {
		return Set{Relation: r}
	}
	s.Searched, s.union, s.leadsToSelf = !s.loose, !s.loose && !s.Excludes, s.hasSelf
	return s
}

// findBars notes the kinds without which the flattener's gates, which are all exclusions, take nobody away. It reports false if
// a search cannot tell that, or seldom would, because they exclude an arrow.
func (s *Set) findBars(f *plan.Flattener) bool {
	exclusions := f.Gates
	f.Begin(f.Left())
	for _, g := range exclusions {
		f.Add(g.Args[1])
	}
	f.OpenAll()
	for _, way := range f.Steps {
		if way.Target == nil || way.Target != way.Kind.Userset {
			return false
		}
		s.barKinds = append(s.barKinds, way.Kind)
	}
	for _, k := range f.Direct {
		switch {
		case k.Wildcard:
			s.barKinds = append(s.barKinds, k)
		case !k.Held:
			return false
		default:
			s.Bars = append(s.Bars, k)
		}
	}
	return !slices.ContainsFunc(f.Gates, func(g *plan.Expr) bool { return g.Op == schema.OpSelf })
}
