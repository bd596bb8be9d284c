package describe

import (
	"cmp"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
)

// Dependencies returns the relations and permissions that a permission is computed from, however indirectly.
func Dependencies(s *schema.Schema, m schema.Member) ([]*v1.ReflectionRelationReference, error) {
	if err := s.CheckName(m.Type, m.Name); err != nil {
		return nil, err
	}
	if r := s.Member(m); r == nil {
		return nil, fault.New(codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "no permission is named")
	} else if r.Expr == nil {
		return nil, fault.New(codes.InvalidArgument, "UNKNOWN_RELATION_OR_PERMISSION", "`%s#%s` is not a permission", m.Type, m.Name)
	}
	var found []schema.Member
	for _, source := range s.Sources(m) {
		found = append(append(found, source), arrowRelations(s, source)...)
	}
	return references(s, found, m, ""), nil
}

// Dependents returns the permissions and relations, of types with the prefix, that are computed from
// a relation or permission. For a member without a name, it returns those that the type can be in.
func Dependents(s *schema.Schema, m schema.Member, typePrefix string) ([]*v1.ReflectionRelationReference, error) {
	if err := s.CheckName(m.Type, m.Name); err != nil {
		return nil, err
	}
	users := map[schema.Member][]schema.Member{}
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			user := schema.Member{Type: d.Name, Name: r.Name}
			for _, input := range slices.Concat(s.Inputs(user), s.PlainSubjects(user), arrowRelations(s, user)) {
				users[input] = append(users[input], user)
			}
		}
	}
	found := []schema.Member{m}
	for i := 0; i < len(found); i++ {
		found = append(found, users[found[i]]...)
		delete(users, found[i])
	}
	return references(s, found, m, typePrefix), nil
}

// arrowRelations returns the relations on the left of those arrows of a permission that lead somewhere.
func arrowRelations(s *schema.Schema, m schema.Member) (relations []schema.Member) {
	s.Member(m).Expr.Walk(func(e *schema.Expr) {
		if e.Target != "" && len(s.Targets(m.Type, e)) > 0 {
			relations = append(relations, schema.Member{Type: m.Type, Name: e.Name})
		}
	})
	return relations
}

func references(s *schema.Schema, members []schema.Member, except schema.Member, typePrefix string) []*v1.ReflectionRelationReference {
	slices.SortFunc(members, func(a, b schema.Member) int { return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Name, b.Name)) })
	var out []*v1.ReflectionRelationReference
	for _, m := range slices.Compact(members) {
		if m != except && strings.HasPrefix(m.Type, typePrefix) {
			out = append(out, &v1.ReflectionRelationReference{DefinitionName: m.Type, RelationName: m.Name, IsPermission: s.Member(m).Expr != nil})
		}
	}
	return out
}
