package workload

import (
	_ "embed" // For the schema.
	"slices"
)

//go:embed wiki.zed
var wikiSchema string

// wiki has no folders: every page may have pages below it, and may be hidden from someone. A workspace of 14,000 pages
// is 30 levels deep, with most pages about a dozen down, and one page in five is also embedded in a second.
func wiki(spec Spec) design {
	workspaces, scale := alike(spec, 40_000)
	user := &kind{typeName: "user", ids: addresses, count: perUser(1)}
	team := &kind{typeName: "team", ids: uuids, count: perUser(0.15)}
	page := &kind{typeName: "page", ids: uuids, count: perUser(14)}

	nesting := newLevels(70, 22, 8)
	members := &link{relation: "member", to: user, size: size{chance: 1, least: 8, tail: 6}, even: true, grants: anyPermission, weight: 1}
	team.links = []*link{members, {relation: "member", to: team, subjectRelation: "member", size: exactly(3), pool: nesting.before, grants: anyPermission, weight: 2}}

	tree := newLevels(slices.Concat([]int{1, 2, 4, 8, 14, 22, 32, 42, 50, 56, 58, 56, 50, 42, 34, 27, 21, 16, 12, 9}, slices.Repeat([]int{5}, 10))...)
	parents := &link{relation: "parent", to: page, size: size{chance: 1, least: 1, tail: 0.6}, pool: tree.before, even: true, grants: view | edit, weight: 8}
	readers := []*link{share("reader", user, some(0.06, 0.5), view, 1), share("reader", team, some(0.04, 0), view, 6)}
	hidden := []*link{share("hidden_from", user, some(0.02, 0), view, 0), share("hidden_from", team, some(0.01, 0), view, 0)}
	author := &link{relation: "author", to: user, size: exactly(1), grants: view | edit, weight: 1}
	page.links = slices.Concat([]*link{parents, author}, readers, hidden)

	// A new page goes under one of any level.
	blank, newPage := madeLike(page), madeLike(page)
	blank.links = []*link{{relation: "parent", to: page, size: exactly(1), grants: view | edit, weight: 1}, new(*author)}
	checks := &source{resources: page, allowed: 0.7, strangers: user, apart: 0.5}
	return design{
		schema:      wikiSchema,
		divisions:   slices.Repeat([]int{int(1000 * scale)}, workspaces),
		permissions: []permission{{"view", 0.8}, {"edit", 0.2}},
		kinds:       []*kind{user, team, page, blank, newPage},
		sources:     []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: blank, made: newPage, share: 0.4},
			{operation: move, source: checks, on: page, links: []*link{parents}, pass: 0.5, share: 0.15},
			{operation: add, source: checks, on: page, links: slices.Concat(readers, hidden), pass: 0.5, share: 0.25},
			{operation: add, source: checks, on: team, links: []*link{members}, share: 0.1},
			{operation: remove, source: checks, on: team, links: []*link{members}, share: 0.1},
		},
	}
}
