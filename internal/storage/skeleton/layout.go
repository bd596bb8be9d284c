package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Lanes is how a graph holds one kind.
type Lanes struct {
	Along [directions]Lane
	// kept has the directions in which the log's changes are made, and whole those that have all their links.
	kept, Whole DirectionSet
	// Held is set if checks follow its links down, and nests if they also do so up.
	Held, nests bool
}

// Layout ties a plan to a graph, as far as that has been read. It is immutable.
type Layout struct {
	Plan    *plan.Plan
	cluster *ident.Cluster
	// omitted holds the types whose links do not fit.
	omitted map[string]bool
	// Kinds is indexed like the plan's.
	Kinds []Lanes
	// Sets has one for each of the plan's relations, and then one for the wildcard of each of its types.
	Sets []Set
	// GroupSeeds has the nested sets, and ScopedSeeds all those that have a Scope.
	GroupSeeds, ScopedSeeds Seeds
	// Subjects is indexed like the plan's types. It is true of the graph during its subjectEpoch.
	Subjects     []SubjectLanes
	subjectEpoch uint64
	// LacksMembers is set for each relation that leads to a kind whose member links are not whole.
	LacksMembers []bool
}

// Seeds says which of some sets a subject is directly in.
type Seeds struct {
	// ByKind holds the sets that each kind of relationship puts its subject in, and ByType those of each type's wildcard.
	ByKind, ByType [][]SetIndex
	// Selves holds, for each type, the sets of an object that the object itself is in.
	Selves [][]SetIndex
}

func newSeeds(p *plan.Plan) Seeds {
	return Seeds{make([][]SetIndex, len(p.Kinds)), make([][]SetIndex, len(p.Types)), make([][]SetIndex, len(p.Types))}
}

func (s Seeds) add(index SetIndex, set *Set) {
	for _, k := range set.Direct {
		s.ByKind[k.Index] = append(s.ByKind[k.Index], index)
	}
	if set.hasSelf {
		s.Selves[set.Relation.Type.Index] = append(s.Selves[set.Relation.Type.Index], index)
	}
	if set.Everyone != nil {
		s.ByType[set.Everyone.Index] = []SetIndex{index}
	}
}

// SubjectLanes says what the member links of a type's objects are.
type SubjectLanes struct {
	// lacking is set unless they stand for all that their lists hold.
	lacking bool
	// needsLists is set if that is for longer than an import takes to read.
	needsLists bool
	// Kinds is indexed by lane, and has nil for one that is out of use.
	Kinds []*plan.Kind
}

// wantedLayout returns the layout of a graph that lacks nothing, but without its lanes.
func wantedLayout(p *plan.Plan, cluster *ident.Cluster, omitted map[string]bool) *Layout {
	l := &Layout{Plan: p, cluster: cluster, omitted: omitted, Kinds: make([]Lanes, len(p.Kinds))}
	for i := range l.Kinds {
		l.Kinds[i].Whole = allDirections
	}
	l.analyse()
	return l
}

func (l *Layout) wants(k *plan.Kind, d Direction) bool {
	return [...]bool{Down: l.Kinds[k.Index].Held, Up: l.Kinds[k.Index].nests, Member: k.Held}[d]
}

// over returns the layout of a graph that has the given tracks. It does without whatever needs one that is not whole.
func (l *Layout) over(all *tracks, subjectEpoch uint64) *Layout {
	next := &Layout{
		Plan: l.Plan, cluster: l.cluster, omitted: l.omitted, subjectEpoch: subjectEpoch,
		Kinds: make([]Lanes, len(l.Kinds)), Subjects: make([]SubjectLanes, len(l.Plan.Types)),
		GroupSeeds: newSeeds(l.Plan), ScopedSeeds: newSeeds(l.Plan),
	}
	for _, k := range l.Plan.Kinds {
		lanes := &next.Kinds[k.Index]
		for d := range directions {
			if t := all.of(k, d); t != nil && !t.lost {
				lanes.Along[d], lanes.kept = t.lane, lanes.kept.with(d)
				if t.isWhole() {
					lanes.Whole = lanes.Whole.with(d)
				}
			}
		}
		if s := &next.Subjects[k.Subject.Index]; k.Held && lanes.Whole.Has(Member) {
			s.Kinds = Extended(s.Kinds, lanes.Along[Member])
			s.Kinds[lanes.Along[Member]] = k
		} else if k.Held {
			s.lacking, s.needsLists = true, s.needsLists || !all.of(k, Member).lacksOnlyImports()
		}
	}
	next.analyse()
	next.findScopes()
	next.link()
	next.findLackingMembers()
	return next
}

// findLackingMembers numbers the distinct arrows after the relations. Many permissions may share one arrow to many types,
// and going through its steps for each would take the product of the two.
func (l *Layout) findLackingMembers() {
	users, arrows := make([][]uint32, len(l.Plan.Relations)), map[*plan.Step]uint32{}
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
	for _, r := range l.Plan.Relations {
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
		if slices.ContainsFunc(r.Direct, func(k *plan.Kind) bool { return k.Held && !l.Kinds[k.Index].Whole.Has(Member) }) {
			lacking = append(lacking, r.Index)
		}
	}
	lacks := make([]bool, len(users))
	for ; len(lacking) > 0; lacking = lacking[1:] {
		if n := lacking[0]; !lacks[n] {
			lacks[n], lacking = true, append(lacking, users[n]...)
		}
	}
	l.LacksMembers = lacks[:len(l.Plan.Relations)]
}

// Extended returns a table that has a place for the lane.
func Extended[T any](table []T, l Lane) []T {
	return append(table, make([]T, max(0, int(l)+1-len(table)))...)
}

func (l *Layout) analyse() {
	l.Sets = make([]Set, 0, len(l.Plan.Relations)+len(l.Plan.Types))
	for _, r := range l.Plan.Relations {
		l.Sets = append(l.Sets, Set{Relation: r})
	}
	for _, t := range l.Plan.Types {
		l.Sets = append(l.Sets, Set{Everyone: t, Wildcard: ident.Of(l.cluster, t.Name, tuple.Wildcard), covered: true, Searched: true, union: true})
	}
	bounds := l.reach()
	l.nest(bounds)
	l.gatherReads(bounds)
}

// link turns the steps of covered sets into moves along lanes.
func (l *Layout) link() {
	add := func(from SetIndex, d Direction, along Lane, to SetIndex) {
		l.Sets[from].Moves[d] = append(l.Sets[from].Moves[d], Move{along, []SetIndex{to}})
	}
	for i, s := range l.Sets {
		if !s.covered {
			continue
		}
		for _, way := range s.steps {
			add(SetIndex(i), Down, l.Kinds[way.kind.Index].Along[Down], way.to)
			if s.Nested {
				add(way.to, Up, l.Kinds[way.kind.Index].Along[Up], SetIndex(i))
			} else if s.Scope != 0 {
				add(way.to, Member, l.Kinds[way.kind.Index].Along[Member], SetIndex(i))
			}
		}
		for _, k := range s.barKinds {
			l.Sets[i].BarLanes = append(l.Sets[i].BarLanes, l.Kinds[k.Index].Along[Down])
		}
		if s.Nested {
			l.GroupSeeds.add(SetIndex(i), &s)
		}
		if s.Scope != 0 {
			l.ScopedSeeds.add(SetIndex(i), &s)
		}
	}
	for i := range l.Sets {
		for d, loose := range l.Sets[i].Moves {
			l.Sets[i].Moves[d] = loose.joined()
		}
	}
}
