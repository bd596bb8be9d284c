package schema

import (
	"iter"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Strand describes relationships that a schema change would leave without a meaning.
type Strand struct {
	// Filter selects a superset of them, since filters know nothing of caveats and expiry.
	Filter tuple.Filter

	// Form is the kind of subject that the change drops.
	Form Allowed
	lost string
}

// Check returns the refusal of the change if t, which Filter selected, is stranded.
func (s Strand) Check(t tuple.Tuple) error {
	if formOf(t) != s.Form {
		return nil
	}
	return unsafeChange("cannot remove %s while relationships use it, such as %s; delete them first", s.lost, t.Key).
		With("resource_type", t.Resource.Type).With("relation", t.Relation).With("subject_type", t.Subject.Type)
}

// Stranded returns what must not exist for old, which may be nil, to be replaced by next. It fails
// for a change that is unsafe whatever exists.
//
// Every stored relationship has a form that old allows, so the forms that next drops cover every
// way of stranding one: dropping its type, its relation, its subject's relation or its caveat.
func Stranded(old, next *Schema, pay Payer) ([]Strand, error) {
	if old == nil {
		return nil, nil
	}
	if old.ExtendedIDs && !next.ExtendedIDs {
		return nil, unsafeChange("cannot remove `use extended_ids`, since relationships with such ids could then be neither read nor deleted")
	}
	for _, c := range old.Caveats {
		if err := keepsParameters(c, next.Caveat(c.Name)); err != nil {
			return nil, err
		}
	}
	var strands []Strand
	for _, d := range old.Definitions {
		for _, r := range d.Relations {
			for strand := range droppedForms(d.Name, r, next.Definition(d.Name)) {
				if err := pay(strandBytes); err != nil {
					return nil, err
				}
				strands = append(strands, strand)
			}
		}
	}
	return strands, nil
}

func droppedForms(typeName string, r *Relation, next *Definition) iter.Seq[Strand] {
	kept := map[Allowed]bool{}
	if successor := next.Relation(r.Name); successor != nil {
		for _, a := range successor.Allowed {
			kept[a] = true
		}
	}
	return func(yield func(Strand) bool) {
		for _, a := range r.Allowed {
			if kept[a] {
				continue
			}
			s := Strand{Form: a, lost: "relation `" + typeName + "#" + r.Name + "`", Filter: tuple.Filter{
				ResourceType: typeName, Relation: r.Name, SubjectType: a.Type, SubjectRelation: a.Relation, HasSubjectRelation: true,
			}}
			if a.Wildcard {
				s.Filter.SubjectID = tuple.Wildcard
			}
			if next == nil {
				s.lost = "definition `" + typeName + "`"
			} else if len(kept) > 0 {
				s.lost = "`" + a.String() + "` from " + s.lost
			}
			if !yield(s) {
				return
			}
		}
	}
}

func keepsParameters(old, next *Caveat) error {
	if next == nil {
		return nil
	}
	for _, p := range old.Parameters {
		i := slices.IndexFunc(next.Parameters, func(q condition.Parameter) bool { return q.Name == p.Name })
		if i < 0 {
			return unsafeChange("cannot remove parameter `%s` from caveat `%s`; add a new caveat instead", p.Name, old.Name)
		}
		if p.Type.String() != next.Parameters[i].Type.String() {
			return unsafeChange("cannot change the type of parameter `%s` of caveat `%s`; add a new caveat instead", p.Name, old.Name)
		}
	}
	return nil
}

func unsafeChange(format string, args ...any) *fault.Error {
	return fault.New(codes.InvalidArgument, "SCHEMA_TYPE_ERROR", format, args...)
}
