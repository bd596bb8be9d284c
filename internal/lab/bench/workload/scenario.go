package workload

import "slices"

// The scenarios. Each one's data is new objects in the largest organization, so it can be loaded at any time.
const (
	HugeGroup   = "huge-group"
	HotFolder   = "hot-folder"
	Deep        = "deep"
	NewEnemy    = "new-enemy"
	Cold        = "cold"
	Onboarding  = "onboarding"
	HeavyWrites = "heavy-writes"
	WideGroup   = "wide-group"
)

// fullScaleTuples is the size of data set below which the scenarios' data shrinks in proportion.
const fullScaleTuples = 10_000_000

// extra returns a kind of a scenario, with n objects in each of the first divisions.
func extra(scenario string, like *kind, n, divisions int) *kind {
	return &kind{typeName: like.typeName, ids: like.ids, scenario: scenario, count: func(division, _ int) int {
		if division >= divisions {
			return 0
		}
		return n
	}}
}

// ordinary returns a document's owner and shares, which no walk takes: a scenario's checks
// are to depend on the scenario's data.
func (b documents) ordinary() []*link {
	links := append(documentShares(b.user, b.group), &link{relation: "owner", to: b.user, size: exactly(1)})
	for _, l := range links {
		l.weight = 0
	}
	return links
}

// hugeGroup makes one group of 2 million further users an editor of the folders behind a fifth of all checks.
func (b documents) hugeGroup(d *design, scale float64) {
	user := extra(HugeGroup, b.user, int(2_200_000*scale), 1)
	group := extra(HugeGroup, b.group, 1, 1)
	folder := extra(HugeGroup, b.folder, max(10, int(2_000*scale)), 1)
	doc := extra(HugeGroup, b.doc, max(200, int(50_000*scale)), 1)
	group.links = []*link{{relation: "member", to: user, size: fraction(1 / 1.1), grants: anyPermission, weight: 1}}
	folder.links = []*link{
		{relation: "parent", to: b.folder, size: exactly(1)},
		{relation: "editor", to: group, subjectRelation: "member", size: exactly(1), grants: view | edit, weight: 1},
	}
	doc.links = append(b.ordinary(), &link{relation: "parent", to: folder, size: exactly(1), grants: view | edit, weight: 1})
	checks := &source{resources: doc, share: 0.2, allowed: 0.7, strangers: b.user, apart: 0.75}
	d.kinds = append(d.kinds, user, group, folder, doc)
	d.sources = append(d.sources, checks)
	d.actions = append(d.actions,
		&action{operation: add, source: checks, on: group, links: group.links, perSecond: 100, scenario: HugeGroup},
		&action{operation: remove, source: checks, on: group, links: group.links, perSecond: 100, scenario: HugeGroup})
}

// hotFolder shares one folder of 1,000 documents with much of a division, through 40 large groups,
// 40 ordinary ones and 60 users. It takes 50,000 checks a second, or half of all if that is less.
func (b documents) hotFolder(d *design) {
	audience := extra(HotFolder, b.group, 60, 1)
	folder := extra(HotFolder, b.folder, 1, 1)
	doc := extra(HotFolder, b.doc, 1_000, 1)
	audience.links = []*link{{relation: "member", to: b.user, size: size{chance: 1, least: 1, ofPool: 0.03}, even: true, grants: anyPermission, weight: 1}}
	shares := []*link{
		{relation: "viewer", to: audience, subjectRelation: "member", size: exactly(30), grants: view, weight: 12},
		{relation: "editor", to: audience, subjectRelation: "member", size: exactly(10), grants: view | edit, weight: 6},
		share("viewer", b.group, exactly(40), view, 1),
		share("viewer", b.user, exactly(60), view, 1),
	}
	folder.links = append([]*link{{relation: "parent", to: b.folder, size: exactly(1)}}, shares...)
	doc.links = append(b.ordinary(), &link{relation: "parent", to: folder, size: exactly(1), grants: view | edit, weight: 1})
	inside := &source{resources: doc, share: 0.4, perSecond: 40_000, allowed: 0.7, strangers: b.user, apart: 0.9}
	itself := &source{resources: folder, share: 0.1, perSecond: 10_000, allowed: 0.7, strangers: b.user, apart: 0.9}
	d.kinds = append(d.kinds, audience, folder, doc)
	d.sources = append(d.sources, inside, itself)
	d.actions = append(d.actions,
		&action{operation: add, source: inside, on: folder, links: shares, perSecond: 5, scenario: HotFolder},
		&action{operation: remove, source: inside, on: folder, links: shares, perSecond: 5, scenario: HotFolder})
}

// deep builds two lattices of groups, each 30 levels of 200, where a group holds 3 of the level below.
// Documents are granted to the top and users belong at the bottom. A user of the other lattice is
// denied only after about 5,000 groups have been ruled out, from either end.
func (b documents) deep(d *design, scale float64) {
	const depth = 30
	width := max(8, int(200*scale))
	user := extra(Deep, b.user, 100*width, 2)
	group := extra(Deep, b.group, depth*width, 2)
	doc := extra(Deep, b.doc, 25*width, 2)
	lattice := newLevels(slices.Repeat([]int{1}, depth)...)
	subgroups := &link{relation: "member", to: group, subjectRelation: "member", size: exactly(3), pool: lattice.before, even: true, grants: anyPermission, weight: 1}
	group.links = []*link{
		subgroups,
		{relation: "member", to: user, size: exactly(300), pool: lattice.at(0, group, whole), even: true, grants: anyPermission, weight: 1},
	}
	doc.links = []*link{
		{relation: "parent", to: b.folder, size: exactly(1)},
		{relation: "owner", to: b.user, size: exactly(1)},
		{relation: "editor", to: group, subjectRelation: "member", size: exactly(1), pool: lattice.only(depth - 1), even: true, grants: view | edit, weight: 1},
	}
	checks := &source{resources: doc, share: 0.1, allowed: 0.5, strangers: user, apart: 1}
	d.kinds = append(d.kinds, user, group, doc)
	d.sources = append(d.sources, checks)
	d.actions = append(d.actions,
		&action{operation: move, source: checks, on: group, links: []*link{subgroups}, pass: 0.93, perSecond: 10, scenario: Deep})
}

// newEnemy adds the two actions behind World.Enemy, in the order that it expects.
func (b documents) newEnemy(d *design) {
	viewers := []*link{b.folderViewer}
	d.actions = append(d.actions,
		&action{operation: add, source: d.sources[0], on: b.folder, links: viewers, scenario: NewEnemy},
		&action{operation: fill, source: d.sources[0], on: b.folder, links: viewers, made: b.newDoc, inside: b.docParent, scenario: NewEnemy})
}
