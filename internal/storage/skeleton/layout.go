package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

// lanes is how a graph holds one kind.
type lanes struct {
	along [directions]lane
	// kept has the directions in which the log's changes are made, and whole those that have all their links.
	kept, whole directionSet
	// held is set if checks follow its links down, and nests if they also do so up.
	held, nests bool
}

// layout ties a plan to a graph, as far as that has been read. It is immutable.
type layout struct {
	plan    *plan.Plan
	cluster *ident.Cluster
	// omitted holds the types whose links do not fit.
	omitted map[string]bool
	// kinds is indexed like the plan's.
	kinds []lanes
	// sets has one for each of the plan's relations, and then one for the wildcard of each of its types.
	sets []set
	// seeds holds, for each kind, the nested sets that such a relationship puts its subject directly in.
	seeds [][]setIndex
	// subjects is indexed like the plan's types. It is true of the graph during its subjectEpoch.
	subjects     []subjectLanes
	subjectEpoch uint64
	// lacksMembers is set for each relation that leads to a kind whose member links are not whole.
	lacksMembers []bool
}

// subjectLanes says what the member links of a type's objects are.
type subjectLanes struct {
	// lacking is set unless they stand for all that their lists hold.
	lacking bool
	// needsLists is set if that is for longer than an import takes to read.
	needsLists bool
	// kinds is indexed by lane, and has nil for one that is out of use.
	kinds []*plan.Kind
}

// wantedLayout returns the layout of a graph that lacks nothing, but without its lanes.
func wantedLayout(p *plan.Plan, cluster *ident.Cluster, omitted map[string]bool) *layout {
	l := &layout{plan: p, cluster: cluster, omitted: omitted, kinds: make([]lanes, len(p.Kinds))}
	for i := range l.kinds {
		l.kinds[i].whole = allDirections
	}
	l.analyse()
	return l
}

func (l *layout) wants(k *plan.Kind, d direction) bool {
	return [...]bool{down: l.kinds[k.Index].held, up: l.kinds[k.Index].nests, member: k.Held}[d]
}

// over returns the layout of a graph that has the given tracks. It does without whatever needs one that is not whole.
func (l *layout) over(all *tracks, subjectEpoch uint64) *layout {
	next := &layout{
		plan: l.plan, cluster: l.cluster, omitted: l.omitted, subjectEpoch: subjectEpoch,
		kinds: make([]lanes, len(l.kinds)), seeds: make([][]setIndex, len(l.kinds)), subjects: make([]subjectLanes, len(l.plan.Types)),
	}
	for _, k := range l.plan.Kinds {
		lanes := &next.kinds[k.Index]
		for d := range directions {
			if t := all.of(k, d); t != nil && !t.lost {
				lanes.along[d], lanes.kept = t.lane, lanes.kept.with(d)
				if t.isWhole() {
					lanes.whole = lanes.whole.with(d)
				}
			}
		}
		if s := &next.subjects[k.Subject.Index]; k.Held && lanes.whole.has(member) {
			s.kinds = extended(s.kinds, lanes.along[member])
			s.kinds[lanes.along[member]] = k
		} else if k.Held {
			s.lacking, s.needsLists = true, s.needsLists || !all.of(k, member).lacksOnlyImports()
		}
	}
	next.analyse()
	next.link()
	next.findLackingMembers()
	return next
}

// findLackingMembers numbers the distinct arrows after the relations. Many permissions may share one arrow to many types,
// and going through its steps for each would take the product of the two.
func (l *layout) findLackingMembers() {
	users, arrows := make([][]uint32, len(l.plan.Relations)), map[*plan.Step]uint32{}
	uses := func(user uint32, other *plan.Relation) {
		if other != nil {
			users[other.Index] = append(users[other.Index], user)
		}
	}
	numberOf := func(steps []plan.Step) uint32 {
		arrow, known := arrows[&steps[0]]
		if !known {
			arrow = uint32(len(users))
			arrows[&steps[0]], users = arrow, append(users, nil)
			for _, s := range steps {
				uses(arrow, s.Target)
			}
		}
		return arrow
	}
	var lacking []uint32
	for _, r := range l.plan.Relations {
		for _, k := range r.Usersets {
			uses(r.Index, k.Userset)
		}
		r.Expr.Walk(func(e *plan.Expr) {
			uses(r.Index, e.Ref)
			if len(e.Steps) > 0 {
				arrow := numberOf(e.Steps)
				users[arrow] = append(users[arrow], r.Index)
			}
		})
		if slices.ContainsFunc(r.Direct, func(k *plan.Kind) bool { return k.Held && !l.kinds[k.Index].whole.has(member) }) {
			lacking = append(lacking, r.Index)
		}
	}
	lacks := make([]bool, len(users))
	for ; len(lacking) > 0; lacking = lacking[1:] {
		if n := lacking[0]; !lacks[n] {
			lacks[n], lacking = true, append(lacking, users[n]...)
		}
	}
	l.lacksMembers = lacks[:len(l.plan.Relations)]
}

// extended returns a table that has a place for the lane.
func extended[T any](table []T, l lane) []T {
	return append(table, make([]T, max(0, int(l)+1-len(table)))...)
}

func (l *layout) analyse() {
	for _, r := range l.plan.Relations {
		l.sets = append(l.sets, set{relation: r})
	}
	for _, t := range l.plan.Types {
		l.sets = append(l.sets, set{everyone: t, wildcard: ident.Of(l.cluster, t.Name, tuple.Wildcard), covered: true, searched: true, union: true})
	}
	bounds := l.reach()
	l.nest(bounds)
	l.gatherReads(bounds)
}

// link turns the steps of covered sets into moves along lanes.
func (l *layout) link() {
	add := func(from setIndex, d direction, along lane, to setIndex) {
		l.sets[from].moves[d] = append(l.sets[from].moves[d], move{along, []setIndex{to}})
	}
	for i, s := range l.sets {
		if !s.covered {
			continue
		}
		for _, way := range s.steps {
			add(setIndex(i), down, l.kinds[way.kind.Index].along[down], way.to)
			if s.nested {
				add(way.to, up, l.kinds[way.kind.Index].along[up], setIndex(i))
			}
		}
		for _, k := range s.barKinds {
			l.sets[i].barLanes = append(l.sets[i].barLanes, l.kinds[k.Index].along[down])
		}
		for _, k := range s.direct {
			if s.nested {
				l.seeds[k.Index] = append(l.seeds[k.Index], setIndex(i))
			}
		}
	}
	for i := range l.sets {
		for d, loose := range l.sets[i].moves {
			l.sets[i].moves[d] = loose.joined()
		}
	}
}
