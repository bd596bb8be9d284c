// Package describe answers the API's questions about a schema: what is in it, how it differs from
// another, and what depends on what. A nil schema is an empty one.
package describe

import (
	"cmp"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
)

const maxFilters = 1000

// Schema returns the definitions and caveats that any filter selects, or all if there is none, by name.
func Schema(s *schema.Schema, anyOf []*v1.ReflectionSchemaFilter) (definitions []*v1.ReflectionDefinition, caveats []*v1.ReflectionCaveat, err error) {
	selected := filters(anyOf)
	if err := selected.validate(); err != nil || s == nil {
		return nil, nil, err
	}
	for _, d := range s.Definitions {
		if len(selected) == 0 || selected.name(d.Name, (*filter).GetOptionalDefinitionNameFilter) {
			definitions = append(definitions, definition(d, selected))
		}
	}
	for _, c := range s.Caveats {
		if len(selected) == 0 || selected.name(c.Name, (*filter).GetOptionalCaveatNameFilter) {
			caveats = append(caveats, caveat(c))
		}
	}
	sortByName(definitions)
	sortByName(caveats)
	return definitions, caveats, nil
}

func sortByName[T interface{ GetName() string }](items []T) {
	slices.SortFunc(items, func(a, b T) int { return cmp.Compare(a.GetName(), b.GetName()) })
}

type (
	filter = v1.ReflectionSchemaFilter
	// filters select names by prefix.
	filters []*filter
)

func (fs filters) validate() error {
	if len(fs) > maxFilters {
		return fault.New(codes.InvalidArgument, "INVALID_FILTER", "there are %d filters, but the maximum is %d", len(fs), maxFilters)
	}
	for _, f := range fs {
		var cause string
		definition := f.GetOptionalDefinitionNameFilter() != ""
		relation, permission := f.GetOptionalRelationNameFilter() != "", f.GetOptionalPermissionNameFilter() != ""
		switch {
		case definition && f.GetOptionalCaveatNameFilter() != "":
			cause = "it names both a definition and a caveat"
		case relation && permission:
			cause = "it names both a relation and a permission"
		case (relation || permission) && !definition:
			cause = "it names a relation or permission but no definition"
		default:
			continue
		}
		return fault.New(codes.InvalidArgument, "INVALID_FILTER", "invalid schema filter: %s", cause)
	}
	return nil
}

func (fs filters) name(name string, prefix func(*filter) string) bool {
	return slices.ContainsFunc(fs, func(f *filter) bool { return prefix(f) != "" && strings.HasPrefix(name, prefix(f)) })
}

// member reports whether to show a relation or permission. All are shown unless some filter names one of that kind.
func (fs filters) member(typeName, name string, prefix func(*filter) string) bool {
	narrowed := false
	for _, f := range fs {
		if prefix(f) == "" {
			continue
		}
		if narrowed = true; strings.HasPrefix(name, prefix(f)) && strings.HasPrefix(typeName, f.GetOptionalDefinitionNameFilter()) {
			return true
		}
	}
	return !narrowed
}

func definition(d *schema.Definition, selected filters) *v1.ReflectionDefinition {
	out := &v1.ReflectionDefinition{Name: d.Name, Comment: d.Comment}
	for _, r := range d.Relations {
		if r.Expr == nil && selected.member(d.Name, r.Name, (*filter).GetOptionalRelationNameFilter) {
			out.Relations = append(out.Relations, relation(d, r))
		}
		if r.Expr != nil && selected.member(d.Name, r.Name, (*filter).GetOptionalPermissionNameFilter) {
			out.Permissions = append(out.Permissions, permission(d, r))
		}
	}
	return out
}

func permission(d *schema.Definition, r *schema.Relation) *v1.ReflectionPermission {
	return &v1.ReflectionPermission{Name: r.Name, Comment: r.Comment, ParentDefinitionName: d.Name}
}

func relation(d *schema.Definition, r *schema.Relation) *v1.ReflectionRelation {
	out := &v1.ReflectionRelation{Name: r.Name, Comment: r.Comment, ParentDefinitionName: d.Name}
	for _, a := range r.Allowed {
		out.SubjectTypes = append(out.SubjectTypes, subjectType(a))
	}
	return out
}

func subjectType(a schema.Allowed) *v1.ReflectionTypeReference {
	out := &v1.ReflectionTypeReference{SubjectDefinitionName: a.Type, OptionalCaveatName: a.Caveat}
	switch {
	case a.Wildcard:
		out.Typeref = &v1.ReflectionTypeReference_IsPublicWildcard{IsPublicWildcard: true}
	case a.Relation != "":
		out.Typeref = &v1.ReflectionTypeReference_OptionalRelationName{OptionalRelationName: a.Relation}
	default:
		out.Typeref = &v1.ReflectionTypeReference_IsTerminalSubject{IsTerminalSubject: true}
	}
	return out
}

func caveat(c *schema.Caveat) *v1.ReflectionCaveat {
	out := &v1.ReflectionCaveat{Name: c.Name, Comment: c.Comment, Expression: c.Compiled.String()}
	for _, p := range c.Parameters {
		out.Parameters = append(out.Parameters, parameter(c, p))
	}
	sortByName(out.Parameters)
	return out
}

func parameter(c *schema.Caveat, p condition.Parameter) *v1.ReflectionCaveatParameter {
	return &v1.ReflectionCaveatParameter{Name: p.Name, Type: p.Type.String(), ParentCaveatName: c.Name}
}
