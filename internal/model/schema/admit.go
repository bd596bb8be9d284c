package schema

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// CheckQuery reports a name in a check or lookup that the schema lacks. subjectRelation may be empty.
func (s *Schema) CheckQuery(resourceType, permission, subjectType, subjectRelation string) error {
	if err := s.CheckName(resourceType, permission); err != nil {
		return err
	}
	return s.CheckName(subjectType, subjectRelation)
}

// CheckName reports that the schema lacks the type or, unless it is empty, the type's relation or permission.
func (s *Schema) CheckName(typeName, relation string) error {
	d := s.Definition(typeName)
	switch {
	case d == nil:
		return unknownDefinition(typeName, "")
	case relation != "" && d.Relation(relation) == nil:
		return unknownRelation(typeName, relation, "")
	}
	return nil
}

// CheckIDs refuses ids of valid syntax that the schema has not opted in to. Either may be empty.
func (s *Schema) CheckIDs(resourceID, subjectID string) error {
	if s != nil && s.ExtendedIDs {
		return nil
	}
	if err := cmp.Or(tuple.RefuseExtended("resource id", resourceID), tuple.RefuseExtended("subject id", subjectID)); err != nil {
		return fault.New(codes.InvalidArgument, "", "%v", err)
	}
	return nil
}

func unknownDefinition(typeName, where string) error {
	return fault.New(codes.FailedPrecondition, "UNKNOWN_DEFINITION", "object definition `%s` not found%s", abbreviate(typeName), where).
		With("definition_name", abbreviate(typeName))
}

func unknownRelation(typeName, relation, where string) error {
	return fault.New(codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION",
		"relation/permission `%s` not found under definition `%s`%s", abbreviate(relation), typeName, where).
		With("definition_name", typeName).With("relation_or_permission_name", abbreviate(relation))
}

// CheckUpdate reports why the schema does not admit the update. A deletion may leave out the caveat and expiry.
func (s *Schema) CheckUpdate(u tuple.Update) error {
	if err := s.CheckIDs(u.Resource.ID, u.Subject.ID); err != nil {
		return err
	}
	r, form := s.Member(Member{u.Resource.Type, u.Relation}), formOf(u.Tuple)
	admits := func(a Allowed) bool {
		if u.Delete && u.Caveat == "" {
			a.Caveat, a.Expiration = "", form.Expiration
		}
		return a == form
	}
	if r == nil || !slices.ContainsFunc(r.Allowed, admits) {
		return s.refuseForm(u.Key, form)
	}
	if u.Caveat == "" {
		return nil
	}
	return s.Caveat(u.Caveat).Compiled.CheckStored(u.Context)
}

// refuseForm says why no relation allows a relationship with a subject of that form.
func (s *Schema) refuseForm(k tuple.Key, form Allowed) error {
	if err := s.CheckQuery(k.Resource.Type, k.Relation, k.Subject.Type, k.Subject.Relation); err != nil {
		return err
	}
	r := s.Member(Member{k.Resource.Type, k.Relation})
	if r.Expr != nil {
		return fault.New(codes.InvalidArgument, "CANNOT_UPDATE_PERMISSION",
			"`%s#%s` is a permission, and only relations can be written", k.Resource.Type, k.Relation).
			With("definition_name", k.Resource.Type).With("permission_name", k.Relation)
	}
	return fault.New(codes.InvalidArgument, "INVALID_SUBJECT_TYPE",
		"subjects of type `%s` are not allowed on relation `%s#%s`, which takes %.500s", form, k.Resource.Type, k.Relation, r.forms()).
		With("definition_name", k.Resource.Type).With("relation_name", k.Relation).With("subject_type", form.String())
}

// CheckNewUpdate is CheckUpdate for one that has not been stored before, and so may hold no number that its caveat would refuse as rounded.
func (s *Schema) CheckNewUpdate(u tuple.Update) error {
	if err := s.CheckUpdate(u); err != nil || u.Caveat == "" || u.Delete {
		return err
	}
	return s.Caveat(u.Caveat).Compiled.CheckExact(u.Context)
}

func formOf(t tuple.Tuple) Allowed {
	return Allowed{
		Type: t.Subject.Type, Relation: t.Subject.Relation, Wildcard: t.Subject.ID == tuple.Wildcard,
		Caveat: t.Caveat, Expiration: t.Expires != 0,
	}
}

func (r *Relation) forms() string {
	forms := make([]string, len(r.Allowed))
	for i, a := range r.Allowed {
		forms[i] = a.String()
	}
	return "`" + strings.Join(forms, " | ") + "`"
}
