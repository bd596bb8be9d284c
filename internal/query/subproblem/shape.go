package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/storage/list"
)

// Shapes says what each relation of a plan reads on its own object. It is immutable.
type Shapes struct {
	Plan   *plan.Plan
	shapes []Shape
}

// Shape is a relation with all those that it names on the same object.
type Shape struct {
	// Relations includes the relation itself.
	Relations []*plan.Relation
	// Direct holds their kinds of plain subjects that are in the subjects' lists, and listed those that are read from the object's own.
	Direct, listed []*plan.Kind
	steps          []plan.Step
	// union is set if its members are those of Direct, of its steps and of wildcards.
	union bool
}

// maxShapeWork bounds the comparisons that finding a plan's shapes may take, to some milliseconds. Permissions that each
// name the one before take the cube of their number.
const maxShapeWork = 1 << 23

// ShapesOf returns the shapes of a plan's relations, or nil if they are too large. Checks then do without subproblems.
func ShapesOf(p *plan.Plan) *Shapes {
	s := &Shapes{Plan: p, shapes: make([]Shape, len(p.Relations))}
	work := 0
	for i, r := range p.Relations {
		if r.Type.Inner {
			s.shapes[i] = shapeOf(r, &work)
		}
		if work > maxShapeWork {
			return nil
		}
	}
	return s
}

// Of returns the shape of an inner type's relation.
func (s *Shapes) Of(r *plan.Relation) *Shape { return &s.shapes[r.Index] }

// shapeOf adds to work, and stops short once that is over maxShapeWork.
func shapeOf(root *plan.Relation, work *int) Shape {
	s := Shape{Relations: []*plan.Relation{root}, union: true}
	for i := 0; i < len(s.Relations) && *work <= maxShapeWork; i++ {
		r := s.Relations[i]
		*work += len(r.Direct) + len(r.Usersets)*(len(s.listed)+len(s.steps)+len(r.Usersets))
		for _, kind := range r.Direct {
			if kind.Held {
				s.Direct = append(s.Direct, kind)
			} else {
				s.listed, s.union = append(s.listed, kind), s.union && kind.Wildcard
			}
		}
		for _, kind := range r.Usersets {
			s.addStep(plan.Step{Kind: kind, Target: kind.Userset})
		}
		r.Expr.Walk(func(e *plan.Expr) {
			*work += len(s.Relations) + len(e.Steps)*(len(s.listed)+len(s.steps)+len(e.Steps))
			if *work > maxShapeWork {
				return
			}
			s.union = s.union && slices.Contains([]schema.Op{schema.OpRef, schema.OpUnion, schema.OpArrow, schema.OpNil}, e.Op)
			if e.Ref != nil && !slices.Contains(s.Relations, e.Ref) {
				s.Relations = append(s.Relations, e.Ref)
			}
			for _, step := range e.Steps {
				s.addStep(step)
			}
		})
	}
	return s
}

func (s *Shape) addStep(step plan.Step) {
	if !slices.Contains(s.listed, step.Kind) {
		s.listed = append(s.listed, step.Kind)
	}
	if step.Target != nil && !slices.Contains(s.steps, step) {
		s.steps = append(s.steps, step)
	}
}

// isUnionOn reports whether the set of an object with this list has only its direct members and those of the sets that it leads to.
func (s *Shape) isUnionOn(l list.List) bool {
	return s.union && !slices.ContainsFunc(s.listed, func(kind *plan.Kind) bool {
		run := l.Find(kind.Tag)
		return run.HasPayloads() || (kind.Wildcard && run.Len() > 0)
	})
}

// Skeleton is the kinds that every node is taken to hold.
type Skeleton interface{ Holds(*plan.Kind) bool }

// needsList reports whether a walk of the relation reads its object's list.
func (s *Shape) needsList(skeleton Skeleton) bool {
	for _, kind := range s.listed {
		if !skeleton.Holds(kind) {
			return true
		}
	}
	return false
}

// GoesOn reports whether a relation can lead to a set whose list a walk would read too. If not, its object's list is as good as a result.
func (s *Shapes) GoesOn(r *plan.Relation, skeleton Skeleton) bool {
	for _, step := range s.Of(r).steps {
		if s.Of(step.Target).needsList(skeleton) {
			return true
		}
	}
	return false
}

// IsSearched reports whether a relation is a union that the halo, and not the skeleton, would have the links of.
func (s *Shapes) IsSearched(r *plan.Relation, skeleton Skeleton) bool {
	return s.Of(r).union && s.Of(r).needsList(skeleton)
}

// Lacking returns the types whose lists a walk reads on objects that it has been led to.
func (s *Shapes) Lacking(skeleton Skeleton) (types []*plan.Type) {
	reach := func(r *plan.Relation) {
		if r != nil && s.Of(r).needsList(skeleton) && !slices.Contains(types, r.Type) {
			types = append(types, r.Type)
		}
	}
	for _, kind := range s.Plan.Kinds {
		reach(kind.Userset)
	}
	for _, r := range s.Plan.Relations {
		r.Expr.Walk(func(e *plan.Expr) {
			for _, step := range e.Steps {
				reach(step.Target)
			}
		})
	}
	return types
}
