package eval

import (
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A run is searched if the halo has one of its first sampledObjects, and the check has no union for that.
	sampledObjects = 16
	// A search is forgotten, so each set at which it stops may lead to all of it again. A pass walks, which visits a set
	// once, after it has spent maxOpenSteps on searches that stopped at some.
	maxOpenSteps = 1 << 15
)

// haloSearching is how a pass hands the halo the unions that the skeleton lacks.
type haloSearching struct {
	searcher subproblem.Searcher
	// searchedHalo is set once it has, and openSteps counts the steps of the searches that stopped at some sets.
	searchedHalo bool
	openSteps    int
	// census is of all searches but the first. Those that come to an end are forgotten too, and may be repeated at each level.
	census subproblem.Census
}

// anyFar is anyOf for objects that may be in the halo.
func (p *Pass) anyFar(ps *peers, target *plan.Relation) value {
	if p.view.Halo == nil || ps.run.Len() == 0 || ps.run.HasPayloads() || !p.searchesHalo(ps.run, target) {
		return p.anyOf(ps, target)
	}
	held, found, before := list.List(nil), true, p.steps
	if p.query.SubjectType.Holds {
		held, found = p.subjectList()
	}
	union, ok := p.searchHalo(ps.run, target, held)
	if !ok {
		return p.anyOf(ps, target)
	}
	if p.searchedHalo = true; union.HasBeyond() {
		p.openSteps += p.steps - before
	}
	v := p.union(union, (*Pass).anyOf)
	if !found { // The search has then only found what else to want.
		return p.or(v, wanted)
	}
	return v
}

func (p *Pass) searchesHalo(objects list.Run, target *plan.Relation) bool {
	hasFacts := p.query.Known != nil && p.query.Known.SizeBytes() > 0 // Only a walk stops at those.
	maySearch := p.usable && !p.fetched.searchesRanOut && !p.subjectNumbered && !hasFacts && p.openSteps <= maxOpenSteps && !p.census.FavoursWalk()
	if !maySearch || target == nil || p.view.Plan == nil || !subproblem.IsSearched(target, &p.reader.View) {
		return false
	}
	reader, ok := p.view.Halo.Reader(p.view.Revision)
	for i := 0; ok && i < min(objects.Len(), sampledObjects); i++ {
		set := subproblem.Set{ID: objects.ID(i), Relation: target}
		if _, isSolved := p.fetched.Get(set.Key()); !isSolved && reader.HasList(set.ID) {
			return true
		}
	}
	return false
}

func (p *Pass) searchHalo(objects list.Run, target *plan.Relation, held list.List) (subproblem.Union, bool) {
	search := subproblem.Search{
		Halo: p.view.Halo, Revision: p.view.Revision, Plan: p.view.Plan, Skeleton: &p.reader.View, Held: held, Fetched: p.fetched, Budget: &p.spending,
	}
	if at := &p.memo.visits[p.current]; at.Relation.Type.Inner {
		search.Origin = subproblem.Set{ID: at.ID, Relation: at.Relation}
	}
	if p.searchedHalo {
		search.Census = &p.census
	}
	if held.HasOverflowed() || !p.searcher.Begin(search) {
		return nil, false
	}
	for i := range objects.Len() {
		p.searcher.From(subproblem.Set{ID: objects.ID(i), Relation: target})
	}
	return p.searcher.Finish()
}

// SearchedHalo reports whether the last Run or Resume has.
func (p *Pass) SearchedHalo() bool { return p.searchedHalo }
