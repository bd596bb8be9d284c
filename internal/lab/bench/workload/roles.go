package workload

import _ "embed" // For the schema.

//go:embed roles.zed
var rolesSchema string

// roles is a cloud provider's access control. Customers define roles, and bind them to principals on a
// resource or on any scope above it. A check meets about 15 bindings, each an intersection under an arrow.
func roles(spec Spec) design {
	user := &kind{typeName: "user", count: perUser(1)}
	group := &kind{typeName: "group", count: perUser(1)}
	role := &kind{typeName: "role", count: perDivision(24)}
	binding := &kind{typeName: "binding", ids: uuids, count: perUser(6)}
	scope := &kind{typeName: "scope", count: perUser(1)}
	resource := &kind{typeName: "resource", ids: uuids, count: perUser(15)}

	nesting := newLevels(65, 25, 10)
	members := &link{relation: "member", to: user, size: some(1, 9), grants: anyPermission, weight: 1}
	subgroups := &link{relation: "member", to: group, subjectRelation: "member", size: some(1, 1), pool: nesting.before, grants: anyPermission, weight: 2}
	group.links = []*link{members, subgroups}
	role.links = []*link{
		{relation: "can_get", to: user, wildcard: true, size: some(0.95, 0)},
		{relation: "can_update", to: user, wildcard: true, size: some(0.6, 0)},
		{relation: "can_delete", to: user, wildcard: true, size: some(0.35, 0)},
	}
	principals := []*link{share("principal", user, some(1, 1), anyPermission, 1), share("principal", group, some(0.6, 0.5), anyPermission, 2)}
	binding.links = append([]*link{{relation: "role", to: role, size: exactly(1)}}, principals...)

	tree := newLevels(2, 8, 25, 40, 20, 5)
	parent := &link{relation: "parent", to: scope, size: exactly(1), pool: tree.before, grants: anyPermission, weight: 2}
	onScope := &link{relation: "granted", to: binding, size: size{chance: 1, least: 2, tail: 2}, even: true, grants: anyPermission, weight: 1}
	scope.links = []*link{parent, onScope}
	onResource := &link{relation: "granted", to: binding, size: some(0.3, 0.5), even: true, grants: anyPermission, weight: 1}
	resource.links = []*link{{relation: "scope", to: scope, size: exactly(1), grants: anyPermission, weight: 1}, onResource}

	newResource := madeLike(resource)
	checks := &source{resources: resource, allowed: 0.8, strangers: user, apart: 0.75}
	return design{
		schema:      rolesSchema,
		divisions:   organizations(spec.Tuples / 56),
		permissions: []permission{{"get", 0.7}, {"update", 0.22}, {"delete", 0.08}},
		kinds:       []*kind{user, group, role, binding, scope, resource, newResource},
		sources:     []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: resource, made: newResource, share: 0.25},
			{operation: add, source: checks, on: resource, links: []*link{onResource}, share: 0.13},
			{operation: add, source: checks, on: scope, links: []*link{onScope}, pass: 0.5, share: 0.06},
			{operation: remove, source: checks, on: scope, links: []*link{onScope}, pass: 0.5, share: 0.04},
			{operation: add, source: checks, on: binding, links: principals, share: 0.15},
			{operation: remove, source: checks, on: binding, links: principals, share: 0.1},
			{operation: add, source: checks, on: group, links: []*link{members}, pass: 0.3, share: 0.15},
			{operation: remove, source: checks, on: group, links: []*link{members}, pass: 0.3, share: 0.1},
			{operation: move, source: checks, on: scope, links: []*link{parent}, pass: 0.5, share: 0.01},
			{operation: move, source: checks, on: group, links: []*link{subgroups}, pass: 0.3, share: 0.01},
		},
	}
}
