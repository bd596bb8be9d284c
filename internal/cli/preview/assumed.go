package preview

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// memberships says which of the relationships that a call may assume are compared: those that put its subject directly
// in a set that other objects lead to, such as a sign-on group. They need not be stored, so any subject may have any of them.
type memberships struct {
	// led holds what usersets and arrows name.
	led map[schema.Member]bool
	// types holds those of the subjects that may be assumed in each relation that those depend on.
	types map[schema.Member][]string
}

func membershipsOf(old, next *schema.Schema) *memberships {
	ms := &memberships{led: map[schema.Member]bool{}, types: map[schema.Member][]string{}}
	for _, s := range []*schema.Schema{old, next} {
		led := ledTo(s)
		maps.Copy(ms.led, led)
		for _, m := range s.Sources(slices.Collect(maps.Keys(led))...) {
			ms.types[m] = assumable(old, m)
		}
	}
	return ms
}

func ledTo(s *schema.Schema) map[schema.Member]bool {
	led := map[schema.Member]bool{}
	for _, m := range membersOf(s) {
		var targets []schema.Member
		if s.Member(m).Expr == nil {
			targets = s.Inputs(m)
		}
		for _, arrow := range arrowsOf(s.Member(m)) {
			targets = append(targets, s.Targets(m.Type, arrow)...)
		}
		for _, target := range targets {
			led[target] = true
		}
	}
	return led
}

// assumable returns the types that a relation takes as plain subjects, with no condition or expiry.
func assumable(s *schema.Schema, m schema.Member) (types []string) {
	if r := s.Member(m); r != nil {
		for _, a := range r.Allowed {
			if a == (schema.Allowed{Type: a.Type}) {
				types = append(types, a.Type)
			}
		}
	}
	return types
}

// typesIn returns the types that may be assumed in a set, in a check of a resource. It leaves out those from which
// one of the check's arrows would go on, as from a folder's parent.
func (r *reach) typesIn(set tuple.Subject, resource tuple.Object) []string {
	ms, m := r.data.memberships, schema.Member{Type: set.Type, Name: set.Relation}
	if set.Object == resource && !ms.led[m] {
		return nil
	}
	if r.followed[m] == nil {
		return ms.types[m]
	}
	return slices.DeleteFunc(slices.Clone(ms.types[m]), func(typeName string) bool { return r.followed[m][typeName] })
}

// followedBy returns, for each relation, the types of its subjects that a permission's arrows go on from.
func followedBy(permission schema.Member, schemas ...*schema.Schema) map[schema.Member]map[string]bool {
	followed := map[schema.Member]map[string]bool{}
	for _, s := range schemas {
		for _, m := range s.Sources(permission) {
			for _, arrow := range arrowsOf(s.Member(m)) {
				left := schema.Member{Type: m.Type, Name: arrow.Name}
				if followed[left] == nil {
					followed[left] = map[string]bool{}
				}
				for _, a := range s.Member(left).Allowed {
					followed[left][a.Type] = followed[left][a.Type] || arrow.Op == schema.OpArrowAll || s.Definition(a.Type).Relation(arrow.Target) != nil
				}
			}
		}
	}
	return followed
}

func isAssumable(a schema.Allowed) bool { return a.Caveat == "" && !a.Expiration }

// assumableForms returns the strands that a call could assume.
func assumableForms(strands []schema.Strand) []schema.Strand {
	return slices.DeleteFunc(slices.Clone(strands), func(s schema.Strand) bool { return !isAssumable(s.Form) })
}

// Form is a form of subject that one relation takes.
type Form struct {
	Relation schema.Member
	Subject  schema.Allowed
}

// newlyAssumable returns what calls could begin to assume in the relations that both schemas have.
func newlyAssumable(old, next *schema.Schema) (forms []Form) {
	for _, m := range membersOf(next) {
		for _, a := range next.Member(m).Allowed {
			if before := old.Member(m); before != nil && isAssumable(a) && !slices.Contains(before.Allowed, a) {
				forms = append(forms, Form{m, a})
			}
		}
	}
	return forms
}

// Assumption is an example of a check whose answer shifts only if the call assumes that its subject is in some sets.
type Assumption struct {
	Resource tuple.Object
	// Subject has a wildcard's id if nothing need name it.
	Subject tuple.Subject
	Sets    []tuple.Subject
}

// compareAssumed looks for memberships that make an answer shift, in each way that the effect has no example of.
// Named holds a subject of each class.
func (r *reach) compareAssumed(resource tuple.Object, e *Effect, named []subjectID) error {
	for _, subject := range r.assumers(resource, named) {
		if !e.lacksExample() {
			break
		}
		err := r.compareAssumer(reference.Query{Resource: resource, Permission: e.Name, Subject: subject}, e)
		if errors.Is(err, errTooIntricate) {
			e.noteIntricate()
			break
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// assumers returns a stranger of each type that may be assumed somewhere, and those named subjects of such types
// that have something which a stranger cannot assume.
func (r *reach) assumers(resource tuple.Object, named []subjectID) (subjects []tuple.Subject) {
	types, special := map[string]bool{}, map[subjectID]bool{r.data.number(tuple.Subject{Object: resource}): true}
	for set, l := range r.lists {
		taken := r.typesIn(set, resource)
		for _, typeName := range taken {
			types[typeName] = r.data.next.Definition(typeName) != nil
		}
		if l == nil {
			continue
		}
		for _, id := range l.unlike {
			special[id] = true
		}
		for typeName, alike := range l.alike {
			for i := 0; i < len(alike) && !slices.Contains(taken, typeName); i++ {
				special[alike[i]] = true
			}
		}
	}
	for _, typeName := range slices.Sorted(maps.Keys(types)) {
		if types[typeName] {
			subjects = append(subjects, tuple.Subject{Object: tuple.Object{Type: typeName, ID: tuple.Wildcard}})
		}
	}
	for _, id := range named {
		if s := r.data.subject(id); special[id] && types[s.Type] && s.Relation == "" && s.ID != tuple.Wildcard {
			subjects = append(subjects, s)
		}
	}
	return subjects
}

// compareAssumer solves a check under both schemas, with a variable for each membership.
func (r *reach) compareAssumer(q reference.Query, e *Effect) error {
	f, variables := newFormulas(r.ctx), map[tuple.Subject]formula{}
	var sets []tuple.Subject
	isIn := func(set tuple.Subject) formula {
		if variables[set] == never && slices.Contains(r.typesIn(set, q.Resource), q.Subject.Type) &&
			slices.Contains(assumable(r.data.next, schema.Member{Type: set.Type, Name: set.Relation}), q.Subject.Type) {
			variables[set], sets = f.variable(len(sets)), append(sets, set)
		}
		return variables[set]
	}
	wasSure, wasPossible := reference.CheckWhen(r.evaluator(r.data.old), q, f, isIn)
	isSure, isPossible := reference.CheckWhen(r.evaluator(r.data.next), q, f, isIn)
	shifted := [shifts]formula{MayLose: f.And(wasPossible, f.Not(isSure)), MayGain: f.And(isPossible, f.Not(wasSure))}
	if err := f.Err(); err != nil {
		return err
	}
	for shift := range shifts {
		a := &Assumption{Resource: q.Resource, Subject: q.Subject}
		for _, variable := range f.example(shifted[shift]) {
			a.Sets = append(a.Sets, sets[variable])
		}
		if a.Sets != nil {
			slices.SortFunc(a.Sets, func(a, b tuple.Subject) int { return strings.Compare(a.String(), b.String()) })
			e.recordAssumption(shift, a)
		}
	}
	return nil
}

func arrowsOf(r *schema.Relation) (arrows []*schema.Expr) {
	r.Expr.Walk(func(e *schema.Expr) {
		if e.Op == schema.OpArrow || e.Op == schema.OpArrowAll {
			arrows = append(arrows, e)
		}
	})
	return arrows
}
