package batch

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
)

// absorbed returns `a - c` for `a & (b - c)`, if the schema shows that whoever is in a is in b. A permission such as
// `editor & view` then costs only the test of view's bans. It returns any other expression as it is.
func absorbed(e *plan.Expr) *plan.Expr {
	if e.Op != schema.OpIntersect || len(e.Args) != 2 {
		return e
	}
	for i, a := range e.Args {
		other, steps := e.Args[1-i], proofSteps(maxUnionParts)
		if other.Op == schema.OpRef {
			other = other.Ref.Expr
		}
		if other != nil && other.Op == schema.OpExclude && steps.isWithin(a, other.Args[0]) {
			return &plan.Expr{Op: schema.OpExclude, Args: []*plan.Expr{a, other.Args[1]}}
		}
	}
	return e
}

// proofSteps is how many more a proof may take. One that goes round a cycle of the schema runs out of them.
type proofSteps int

// isWithin reports true only if everyone who is in a is in b, on every object.
func (s *proofSteps) isWithin(a, b *plan.Expr) bool {
	if *s--; *s < 0 || a == nil || b == nil {
		return false
	}
	switch {
	case a.Op == schema.OpRef && b.Op == schema.OpRef && a.Ref == b.Ref:
		return true
	case a.Op == schema.OpUnion:
		return !slices.ContainsFunc(a.Args, func(part *plan.Expr) bool { return !s.isWithin(part, b) })
	case a.Op == schema.OpArrow && b.Op == schema.OpArrow:
		return !slices.ContainsFunc(a.Steps, func(step plan.Step) bool { return step.Target != nil && !s.isAmong(step, b.Steps) })
	case b.Op == schema.OpUnion && slices.ContainsFunc(b.Args, func(part *plan.Expr) bool { return s.isWithin(a, part) }):
		return true
	case a.Op == schema.OpIntersect:
		return slices.ContainsFunc(a.Args, func(part *plan.Expr) bool { return s.isWithin(part, b) })
	case a.Op == schema.OpExclude:
		return s.isWithin(a.Args[0], b)
	}
	return (a.Op == schema.OpRef && s.isWithin(a.Ref.Expr, b)) || (b.Op == schema.OpRef && s.isWithin(a, b.Ref.Expr))
}

func (s *proofSteps) isAmong(a plan.Step, all []plan.Step) bool {
	return slices.ContainsFunc(all, func(b plan.Step) bool {
		return a.Kind == b.Kind && b.Target != nil && s.isWithin(&plan.Expr{Op: schema.OpRef, Ref: a.Target}, &plan.Expr{Op: schema.OpRef, Ref: b.Target})
	})
}
