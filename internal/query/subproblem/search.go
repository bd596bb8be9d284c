package subproblem

import (
	"math"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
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
	Shapes   *Shapes
	Skeleton Skeleton
	// Held is the subject's list. It must have no run that has overflowed.
	Held list.List
	// Fetched, unless it is nil, has more lists and unions, by their keys.
	Fetched interface {
		Get(list.Key) (list.List, bool)
	}
	// Census, unless it is nil, is told of the sets that are passed.
	Census *Census
	// Budget is told of the links that have been followed, and may end the search.
	Budget interface{ Allows(links int) bool }
}

// Searcher holds the working memory of searches. It is reused, by one goroutine at a time. The zero value is ready.
type Searcher struct {
	Search
	reader halo.Reader
	excerptSearch
	// stack holds the numbered sets that have yet to be visited, and unnumbered the others. The last come first, since
	// most members are at the bottom of a hierarchy. The two tables hold all that have been reached.
	stack          []numbered
	unnumbered     []Set
	visited        visited
	seenUnnumbered map[Set]struct{}
	links, wanted  int
	// passed counts the sets whose steps have been followed.
	passed int
	// proof is a set that the subject is in with no condition or expiry, once the search has found one.
	proof Set

	// relation is that of the last visit. Runs and goesOn have one for each of its shape's direct kinds and steps.
	relation *plan.Relation
	runs     []list.Run
	goesOn   []bool

	terms    terms
	unpacked list.List
}

type numbered struct {
	halo.Number
	relation uint32
}

// Begin starts a search, or reports false if the halo cannot serve it.
func (s *Searcher) Begin(search Search) (ok bool) {
	if s.reader, ok = search.Halo.Reader(search.Revision); !ok {
		return false
	}
	s.Search, s.relation, s.links, s.wanted, s.proof = search, nil, 0, 0, Set{}
	s.passed = 0
	if s.seenUnnumbered == nil {
		s.seenUnnumbered = map[Set]struct{}{}
	}
	s.visited.reset()
	s.begin(s.reader.Excerpt())
	return true
}

// From adds a set to those that are searched.
func (s *Searcher) From(set Set) {
	if s.links++; s.enterExcerpt(set) {
		return
	}
	if n, ok := s.reader.Find(set.ID); ok {
		s.reach(n, set.Relation)
	} else if _, seen := s.seenUnnumbered[set]; !seen {
		s.seenUnnumbered[set], s.unnumbered = struct{}{}, append(s.unnumbered, set)
	}
}

func (s *Searcher) reach(n halo.Number, r *plan.Relation) {
	if s.visited.add(numbered{n, r.Index}) {
		s.stack = append(s.stack, numbered{n, r.Index})
	}
}

// Finish returns the union, which is valid until the next search. It reports false if the search has been in vain.
func (s *Searcher) Finish() (_ Union, ok bool) {
	defer s.release()
	for len(s.pending)+len(s.stack)+len(s.unnumbered) > 0 && s.proof.Relation == nil {
		switch {
		case len(s.pending) > 0:
			s.visitSomeExcerpted()
		case len(s.stack) > 0:
			s.visitSome()
		default:
			set := s.unnumbered[len(s.unnumbered)-1]
			s.unnumbered = s.unnumbered[:len(s.unnumbered)-1]
			s.visitByID(set)
		}
		if s.links >= stepLinks && !s.pay() {
			return nil, false
		}
	}
	if s.proof.Relation != nil {
		s.terms.reset()
		s.terms.add(s.proof, Within)
		s.wanted = 0
	}
	return s.terms.union(), s.pay() && s.reader.IsExact()
}

// release lets go of all that an idle searcher should not keep alive.
func (s *Searcher) release() {
	if s.opens >= longOpens {
		s.Halo.NoteLongSearch(s.opens, s.firstOpened)
	}
	if s.passed >= max(longOpens, passedPerLack*len(s.seenUnnumbered)) {
		for set := range s.seenUnnumbered {
			s.Halo.Extend(set.Relation.Type, set.ID)
		}
	}
	clear(s.relations)
	s.begin(nil)
	s.Search, s.reader, s.stack, s.unnumbered = Search{}, halo.Reader{}, s.stack[:0], s.unnumbered[:0]
	clear(s.runs)
	if len(s.seenUnnumbered) > 64 { // Clearing takes as long as the map has ever been large.
		s.seenUnnumbered = nil
	}
	clear(s.seenUnnumbered)
	s.visited.release()
	if s.terms.reset(); cap(s.stack)+cap(s.pending)+cap(s.reached)+cap(s.unnumbered)+cap(s.terms.all)+cap(s.unpacked) > keptCells {
		*s = Searcher{wanted: s.wanted}
	}
}

func (s *Searcher) pay() bool {
	links := s.links
	s.links = 0
	return s.Budget.Allows(links)
}

// Wanted counts the sets at which the last search stopped, and whose lists the halo is about to read.
func (s *Searcher) Wanted() int { return s.wanted }

// SizeBytes estimates the memory that the search in progress has filled.
func (s *Searcher) SizeBytes() int {
	return 48*s.visited.count + 8*(len(s.pending)+len(s.reached)) + 128*len(s.seenUnnumbered) + 64*len(s.terms.all)
}

func (s *Searcher) visitSome() {
	var some [halo.Overlap]numbered
	var numbers [halo.Overlap]halo.Number
	count := copy(some[:], s.stack[max(0, len(s.stack)-len(some)):])
	s.stack = s.stack[:len(s.stack)-count]
	for i := range count {
		numbers[i] = some[i].Number
	}
	if count > 1 {
		s.reader.Prefetch(numbers[:count])
	}
	for _, set := range some[:count] {
		s.visit(set)
	}
}

func (s *Searcher) visit(at numbered) {
	o, r := s.reader.Open(at.Number), s.Shapes.Plan.Relations[at.relation]
	if s.noteOpened(o.ID); !s.enterExcerpt(Set{o.ID, r}) {
		s.visitOpened(o, r)
	}
}

func (s *Searcher) visitOpened(o halo.Object, r *plan.Relation) {
	set, shape := Set{o.ID, r}, s.Shapes.Of(r)
	if !o.IsPlain || !shape.union {
		if s.visitByID(set); o.IsWanted {
			s.wanted++
		}
		return
	}
	s.pass(set)
	for i, step := range shape.steps {
		links := o.Links(step.Kind.Tag)
		s.links += 1 + links.Len()
		for j := range links.Len() {
			if s.goesOn[i] {
				s.reach(links.At(j), step.Target)
			} else {
				s.terms.add(Set{s.reader.Open(links.At(j)).ID, step.Target}, Beyond)
			}
		}
	}
}

// pass keeps a set whose steps are about to be followed, if the subject may be directly in it.
func (s *Searcher) pass(set Set) {
	s.passed++
	s.Census.note(set)
	if set.Relation != s.relation {
		shape := s.Shapes.Of(set.Relation)
		s.relation, s.runs, s.goesOn = set.Relation, s.runs[:0], s.goesOn[:0]
		for _, kind := range shape.Direct {
			s.runs = append(s.runs, s.Held.Find(kind.Tag))
		}
		for _, step := range shape.steps {
			s.goesOn = append(s.goesOn, s.Shapes.Of(step.Target).needsList(s.Skeleton))
		}
	}
	for i := range s.runs {
		if at, found := s.runs[i].Search(set.ID); found && s.runs[i].Payload(at) == (tuple.Payload{}) {
			s.proof = set
		} else if found {
			s.terms.add(set, Within)
		}
	}
}

// visitByID goes on from a set that the halo lacks, or cannot give by numbers.
func (s *Searcher) visitByID(set Set) {
	l, ok := s.fetched(set.Key())
	if ok {
		s.visitUnion(Union(l))
		return
	}
	if l, ok = s.fetched(set.ID); !ok {
		s.unpacked, _, ok = s.Halo.AppendList(s.unpacked[:0], set.ID, s.Revision, math.MaxInt)
		l = s.unpacked
	}
	shape := s.Shapes.Of(set.Relation)
	if s.links += l.Count(); !ok || !shape.isUnionOn(l) {
		s.terms.add(set, Beyond)
		return
	}
	s.pass(set)
	for _, step := range shape.steps {
		s.fromEach(l.Find(step.Kind.Tag), step.Target)
	}
}

func (s *Searcher) fetched(key list.Key) (list.List, bool) {
	if s.Fetched == nil {
		return nil, false
	}
	return s.Fetched.Get(key)
}

func (s *Searcher) visitUnion(u Union) {
	for len(u) > 0 {
		var term Term
		if term, u = u.Next(s.Shapes.Plan); term.Role == Beyond {
			s.fromEach(term.Objects, term.Relation)
			continue
		}
		s.links += term.Objects.Len()
		for i := range term.Objects.Len() {
			s.pass(Set{term.Objects.ID(i), term.Relation})
		}
	}
}

func (s *Searcher) fromEach(objects list.Run, r *plan.Relation) {
	goesOn := s.Shapes.Of(r).needsList(s.Skeleton)
	for i := range objects.Len() {
		if goesOn {
			s.From(Set{objects.ID(i), r})
		} else {
			s.terms.add(Set{objects.ID(i), r}, Beyond)
		}
	}
}
