package grants

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// survey comes at a permission's grants from the other side. It reads every relationship that could be a grant on any resource,
// and climbs the arrows from those. An arrow that points down may lead to a million objects, and only the few that have
// been climbed to can matter.
type survey struct {
	reader
	// It gives up after so many steps.
	maxSteps int
	rows     map[tuple.Key]tuple.Tuple
	// unread holds filters, and arrows those that are read for each object that has a row. They lack its id.
	unread, arrows []tuple.Filter
	reached        map[tuple.Object]bool
}

// plan reports false if a survey is of no use: the permission has no arrow, or has self, which every object grants.
func (s *survey) plan(q Query) (ok bool) {
	members, hasSelf := []schema.Member{{Type: q.Set.Type, Name: q.Set.Relation}}, false
	for i := 0; i < len(members); i++ {
		m, definition := members[i], s.at.Schema.Member(members[i])
		if definition.Expr == nil {
			s.unread = appendNew(s.unread, tuple.Filter{ResourceType: m.Type, Relation: m.Name})
			for _, a := range definition.Allowed {
				if q.ExpandGroups && a.Relation != "" && q.Opens(a.Type) {
					members = appendNew(members, schema.Member{Type: a.Type, Name: a.Relation})
				}
			}
			continue
		}
		eachLeaf(definition.Expr, role{}, func(leaf *schema.Expr, _ role) {
			switch s.step(); leaf.Op {
			case schema.OpSelf:
				hasSelf = true
			case schema.OpRef:
				members = appendNew(members, schema.Member{Type: m.Type, Name: leaf.Name})
			default:
				for _, target := range s.at.Schema.Targets(m.Type, leaf) {
					if arrow := (tuple.Filter{ResourceType: m.Type, Relation: leaf.Name, SubjectType: target.Type}); q.Opens(target.Type) {
						s.arrows, members = appendNew(s.arrows, arrow), appendNew(members, target)
					} else {
						s.unread = appendNew(s.unread, arrow)
					}
				}
			}
		})
		if len(members)+len(s.arrows) > maxSurveyedParts {
			return false
		}
	}
	return len(s.arrows) > 0 && !hasSelf
}

// maxSurveyedParts bounds the relations, permissions and arrows that a survey is planned for.
const maxSurveyedParts = 1024

func appendNew[T comparable](all []T, next T) []T {
	if slices.Contains(all, next) {
		return all
	}
	return append(all, next)
}

// run returns the relationships that matter, by their sets, or nil if it has given up.
func (s *survey) run(ctx context.Context, q Query) (map[tuple.Subject][]tuple.Tuple, error) {
	if s.rows, s.reached = map[tuple.Key]tuple.Tuple{}, map[tuple.Object]bool{}; !s.plan(q) {
		return nil, nil
	}
	for len(s.unread) > 0 {
		width := concurrentReads
		if s.unread[0].SubjectID == "" { // Every node of a cell is asked, and the first relation may well be too large.
			width = 1
		}
		some := s.unread[:min(len(s.unread), width)]
		s.unread, s.steps = s.unread[len(some):], s.steps+len(some)
		if s.steps > s.maxSteps {
			return nil, nil
		}
		pages, err := s.read(ctx, some, (s.maxSteps-s.steps)/len(some))
		if err != nil || slices.ContainsFunc(pages, func(p page) bool { return p.cut }) {
			return nil, err
		}
		for _, p := range pages {
			for _, t := range p.rows {
				s.add(t)
			}
		}
	}
	bySet := map[tuple.Subject][]tuple.Tuple{}
	for _, t := range slices.SortedFunc(maps.Values(s.rows), compareSubjects) {
		set := tuple.Subject{Object: t.Resource, Relation: t.Relation}
		bySet[set] = append(bySet[set], t)
	}
	return bySet, nil
}

func (s *survey) add(t tuple.Tuple) {
	if s.rows[t.Key] = t; s.reached[t.Resource] {
		return
	}
	s.reached[t.Resource] = true
	for _, arrow := range s.arrows {
		if arrow.SubjectID = t.Resource.ID; arrow.SubjectType == t.Resource.Type && len(s.unread) <= s.maxSteps {
			s.unread = append(s.unread, arrow)
		}
	}
}

// compareSubjects is the order in which the relationships of one set are stored.
func compareSubjects(a, b tuple.Tuple) int {
	return cmp.Or(cmp.Compare(a.Subject.Type, b.Subject.Type), cmp.Compare(a.Subject.Relation, b.Subject.Relation), cmp.Compare(a.Subject.ID, b.Subject.ID))
}
