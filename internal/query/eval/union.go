package eval

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

// enter notes that the walk has come to a set, and returns its union if the check has been given that.
func (p *Pass) enter(o *object, r *plan.Relation) (subproblem.Union, bool) {
	if p.view.Plan == nil || !r.Type.Inner {
		return nil, false
	}
	if o.entry == nil {
		o.entry = r
	}
	if p.fetched.unions == 0 {
		return nil, false
	}
	union, ok := p.fetched.Get(subproblem.Set{ID: o.id, Relation: r}.Key())
	return subproblem.Union(union), ok
}

// wantObject asks for an object's owner to go on from the set that the walk came to it for.
func (p *Pass) wantObject(o *object, t *plan.Type) {
	want := Want{Name: list.Name{Side: list.Resource, Type: t, ID: o.id}}
	if o.entry != nil && subproblem.GoesOn(o.entry, &p.reader.View) {
		want.Relation = o.entry
	}
	p.wants = append(p.wants, want)
}

// union evaluates whether the subject is in one of a union's sets. The direct members come first, since they cost no search.
func (p *Pass) union(u subproblem.Union, beyond func(*Pass, *peers, *plan.Relation) value) value {
	v := no
	for _, role := range [...]subproblem.Role{subproblem.Within, subproblem.Beyond} {
		for rest := u; len(rest) > 0 && v != yes; {
			var term subproblem.Term
			switch term, rest = rest.Next(p.view.Plan); {
			case term.Role != role:
			case role == subproblem.Within:
				v = p.or(v, p.within(term.Objects, &term.Relation.Shape))
			default:
				v = p.or(v, beyond(p, &peers{run: term.Objects}, term.Relation))
			}
		}
	}
	return v
}

// within evaluates whether the subject is directly in the same set of any of some objects.
func (p *Pass) within(objects list.Run, shape *plan.Shape) value {
	p.steps += objects.Len() / LinksPerStep
	if p.query.SubjectRelation != nil {
		if _, found := objects.Search(p.query.Subject); found && slices.Contains(shape.Relations, p.query.SubjectRelation) {
			return yes
		}
		return no
	}
	v := no
	for _, kind := range shape.Held {
		if kind.Subject == p.query.SubjectType && v != yes {
			v = p.or(v, p.namedByAny(objects, kind))
		}
	}
	return v
}

// namedByAny evaluates whether a relationship of a kind that subjects hold puts the subject in any of some objects.
func (p *Pass) namedByAny(objects list.Run, kind *plan.Kind) value {
	v := no
	if !p.subjectNumbered {
		held, found := p.subjectList()
		if !found {
			return wanted
		}
		if own := (peers{run: held.Find(kind.Tag)}); !own.run.Overflowed() && own.len() <= objects.Len() {
			for i := 0; i < own.len() && v != yes; i++ {
				if _, found := objects.Search(own.run.ID(i)); found {
					v = p.or(v, p.guard(&own, i))
				}
			}
			return v
		}
	}
	for i := 0; i < objects.Len() && v != yes; i++ {
		v = p.or(v, p.names(&object{id: objects.ID(i)}, kind))
	}
	return v
}
