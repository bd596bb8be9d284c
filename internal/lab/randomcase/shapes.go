package randomcase

import (
	"fmt"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
)

const shapeSchema = `
definition user {}

definition group {
	relation member: user | group#member | group#active
	relation manager: user | group#manager
	relation suspended: user | group#member | group#active
	permission active = member - suspended
}

definition folder {
	relation parent: folder
	relation viewer: user | group#member
	relation banned: user | group#member
	permission view = (viewer + parent->view) - banned
	permission reach = viewer + parent->reach
}

definition doc {
	relation parent: folder
	relation viewer: user | user:* | group#member | group#manager | group#active
	relation banned: user | user:* | group#member
	relation cleared: user | user:* | group#member
	permission view = viewer + parent->view
	permission reach = viewer + parent->reach
	permission view_everywhere = parent.all(view)
	permission open = (viewer - banned) & cleared
}
`

// Shapes returns the small cases that caches and split evaluation are most apt to get wrong.
func Shapes() []*Case {
	return []*Case{
		shape("exclusion under an arrow with several parents",
			`doc:d#parent@folder:a doc:d#parent@folder:b folder:a#parent@folder:top folder:b#parent@folder:top
			 folder:a#viewer@user:ana folder:b#banned@user:ana folder:top#viewer@group:g#member
			 group:g#member@user:bo group:g#member@user:cy folder:a#banned@user:bo folder:top#banned@user:cy`,
			`folder:b#banned@group:g#member`, `-folder:a#banned@user:bo`, `-doc:d#parent@folder:a`,
			`-folder:top#banned@user:cy -folder:b#banned@group:g#member`),
		shape("a wildcard minus a ban, then intersected",
			`doc:d#viewer@user:* doc:d#banned@user:ana doc:d#cleared@group:g#member
			 group:g#member@user:ana group:g#member@user:bo`,
			`doc:d#cleared@user:*`, `doc:d#banned@group:g#member`, `-group:g#member@user:bo`,
			`doc:d#banned@user:*`, `-doc:d#banned@user:* -doc:d#viewer@user:* doc:d#viewer@user:cy`),
		shape("two usersets on one relation",
			`doc:d#viewer@group:g#manager doc:e#viewer@group:g#member group:g#member@user:ana group:g#manager@user:bo
			 group:g#manager@group:h#manager group:h#member@user:cy`,
			`doc:d#viewer@group:g#member`, `-doc:d#viewer@group:g#manager`, `group:h#manager@user:cy`,
			`-doc:d#viewer@group:g#member doc:d#viewer@group:g#active group:g#suspended@user:ana`),
		shape("cycles under caches",
			`group:a#member@group:b#member group:b#member@group:c#member group:c#member@group:a#member
			 group:a#member@group:x#member group:x#member@user:ana doc:d#viewer@group:c#member
			 folder:f#parent@folder:g folder:g#parent@folder:f folder:f#viewer@group:b#member doc:e#parent@folder:g`,
			`-group:x#member@user:ana`, `group:b#member@user:bo`, `folder:g#banned@user:bo`,
			`-group:c#member@group:a#member`, `group:c#member@group:a#member -group:b#member@user:bo`),
		shape("cycles through exclusion",
			`group:a#member@user:ana group:a#member@user:bo group:b#member@user:ana
			 group:a#suspended@group:b#active group:b#suspended@group:a#active
			 doc:d#viewer@group:a#active doc:e#viewer@group:a#active doc:e#viewer@user:ana`,
			`group:b#suspended@user:ana`, `group:a#suspended@group:a#active`, `-group:a#member@user:bo`),
	}
}

// Wide returns a case with more than 65,535 edges on one relation: plain subjects and usersets on
// the object's side, and memberships on the subject's.
func Wide() *Case {
	const edges = 66_000
	c := &Case{Name: "wide relations", Steps: []Step{{Schema: mustCompile(shapeSchema)}}}
	var updates []tuple.Update
	for i := range edges {
		updates = append(updates, parseUpdates(fmt.Sprintf(
			"doc:d#banned@user:u%[1]d doc:d#viewer@group:g%[1]d#member group:g%[1]d#member@user:joiner", i))...)
	}
	updates = append(updates, parseUpdates(`doc:d#cleared@user:* doc:e#viewer@group:g65999#member
		group:g9999#member@user:u9999 group:g65999#member@user:u65999 group:g65536#member@user:ana`)...)
	for batch := range slices.Chunk(updates, 1000) {
		c.Steps = append(c.Steps, Step{Updates: batch})
	}
	c.Steps = append(c.Steps, Step{Updates: parseUpdates(`-doc:d#banned@user:u65999 -group:g65999#member@user:joiner`)})
	for _, user := range strings.Fields("joiner ana u9999 u65999 stranger") {
		c.Queries = append(c.Queries, ask("doc:d#open@user:"+user), ask("doc:e#view@user:"+user))
	}
	return c
}

// Deep returns a case whose groups and folders are each nested to the given depth.
func Deep(depth int) *Case {
	c := &Case{Name: fmt.Sprint("nested ", depth, " deep"), Steps: []Step{{Schema: mustCompile(shapeSchema)}}}
	updates := parseUpdates(fmt.Sprintf(`doc:d#parent@folder:f1 doc:e#viewer@group:g1#member
		folder:f%[1]d#viewer@user:ana group:g%[1]d#member@user:ana`, depth))
	for i := 1; i < depth; i++ {
		updates = append(updates, parseUpdates(fmt.Sprintf(
			"folder:f%[1]d#parent@folder:f%[2]d group:g%[1]d#member@group:g%[2]d#member", i, i+1))...)
	}
	for batch := range slices.Chunk(updates, 1000) {
		c.Steps = append(c.Steps, Step{Updates: batch})
	}
	c.Steps = append(c.Steps, Step{Updates: parseUpdates(fmt.Sprintf(
		"folder:f%[1]d#banned@user:ana -group:g%[1]d#member@group:g%[2]d#member", depth/2, depth/2+1))})
	for _, user := range []string{"ana", "stranger"} {
		c.Queries = append(c.Queries, ask("doc:d#view@user:"+user), ask("doc:d#reach@user:"+user), ask("doc:e#view@user:"+user))
	}
	return c
}

// shape builds a case from its writes. It checks everything on each resource, for every user and for a stranger.
func shape(name string, writes ...string) *Case {
	s := mustCompile(shapeSchema)
	c := &Case{Name: name, Steps: []Step{{Schema: s}}}
	var resources []tuple.Object
	for _, write := range writes {
		step := Step{Updates: parseUpdates(write)}
		c.Steps = append(c.Steps, step)
		for _, u := range step.Updates {
			if !slices.Contains(resources, u.Resource) {
				resources = append(resources, u.Resource)
			}
		}
	}
	for _, resource := range resources {
		for _, r := range s.Definition(resource.Type).Relations {
			for _, user := range []string{"ana", "bo", "cy", "stranger"} {
				c.Queries = append(c.Queries, ask(fmt.Sprintf("%s#%s@user:%s", resource, r.Name, user)))
			}
		}
	}
	return c
}

// parseUpdates reads relationships that white space separates. A leading minus makes one a deletion.
func parseUpdates(text string) []tuple.Update {
	var updates []tuple.Update
	for field := range strings.FieldsSeq(text) {
		field, deleted := strings.CutPrefix(field, "-")
		updates = append(updates, tuple.Update{Tuple: tuple.MustParse(field), Delete: deleted})
	}
	return updates
}

func ask(text string) reference.Query {
	t := tuple.MustParse(text)
	return reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}
}
