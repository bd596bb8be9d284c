package workload

import (
	_ "embed" // For the schema.
	"slices"
)

//go:embed bindings.zed
var bindingsSchema string

// bindings has a tenant for each 125,000 tuples: one space with 4,000 grants, each of a role to one user, and
// below it 100,000 resources in 1,000 spaces with two grants each, some of them to groups.
func bindings(spec Spec) design {
	tenants, scale := alike(spec, 125_000)
	scaled := func(n float64) func(int, int) int { return perDivision(int(n * scale)) }
	user := &kind{typeName: "user", ids: addresses, count: perUser(1)}
	group := &kind{typeName: "group", ids: uuids, count: scaled(400)}
	role := &kind{typeName: "role", ids: uuids, count: perDivision(12)}
	tenantGrant := &kind{typeName: "grant", ids: uuids, count: scaled(4_400)}
	spaceGrant := &kind{typeName: "grant", ids: uuids, count: scaled(2_000)}
	tenant := &kind{typeName: "space", ids: uuids, count: perDivision(1)}
	space := &kind{typeName: "space", ids: uuids, count: scaled(1_000)}
	resource := &kind{typeName: "resource", ids: handles, count: scaled(100_000)}

	members := &link{relation: "member", to: user, size: exactly(10), even: true, grants: anyPermission, weight: 1}
	group.links = []*link{members}
	role.links = []*link{
		{relation: "read", to: user, wildcard: true, size: some(0.8, 0)},
		{relation: "write", to: user, wildcard: true, size: some(0.5, 0)},
	}
	holder := func() *link {
		return &link{relation: "holder", to: user, size: exactly(1), even: true, grants: anyPermission, weight: 1}
	}
	tenantGrant.links = []*link{holder(), {relation: "role", to: role, size: exactly(1), even: true}}
	spaceGrant.links = []*link{
		holder(), {relation: "role", to: role, size: exactly(1), even: true},
		{relation: "holder", to: group, subjectRelation: "member", size: some(0.3, 0), grants: anyPermission, weight: 2},
	}
	onTenant := &link{relation: "grant", to: tenantGrant, size: fraction(1 / 1.1), gated: true, grants: anyPermission, weight: 1}
	tenant.links = []*link{onTenant}
	onSpace := &link{relation: "grant", to: spaceGrant, size: exactly(2), even: true, grants: anyPermission, weight: 1}
	space.links = []*link{onSpace, {relation: "parent", to: tenant, size: exactly(1), grants: anyPermission, weight: 1}}
	inside := &link{relation: "space", to: space, size: exactly(1), even: true, grants: anyPermission, weight: 1}
	resource.links = []*link{inside}

	newResource := madeLike(resource)
	checks := &source{resources: resource, allowed: 0.85, strangers: user, apart: 0.5}
	return design{
		schema:      bindingsSchema,
		divisions:   slices.Repeat([]int{int(20_000 * scale)}, tenants),
		permissions: []permission{{"read", 0.8}, {"write", 0.2}},
		containers:  map[string]string{"group": "member", "grant": "holder"},
		kinds:       []*kind{user, group, role, tenantGrant, spaceGrant, tenant, space, resource, newResource},
		sources:     []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: resource, made: newResource, share: 0.3},
			{operation: move, source: checks, on: resource, links: []*link{inside}, share: 0.1},
			{operation: add, source: checks, on: tenant, links: []*link{onTenant}, single: true, share: 0.1},
			{operation: remove, source: checks, on: tenant, links: []*link{onTenant}, single: true, share: 0.1},
			{operation: add, source: checks, on: space, links: []*link{onSpace}, share: 0.1},
			{operation: remove, source: checks, on: space, links: []*link{onSpace}, share: 0.1},
			{operation: add, source: checks, on: group, links: []*link{members}, share: 0.1},
			{operation: remove, source: checks, on: group, links: []*link{members}, share: 0.1},
		},
	}
}
