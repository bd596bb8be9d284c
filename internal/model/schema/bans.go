package schema

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Limiting returns the relations whose rows may take access away: all that the right side of an exclusion reads,
// and those that an arrow follows to all of its subjects.
func (s *Schema) Limiting() map[Member]bool {
	limiting := map[Member]bool{}
	var limit func(Member)
	limitBy := func(typeName string, e *Expr) {
		e.Walk(func(e *Expr) {
			if e.Op == OpArrow || e.Op == OpArrowAll {
				for _, target := range s.Targets(typeName, e) {
					limit(target)
				}
			}
			if e.Name != "" {
				limit(Member{Type: typeName, Name: e.Name})
			}
		})
	}
	limit = func(m Member) {
		if limiting[m] {
			return
		}
		limiting[m] = true
		limitBy(m.Type, s.Member(m).Expr)
		for _, input := range s.Inputs(m) {
			limit(input)
		}
	}
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			r.Expr.Walk(func(e *Expr) {
				switch e.Op {
				case OpExclude:
					limitBy(d.Name, e.Args[1])
				case OpArrowAll:
					limit(Member{Type: d.Name, Name: e.Name})
				}
			})
		}
	}
	return limiting
}

// BansThrough returns filters for the relationships by which an object, as their subject, may take access from others.
// Those name a set of its members, or lead an arrow to it.
func (s *Schema) BansThrough(object tuple.Object) (filters []tuple.Filter) {
	limiting := s.Limiting()
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			for _, a := range r.Allowed {
				if a.Type != object.Type || a.Wildcard || !limiting[Member{d.Name, r.Name}] {
					continue
				}
				f := tuple.Filter{
					ResourceType: d.Name, Relation: r.Name,
					SubjectType: object.Type, SubjectID: object.ID, HasSubjectRelation: true, SubjectRelation: a.Relation,
				}
				if (a.Relation != "" || s.leadsArrowTo(d, r.Name, a.Type)) && !slices.Contains(filters, f) {
					filters = append(filters, f)
				}
			}
		}
	}
	return filters
}

// leadsArrowTo reports whether some arrow of a definition depends on a relation's subjects of a type.
func (s *Schema) leadsArrowTo(d *Definition, relation, subjectType string) (leads bool) {
	for _, r := range d.Relations {
		r.Expr.Walk(func(e *Expr) {
			reads := e.Op == OpArrow && s.Member(Member{subjectType, e.Target}) != nil
			leads = leads || (e.Name == relation && (reads || e.Op == OpArrowAll))
		})
	}
	return leads
}
