package skeleton

import (
	"maps"
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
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

	// What follows outlasts a change of schema. A lane is never given to another kind, since its links stay.
	laneBits int
	named    map[string]lanes
	taken    map[laneGroup]lane
	// omitted holds the types whose links do not fit.
	omitted map[string]bool
}

type laneGroup struct {
	typeName  string
	direction direction
}

type setIndex uint32

// set is a relation as a search sees it.
type set struct {
	// relation is nil for a wildcard, which holds everyone of its type.
	relation *plan.Relation
	everyone *plan.Type
	wildcard ident.ID
	// searched is set if nothing but unions lies below it, so that its members are the subjects that are directly in
	// some set that it leads to. If it is nested too, all the ways there can be followed up as well.
	searched, nested bool
	// bounded is set if whoever is in it is in a nested set of the same object, as in `holder & role->read`.
	bounded bool
	// direct holds the kinds of the subject's list that count.
	direct []*plan.Kind
	// moves holds, for each direction and lane, the sets of the far end that a link leads to.
	moves [2][][]setIndex
	steps []step
}

type step struct {
	kind *plan.Kind
	to   setIndex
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

// layoutAfter returns the layout of the same graph for the next plan, or nil if that needs links which the graph lacks.
func layoutAfter(old *layout, p *plan.Plan, cluster *ident.Cluster) *layout {
	l := &layout{
		plan: p, kinds: make([]lanes, len(p.Kinds)), seeds: make([][]setIndex, len(p.Kinds)),
		laneBits: old.laneBits, named: map[string]lanes{}, taken: maps.Clone(old.taken), omitted: old.omitted,
	}
	for _, r := range p.Relations {
		l.sets = append(l.sets, set{relation: r})
	}
	for _, t := range p.Types {
		l.sets = append(l.sets, set{everyone: t, wildcard: ident.Of(cluster, t.Name, tuple.Wildcard), searched: true})
	}
	l.nest(l.reach())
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
			if have = *want; !l.take(&have.down, k.Relation.Type, down) || have.nests && !l.take(&have.up, k.Subject, up) {
				return nil
			}
		case !have.held || want.nests && !have.nests:
			return nil
		}
		*want, l.named[k.String()] = have, have
	}
	l.link()
	return l
}

func (l *layout) take(into *lane, t *plan.Type, d direction) bool {
	group := laneGroup{t.Name, d}
	*into = l.taken[group]
	l.taken[group]++
	return bits.Len32(uint32(*into)) <= l.laneBits
}

// reach holds the kinds that a check walks from an object that it has come to, and finds the sets that can be searched.
// It returns the bounds of the relations that are reached.
func (l *layout) reach() (bounds map[*plan.Relation][]*plan.Relation) {
	bounds = map[*plan.Relation][]*plan.Relation{}
	reached := map[*plan.Relation]bool{}
	users := map[setIndex][]setIndex{}
	var spoiled []setIndex
	for _, k := range l.plan.Kinds {
		reached[k.Userset] = true
	}
	for _, r := range l.plan.Relations {
		r.Expr.Walk(func(e *plan.Expr) {
			for _, s := range e.Steps {
				reached[s.Target] = true
			}
		})
	}
	for _, r := range l.plan.Relations {
		if reached[r] {
			bounds[r] = boundsOf(&plan.Expr{Op: schema.OpRef, Ref: r}, map[*plan.Relation]bool{})
		}
	}
	for _, some := range bounds {
		for _, bound := range some {
			reached[bound] = true
		}
	}
	for i, r := range l.plan.Relations {
		if !reached[r] || l.omitted[r.Type.Name] {
			spoiled = append(spoiled, setIndex(i))
			continue
		}
		if l.sets[i].searched = l.flatten(&l.sets[i]); !l.sets[i].searched {
			spoiled = append(spoiled, setIndex(i))
		}
		for _, s := range l.sets[i].steps {
			users[s.to] = append(users[s.to], setIndex(i))
		}
	}
	for i := 0; i < len(spoiled); i++ {
		for _, user := range users[spoiled[i]] {
			if l.sets[user].searched {
				l.sets[user].searched, spoiled = false, append(spoiled, user)
			}
		}
	}
	return bounds
}

// boundsOf returns relations of the same object that between them hold everyone whom an expression does, or nil.
// One with a wildcard would bound nothing.
func boundsOf(e *plan.Expr, within map[*plan.Relation]bool) (bounds []*plan.Relation) {
	switch r := e.Ref; {
	case r != nil && r.Expr == nil && !slices.ContainsFunc(r.Direct, func(k *plan.Kind) bool { return k.Wildcard }):
		return []*plan.Relation{r}
	case r != nil && r.Expr != nil && !within[r]:
		within[r] = true // Any second way to it goes without, which keeps this linear.
		return boundsOf(r.Expr, within)
	case e.Op == schema.OpExclude:
		return boundsOf(e.Args[0], within)
	case e.Op == schema.OpIntersect:
		for i := 0; i < len(e.Args) && bounds == nil; i++ {
			bounds = boundsOf(e.Args[i], within)
		}
	case e.Op == schema.OpUnion:
		for _, arg := range e.Args {
			more := boundsOf(arg, within)
			if bounds = append(bounds, more...); more == nil {
				return nil
			}
		}
	}
	return bounds
}

// flatten gathers the parts of a relation on its own object, and reports whether it is their union.
func (l *layout) flatten(s *set) (union bool) {
	walk := func(k *plan.Kind, to setIndex) {
		if l.kinds[k.Index].held = true; !slices.Contains(s.steps, step{k, to}) {
			s.steps = append(s.steps, step{k, to})
		}
	}
	union = true
	for parts, i := []*plan.Relation{s.relation}, 0; i < len(parts); i++ {
		for _, k := range parts[i].Direct {
			if k.Wildcard {
				walk(k, setIndex(len(l.plan.Relations))+setIndex(k.Subject.Index))
			} else {
				s.direct, union = append(s.direct, k), union && k.Held
			}
		}
		for _, k := range parts[i].Usersets {
			walk(k, setIndex(k.Userset.Index))
		}
		parts[i].Expr.Walk(func(e *plan.Expr) {
			union = union && slices.Contains([]schema.Op{schema.OpNil, schema.OpRef, schema.OpArrow, schema.OpUnion}, e.Op)
			if e.Ref != nil && !slices.Contains(parts, e.Ref) {
				parts = append(parts, e.Ref)
			}
			for _, way := range e.Steps {
				if l.kinds[way.Kind.Index].held = true; way.Target != nil {
					walk(way.Kind, setIndex(way.Target.Index))
				}
			}
		})
	}
	return union
}

// nest marks the searched sets that a userset names, which is what groups are, those that bound others, and all below them.
func (l *layout) nest(bounds map[*plan.Relation][]*plan.Relation) {
	var pending []setIndex
	for r, some := range bounds {
		if some != nil && !slices.ContainsFunc(some, func(bound *plan.Relation) bool { return !l.sets[bound.Index].searched }) {
			l.sets[r.Index].bounded = true
			for _, bound := range some {
				pending = append(pending, setIndex(bound.Index))
			}
		}
	}
	for _, k := range l.plan.Kinds {
		if k.Userset != nil {
			pending = append(pending, setIndex(k.Userset.Index))
		}
	}
	for i := 0; i < len(pending); i++ {
		if s := &l.sets[pending[i]]; s.searched && !s.nested {
			s.nested, s.bounded = true, true
			for _, way := range s.steps {
				l.kinds[way.kind.Index].nests, pending = true, append(pending, way.to)
			}
		}
	}
}

// link turns the steps of searched sets into moves along lanes.
func (l *layout) link() {
	move := func(from setIndex, d direction, along lane, to setIndex) {
		moves := &l.sets[from].moves[d]
		*moves = append(*moves, make([][]setIndex, max(0, int(along)+1-len(*moves)))...)
		(*moves)[along] = append((*moves)[along], to)
	}
	for i, s := range l.sets {
		if !s.searched {
			continue
		}
		for _, way := range s.steps {
			if move(setIndex(i), down, l.kinds[way.kind.Index].down, way.to); s.nested {
				move(way.to, up, l.kinds[way.kind.Index].up, setIndex(i))
			}
		}
		for _, k := range s.direct {
			if s.nested {
				l.seeds[k.Index] = append(l.seeds[k.Index], setIndex(i))
			}
		}
	}
}

// tables returns the kinds that the graph holds, by the type of their resource. Nesting comes first.
func (l *layout) tables() [][]*plan.Kind {
	var nesting, others [][]*plan.Kind
	for _, t := range l.plan.Types {
		kinds := slices.DeleteFunc(slices.Clone(l.plan.Kinds), func(k *plan.Kind) bool { return k.Relation.Type != t || !l.kinds[k.Index].held })
		if slices.ContainsFunc(kinds, func(k *plan.Kind) bool { return l.kinds[k.Index].nests }) {
			nesting = append(nesting, kinds)
		} else if len(kinds) > 0 {
			others = append(others, kinds)
		}
	}
	return append(nesting, others...)
}
