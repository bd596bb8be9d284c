package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
)

type setIndex uint32

// set is a relation as a search sees it.
type set struct {
	// relation is nil for a wildcard, which holds everyone of its type.
	relation *plan.Relation
	everyone *plan.Type
	wildcard ident.ID
	// union is set if nothing but unions lies below it, so that its members are the subjects that are directly in
	// some set that it leads to. If it is nested too, all the ways there can be followed up as well.
	union, nested bool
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
	// moves holds, for each direction and lane, the sets of the far end that a link leads to.
	moves [2][][]setIndex
	steps []step
}

type step struct {
	kind *plan.Kind
	to   setIndex
}

// reach holds the kinds that a check walks from an object that it has come to, and finds the sets that can be searched.
// It returns the bounds of the relations that are reached.
func (l *layout) reach() (bounds map[*plan.Relation][]*plan.Relation) {
	bounds = map[*plan.Relation][]*plan.Relation{}
	reached := map[*plan.Relation]bool{}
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
		if s := &l.sets[i]; reached[r] && !l.omitted[r.Type.Name] {
			l.hold(r)
			s.covered = l.flatten(s, &plan.Expr{Op: schema.OpRef, Ref: r}, map[*plan.Relation]bool{})
			s.searched = s.covered && !s.loose
			s.union = s.searched && !s.excludes
		}
	}
	l.spread(func(user, from *set) bool {
		spoils := user.covered && !from.covered || user.searched && !from.searched || user.union && !from.union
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

// eachPart visits an expression and all of its parts, and those of the relations that it names on the same object.
func eachPart(e *plan.Expr, visit func(*plan.Expr)) {
	seen := map[*plan.Relation]bool{}
	for pending := []*plan.Expr{e}; len(pending) > 0; pending = pending[1:] {
		pending[0].Walk(func(e *plan.Expr) {
			if visit(e); e.Ref != nil && !seen[e.Ref] {
				seen[e.Ref], pending = true, append(pending, e.Ref.Expr)
			}
		})
	}
}

// hold holds the kinds that a relation walks from its own object.
func (l *layout) hold(r *plan.Relation) {
	eachPart(&plan.Expr{Op: schema.OpRef, Ref: r}, func(e *plan.Expr) {
		for _, way := range e.Steps {
			l.kinds[way.Kind.Index].held = true
		}
		if e.Ref != nil {
			for _, k := range slices.Concat(e.Ref.Direct, e.Ref.Usersets) {
				l.kinds[k.Index].held = k.Wildcard || k.Userset != nil || l.kinds[k.Index].held
			}
		}
	})
}

// flatten gathers the parts of a set on its own object, and reports whether they cover it.
func (l *layout) flatten(s *set, e *plan.Expr, seen map[*plan.Relation]bool) bool {
	walk := func(k *plan.Kind, to setIndex) {
		if !slices.Contains(s.steps, step{k, to}) {
			s.steps = append(s.steps, step{k, to})
		}
	}
	switch e.Op {
	case schema.OpRef:
		if seen[e.Ref] {
			return true
		}
		seen[e.Ref] = true
		for _, k := range e.Ref.Direct {
			if k.Wildcard {
				walk(k, setIndex(len(l.plan.Relations))+setIndex(k.Subject.Index))
			} else if s.direct = append(s.direct, k); !k.Held {
				return false
			}
		}
		for _, k := range e.Ref.Usersets {
			walk(k, setIndex(k.Userset.Index))
		}
		return e.Ref.Expr == nil || l.flatten(s, e.Ref.Expr, seen)
	case schema.OpArrow, schema.OpArrowAll:
		s.loose = s.loose || e.Op == schema.OpArrowAll
		for _, way := range e.Steps {
			if way.Target != nil {
				walk(way.Kind, setIndex(way.Target.Index))
			}
		}
	case schema.OpUnion:
		return !slices.ContainsFunc(e.Args, func(arg *plan.Expr) bool { return !l.flatten(s, arg, seen) })
	case schema.OpExclude:
		s.loose = !s.bar(e.Args[1]) || s.loose
		return l.flatten(s, e.Args[0], seen)
	case schema.OpIntersect:
		s.loose = true
		return l.flatten(s, e.Args[0], seen)
	case schema.OpSelf:
		return false
	case schema.OpNil:
	}
	return true
}

// bar notes the kinds without which an excluded expression is empty. It reports false if a search cannot tell that, or
// seldom would, because the expression has an arrow.
func (s *set) bar(excluded *plan.Expr) (ok bool) {
	s.excludes, ok = true, true
	eachPart(excluded, func(e *plan.Expr) {
		if ok = ok && e.Steps == nil && e.Op != schema.OpSelf; e.Ref == nil {
			return
		}
		for _, k := range slices.Concat(e.Ref.Direct, e.Ref.Usersets) {
			if k.Wildcard || k.Userset != nil {
				s.barKinds = append(s.barKinds, k)
			} else {
				s.bars, ok = append(s.bars, k), ok && k.Held
			}
		}
	})
	return ok
}

// nest marks the unions that a userset names, which is what groups are, those that bound others, and all below them.
func (l *layout) nest(bounds map[*plan.Relation][]*plan.Relation) {
	var pending []setIndex
	for r, some := range bounds {
		if some != nil && !slices.ContainsFunc(some, func(bound *plan.Relation) bool { return !l.sets[bound.Index].union }) {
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
		if s := &l.sets[pending[i]]; s.union && !s.nested {
			s.nested, s.bounded = true, true
			for _, way := range s.steps {
				l.kinds[way.kind.Index].nests, pending = true, append(pending, way.to)
			}
		}
	}
}
