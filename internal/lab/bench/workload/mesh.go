package workload

import (
	_ "embed" // For the schema.
	"slices"
)

//go:embed mesh.zed
var meshSchema string

// mesh has a hierarchy of 30 levels by 500 groups for each 200,000 tuples. A group holds four users and
// three groups of the level below, a user is in two groups on average, and a document is shared with one.
type mesh struct {
	// cycles adds three edges to each hierarchy that lead 8 to 15 levels back up, and so nearly always close a cycle.
	cycles bool
	// linked adds an edge from every second hierarchy to a random other one.
	linked bool
}

const meshDepth = 30

func (m mesh) design(spec Spec) design {
	hierarchies, scale := alike(spec, 200_000)
	width := int(500 * scale)
	groups := meshDepth * width
	user := &kind{typeName: "user", ids: addresses, count: perUser(1)}
	group := &kind{typeName: "group", ids: uuids, count: perDivision(groups)}
	doc := &kind{typeName: "doc", ids: handles, count: perDivision(96 * width)}

	lattice := newLevels(slices.Repeat([]int{1}, meshDepth)...)
	members := &link{relation: "member", to: user, size: exactly(4), even: true, grants: view, weight: 1}
	subgroups := &link{relation: "member", to: group, subjectRelation: "member", size: exactly(3), pool: lattice.before, even: true, grants: view, weight: 12}
	group.links = []*link{members, subgroups}
	// stray adds an edge to one group of each hierarchy. place draws its index, and where the edge may lead.
	stray := func(place func(r *random, own pool) (from int, to pool)) {
		salt := mix(mix(spec.Seed) + uint64(len(group.links)))
		group.links = append(group.links, &link{
			relation: "member", to: group, subjectRelation: "member", size: exactly(1), even: true,
			pool: func(o Object, own pool) pool {
				if from, to := place(new(random(mix(salt+uint64(own.division)))), own); from == o.index() {
					return to
				}
				return pool{}
			},
		})
	}
	for i := 0; m.cycles && i < 3; i++ {
		stray(func(r *random, own pool) (int, pool) {
			rise := 8 + r.below(8)
			level := r.below(meshDepth - rise)
			return level*width + r.below(width/3)*3 + i, lattice.span(level+rise, own)
		})
	}
	if m.linked {
		stray(func(r *random, own pool) (int, pool) {
			if own.division%2 == 1 {
				return 0, pool{}
			}
			return r.below(groups), pool{division: (own.division + 1 + r.below(hierarchies-1)) % hierarchies, n: groups}
		})
	}
	shared := &link{relation: "viewer", to: group, subjectRelation: "member", size: exactly(1), even: true, grants: view, weight: 1}
	doc.links = []*link{shared, {relation: "owner", to: user, size: exactly(1), even: true}}

	newDoc := madeLike(doc)
	checks := &source{resources: doc, allowed: 0.6, strangers: user, apart: 0.5}
	d := design{
		schema:      meshSchema,
		divisions:   slices.Repeat([]int{2 * groups}, hierarchies),
		permissions: []permission{{"view", 1}},
		containers:  map[string]string{"group": "member"},
		kinds:       []*kind{user, group, doc, newDoc},
		sources:     []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: doc, made: newDoc, share: 1. / 6},
			{operation: move, source: checks, on: doc, links: []*link{shared}, share: 1. / 6},
			{operation: add, source: checks, on: group, links: []*link{members}, pass: 0.8, share: 1. / 6},
			{operation: remove, source: checks, on: group, links: []*link{members}, pass: 0.8, share: 1. / 6},
			{operation: add, source: checks, on: group, links: []*link{subgroups}, pass: 0.8, single: true, share: 1. / 6},
			{operation: remove, source: checks, on: group, links: []*link{subgroups}, pass: 0.8, single: true, share: 1. / 6},
		},
	}
	wideGroup(&d, user, group, doc, min(1, float64(spec.Tuples)/fullScaleTuples))
	return d
}

// wideGroup puts one group of 500,000 subgroups, edited 1,000 times a second, behind a tenth of all checks.
func wideGroup(d *design, user, group, doc *kind, scale float64) {
	user = extra(WideGroup, user, int(550_000*scale), 2)
	team := extra(WideGroup, group, int(550_000*scale), 1)
	wide := extra(WideGroup, group, 1, 1)
	doc = extra(WideGroup, doc, max(200, int(10_000*scale)), 1)
	team.links = []*link{{relation: "member", to: user, size: exactly(1), even: true, grants: view, weight: 1}}
	wide.links = []*link{{relation: "member", to: team, subjectRelation: "member", size: fraction(1 / 1.1), grants: view, weight: 1}}
	doc.links = []*link{{relation: "viewer", to: wide, subjectRelation: "member", size: exactly(1), grants: view, weight: 1}}
	checks := &source{resources: doc, share: 0.1, allowed: 0.6, strangers: user, apart: 0.5}
	d.kinds = append(d.kinds, user, team, wide, doc)
	d.sources = append(d.sources, checks)
	d.actions = append(d.actions,
		&action{operation: add, source: checks, on: wide, links: wide.links, perSecond: 500, scenario: WideGroup},
		&action{operation: remove, source: checks, on: wide, links: wide.links, perSecond: 500, scenario: WideGroup})
}
