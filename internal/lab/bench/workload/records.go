package workload

import _ "embed" // For the schema.

//go:embed records.zed
var recordsSchema string

// records has intersections and exclusions over nested groups, at every level. A record needs both a
// grant and the clearance for its label, which nine in ten of a division hold through large nested teams.
func records(spec Spec) design {
	const read, write = view, edit
	user := &kind{typeName: "user", count: perUser(1)}
	company := &kind{typeName: "company", count: perOrg}
	team := &kind{typeName: "team", count: perUser(1)}
	cohort := &kind{typeName: "team", count: perDivision(16)}
	tier := &kind{typeName: "team", count: perDivision(6)}
	label := &kind{typeName: "label", count: perDivision(8)}
	project := &kind{typeName: "project", count: perUser(2)}
	record := &kind{typeName: "record", ids: uuids, count: perUser(8)}

	active := func(relation string, n size, grants mask, weight int) *link {
		l := share(relation, team, n, grants, weight)
		l.subjectRelation = "active"
		return l
	}
	nesting := newLevels(45, 25, 15, 8, 4, 3)
	members := &link{relation: "member", to: user, size: some(1, 9), grants: anyPermission, weight: 1}
	subteams := &link{relation: "member", to: team, subjectRelation: "member", size: some(1, 1.5), pool: nesting.before, grants: anyPermission, weight: 2}
	suspended := &link{relation: "suspended", to: user, size: some(0.1, 0), like: members, grants: anyPermission}
	team.links = []*link{members, subteams, suspended}
	cohort.links = []*link{{relation: "member", to: user, size: fraction(0.25), even: true}}
	tier.links = []*link{{relation: "member", to: cohort, subjectRelation: "member", size: exactly(6), even: true}}
	company.links = []*link{
		{relation: "employee", to: user, size: fraction(0.99)},
		{relation: "employee", to: user, size: fraction(0.99), pool: sibling(user)},
		{relation: "blocked", to: user, size: fraction(0.01)},
		{relation: "blocked", to: team, subjectRelation: "member", size: exactly(1), pool: nesting.only(0)},
	}
	label.links = []*link{
		{relation: "company", to: company, size: exactly(1), pool: ownOrg},
		{relation: "holder", to: tier, subjectRelation: "member", size: exactly(2), even: true},
	}

	tree := newLevels(5, 15, 30, 30, 15, 5)
	parent := &link{relation: "parent", to: project, size: exactly(1), pool: tree.before, grants: read | write, weight: 5}
	grants := []*link{
		share("reader", user, some(0.4, 1), read, 2), active("reader", some(0.6, 1), read, 4),
		share("writer", user, some(1, 0.5), read|write, 2), active("writer", some(0.4, 0.5), read|write, 4),
	}
	denials := []*link{share("denied", user, some(0.1, 0.5), read|write, 0), share("denied", team, some(0.05, 0), read|write, 0)}
	denials[0].like = grants[0]
	project.links = append(append([]*link{parent}, grants...), denials...)

	readers := []*link{share("reader", user, some(0.3, 1), read, 2), active("reader", some(0.2, 0.5), read, 3)}
	record.links = append([]*link{
		{relation: "project", to: project, size: exactly(1), grants: read | write, weight: 6},
		{relation: "label", to: label, size: exactly(1)},
		{relation: "author", to: user, size: exactly(1), grants: read | write, weight: 1},
		share("conflicted", user, some(0.03, 0), 0, 0), share("conflicted", team, some(0.03, 0), 0, 0),
	}, readers...)

	newRecord := madeLike(record)
	checks := &source{resources: record, allowed: 0.8, strangers: user, apart: 0.5}
	return design{
		schema:      recordsSchema,
		divisions:   organizations(spec.Tuples / 55),
		permissions: []permission{{"read", 0.8}, {"write", 0.2}},
		kinds:       []*kind{user, company, team, cohort, tier, label, project, record, newRecord},
		sources:     []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: record, made: newRecord, share: 0.2},
			{operation: add, source: checks, on: record, links: readers, share: 0.23},
			{operation: add, source: checks, on: project, links: grants, pass: 0.5, share: 0.1},
			{operation: remove, source: checks, on: project, links: grants, pass: 0.5, share: 0.1},
			{operation: add, source: checks, on: project, links: denials, pass: 0.5, share: 0.05},
			{operation: add, source: checks, on: team, links: []*link{members, suspended}, pass: 0.3, share: 0.2},
			{operation: remove, source: checks, on: team, links: []*link{members}, pass: 0.3, share: 0.1},
			{operation: move, source: checks, on: project, links: []*link{parent}, pass: 0.5, share: 0.01},
			{operation: move, source: checks, on: team, links: []*link{subteams}, pass: 0.3, share: 0.01},
		},
	}
}
