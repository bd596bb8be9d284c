package workload

import (
	_ "embed" // For the schema.
	"slices"
)

//go:embed portal.zed
var portalSchema string

// portal is a vendor's site for 20,000 customer accounts, for each 1,250,000 tuples. A fifth of the checks are on 150 bulletins, each
// shared with 3,000 accounts. One service account owns all 100,000 folders, and each of 20 account managers is in 2,000 accounts.
func portal(spec Spec) design {
	vendors, scale := alike(spec, 1_250_000)
	user := &kind{typeName: "user", ids: addresses, count: perUser(1)}
	manager := &kind{typeName: "user", ids: addresses, count: perDivision(20)}
	service := &kind{typeName: "user", ids: addresses, count: perDivision(1)}
	account := &kind{typeName: "account", ids: uuids, count: perUser(0.125)}
	folder := &kind{typeName: "folder", ids: uuids, count: perUser(0.625)}
	doc := &kind{typeName: "doc", ids: handles, count: perUser(2.3)}
	bulletin := &kind{typeName: "doc", ids: handles, count: perDivision(150)}

	members := &link{relation: "member", to: user, size: exactly(8), even: true, grants: view, weight: 5}
	suspended := &link{relation: "suspended", to: user, size: some(0.05, 0), even: true, like: members, grants: view}
	account.links = []*link{members, {relation: "member", to: manager, size: exactly(2), even: true, grants: view, weight: 1}, suspended}
	folder.links = []*link{
		{relation: "owner", to: service, size: exactly(1), grants: view, weight: 1},
		{relation: "account", to: account, size: exactly(1), even: true, grants: view, weight: 6},
	}
	doc.links = []*link{{relation: "folder", to: folder, size: exactly(1), even: true, grants: view, weight: 1}}
	audience := &link{relation: "audience", to: account, subjectRelation: "active", size: fraction(0.15), even: true, grants: view, weight: 1}
	bulletin.links = []*link{audience, {relation: "embargoed", to: account, subjectRelation: "member", size: fraction(0.005), even: true}}

	newDoc := madeLike(doc)
	checks := &source{resources: doc, allowed: 0.75, strangers: user}
	bulletins := &source{resources: bulletin, share: 0.2, allowed: 0.6, strangers: user}
	return design{
		schema:      portalSchema,
		divisions:   slices.Repeat([]int{int(160_000 * scale)}, vendors),
		permissions: []permission{{"view", 1}},
		kinds:       []*kind{user, manager, service, account, folder, doc, bulletin, newDoc},
		sources:     []*source{checks, bulletins},
		actions: []*action{
			{operation: create, source: checks, on: doc, made: newDoc, share: 0.5},
			{operation: add, source: checks, on: account, links: []*link{members, suspended}, share: 0.2},
			{operation: remove, source: checks, on: account, links: []*link{members}, share: 0.2},
			{operation: add, source: bulletins, on: bulletin, links: []*link{audience}, share: 0.05},
			{operation: remove, source: bulletins, on: bulletin, links: []*link{audience}, share: 0.05},
		},
	}
}
