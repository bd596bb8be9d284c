package subproblem

import (
	"math"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// A search tells its budget of each stepLinks.
	stepLinks = 256
	// In a wide cell a node owns little of a hierarchy's upper levels, so its halo lacks those and has all the rest.
	// It is given what a long search lacks, if that has passed passedPerLack sets for each.
	passedPerLack = 16
)

// Search goes through the halo for one subject. A result must name all the groups below a group, which may be thousands.
// A search keeps only those that the subject's list names, so its Union is short, and is equal to the sets that it began
// from for that subject alone.
type Search struct {
	Halo     *halo.Halo
	Revision tuple.Revision
	Plan     *plan.Plan
	Skeleton Skeleton
	// Held is the subject's list. It must have no run that has overflowed.
	Held list.List
	// Origin, unless it is zero, is the set that has led to those which are searched.
	Origin Set
	// Fetched may be nil.
	Fetched Fetched
	// Census, unless it is nil, is told of the sets that are passed.
	Census *Census
	// Budget is told of the links that have been followed, and may end the search.
	Budget interface{ Allows(links int) bool }
}

// Searcher holds the working memory of searches. It is reused, by one goroutine at a time. The zero value is ready.
type Searcher struct {
	search    Search
	walker    walker
	unlimited allowance
	subject   skeleton.Subject
	filter    []uint64
	wanted    int
}

// Begin starts a search, or reports false if the halo cannot serve it.
func (s *Searcher) Begin(search Search) bool {
	reader, ok := search.Halo.Reader(search.Revision)
	if !ok {
		return false
	}
	w := &s.walker
	s.search, s.unlimited, s.subject, s.filter = search, allowance{spareBytes: math.MaxInt}, skeleton.Subject{List: search.Held}, s.filter[:0]
	w.begin(Graph{search.Plan, search.Skeleton, reader, nil}, 1)
	s.subject.FillFilter(nil, &s.filter)
	w.add(&s.unlimited, &s.subject, search.Fetched)
	w.subgraph, w.lastFirst, w.census = reader.Subgraph(), true, search.Census // Most members are at the bottom of a hierarchy.
	return true
}

// From adds a set to those that are searched.
func (s *Searcher) From(set Set) { s.walker.from(0, set) }

// Finish returns the union. It reports false if the search has been in vain.
func (s *Searcher) Finish() (_ Union, ok bool) {
	defer s.release()
	w, k := &s.walker, &s.walker.walks[0]
	for k.state == walking && w.advance() {
		if w.links >= stepLinks && !s.pay() {
			return nil, false
		}
	}
	if s.wanted = w.wanted; k.state == proven {
		s.wanted = 0
	}
	return Union(k.terms.appendUnion(nil)), s.pay() && w.Halo.IsExact()
}

// release tells the halo what would have made a long search shorter.
func (s *Searcher) release() {
	w, h := &s.walker, s.search.Halo
	passed := w.walks[0].passed
	if passed >= longSearch && w.opens > 0 {
		h.NoteLongSearch(w.opens, w.firstOpened)
	}
	if passed >= max(longSearch, passedPerLack*len(w.seenUnnumbered)) {
		for set := range w.seenUnnumbered {
			h.Extend(set.Relation.Type, set.ID)
		}
		if origin := s.search.Origin; origin.Relation != nil && !w.Halo.HasList(origin.ID) {
			h.Extend(origin.Relation.Type, origin.ID)
		}
	}
	w.release()
	s.search, s.subject = Search{}, skeleton.Subject{}
}

func (s *Searcher) pay() bool {
	links := s.walker.links
	s.walker.links = 0
	return s.search.Budget.Allows(links)
}

// Wanted counts the sets at which the last search stopped, and whose lists the halo is about to read.
func (s *Searcher) Wanted() int { return s.wanted }

// SizeBytes estimates the memory that the search in progress has filled.
func (s *Searcher) SizeBytes() int {
	w := &s.walker
	if w.Plan == nil {
		return 0
	}
	return 48*w.visited.count + 64*(len(w.named)+len(w.walks[0].terms)) + 128*len(w.seenUnnumbered) + w.subgraphBytes()
}
