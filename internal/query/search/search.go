package search

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Search reports whether the subject is in one of the sets whatever the conditions. If not, it is in them only
// by the ways that are returned, which last until the next search. The result means nothing if the budget refused.
func (r *Reader) Search() (bool, []Way) {
	r.Counts.Searches++
	foundAtOnce := r.found
	for i := 0; i < len(r.namedIDs) && !r.found && r.spend(1); i++ {
		if i%skeleton.Overlap == 0 && len(r.namedIDs) > 1 {
			r.Graph.Warm(r.namedIDs[i:min(i+skeleton.Overlap, len(r.namedIDs))])
		}
		if v := r.Graph.Find(r.namedIDs[i]); v != 0 {
			r.roots = append(r.roots, skeleton.Userset{Vertex: v, Set: r.named[i]})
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
		r.marks.reset(r)
		if settled {
			break
		}
	}
	if !r.found && len(r.ways) > 0 {
		r.pruneWays()
	}
	if r.found && len(r.roots) == 1 && len(r.named) == 0 && !foundAtOnce {
		if s := &r.Layout.Sets[r.roots[0].Set]; s.Searched && !s.Nested {
			r.proven = r.roots[0]
		}
	}
	// The sets that a fruitless search has marked need not be searched again.
	if r.found || len(r.ways) > 0 {
		r.marks.reset(r)
	}
	return r.found, r.ways
}

// meet decides the deferred groups from both ends. It reports false if labels have changed meanwhile.
func (r *Reader) meet(mayUseLabels bool) bool {
	m := &r.bidirectional
	r.seed()
	m.Begin(&r.View, r.deferred, r.seeds, mayUseLabels)
	m.payer = r
	defer m.Release()
	r.Counts.Bidirectional++
	if !m.labelled {
		r.Counts.Unlabelled++
	}
	burst := make(prefetch.Burst, 0, 4*skeleton.Overlap)
	for m.Outcome == Searching && !r.refused {
		burst = m.AppendNext(burst, r.Graph).Start()
		m.Choose(&r.Reading)
		if m.Outcome == Searching && r.spend(m.Work) {
			burst = m.AppendChosen(burst).Start()
			m.Follow(&r.View)
		}
	}
	m.PayForLabels(&r.View)
	r.found = m.Outcome == Met
	if m.Outcome == doubtful {
		r.descendAll()
	}
	return m.Outcome != mislabelled
}

// descendAll decides the deferred groups when a search cannot. It races a climb that takes every condition to hold:
// once that is complete, the descent keeps to the sets that it has reached.
func (r *Reader) descendAll() {
	for effort := EffortGrowth * r.firstEffort(); len(r.deferred) > 0 && r.goesOn(); effort *= EffortGrowth {
		r.ClimbGroups(effort)
		r.queue, r.deferred = append(r.queue[:0], r.deferred...), r.deferred[:0]
		r.descend(effort)
	}
}

// seed numbers the subject's own groups, once.
func (r *Reader) seed() {
	if !r.seeded {
		r.spend(r.groupCount)
		r.seeds, r.seeded = AppendSeeds(&r.View, r.seeds[:0], r.subjectType, &r.subject), true
	}
}

// AppendTrail appends the objects by which the last search came to the subject, from the last to the first.
// It may leave out any.
func (r *Reader) AppendTrail(trail []skeleton.Vertex) []skeleton.Vertex {
	r.Counts.Guides++
	if len(r.led) == 0 {
		return trail
	}
	trail = append(trail, r.led[len(r.led)-1].Vertex)
	for _, s := range slices.Backward(r.led[:len(r.led)-1]) {
		words, at := r.Entry(s.Vertex, skeleton.Down)
		for _, m := range r.Layout.Sets[s.Set].Moves[skeleton.Down] {
			if r.searched.Has(words, at, r.Revision, r.Graph.Edge(m.Lane, trail[len(trail)-1])) {
				trail = append(trail, s.Vertex)
				break
			}
		}
		r.searched.Reset()
	}
	return trail
}

// pruneWays drops the ways to groups that the subject cannot be in, if climbing costs less than searching each would.
func (r *Reader) pruneWays() {
	groups := 0
	for i := range r.ways {
		if to := r.ways[i].Relation; to != nil && r.Layout.Sets[to.Index].Nested {
			groups++
		}
	}
	const fewWays = 4 // Finding the subject's own groups costs as much as taking so many.
	if r.waysToGroups += groups; groups > 0 && r.waysToGroups > fewWays && r.ClimbGroups(groups*firstEffort) {
		r.ways = slices.DeleteFunc(r.ways, func(w Way) bool {
			return w.Relation != nil && r.rulesOut(skeleton.Userset{Vertex: w.Vertex, Set: skeleton.SetIndex(w.Relation.Index)})
		})
	}
	r.Counts.Ways += len(r.ways)
}

func (r *Reader) firstEffort() int { return firstEffort + EffortGrowth*r.groupCount }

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
func (r *Reader) reach(states []skeleton.Userset, s skeleton.Userset) []skeleton.Userset {
	if r.marks.mark(s, skeleton.Down) == unmarked {
		return append(states, s)
	}
	return states
}

// load finds the links of up to overlap sets. Each loop does nothing but load, so that the waits for memory overlap.
func (r *Reader) load(into *loadedSets, some []skeleton.Userset, d skeleton.Direction) {
	for i, s := range some {
		into[i].words, into[i].at = r.Entry(s.Vertex, d)
	}
	for i := range some {
		into[i].at.Prefetch(into[i].words)
	}
}

// descend empties the queue in breadth. Groups that would take it past so many nesting links are deferred.
func (r *Reader) descend(effort int) {
	sets := r.Layout.Sets
	for next, kept, climbs := 0, 0, r.Counts.Climbs; next < len(r.queue) && r.goesOn(); {
		if climbs != r.Counts.Climbs { // One has just been completed, so more of the queue is ruled out.
			kept, climbs = next, r.Counts.Climbs
		}
		if r.groups.complete || r.scopeCount > 0 {
			r.queue = r.queue[:kept+len(slices.DeleteFunc(r.queue[kept:], r.rulesOut))]
		}
		kept = len(r.queue)
		some := r.queue[next:min(next+skeleton.Overlap, len(r.queue))]
		next += len(some)
		r.load(&r.loaded, some, skeleton.Down)
		for i, s := range some {
			words, at, set := r.loaded[i].words, r.loaded[i].at, &sets[s.Set]
			if set.Excludes && s != r.proven && r.isBarred(s.Vertex, set, words, at) {
				r.ways = append(r.ways, Way{Relation: set.Relation, Vertex: s.Vertex})
				continue
			}
			if r.subject.MayBeAt(s.Vertex, at) {
				r.testDirect(s.Vertex, r.idOf(s.Vertex), set)
			}
			if r.found = r.found || set.Everyone == r.subjectType || s == r.proven; r.found {
				r.led = r.queue[:next-len(some)+i+1]
				return
			}
			if at.IsEmpty() || set.Moves[skeleton.Down] == nil {
				continue
			}
			weight := at.Weight(words)
			if cost := r.narrowed(weight); set.Nested && cost > effort {
				r.deferred = append(r.deferred, s)
				continue
			} else if set.Nested {
				effort -= cost
			}
			r.descendFrom(s.Set, r.loaded[i], weight)
		}
	}
}

// narrowed returns about how many of a group's links are followed.
func (r *Reader) narrowed(links int) int {
	if r.groups.complete {
		return min(links, len(r.groups.sets))
	}
	return links
}

// descendFrom queues the sets directly below one.
func (r *Reader) descendFrom(from skeleton.SetIndex, record loaded, weight int) {
	set := &r.Layout.Sets[from]
	if weight <= firstEffort && !set.Nested {
		r.payForClimb(weight, from)
	}
	switch {
	case weight <= firstEffort && record.at.IsShort(): // Nearly always, so it is spared putting Links together.
		r.spend(weight)
		r.queue = r.expandPlain(r.queue, set, record.at.ShortEdges(record.words, new([8]byte)))
		return
	case weight <= firstEffort || (set.Nested && !r.groups.complete):
		r.follow(set, r.read(&r.searched, &r.View, record.words, record.at))
	default:
		for _, m := range set.Moves[skeleton.Down] {
			r.follow(set, r.readRun(&r.searched, record, m.Lane, m.To))
		}
	}
	r.searched.Reset()
}

func (r *Reader) follow(from *skeleton.Set, links skeleton.Links) {
	if r.spend(links.Len()) {
		r.queue = r.expand(r.queue, from, links)
	}
}

// expand appends the sets directly below one.
func (r *Reader) expand(states []skeleton.Userset, from *skeleton.Set, links skeleton.Links) []skeleton.Userset {
	g, moves := r.Graph, from.Moves[skeleton.Down]
	states = r.expandPlain(states, from, links.Plain)
	for _, link := range links.Guarded {
		l, v := g.Lane(link.Edge), g.Target(link.Edge)
		if link.ExpiredAt(r.Time) {
			continue
		}
		for _, to := range moves.Along(l) {
			if s := &r.Layout.Sets[to]; link.Caveat == "" {
				states = r.reach(states, skeleton.Userset{Vertex: v, Set: to})
			} else if s.Everyone == r.subjectType || (s.Relation != nil && !r.rulesOut(skeleton.Userset{Vertex: v, Set: to})) {
				r.addWay(Way{Payload: link.Payload, Relation: s.Relation, Vertex: v})
			}
		}
	}
	return states
}

func (r *Reader) expandPlain(states []skeleton.Userset, from *skeleton.Set, edges skeleton.Edges) []skeleton.Userset {
	g, moves := r.Graph, from.Moves[skeleton.Down]
	for e := range edges.All {
		for _, to := range moves.Along(g.Lane(e)) {
			states = r.reach(states, skeleton.Userset{Vertex: g.Target(e), Set: to})
		}
	}
	return states
}
