package skeleton

import (
	"maps"
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

// leastLaneBits leaves numbers for half a billion objects.
const leastLaneBits = 3

// lanes is how a graph holds one kind.
type lanes struct {
	down, up    lane
	held, nests bool
}

// layout ties a plan to a graph. It is immutable.
type layout struct {
	plan *plan.Plan
	// kinds is indexed like the plan's.
	kinds []lanes
	// sets has one for each of the plan's relations, and then one for the wildcard of each of its types.
	sets []set
	// seeds holds, for each kind, the nested sets that such a relationship puts its subject directly in.
	seeds [][]setIndex
	// lacking holds the links that the plan would use, and the graph does not have. Whatever needs them is done without.
	lacking map[track]bool

	// What follows outlasts a change of schema. A lane is never given to another kind, since its links stay.
	laneBits int
	named    map[string]lanes
	taken    map[laneGroup]lane
	// omitted holds the types whose links do not fit.
	omitted map[string]bool
}

// track is the links of one kind in one direction.
type track struct {
	kind      *plan.Kind
	direction direction
}

type laneGroup struct {
	typeName  string
	direction direction
}

// newLayout returns the layout for a new graph.
func newLayout(p *plan.Plan, cluster *ident.Cluster, omitted map[string]bool) *layout {
	l := &layout{plan: plan.Compile(nil), laneBits: 32, named: map[string]lanes{}, taken: map[laneGroup]lane{}, omitted: omitted}
	l = layoutAfter(l, p, cluster)
	l.laneBits = leastLaneBits
	for _, count := range l.taken {
		l.laneBits = max(l.laneBits, bits.Len32(uint32(count))) // That leaves a lane for a later schema.
	}
	return l
}

// layoutAfter returns the layout of the same graph for the next plan.
func layoutAfter(old *layout, p *plan.Plan, cluster *ident.Cluster) *layout {
	for lacking := map[track]bool{}; ; {
		known := len(lacking)
		if l := layoutWithout(lacking, old, p, cluster); len(lacking) == known {
			l.link()
			return l
		}
	}
}

// layoutWithout chooses sets and lanes. If it finds more links lacking, it adds them, and its result is of no use.
func layoutWithout(lacking map[track]bool, old *layout, p *plan.Plan, cluster *ident.Cluster) *layout {
	l := &layout{
		plan: p, kinds: make([]lanes, len(p.Kinds)), seeds: make([][]setIndex, len(p.Kinds)), lacking: lacking,
		laneBits: old.laneBits, named: map[string]lanes{}, taken: maps.Clone(old.taken), omitted: old.omitted,
	}
	for _, r := range p.Relations {
		l.sets = append(l.sets, set{relation: r})
	}
	for _, t := range p.Types {
		l.sets = append(l.sets, set{everyone: t, wildcard: ident.Of(cluster, t.Name, tuple.Wildcard), covered: true, searched: true, union: true})
	}
	bounds := l.reach()
	l.nest(bounds)
	l.gatherReads(bounds)
	existed := map[string]bool{}
	for _, k := range old.plan.Kinds {
		existed[k.String()] = true
	}
	for _, k := range p.Kinds {
		want, have := &l.kinds[k.Index], old.named[k.String()]
		switch {
		case !want.held:
			continue
		case !existed[k.String()]: // So it has no relationships yet.
			have = lanes{}
			have.held = l.take(&have.down, k.Relation.Type, down)
			have.nests = want.nests && l.take(&have.up, k.Subject, up)
		}
		if !have.held {
			lacking[track{k, down}] = true
		} else if want.nests && !have.nests {
			lacking[track{k, up}] = true
		}
		*want, l.named[k.String()] = have, have
	}
	return l
}

// lacks reports whether the graph lacks, in one direction, some links that a set has on its own object.
func (l *layout) lacks(s *set, d direction) bool {
	lacks := func(k *plan.Kind) bool { return l.lacking[track{k, d}] }
	return slices.ContainsFunc(s.steps, func(way step) bool { return lacks(way.kind) }) || slices.ContainsFunc(s.barKinds, lacks)
}

func (l *layout) take(into *lane, t *plan.Type, d direction) bool {
	group := laneGroup{t.Name, d}
	*into = l.taken[group]
	l.taken[group]++
	return bits.Len32(uint32(*into)) <= l.laneBits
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
			add(setIndex(i), down, l.kinds[way.kind.Index].down, way.to)
			if s.nested {
				add(way.to, up, l.kinds[way.kind.Index].up, setIndex(i))
			}
		}
		for _, k := range s.barKinds {
			l.sets[i].barLanes = append(l.sets[i].barLanes, l.kinds[k.Index].down)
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

// tables returns the kinds that the graph holds, by the type of their resource. Nesting comes first.
func (l *layout) tables() [][]*plan.Kind {
	var nesting, others [][]*plan.Kind
	byType := make([][]*plan.Kind, len(l.plan.Types))
	for _, k := range l.plan.Kinds {
		if t := k.Relation.Type.Index; l.kinds[k.Index].held {
			byType[t] = append(byType[t], k)
		}
	}
	for _, kinds := range byType {
		if slices.ContainsFunc(kinds, func(k *plan.Kind) bool { return l.kinds[k.Index].nests }) {
			nesting = append(nesting, kinds)
		} else if len(kinds) > 0 {
			others = append(others, kinds)
		}
	}
	return append(nesting, others...)
}
