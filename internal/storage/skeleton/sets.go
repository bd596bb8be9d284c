package skeleton

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

type setIndex uint32

// set is a relation as a search sees it.
type set struct {
	// relation is nil for a wildcard, which holds everyone of its type.
	relation *plan.Relation
	everyone *plan.Type
	wildcard ident.ID
	// union is set if nothing but unions lies below it, so that its members are the subjects that are directly in
	// some set that it leads to. If it is climbable too, all the ways there can be followed up as well, and if it is
	// nested, searches do so.
	union, climbable, nested bool
	// searched is set if nothing but unions and exclusions does. One that excludes is a union on every object where
	// the subject has none of the bars, and no link has one of the barLanes. Those come from barKinds.
	searched, excludes bool
	bars, barKinds     []*plan.Kind
	barLanes           []lane
	// covered is set if its moves and direct kinds lead to all of its members. If it is loose, they lead to others too,
	// since they stand for one side of an intersection. Guides is set if it is covered, and leads to sets that are walked.
	covered, loose, guides bool
	// bounded is set if whoever is in it is in a nested set of the same object, as in `holder & role->read`.
	bounded bool
	// direct holds the kinds of the subject's list that count.
	direct []*plan.Kind
	// reads has bit Tag%64 for each kind of the subject's list that a search of it, or of its bounds, may read.
	reads uint64
	// moves has one entry for each direction.
	moves [2]moves
	steps []step
}

type step struct {
	kind *plan.Kind
	to   setIndex
}

// moves says, in the order of lanes, to which sets of the far end a set's links lead.
type moves []move

type move struct {
	lane lane
	to   []setIndex
}

// joined sorts moves, and makes one of those that share a lane.
func (m moves) joined() (joined moves) {
	slices.SortStableFunc(m, func(a, b move) int { return cmp.Compare(a.lane, b.lane) })
	for _, next := range m {
		if last := len(joined) - 1; last >= 0 && joined[last].lane == next.lane {
			joined[last].to = append(joined[last].to, next.to...)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// along returns the sets that a link of the given lane leads to.
func (m moves) along(l lane) []setIndex {
	for len(m) > 4 {
		if half := len(m) / 2; l < m[half].lane {
			m = m[:half]
		} else {
			m = m[half:]
		}
	}
	for i := range m {
		if m[i].lane == l {
			return m[i].to
		}
	}
	return nil
}

// reach holds the kinds that a check walks from an object that it has come to, and finds the sets that can be searched.
// It returns the bounds of the relations that are reached.
func (l *layout) reach() (bounds map[*plan.Relation][]*plan.Relation) {
	bounds = map[*plan.Relation][]*plan.Relation{}
	reached := map[*plan.Relation]bool{}
	for _, k := range l.plan.Kinds {
		reached[k.Userset] = true
	}
	for s := range l.plan.Leads() {
		reached[s.Target] = true
	}
	those := func(chosen func(*plan.Relation) bool) []*plan.Relation {
		return slices.DeleteFunc(slices.Clone(l.plan.Relations), func(r *plan.Relation) bool { return !chosen(r) })
	}
	f := newFlattener(l)
	f.each(those(func(r *plan.Relation) bool { return reached[r] }), func(r *plan.Relation) { bounds[r] = f.boundsOf(r) })
	for _, some := range bounds {
		for _, bound := range some {
			reached[bound] = true
		}
	}
	roots := those(func(r *plan.Relation) bool { return reached[r] && !l.omitted[r.Type.Name] })
	f.each(roots, func(r *plan.Relation) { l.sets[r.Index] = f.flatten(r) })
	l.hold(roots)
	for i := range l.kinds {
		l.kinds[i].held = l.kinds[i].held && l.kinds[i].whole.has(down)
	}
	l.spread(func(user, from *set) bool {
		spoils := (user.covered && !from.covered) || (user.searched && !from.searched) || (user.union && !from.union)
		user.covered, user.searched, user.union = user.covered && from.covered, user.searched && from.searched, user.union && from.union
		return spoils
	})
	for i := range l.sets {
		if s := &l.sets[i]; !s.searched {
			s.guides = s.covered && slices.ContainsFunc(s.steps, func(way step) bool { return !l.sets[way.to].searched })
			s.excludes, s.bars, s.barKinds = false, nil, nil
		}
	}
	return bounds
}

// isWhole reports whether the graph has, in one direction, all the links that a set has on its own object.
func (l *layout) isWhole(s *set, d direction) bool {
	lacks := func(k *plan.Kind) bool { return !l.kinds[k.Index].whole.has(d) }
	return !slices.ContainsFunc(s.steps, func(way step) bool { return lacks(way.kind) }) && !slices.ContainsFunc(s.barKinds, lacks)
}

// spread lets each set take something from those that it leads to, until none reports a change.
func (l *layout) spread(take func(user, from *set) (changed bool)) {
	users := map[setIndex][]setIndex{}
	var pending []setIndex
	for i := range l.sets {
		pending = append(pending, setIndex(i))
		for _, s := range l.sets[i].steps {
			users[s.to] = append(users[s.to], setIndex(i))
		}
	}
	for i := 0; i < len(pending); i++ {
		for _, user := range users[pending[i]] {
			if take(&l.sets[user], &l.sets[pending[i]]) {
				pending = append(pending, user)
			}
		}
	}
}

func tagBit(tag plan.Tag) uint64 { return 1 << (tag % 64) }

func (l *layout) gatherReads(bounds map[*plan.Relation][]*plan.Relation) {
	for i := range l.sets {
		s := &l.sets[i]
		for _, k := range slices.Concat(s.direct, s.bars) {
			s.reads |= tagBit(k.Tag)
		}
	}
	take := func(user, from *set) bool {
		before := user.reads
		user.reads |= from.reads
		return user.reads != before
	}
	l.spread(take)
	for r, some := range bounds {
		for _, bound := range some {
			take(&l.sets[r.Index], &l.sets[bound.Index])
		}
	}
	l.spread(take)
}

// hold holds the kinds that some relations walk from their own objects.
func (l *layout) hold(pending []*plan.Relation) {
	done, followed := make([]bool, len(l.plan.Relations)), map[*plan.Step]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		r := pending[0]
		if done[r.Index] {
			continue
		}
		done[r.Index] = true
		for _, k := range slices.Concat(r.Direct, r.Usersets) {
			l.kinds[k.Index].held = k.Wildcard || k.Userset != nil || l.kinds[k.Index].held
		}
		r.Expr.Walk(func(e *plan.Expr) {
			if e.Ref != nil {
				pending = append(pending, e.Ref)
			} else if len(e.Steps) > 0 && !followed[&e.Steps[0]] {
				followed[&e.Steps[0]] = true
				for _, way := range e.Steps {
					l.kinds[way.Kind.Index].held = true
				}
			}
		})
	}
}

// nest marks the unions that a userset names, which is what groups are, those that bound others, and all below them.
func (l *layout) nest(bounds map[*plan.Relation][]*plan.Relation) {
	for i := range l.sets {
		l.sets[i].climbable = l.sets[i].union && l.isWhole(&l.sets[i], up)
	}
	l.spread(func(user, from *set) bool {
		spoils := user.climbable && !from.climbable
		user.climbable = user.climbable && from.climbable
		return spoils
	})
	var pending []setIndex
	for r, some := range bounds {
		if some != nil && !slices.ContainsFunc(some, func(bound *plan.Relation) bool { return !l.sets[bound.Index].climbable }) {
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
		if s := &l.sets[pending[i]]; s.climbable && !s.nested {
			s.nested, s.bounded = true, true
			for _, way := range s.steps {
				l.kinds[way.kind.Index].nests, pending = true, append(pending, way.to)
			}
		}
	}
}
