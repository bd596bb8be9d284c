package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
)

// Skeleton is the kinds that every node is taken to hold.
type Skeleton interface{ Holds(*plan.Kind) bool }

// isUnionOn reports whether the set of an object with this list has only its direct members and those of the sets that it leads to.
func isUnionOn(r *plan.Relation, l list.List) bool {
	return r.Shape.IsUnion && !slices.ContainsFunc(r.Shape.Listed, func(kind *plan.Kind) bool {
		run := l.Find(kind.Tag)
		return run.HasPayloads() || (kind.Wildcard && run.Len() > 0)
	})
}

// needsList reports whether a walk of the relation may read its object's list.
func needsList(r *plan.Relation, skeleton Skeleton) bool {
	for _, kind := range r.Shape.Listed {
		if !skeleton.Holds(kind) {
			return true
		}
	}
	return r.Shape.Relations == nil
}

// GoesOn reports whether a relation can lead to a set whose list a walk would read too. If not, its object's list is as good as a result.
func GoesOn(r *plan.Relation, skeleton Skeleton) bool {
	return slices.ContainsFunc(r.Shape.Steps, func(step plan.Step) bool { return needsList(step.Target, skeleton) })
}

// IsSearched reports whether a relation is a union that the halo, and not the skeleton, would have the links of.
func IsSearched(r *plan.Relation, skeleton Skeleton) bool {
	return r.Shape.IsUnion && needsList(r, skeleton)
}

// leadsOnlyToUnions reports whether a relation and the few that it leads to are all unions. On plain lists, its members
// are then only subjects whose own lists name an object that it leads to.
func leadsOnlyToUnions(r *plan.Relation) bool {
	const few = 16
	reached := append(make([]*plan.Relation, 0, few), r)
	for i := 0; i < len(reached); i++ {
		shape := &reached[i].Shape
		if !shape.IsUnion || len(reached) > few || len(shape.Steps) > few {
			return false
		}
		for _, step := range shape.Steps {
			if !slices.Contains(reached, step.Target) {
				reached = append(reached, step.Target)
			}
		}
	}
	return true
}

// Lacking names, in order, the types whose lists a walk reads on objects that it has been led to.
func Lacking(p *plan.Plan, skeleton Skeleton) (types []string) {
	reach := func(r *plan.Relation) {
		if r != nil && r.Shape.Relations != nil && needsList(r, skeleton) {
			types = append(types, r.Type.Name)
		}
	}
	for _, kind := range p.Kinds {
		reach(kind.Userset)
	}
	for step := range p.Leads() {
		reach(step.Target)
	}
	slices.Sort(types)
	return slices.Compact(types)
}
