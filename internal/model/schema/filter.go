package schema

import (
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// InvalidFilter returns the refusal of a filter that makes no sense.
func InvalidFilter(f tuple.Filter, cause string) error {
	return fault.New(codes.InvalidArgument, "INVALID_FILTER", "invalid relationship filter: %s", cause).With("filter", f.String())
}

// CheckFilter reports a name in the filter that the schema lacks, or a permission in the place of its relation.
// Such a filter matches nothing, so a deletion would revoke nothing and a guard would always hold.
//
// It accepts a subject that the relation does not allow. A job that offboards a user asks that of every
// relation, and "no such relationships" is then the answer that it wants.
func (s *Schema) CheckFilter(f tuple.Filter) error {
	if err := s.CheckIDs(f.ResourceID+f.ResourceIDPrefix, f.SubjectID); err != nil {
		return err
	}
	if f.ResourceType != "" {
		if err := s.CheckName(f.ResourceType, f.Relation); err != nil {
			return err
		}
	}
	if f.SubjectType != "" {
		if err := s.CheckName(f.SubjectType, f.SubjectRelation); err != nil {
			return err
		}
	}
	if f.Relation == "" {
		return nil
	}
	return s.checkFilterRelation(f)
}

// checkFilterRelation requires the filter's relation to be a relation in at least one of the types that it selects.
func (s *Schema) checkFilterRelation(f tuple.Filter) error {
	isPermission := false
	for _, d := range s.selectedBy(f) {
		if r := d.Relation(f.Relation); r != nil {
			if r.Expr == nil {
				return nil
			}
			isPermission = true
		}
	}
	if isPermission {
		return InvalidFilter(f, "`"+f.Relation+"` is a permission, and only relations have relationships; name a relation that it is made from")
	}
	return fault.New(codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "relation `%s` not found under any definition", abbreviate(f.Relation)).
		With("relation_or_permission_name", abbreviate(f.Relation))
}

// selectedBy returns the definitions whose resources a filter can match.
func (s *Schema) selectedBy(f tuple.Filter) []*Definition {
	switch {
	case s == nil:
		return nil
	case f.ResourceType == "":
		return s.Definitions
	default:
		return []*Definition{s.Definition(f.ResourceType)}
	}
}
