package openfga

import (
	"fmt"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// refuseSubtractedCycles looks for a cycle on the right of a `but not`. OpenFGA denies a check that meets
// one there. Pemba takes a cycle to add nobody, so it would allow some users whom OpenFGA denies.
func refuseSubtractedCycles(e reference.Evaluator, rows []tuple.Tuple) (err error) {
	subtracted := map[string][]*schema.Expr{}
	for _, d := range e.Schema.Definitions {
		for _, r := range d.Relations {
			r.Expr.Walk(func(part *schema.Expr) {
				if part.Op == schema.OpExclude {
					subtracted[d.Name] = append(subtracted[d.Name], part.Args[1])
				}
			})
		}
	}
	s := search{Evaluator: e, finished: map[tuple.Subject]bool{}}
	searched := map[tuple.Object]bool{}
	for _, row := range rows {
		if searched[row.Resource] {
			continue
		}
		searched[row.Resource] = true
		for _, part := range subtracted[row.Resource.Type] {
			if s.expression(row.Resource, part); s.cycle != nil {
				return fmt.Errorf("%s contains itself, and a `but not` of %s leads to it; OpenFGA denies there where Pemba may allow, so break that cycle first", s.cycle, row.Resource)
			}
		}
	}
	return nil
}

// search goes depth first through usersets.
type search struct {
	reference.Evaluator
	// finished is false for the usersets on the current path.
	finished map[tuple.Subject]bool
	cycle    *tuple.Subject
}

func (s *search) expression(object tuple.Object, e *schema.Expr) {
	e.Walk(func(part *schema.Expr) {
		switch part.Op {
		case schema.OpRef:
			s.userset(tuple.Subject{Object: object, Relation: part.Name})
		case schema.OpArrow:
			for t := range s.Source.Subjects(object, part.Name, tuple.Subject{}) {
				s.userset(tuple.Subject{Object: t.Subject.Object, Relation: part.Target})
			}
		}
	})
}

func (s *search) userset(set tuple.Subject) {
	relation := s.Schema.Member(schema.Member{Type: set.Type, Name: set.Relation})
	finished, begun := s.finished[set]
	if begun && !finished {
		s.cycle = &set
	}
	if begun || relation == nil {
		return
	}
	s.finished[set] = false
	s.expression(set.Object, relation.Expr)
	for t := range s.Source.Subjects(set.Object, set.Relation, tuple.Subject{}) {
		s.userset(t.Subject)
	}
	s.finished[set] = true
}
