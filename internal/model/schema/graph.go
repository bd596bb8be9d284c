package schema

import "iter"

// Member names a relation or permission of a type, such as doc#view.
type Member struct{ Type, Name string }

// Member returns the named relation or permission, or nil.
func (s *Schema) Member(m Member) *Relation { return s.Definition(m.Type).Relation(m.Name) }

// members yields every relation and permission, in source order.
func (s *Schema) members() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for _, d := range s.Definitions {
			for _, r := range d.Relations {
				if !yield(Member{d.Name, r.Name}) {
					return
				}
			}
		}
	}
}

// Inputs returns the members whose subjects directly bear on m's: a relation's usersets, or a
// permission's operands and the targets of its arrows. It may repeat some.
func (s *Schema) Inputs(m Member) []Member {
	var inputs []Member
	s.walkInputs(m, false, func(input Member, _ bool) { inputs = append(inputs, input) })
	return inputs
}

// walkInputs visits each of m's Inputs, with its sign as walkSigned gives it.
func (s *Schema) walkInputs(m Member, negated bool, visit func(input Member, negated bool)) {
	r := s.Member(m)
	for _, a := range r.Allowed {
		if a.Relation != "" {
			visit(Member{a.Type, a.Relation}, negated)
		}
	}
	r.Expr.walkSigned(negated, func(e *Expr, negated bool) {
		switch e.Op {
		case OpRef:
			visit(Member{m.Type, e.Name}, negated)
		case OpArrow, OpArrowAll:
			for _, target := range s.Targets(m.Type, e) {
				visit(target, negated)
			}
		}
	})
}

// Targets returns the members that an arrow in a permission of the given type can lead to, once each.
func (s *Schema) Targets(typeName string, arrow *Expr) []Member {
	var targets []Member
	seen := map[string]bool{}
	for _, a := range s.Member(Member{typeName, arrow.Name}).Allowed {
		if target := (Member{a.Type, arrow.Target}); !seen[a.Type] && s.Member(target) != nil {
			seen[a.Type] = true
			targets = append(targets, target)
		}
	}
	return targets
}

// Sources returns m, its inputs, theirs and so on, once each and nearest first.
func (s *Schema) Sources(m Member) []Member {
	sources, seen := []Member{m}, map[Member]bool{m: true}
	for i := 0; i < len(sources); i++ {
		for _, input := range s.Inputs(sources[i]) {
			if !seen[input] {
				seen[input] = true
				sources = append(sources, input)
			}
		}
	}
	return sources
}

// PlainSubjects returns, as members without a name, the types whose objects can be in m directly:
// those that a relation allows, or m's own if it is a permission that says self. It may repeat some.
func (s *Schema) PlainSubjects(m Member) []Member {
	var types []Member
	r := s.Member(m)
	for _, a := range r.Allowed {
		if a.Relation == "" {
			types = append(types, Member{Type: a.Type})
		}
	}
	r.Expr.Walk(func(e *Expr) {
		if e.Op == OpSelf {
			types = append(types, Member{Type: m.Type})
		}
	})
	return types
}
