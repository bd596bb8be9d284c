package skeleton

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// SetIndex is the index of a set in its layout.
type SetIndex uint32

// Userset is one set of one object.
type Userset struct {
	Vertex Vertex
	Set    SetIndex
}

// Set is a relation as a search sees it.
type Set struct {
	// Relation is nil for a wildcard, which holds everyone of its type.
	Relation *plan.Relation
	Everyone *plan.Type
	Wildcard ident.ID
	// union is set if nothing but unions lies below it, so that its members are the subjects that are directly in
	// some set that it leads to. If it is climbable too, all the ways there can be followed up as well, and if it is
	// nested, searches do so.
	union, climbable, Nested bool
	// Searched is set if nothing but unions and exclusions does. One that excludes is a union on every object where
	// the subject has none of the bars, and no link has one of the barLanes. Those come from barKinds.
	Searched, Excludes bool
	Bars, barKinds     []*plan.Kind
	BarLanes           []Lane
	// covered is set if its moves, direct kinds and self lead to all of its members. If it is loose, they lead to others too,
	// since they stand for one side of an intersection. Guides is set if it is covered, and leads to sets that are walked.
	covered, loose, Guides bool
	// hasSelf is set if it holds its own object. A search does not look for that, so a set that leadsToSelf guides none.
	hasSelf, leadsToSelf bool
	// Bounded is set if whoever is in it is in a nested set of the same object, as in `holder & role->read`.
	Bounded bool
	// Scope is zero unless a climb from the subject can find all the objects where it may hold the subject.
	Scope Scope
	// Direct holds the kinds of the subject's list that count.
	Direct []*plan.Kind
	// Reads has bit Tag%64 for each kind of the subject's list that a search of it, or of its bounds, may read.
	Reads uint64
	// Moves lead up to nested sets, and along member links to the other sets that have a Scope.
	Moves [directions]Moves
	steps []step
}

type step struct {
	kind *plan.Kind
	to   SetIndex
}

// Moves says, in the order of lanes, to which sets of the far end a set's links lead.
type Moves []Move

// Move names the sets that the links of one lane lead to.
type Move struct {
	Lane Lane
	To   []SetIndex
}

// joined sorts moves, and makes one of those that share a lane.
func (m Moves) joined() (joined Moves) {
	slices.SortStableFunc(m, func(a, b Move) int { return cmp.Compare(a.Lane, b.Lane) })
	for _, next := range m {
		if last := len(joined) - 1; last >= 0 && joined[last].Lane == next.Lane {
			joined[last].To = append(joined[last].To, next.To...)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// Along returns the sets that a link of the given lane leads to.
func (m Moves) Along(l Lane) []SetIndex {
	for len(m) > 4 {
		if half := len(m) / 2; l < m[half].Lane {
			m = m[:half]
		} else {
			m = m[half:]
		}
	}
	for i := range m {
		if m[i].Lane == l {
			return m[i].To
		}
	}
	return nil
}

// reach holds the kinds that a check walks from an object that it has come to, and finds the sets that can be searched.
// It returns the bounds of the relations that are reached.
func (l *Layout) reach() (bounds map[*plan.Relation][]*plan.Relation) {
	bounds = map[*plan.Relation][]*plan.Relation{}
	reached := map[*plan.Relation]bool{}
	for _, k := range l.Plan.Kinds {
		reached[k.Userset] = true
	}
	for s := range l.Plan.Leads() {
		reached[s.Target] = true
	}
	those := func(chosen func(*plan.Relation) bool) []*plan.Relation {
		return slices.DeleteFunc(slices.Clone(l.Plan.Relations), func(r *plan.Relation) bool { return !chosen(r) })
	}
	var b bounder
	plan.ShareParts(those(func(r *plan.Relation) bool { return reached[r] }), setParts, func(r *plan.Relation, parts int) bool {
		bounds[r] = b.boundsOf(r, parts)
		return b.left >= 0
	})
	for _, some := range bounds {
		for _, bound := range some {
			reached[bound] = true
		}
	}
	roots := those(func(r *plan.Relation) bool { return reached[r] && !l.omitted[r.Type.Name] })
	var f plan.Flattener
	plan.ShareParts(roots, setParts, func(r *plan.Relation, parts int) bool {
		l.Sets[r.Index] = l.flatten(&f, r, parts)
		return f.Left() >= 0
	})
	l.hold(roots)
	for i := range l.Kinds {
		l.Kinds[i].Held = l.Kinds[i].Held && l.Kinds[i].Whole.Has(Down)
	}
	l.spread(func(user, from *Set) bool {
		spoils := (user.covered && !from.covered) || (user.Searched && !from.Searched) || (user.union && !from.union)
		spoils, user.leadsToSelf = spoils || (from.leadsToSelf && !user.leadsToSelf), user.leadsToSelf || from.leadsToSelf
		user.covered, user.Searched, user.union = user.covered && from.covered, user.Searched && from.Searched, user.union && from.union
		return spoils
	})
	for i := range l.Sets {
		if s := &l.Sets[i]; !s.Searched {
			s.Guides = s.covered && !s.leadsToSelf && slices.ContainsFunc(s.steps, func(way step) bool { return !l.Sets[way.to].Searched })
			s.Excludes, s.Bars, s.barKinds = false, nil, nil
		}
	}
	return bounds
}

// isWhole reports whether the graph has, in one direction, all the links that a set has on its own object.
func (l *Layout) isWhole(s *Set, d Direction) bool {
	lacks := func(k *plan.Kind) bool { return !l.Kinds[k.Index].Whole.Has(d) }
	return !slices.ContainsFunc(s.steps, func(way step) bool { return lacks(way.kind) }) && !slices.ContainsFunc(s.barKinds, lacks)
}

// spread lets each set take something from those that it leads to, until none reports a change.
func (l *Layout) spread(take func(user, from *Set) (changed bool)) {
	users := map[SetIndex][]SetIndex{}
	var pending []SetIndex
	for i := range l.Sets {
		pending = append(pending, SetIndex(i))
		for _, s := range l.Sets[i].steps {
			users[s.to] = append(users[s.to], SetIndex(i))
		}
	}
	for i := 0; i < len(pending); i++ {
		for _, user := range users[pending[i]] {
			if take(&l.Sets[user], &l.Sets[pending[i]]) {
				pending = append(pending, user)
			}
		}
	}
}

func tagBit(tag plan.Tag) uint64 { return 1 << (tag % 64) }

func (l *Layout) gatherReads(bounds map[*plan.Relation][]*plan.Relation) {
	for i := range l.Sets {
		s := &l.Sets[i]
		for _, k := range slices.Concat(s.Direct, s.Bars) {
			s.Reads |= tagBit(k.Tag)
		}
	}
	take := func(user, from *Set) bool {
		before := user.Reads
		user.Reads |= from.Reads
		return user.Reads != before
	}
	l.spread(take)
	for r, some := range bounds {
		for _, bound := range some {
			take(&l.Sets[r.Index], &l.Sets[bound.Index])
		}
	}
	l.spread(take)
}

// hold holds the kinds that some relations walk from their own objects.
func (l *Layout) hold(pending []*plan.Relation) {
	done, followed := make([]bool, len(l.Plan.Relations)), map[*plan.Step]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		r := pending[0]
		if done[r.Index] {
			continue
		}
		done[r.Index] = true
		for _, k := range slices.Concat(r.Direct, r.Usersets) {
			l.Kinds[k.Index].Held = k.Wildcard || k.Userset != nil || l.Kinds[k.Index].Held
		}
		r.Expr.Walk(func(e *plan.Expr) {
			if e.Ref != nil {
				pending = append(pending, e.Ref)
			} else if len(e.Steps) > 0 && !followed[&e.Steps[0]] {
				followed[&e.Steps[0]] = true
				for _, way := range e.Steps {
					l.Kinds[way.Kind.Index].Held = true
				}
			}
		})
	}
}

// nest marks the unions that a userset names, which is what groups are, those that bound others, and all below them.
func (l *Layout) nest(bounds map[*plan.Relation][]*plan.Relation) {
	for i := range l.Sets {
		l.Sets[i].climbable = l.Sets[i].union && l.isWhole(&l.Sets[i], Up)
	}
	l.spread(func(user, from *Set) bool {
		spoils := user.climbable && !from.climbable
		user.climbable = user.climbable && from.climbable
		return spoils
	})
	var pending []SetIndex
	for r, some := range bounds {
		if some != nil && !slices.ContainsFunc(some, func(bound *plan.Relation) bool { return !l.Sets[bound.Index].climbable }) {
			l.Sets[r.Index].Bounded = true
			for _, bound := range some {
				pending = append(pending, SetIndex(bound.Index))
			}
		}
	}
	for _, k := range l.Plan.Kinds {
		if k.Userset != nil {
			pending = append(pending, SetIndex(k.Userset.Index))
		}
	}
	for i := 0; i < len(pending); i++ {
		if s := &l.Sets[pending[i]]; s.climbable && !s.Nested {
			s.Nested, s.Bounded = true, true
			for _, way := range s.steps {
				l.Kinds[way.kind.Index].nests, pending = true, append(pending, way.to)
			}
		}
	}
}
