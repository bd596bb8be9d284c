package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
)

// reachable holds every object that has a nested set which the subject may be in, once complete is set.
// Most subjects are in few, so a run of thousands of links is better tested against those than followed.
type reachable struct {
	vertices []Vertex
	complete bool
	// triedLinks is the most that an attempt to complete it has been allowed.
	triedLinks  int
	memberships []membership
	seen        marks
}

// Narrow returns those of a run's links whose far ends may have the subject in a relation. It needs Seek first.
func (r *Reader) Narrow(run Links, target *plan.Relation) Links {
	if !r.layout.sets[target.Index].bounded || !r.isWorthNarrowing(run.Len()) {
		r.warmTargets(run.Plain)
		return run
	}
	return r.walked.selectTargets(r.graph, run, r.reachable.vertices)
}

// warmTargets overlaps the waits for memory of a walk that is about to visit the far ends one by one.
func (r *Reader) warmTargets(edges []Edge) {
	if len(edges) < 2 {
		return
	}
	var some [overlap]state
	for i, e := range edges[:min(len(edges), overlap)] {
		some[i].vertex = r.graph.target(e)
		r.sink += r.graph.id(some[i].vertex).Lo
	}
	r.load(some[:min(len(edges), overlap)], down)
}

// narrowRuns is Narrow for each run of a searched set's links. They last until r.searched is reset.
func (r *Reader) narrowRuns(from *set, links Links, visit func(Links)) {
	for l, targets := range from.moves[down] {
		run := r.graph.run(links, lane(l))
		if !slices.ContainsFunc(targets, func(to setIndex) bool { return !r.layout.sets[to].bounded }) && r.isWorthNarrowing(run.Len()) {
			run = r.searched.selectTargets(r.graph, run, r.reachable.vertices)
		}
		visit(run)
	}
}

// isWorthNarrowing reports whether the subject's side is the shorter. To learn that, it climbs for at most so many links.
func (r *Reader) isWorthNarrowing(links int) bool {
	all := &r.reachable
	if links <= r.firstEffort() {
		return false
	}
	if !all.complete && links > effortGrowth*all.triedLinks {
		all.triedLinks, all.complete = links, r.climbAll(links)
	}
	return all.complete && len(all.vertices) < links
}

// climbAll takes every condition to hold.
func (r *Reader) climbAll(effort int) bool {
	if !r.seeded {
		r.seed()
	}
	all := &r.reachable
	var s scratch
	all.seen.reset()
	all.vertices, all.memberships = all.vertices[:0], append(all.memberships[:0], r.seeds...)
	for i := 0; i < len(all.memberships); i++ {
		m := all.memberships[i]
		if all.seen.mark(m.state, up) != unmarked {
			continue
		}
		words, at := r.graph.entry(m.vertex, up)
		if effort -= at.weight(words); effort < 0 || !r.spend(at.weight(words)) {
			return false
		}
		if all.vertices = append(all.vertices, m.vertex); !at.isEmpty() {
			all.memberships = r.appendParents(all.memberships, m.set, s.read(words, at, r.revision))
			s.reset()
		}
	}
	slices.Sort(all.vertices)
	all.vertices = slices.Compact(all.vertices)
	return !r.refused
}

// selectTargets returns the links of a run that lead to any of some vertices, which are in order.
func (s *scratch) selectTargets(g *graph, run Links, vertices []Vertex) Links {
	plain, guarded := len(s.plain), len(s.guarded)
	s.plain, s.guarded = appendLeading(s.plain, g, run.Plain, vertices), appendLeading(s.guarded, g, run.Guarded, vertices)
	return Links{s.plain[plain:], s.guarded[guarded:]}
}

func appendLeading[T hasEdge](dst []T, g *graph, run []T, vertices []Vertex) []T {
	for i := 0; i < len(vertices) && len(run) > 0; i++ {
		at, found := position(run, g.edge(g.lane(run[0].edge()), vertices[i]))
		if run = run[at:]; found {
			dst = append(dst, run[0])
		}
	}
	return dst
}
