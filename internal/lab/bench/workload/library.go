package workload

import _ "embed" // For the schema.

//go:embed library.zed
var librarySchema string

// library has many parents and users in thousands of groups. An asset is in about four collections, each
// under two or three more, so a check reaches about 50. One user in 250 is on the staff, and a
// direct member of about 3,000 circles; the staff make about a third of the checks.
func library(spec Spec) design {
	const manage, withdraw = edit, edit << 1
	user := &kind{typeName: "user", count: perUser(1)}
	staff := &kind{typeName: "user", count: perUser(0.004)}
	circle := &kind{typeName: "circle", count: perUser(4)}
	collection := &kind{typeName: "collection", count: perUser(2)}
	asset := &kind{typeName: "asset", ids: uuids, count: perUser(6)}

	nesting := newLevels(80, 15, 5)
	members := &link{relation: "member", to: user, size: some(1, 4), grants: anyPermission, weight: 2}
	staffers := &link{relation: "member", to: staff, size: exactly(3), grants: anyPermission, weight: 2}
	subcircles := &link{relation: "member", to: circle, subjectRelation: "member", size: some(1, 1), pool: nesting.before, grants: anyPermission, weight: 2}
	circle.links = []*link{members, staffers, subcircles}

	graph := newLevels(5, 20, 35, 30, 10)
	parents := &link{relation: "parent", to: collection, size: size{chance: 1, least: 2, tail: 0.5}, pool: graph.before, grants: anyPermission, weight: 4}
	audience := share("audience", circle, some(0.7, 1), view|withdraw, 4)
	collection.links = []*link{parents, audience, {relation: "curator", to: user, size: exactly(1), grants: anyPermission, weight: 1}}

	shelves := &link{relation: "collection", to: collection, size: size{chance: 1, least: 2, tail: 2}, grants: anyPermission, weight: 8}
	shares := []*link{share("audience", user, some(0.2, 1), view, 2), share("audience", circle, some(0.3, 1), view, 3)}
	asset.links = append([]*link{{relation: "creator", to: user, size: exactly(1), grants: view | manage | withdraw, weight: 1}, shelves}, shares...)

	newAsset := madeLike(asset)
	checks := &source{resources: asset, allowed: 0.7, strangers: user, apart: 0.85}
	staffChecks := &source{resources: asset, share: 0.35, allowed: 0.7, strangers: staff, apart: 1}
	return design{
		schema:      librarySchema,
		divisions:   organizations(spec.Tuples / 70),
		permissions: []permission{{"view", 0.8}, {"manage", 0.15}, {"withdraw", 0.05}},
		kinds:       []*kind{user, staff, circle, collection, asset, newAsset},
		sources:     []*source{checks, staffChecks},
		actions: []*action{
			{operation: create, source: checks, on: asset, made: newAsset, share: 0.2},
			{operation: add, source: checks, on: asset, links: append([]*link{shelves}, shares...), share: 0.25},
			{operation: remove, source: checks, on: asset, links: []*link{shelves}, share: 0.1},
			{operation: add, source: checks, on: collection, links: []*link{audience}, pass: 0.5, share: 0.08},
			{operation: remove, source: checks, on: collection, links: []*link{audience}, pass: 0.5, share: 0.05},
			{operation: add, source: checks, on: circle, links: []*link{members}, pass: 0.2, share: 0.15},
			{operation: remove, source: checks, on: circle, links: []*link{members, staffers}, pass: 0.2, share: 0.15},
			{operation: move, source: checks, on: collection, links: []*link{parents}, pass: 0.5, share: 0.01},
			{operation: move, source: checks, on: circle, links: []*link{subcircles}, pass: 0.2, share: 0.01},
		},
	}
}
