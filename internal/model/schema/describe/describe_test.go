package describe_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/schema/describe"
)

const text = `definition user {}
caveat over(level int) { level > 1 }
definition group {
	relation member: user | group#member
}
definition doc {
	relation parent: doc
	relation viewer: user with over | group#member
	relation banned: user
	permission view = (viewer + parent->view) - banned
}`

func compile(t *testing.T, text string) *schema.Schema {
	s, err := schema.Compile(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestFilters(t *testing.T) {
	s := compile(t, text)
	for _, c := range []struct {
		filters []*v1.ReflectionSchemaFilter
		want    string
	}{
		{nil, "doc parent viewer banned view group member user over"},
		{[]*v1.ReflectionSchemaFilter{{OptionalCaveatNameFilter: "ov"}, {OptionalDefinitionNameFilter: "g"}}, "group member over"},
		{[]*v1.ReflectionSchemaFilter{{OptionalDefinitionNameFilter: "d", OptionalRelationNameFilter: "v"}}, "doc viewer view"},
	} {
		definitions, caveats, err := describe.Schema(s, c.filters)
		var names []string
		for _, d := range definitions {
			names = slices.Concat(names, []string{d.GetName()}, namesOf(d.GetRelations()), namesOf(d.GetPermissions()))
		}
		if got := strings.Join(append(names, namesOf(caveats)...), " "); err != nil || got != c.want {
			t.Errorf("%v selects %q, %v; want %q", c.filters, got, err, c.want)
		}
	}
	if _, _, err := describe.Schema(s, []*v1.ReflectionSchemaFilter{{OptionalRelationNameFilter: "v"}}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a relation without a definition gave %v", err)
	}
}

func namesOf[T interface{ GetName() string }](items []T) (names []string) {
	for _, item := range items {
		names = append(names, item.GetName())
	}
	return names
}

func TestDiff(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"level > 1", "(level\n> 1) // Layout does not count.\n", ""},
		{"level int) { level > 1", "level uint, top int) { level > top", "CaveatExprChanged CaveatParameterTypeChanged CaveatParameterAdded"},
		{"definition user", "definition team {}\n// People.\ndefinition user", "DefinitionAdded DefinitionDocCommentChanged"},
		{"user with over", "user", "RelationSubjectTypeAdded RelationSubjectTypeRemoved"},
		{"relation banned: user", "permission banned = nil", "PermissionAdded RelationRemoved"},
		{"parent->view", "parent.all(view)", "PermissionExprChanged"},
	} {
		var kinds []string
		for _, d := range describe.Diff(compile(t, text), compile(t, strings.Replace(text, c.from, c.to, 1))) {
			_, kind, _ := strings.Cut(fmt.Sprintf("%T", d.GetDiff()), "_")
			kinds = append(kinds, kind)
		}
		if got := strings.Join(kinds, " "); got != c.want {
			t.Errorf("%q to %q gave %q; want %q", c.from, c.to, got, c.want)
		}
	}
}

func TestDependencies(t *testing.T) {
	s := compile(t, text)
	show := func(references []*v1.ReflectionRelationReference, err error) (text string) {
		for _, r := range references {
			text += r.GetDefinitionName() + "#" + r.GetRelationName() + " "
		}
		return text + status.Code(err).String()
	}
	for _, c := range [][2]string{
		{show(describe.Dependencies(s, schema.Member{Type: "doc", Name: "view"})), "doc#banned doc#parent doc#viewer group#member OK"},
		{show(describe.Dependencies(s, schema.Member{Type: "doc", Name: "viewer"})), "InvalidArgument"},
		{show(describe.Dependents(s, schema.Member{Type: "group", Name: "member"}, "")), "doc#view doc#viewer OK"},
		{show(describe.Dependents(s, schema.Member{Type: "user"}, "g")), "group#member OK"},
		{show(describe.Dependents(nil, schema.Member{Type: "user"}, "")), "FailedPrecondition"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q; want %q", c[0], c[1])
		}
	}
}
