package workload

import (
	_ "embed" // For the schema.
	"slices"
)

//go:embed quillhouse.zed
var quillhouseSchema string

// The bits of a mask in the quillhouse workload.
const (
	view mask = 1 << iota
	edit
	// membership is what a walk looks for in an organization that it reached through org#member.
	membership
)

// documents holds the kinds of the quillhouse workload that its scenarios build on.
type documents struct {
	user, group, folder, doc, newDoc *kind
	folderViewer, docParent          *link
}

// quillhouse is a document-sharing service. For each user it has 10 documents of 4.1 tuples, 4 folders
// of 3.75, 2 groups of 8.85 and a membership of an organization.
func quillhouse(spec Spec) design {
	d, _ := documentService(spec)
	return d
}

func documentService(spec Spec) (design, documents) {
	user := &kind{typeName: "user", count: perUser(1)}
	org := &kind{typeName: "org", count: perOrg}
	group := &kind{typeName: "group", count: perUser(2)}
	folder := &kind{typeName: "folder", count: perUser(4)}
	doc := &kind{typeName: "doc", ids: uuids, count: perUser(10)}

	org.links = []*link{
		{relation: "admin", to: user, size: size{chance: 1, least: 1, ofPool: 0.002, tail: 1}, grants: view | edit, weight: 1},
		{relation: "member", to: user, size: fraction(1), grants: membership, weight: 1},
		{relation: "member", to: user, size: fraction(1), pool: sibling(user), grants: membership, weight: 1},
	}

	nesting := newLevels(60, 25, 12, 2, 1)
	members := &link{relation: "member", to: user, size: some(1, 7.3), grants: anyPermission, weight: 1}
	subgroups := &link{relation: "member", to: group, subjectRelation: "member", size: some(1, 2), pool: nesting.before, grants: anyPermission, weight: 2}
	group.links = []*link{members, subgroups}

	tree := newLevels(append([]int{40, 80, 110, 140, 160, 140, 110, 80, 50, 30, 20}, slices.Repeat([]int{2}, 19)...)...)
	folderParent := &link{relation: "parent", to: folder, size: exactly(1), pool: tree.before, grants: view | edit, weight: 7}
	folderShares := []*link{
		share("viewer", user, some(0.25, 1.5), view, 2), share("viewer", group, some(0.3, 1), view, 4),
		share("editor", user, some(0.25, 1), view|edit, 2), share("editor", group, some(0.25, 0.5), view|edit, 4),
	}
	folder.links = append([]*link{
		folderParent,
		{relation: "org", to: org, size: exactly(1), pool: tree.at(0, folder, ownOrg), grants: view | edit, weight: 1},
		{relation: "owner", to: user, size: exactly(1), grants: view | edit, weight: 1},
		{relation: "viewer", to: org, subjectRelation: "member", size: some(0.01, 0), pool: ownOrg, grants: view, then: membership, weight: 4},
	}, folderShares...)

	docParent := &link{relation: "parent", to: folder, size: exactly(1), grants: view | edit, weight: 6}
	docShares := documentShares(user, group)
	doc.links = append([]*link{docParent, {relation: "owner", to: user, size: exactly(1), grants: view | edit, weight: 1}}, docShares...)
	doc.links = append(doc.links,
		&link{relation: "viewer", to: user, wildcard: true, size: some(0.01, 0), grants: view, weight: 4},
		&link{relation: "banned", to: user, size: some(0.007, 0), like: docShares[0], crossing: true},
		&link{relation: "banned", to: group, subjectRelation: "member", size: some(0.003, 0), like: docShares[1], crossing: true},
	)

	newDoc := madeLike(doc)
	checks := &source{resources: doc, allowed: 0.7, strangers: user, apart: 0.75}
	d := design{
		schema:      quillhouseSchema,
		divisions:   organizations(spec.Tuples / 75),
		permissions: []permission{{"view", 0.8}, {"edit", 0.2}},
		kinds:       []*kind{user, org, group, folder, doc, newDoc},
		sources:     []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: doc, made: newDoc, share: 0.2},
			{operation: add, source: checks, on: doc, links: docShares, share: 0.24},
			{operation: remove, source: checks, on: doc, links: docShares, share: 0.12},
			{operation: add, source: checks, on: folder, links: folderShares, pass: 0.5, share: 0.1},
			{operation: remove, source: checks, on: folder, links: folderShares, pass: 0.5, share: 0.05},
			{operation: add, source: checks, on: group, links: []*link{members}, pass: 0.3, share: 0.18},
			{operation: remove, source: checks, on: group, links: []*link{members}, pass: 0.3, share: 0.09},
			{operation: move, source: checks, on: folder, links: []*link{folderParent}, pass: 0.5, share: 0.01},
			{operation: move, source: checks, on: group, links: []*link{subgroups}, pass: 0.3, share: 0.01},
		},
		scenarios: []string{NewEnemy},
	}
	base := documents{user, group, folder, doc, newDoc, folderShares[0], docParent}
	scale := min(1, float64(spec.Tuples)/fullScaleTuples)
	base.hugeGroup(&d, scale)
	base.hotFolder(&d)
	base.deep(&d, scale)
	base.newEnemy(&d)
	return d, base
}

// longNames is quillhouse's graph with ids as long as an application's may be.
func longNames(spec Spec) design {
	d := quillhouse(spec)
	styles := map[string]idStyle{"user": addresses, "group": paths, "folder": paths, "doc": digests}
	for _, k := range d.kinds {
		k.ids = styles[k.typeName]
	}
	return d
}

// share is a link that grants to users, or to the members of groups.
func share(relation string, to *kind, n size, grants mask, weight int) *link {
	l := &link{relation: relation, to: to, size: n, crossing: true, grants: grants, weight: weight}
	if to.typeName != "user" {
		l.subjectRelation = "member"
	}
	return l
}

func documentShares(user, group *kind) []*link {
	return []*link{
		share("viewer", user, some(0.37, 2), view, 3), share("viewer", group, some(0.33, 1), view, 4),
		share("editor", user, some(0.25, 1), view|edit, 3), share("editor", group, some(0.15, 0.5), view|edit, 4),
	}
}
