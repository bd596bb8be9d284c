package skeleton

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// reachable holds every nested set that the subject may be in, if all conditions hold, once complete is set.
// It lacks those of the reader's unnumbered groups, so whatever concludes something from an absence must look there too.
// Most subjects are in few, so a run of thousands of links is better tested against those than followed,
// and a conditional way that leads to none of them need not be taken.
type reachable struct {
	// sets is in the order of the climb, which has left the first so many.
	sets  []state
	left  int
	marks marks
	begun bool
	// credit is how many more links the climb may follow. It is earned by the work that the climb would spare.
	credit   int
	complete bool
	// vertices holds the objects of sets in order, once a run has needed them.
	vertices []Vertex
	parents  []membership
	scratch  scratch
}

// narrowed returns about how many links are followed of so many.
func (all *reachable) narrowed(links int) int {
	if all.complete {
		return min(links, len(all.sets))
	}
	return links
}

// rulesOut reports whether the subject is known not to be in a set.
func (r *Reader) rulesOut(s state) bool {
	return r.reachable.complete && r.layout.sets[s.set].nested && !r.reachable.marks.has(s) && !r.wasUnnumbered(s.vertex)
}

// wasUnnumbered reports whether an object is one of the subject's own groups that the climb has had to leave out.
func (r *Reader) wasUnnumbered(v Vertex) bool {
	if len(r.unnumbered) == 0 {
		return false
	}
	_, found := slices.BinarySearchFunc(r.unnumbered, r.graph.id(v), compareIDs)
	return found
}

func compareIDs(a, b ident.ID) int { return cmp.Or(cmp.Compare(a.Hi, b.Hi), cmp.Compare(a.Lo, b.Lo)) }

// climbAll goes on with the climb for so many more links, and reports whether it is complete.
func (r *Reader) climbAll(effort int) bool {
	all := &r.reachable
	if !all.begun {
		r.seed()
		slices.SortFunc(r.unnumbered, compareIDs)
		all.marks.reset()
		all.begun, all.sets, all.vertices, all.left, all.credit = true, all.sets[:0], all.vertices[:0], 0, 0
		all.add(r.seeds)
	}
	for all.credit += effort; all.left < len(all.sets); {
		some := all.sets[all.left:min(all.left+overlap, len(all.sets))]
		var loaded loadedSets
		r.load(&loaded, some, up)
		for i, s := range some {
			words, at := loaded[i].words, loaded[i].at
			if weight := at.weight(words); weight > all.credit || !r.spend(weight) {
				return false
			} else if weight > 0 {
				all.credit -= weight
				all.parents = r.appendParents(all.parents[:0], s.set, all.scratch.read(words, at, r.revision))
				all.scratch.reset()
				all.add(all.parents)
			}
			all.left++
		}
	}
	all.complete = !r.refused
	return all.complete
}

// appendParents appends the groups directly above one, given its upward links.
func (r *Reader) appendParents(parents []membership, of setIndex, links Links) []membership {
	r.eachNested(of, up, links, nil, func(m membership) { parents = append(parents, m) })
	return parents
}

func (all *reachable) add(groups []membership) {
	for _, m := range groups {
		if all.marks.mark(m.state, up) == unmarked {
			all.sets = append(all.sets, m.state)
		}
	}
}

// isWorthNarrowing reports whether the subject's side is shorter than a run. To learn that, it climbs for so many links.
func (r *Reader) isWorthNarrowing(links int) bool {
	worth := links > r.firstEffort() && r.climbAll(links) && len(r.reachable.sets) < links
	if worth {
		r.Counts.Narrowings++
	}
	return worth
}

// Narrow returns those of a run's links whose far ends may have the subject in a relation. It needs Seek first.
func (r *Reader) Narrow(run Links, target *plan.Relation) Links {
	if !r.layout.sets[target.Index].bounded || !r.isWorthNarrowing(run.Len()) {
		r.warmTargets(run.Plain)
		return run
	}
	return r.selectTargets(&r.walked, run)
}

// NarrowList is Narrow for a run of a list, whose target the view Bounds. It returns the indices of the entries that
// remain, or false if all do.
func (r *Reader) NarrowList(run list.Run) ([]int, bool) {
	if !r.isWorthNarrowing(run.Len()) {
		return nil, false
	}
	start := len(r.chosen)
	choose := func(id ident.ID) {
		if i, listed := run.Search(id); listed {
			r.chosen = append(r.chosen, i)
		}
	}
	for _, s := range r.reachable.sets {
		choose(r.graph.id(s.vertex))
	}
	for _, id := range r.unnumbered {
		choose(id)
	}
	r.spend(len(r.reachable.sets) + r.groupCount)
	slices.Sort(r.chosen[start:])
	return slices.Compact(r.chosen[start:]), true
}

// warmTargets overlaps the waits for memory of a walk that is about to visit the far ends one by one.
func (r *Reader) warmTargets(edges Edges) {
	if edges.Len() < 2 {
		return
	}
	var some [overlap]state
	for i := range min(edges.Len(), overlap) {
		some[i].vertex = r.graph.target(edges.At(i))
		prefetch.One(r.graph.idPlace(some[i].vertex))
	}
	r.load(&r.loaded, some[:min(edges.Len(), overlap)], down)
}

// narrowRuns is Narrow for each run of a searched set's links. They last until r.searched is reset.
func (r *Reader) narrowRuns(from *set, links Links, visit func(Links)) {
	for _, m := range from.moves[down] {
		run := r.graph.run(links, m.lane)
		if !slices.ContainsFunc(m.to, func(to setIndex) bool { return !r.layout.sets[to].bounded }) && r.isWorthNarrowing(run.Len()) {
			run = r.selectTargets(&r.searched, run)
		}
		visit(run)
	}
}

// selectTargets returns the links of a run that lead to the object of a reachable set.
func (r *Reader) selectTargets(s *scratch, run Links) Links {
	vertices := r.reachable.sortedVertices()
	plain, guarded := len(s.plain), len(s.guarded)
	g, edges, links := r.graph, run.Plain, run.Guarded
	for i := 0; i < len(vertices) && edges.Len() > 0; i++ {
		// Each search is of the whole run, so that it need not wait for the last.
		if e := g.edge(g.lane(edges.At(0)), vertices[i]); edges.has(e) {
			s.plain = appendEdge(s.plain, e, edges.wide)
		}
	}
	for i := 0; i < len(vertices) && len(links) > 0; i++ {
		at, found := position(links, g.edge(g.lane(links[0].Edge), vertices[i]))
		if links = links[at:]; found {
			s.guarded = append(s.guarded, links[0])
		}
	}
	return Links{Edges{s.plain[plain:], edges.wide}, s.guarded[guarded:]}
}

// Allows implements Budget.
func (c *checking) Allows(links int) bool {
	c.budget -= links
	return c.budget >= 0
}

// readNarrowed returns those of a long record's links that may put the subject in a union, until another check is narrowed.
// If those are not few, it leaves the check undecided.
func (e *Evaluator) readNarrowed(c *checking, o *opened, u *union) Links {
	mayNarrow := slices.ContainsFunc(u.byLane, func(a action) bool { return a&bounded != 0 })
	isQuick := c.subject.count <= longRecord && c.Allows(1+c.subject.count+o.at.cost(o.words)/editCost)
	if !mayNarrow || !isQuick || !e.climbFromSubject(c) {
		c.done = true
		return Links{}
	}
	r := &e.narrower
	s, g := &r.walked, e.graph
	record, edits := s.gatherEdits(o.words, o.at, e.revision, func(edge Edge) bool {
		a := u.along(g.lane(edge))
		if a&bounded == 0 {
			return a != 0
		}
		_, found := slices.BinarySearch(r.reachable.sortedVertices(), g.target(edge))
		return found
	})
	defer clear(edits)
	all, chosen := s.read(o.words, record, e.revision), Links{Plain: Edges{wide: g.isWide()}}
	for l, a := range u.byLane[:len(u.byLane)-1] {
		run := g.run(all, lane(l))
		if a&bounded != 0 {
			run = r.selectTargets(s, run)
		}
		if a != 0 && run.Len() > 0 && c.spend(run.Len()) {
			chosen = s.overlay(chosen, run)
		}
	}
	return s.merge(chosen, edits)
}

// climbFromSubject reports whether the narrower has soon found all the sets that a check's subject may be in.
func (e *Evaluator) climbFromSubject(c *checking) bool {
	if e.narrowed == c { // What it has returned may still be in use.
		return e.narrower.reachable.complete
	}
	c.subject.mergeEdits(&e.kept)
	e.narrowed = c
	e.narrower.Reset(e.View, c)
	e.narrower.seek(c.SubjectType, c.subject)
	return e.narrower.climbAll(longRecord)
}

func (all *reachable) sortedVertices() []Vertex {
	if len(all.vertices) == 0 {
		for _, s := range all.sets {
			all.vertices = append(all.vertices, s.vertex)
		}
		slices.Sort(all.vertices)
		all.vertices = slices.Compact(all.vertices)
	}
	return all.vertices
}
