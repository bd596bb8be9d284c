package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// Search reports whether the subject is in one of the sets whatever the conditions. If not, it is in them only
// by the ways that are returned, which last until the next search. The result means nothing if the budget refused.
func (r *Reader) Search() (bool, []Way) {
	r.Counts.Searches++
	foundAtOnce := r.found
	for i := 0; i < len(r.namedIDs) && !r.found && r.spend(1); i++ {
		if i%overlap == 0 && len(r.namedIDs) > 1 {
			r.graph.warm(r.namedIDs[i:min(i+overlap, len(r.namedIDs))])
		}
		if v := r.graph.find(r.namedIDs[i]); v != 0 {
			r.roots = append(r.roots, state{v, r.named[i]})
		}
	}
	// Labels that changed under a search may have hidden a way, so it is made again: in the end without them.
	const triesWithLabels = 2
	for try, direct := 0, len(r.ways); r.goesOn(); try++ {
		r.queue, r.deferred, r.ways = r.queue[:0], r.deferred[:0], r.ways[:direct]
		for _, root := range r.roots {
			r.queue = r.reach(r.queue, root)
		}
		r.descend(r.firstEffort())
		if len(r.deferred) == 0 || !r.goesOn() {
			break
		}
		settled := r.meet(try < triesWithLabels)
		r.marks.reset()
		if settled {
			break
		}
	}
	if !r.found && len(r.ways) > 0 {
		r.pruneWays()
	}
	if r.found && len(r.roots) == 1 && len(r.named) == 0 && !foundAtOnce {
		if s := &r.layout.sets[r.roots[0].set]; s.searched && !s.nested {
			r.proven = r.roots[0]
		}
	}
	// The sets that a fruitless search has marked need not be searched again.
	if r.found || len(r.ways) > 0 {
		r.marks.reset()
	}
	return r.found, r.ways
}

// meet decides the deferred groups from both ends. It reports false if labels have changed meanwhile.
func (r *Reader) meet(mayUseLabels bool) bool {
	m := &r.meeting
	r.seed()
	m.begin(&r.View, r.deferred, r.seeds, mayUseLabels)
	defer m.release()
	r.Counts.Meetings++
	if !m.labelled {
		r.Counts.Unlabelled++
	}
	burst := make(prefetch.Burst, 0, 4*overlap)
	for m.outcome == searching && !r.refused {
		burst = m.appendNext(burst, r.graph).Start()
		m.choose(&r.View)
		if m.outcome == searching && r.spend(m.work) {
			burst = m.appendChosen(burst).Start()
			m.follow(&r.View)
		}
	}
	m.payForLabels(r.graph)
	r.found = m.outcome == met
	if m.outcome == doubtful {
		r.descendAll()
	}
	return m.outcome != mislabelled
}

// descendAll decides the deferred groups when a meeting cannot. It races a climb that takes every condition to hold:
// once that is complete, the descent keeps to the sets that it has reached.
func (r *Reader) descendAll() {
	for effort := effortGrowth * r.firstEffort(); len(r.deferred) > 0 && r.goesOn(); effort *= effortGrowth {
		r.climbAll(effort)
		r.queue, r.deferred = append(r.queue[:0], r.deferred...), r.deferred[:0]
		r.descend(effort)
	}
}

// seed numbers the subject's own groups, once.
func (r *Reader) seed() {
	if !r.seeded {
		r.spend(r.groupCount)
		r.unnumbered, r.seeded = r.unnumbered[:0], true
		r.seeds = r.appendSeeds(r.seeds[:0], r.subjectType, &r.subject, func(id ident.ID) { r.unnumbered = append(r.unnumbered, id) })
	}
}

// AppendTrail appends the objects by which the last search came to the subject, from the last to the first.
// It may leave out any.
func (r *Reader) AppendTrail(trail []Vertex) []Vertex {
	r.Counts.Guides++
	if len(r.led) == 0 {
		return trail
	}
	trail = append(trail, r.led[len(r.led)-1].vertex)
	for _, s := range slices.Backward(r.led[:len(r.led)-1]) {
		words, at := r.graph.entry(s.vertex, down)
		links := r.searched.read(words, at, r.revision)
		for _, m := range r.layout.sets[s.set].moves[down] {
			if links.Plain.has(r.graph.edge(m.lane, trail[len(trail)-1])) {
				trail = append(trail, s.vertex)
				break
			}
		}
		r.searched.reset()
	}
	return trail
}

// pruneWays drops the ways to groups that the subject cannot be in, if climbing costs less than searching each would.
func (r *Reader) pruneWays() {
	groups := 0
	for i := range r.ways {
		if to := r.ways[i].Relation; to != nil && r.layout.sets[to.Index].nested {
			groups++
		}
	}
	const fewWays = 4 // Finding the subject's own groups costs as much as taking so many.
	if groups > fewWays && r.climbAll(groups*firstEffort) {
		r.ways = slices.DeleteFunc(r.ways, func(w Way) bool {
			return w.Relation != nil && r.rulesOut(state{w.Vertex, setIndex(w.Relation.Index)})
		})
	}
	r.Counts.Ways += len(r.ways)
}

func (r *Reader) firstEffort() int { return firstEffort + effortGrowth*r.groupCount }

func (r *Reader) goesOn() bool { return !r.found && !r.refused }

// spend reports whether the search may follow so many more links.
func (r *Reader) spend(links int) bool {
	r.work += links
	if r.work > workPiece && !r.refused {
		r.refused, r.work = !r.budget.Allows(r.work), 0
	}
	return !r.refused
}

// reach appends a set that the roots lead to, unless it has been reached before.
func (r *Reader) reach(states []state, s state) []state {
	if r.marks.mark(s, down) == unmarked {
		return append(states, s)
	}
	return states
}

// load finds the links of up to overlap sets. Each loop does nothing but load, so that the waits for memory overlap.
func (r *Reader) load(into *loadedSets, some []state, d direction) {
	loaded := into[:len(some)]
	for i, s := range some {
		loaded[i].words, loaded[i].at = r.graph.entry(s.vertex, d)
	}
	for i := range loaded {
		loaded[i].at.prefetch(loaded[i].words)
	}
}

// descend empties the queue in breadth. Groups that would take it past so many nesting links are deferred.
func (r *Reader) descend(effort int) {
	sets := r.layout.sets
	for next, kept := 0, 0; next < len(r.queue) && r.goesOn(); {
		if r.reachable.complete {
			r.queue = r.queue[:kept+len(slices.DeleteFunc(r.queue[kept:], r.rulesOut))]
		}
		kept = len(r.queue)
		some := r.queue[next:min(next+overlap, len(r.queue))]
		next += len(some)
		r.load(&r.loaded, some, down)
		for i, s := range some {
			words, at, set := r.loaded[i].words, r.loaded[i].at, &sets[s.set]
			if set.excludes && s != r.proven && r.isBarred(s.vertex, set, words, at) {
				r.ways = append(r.ways, Way{Relation: set.relation, Vertex: s.vertex})
				continue
			}
			if r.subject.mayBeAt(s.vertex, at) {
				r.testDirect(s.vertex, r.idOf(s.vertex), set)
			}
			if r.found = r.found || set.everyone == r.subjectType || s == r.proven; r.found {
				r.led = r.queue[:next-len(some)+i+1]
				return
			}
			if at.isEmpty() || set.moves[down] == nil {
				continue
			}
			weight := at.weight(words)
			if cost := r.reachable.narrowed(weight); set.nested && cost > effort {
				r.deferred = append(r.deferred, s)
				continue
			} else if set.nested {
				effort -= cost
			}
			if at.isShort() && weight <= firstEffort { // Nearly always, so it is spared putting Links together.
				r.spend(weight)
				r.queue = r.expandPlain(r.queue, set, at.shortEdges(words, new([2]uint32)))
				continue
			}
			if weight <= firstEffort || (set.nested && !r.reachable.complete) {
				r.follow(set, r.searched.read(words, at, r.revision))
			} else if r.spend(weight / copiedPerLink) {
				r.narrowRuns(set, r.searched.read(words, at, r.revision), func(run Links) { r.follow(set, run) })
			}
			r.searched.reset()
		}
	}
}

func (r *Reader) follow(from *set, links Links) {
	if r.spend(links.Len()) {
		r.queue = r.expand(r.queue, from, links)
	}
}

// expand appends the sets directly below one.
func (r *Reader) expand(states []state, from *set, links Links) []state {
	g, moves := r.graph, from.moves[down]
	states = r.expandPlain(states, from, links.Plain)
	for _, link := range links.Guarded {
		l, v := g.lane(link.Edge), g.target(link.Edge)
		if link.ExpiredAt(r.time) {
			continue
		}
		for _, to := range moves.along(l) {
			if s := &r.layout.sets[to]; link.Caveat == "" {
				states = r.reach(states, state{v, to})
			} else if s.everyone == r.subjectType || (s.relation != nil && !r.rulesOut(state{v, to})) {
				r.ways = append(r.ways, Way{Payload: link.Payload, Relation: s.relation, Vertex: v})
			}
		}
	}
	return states
}

func (r *Reader) expandPlain(states []state, from *set, edges Edges) []state {
	g, moves := r.graph, from.moves[down]
	for e := range edges.all {
		for _, to := range moves.along(g.lane(e)) {
			states = r.reach(states, state{g.target(e), to})
		}
	}
	return states
}
