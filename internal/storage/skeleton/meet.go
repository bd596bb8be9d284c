package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

// meeting is the subject's side of a search from both ends.
type meeting struct {
	// seeds holds the groups that the subject is directly in, once seeded is set.
	seeds  []membership
	seeded bool
	// unnumbered holds the rest of them, which have no links.
	unnumbered []ident.ID
	// climbed holds the groups that the subject is in, as far as they may lie below those that are deferred.
	climbed []state
	// floor may hold whatever any of those may: it has their least level, and the origins that they share.
	// anyOrigin has the origins of all, and is zero if the labels rule out nothing.
	floor, anyOrigin label
	// doubtful is set once the climb has met a condition, past which it cannot tell what the subject is in.
	doubtful bool
	parents  []membership
	ids      []ident.ID
}

// membership is a group that the subject is in, perhaps on a condition.
type membership struct {
	state
	conditional bool
}

// meet decides the deferred groups. It climbs from the subject's groups in breadth, and descends from those in depth,
// with more effort each round, until the two meet or one side is exhausted. Labels keep each side to the groups that
// can lie between them.
func (r *Reader) meet(labelled bool) {
	if r.Counts.Meetings++; !labelled {
		r.Counts.Unlabelled++
	}
	r.seed()
	r.climbed, r.doubtful, r.anyOrigin = r.climbed[:0], false, 0
	if labelled {
		r.floor, r.anyOrigin = r.floorOf(r.deferred)
	}
	r.ascend(r.seeds)
	for next, effort := 0, firstEffort; r.goesOn(); effort *= effortGrowth {
		if next = r.climb(next, effort); r.doubtful {
			r.descendAll()
			return
		}
		if next == len(r.climbed) {
			return
		}
		// A way down to the subject must pass through a group that the climb has yet to leave.
		ceiling := ^label(0)
		if labelled {
			ceiling = 0
			for _, s := range r.climbed[next:] {
				ceiling = ceiling.join(r.graph.label(s.vertex))
			}
		}
		if r.plunge(ceiling, effort); len(r.deferred) == 0 {
			return
		}
	}
}

// descendAll decides the deferred groups when the climb cannot. It races a climb that takes every condition to hold:
// once that is complete, the descent keeps to the sets that it has reached.
func (r *Reader) descendAll() {
	for effort := effortGrowth * r.firstEffort(); len(r.deferred) > 0 && r.goesOn(); effort *= effortGrowth {
		r.climbAll(effort)
		r.queue, r.deferred = append(r.queue[:0], r.deferred...), r.deferred[:0]
		r.descend(effort)
	}
}

func (r *Reader) floorOf(states []state) (floor, anyOrigin label) {
	level, shared := topLevel, origins
	for _, s := range states {
		l := r.graph.label(s.vertex)
		if l == 0 {
			return 0, 0
		}
		level, shared, anyOrigin = min(level, l&^origins), shared&l, anyOrigin|l&origins
	}
	return level | shared, anyOrigin
}

// seed numbers the subject's own groups, once.
func (r *Reader) seed() {
	if r.seeded {
		return
	}
	r.seeds, r.unnumbered, r.seeded = r.seeds[:0], r.unnumbered[:0], true
	everyone := setIndex(len(r.layout.plan.Relations)) + setIndex(r.subjectType.Index)
	if s := &r.layout.sets[everyone]; s.nested {
		if v := r.graph.find(s.wildcard); v != 0 {
			r.seeds = append(r.seeds, membership{state: state{v, everyone}})
		}
	}
	for held := r.held; len(held) > 0; {
		var run list.Run
		run, held = held.Next()
		kind := r.layout.plan.Tagged(run.Tag())
		if kind == nil || kind.Subject != r.subjectType || r.layout.seeds[kind.Index] == nil || !r.spend(run.Len()) {
			continue
		}
		r.ids = r.ids[:0]
		for i := range run.Len() {
			r.ids = append(r.ids, run.ID(i))
		}
		i := 0
		for ids := range slices.Chunk(r.ids, overlap) {
			r.sink += r.graph.warm(ids)
			for _, id := range ids {
				expired, conditional := run.Terms(i, r.time)
				if v := r.graph.find(id); v == 0 {
					r.unnumbered = append(r.unnumbered, id)
				} else if !expired {
					for _, set := range r.layout.seeds[kind.Index] {
						r.seeds = append(r.seeds, membership{state{v, set}, conditional})
					}
				}
				i++
			}
		}
	}
}

// ascend notes groups that the subject is in.
func (r *Reader) ascend(groups []membership) {
	if r.anyOrigin != 0 {
		for _, m := range groups {
			r.sink += uint64(r.graph.label(m.vertex))
		}
	}
	for _, m := range groups {
		if r.anyOrigin != 0 {
			if l := r.graph.label(m.vertex); !r.floor.mayHold(l) || l&r.anyOrigin == 0 {
				continue
			}
		}
		if r.doubtful = r.doubtful || m.conditional; m.conditional {
			continue
		}
		switch r.marks.mark(m.state, up) {
		case unmarked:
			r.climbed = append(r.climbed, m.state)
		case markedOpposite:
			r.found = true
		case markedAlready:
		}
	}
}

// climb goes up from the climbed groups, from next on, for about so many links. It returns the first that it has not left.
func (r *Reader) climb(next, effort int) int {
	for effort >= 0 && next < len(r.climbed) && r.goesOn() && !r.doubtful {
		some := r.climbed[next:min(next+overlap, len(r.climbed), next+1+effort/2)]
		r.load(&r.loaded, some, up)
		r.parents = r.parents[:0]
		for i, s := range some {
			words, at := r.loaded[i].words, r.loaded[i].at
			if effort -= at.weight(words); effort < 0 || !r.spend(at.weight(words)) {
				break
			}
			r.parents = r.appendParents(r.parents, s.set, r.searched.read(words, at, r.revision))
			r.searched.reset()
			next++
		}
		r.ascend(r.parents)
	}
	return next
}

// appendParents appends the groups directly above one, given its upward links.
func (r *Reader) appendParents(parents []membership, of setIndex, links Links) []membership {
	moves := r.layout.sets[of].moves[up]
	add := func(e Edge, conditional bool) {
		for _, to := range moves.along(r.graph.lane(e)) {
			parents = append(parents, membership{state{r.graph.target(e), to}, conditional})
		}
	}
	for _, e := range links.Plain {
		add(e, false)
	}
	for _, link := range links.Guarded {
		if !link.ExpiredAt(r.time) {
			add(link.Edge, link.Caveat != "")
		}
	}
	return parents
}

// plunge goes down from the deferred groups in depth, for about so many links, but through none that is past the ceiling.
func (r *Reader) plunge(ceiling label, effort int) {
	for len(r.deferred) > 0 && r.goesOn() {
		last := len(r.deferred) - 1
		s := r.deferred[last]
		if !r.graph.label(s.vertex).mayHold(ceiling) {
			r.deferred = r.deferred[:last]
			continue
		}
		words, at := r.graph.entry(s.vertex, down)
		if effort -= at.weight(words); effort < 0 || !r.spend(at.weight(words)) {
			return
		}
		r.deferred = r.expand(r.deferred[:last], &r.layout.sets[s.set], r.searched.read(words, at, r.revision))
		r.searched.reset()
	}
}
