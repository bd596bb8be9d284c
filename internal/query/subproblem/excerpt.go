package subproblem

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/halo"
)

const (
	// A search is long, and worth an excerpt, if it opens longOpens objects outside the present one.
	longOpens = 256
	// So many visits in an excerpt take about as long as one link outside it.
	visitsPerLink = 4
)

// excerptSearch is the part of a search that lies in the halo's excerpt.
type excerptSearch struct {
	// excerpt may be nil.
	excerpt *halo.Excerpt
	pending []excerptedSet
	// reached has a bit for each of the excerpt's objects under each of the relations, one relation after another.
	relations []*plan.Relation
	reached   []uint64

	// opens counts the objects that were opened outside it, of which firstOpened has the first.
	opens       int
	firstOpened []ident.ID
}

type excerptedSet struct{ index, relation uint32 }

func (e *excerptSearch) begin(excerpt *halo.Excerpt) {
	*e = excerptSearch{excerpt: excerpt, pending: e.pending[:0], relations: e.relations[:0], reached: e.reached[:0], firstOpened: e.firstOpened[:0]}
}

// reachedUnder returns the bits of one relation, which are valid until the next call.
func (e *excerptSearch) reachedUnder(r *plan.Relation) []uint64 {
	words, i := (e.excerpt.Len()+63)/64, slices.Index(e.relations, r)
	if i < 0 {
		i, e.relations, e.reached = len(e.relations), append(e.relations, r), append(e.reached, make([]uint64, words)...)
	}
	return e.reached[i*words:][:words]
}

func (e *excerptSearch) reachExcerpted(reached []uint64, index uint32, r *plan.Relation) {
	if word, bit := &reached[index/64], uint64(1)<<(index%64); *word&bit == 0 {
		*word |= bit
		e.pending = append(e.pending, excerptedSet{index, r.Index})
	}
}

// enterExcerpt reaches a set there, or reports false if the excerpt lacks its object.
func (e *excerptSearch) enterExcerpt(set Set) bool {
	index, ok := e.excerpt.Find(set.ID)
	if ok {
		e.reachExcerpted(e.reachedUnder(set.Relation), index, set.Relation)
	}
	return ok
}

func (e *excerptSearch) noteOpened(id ident.ID) {
	if e.opens++; e.opens <= longOpens {
		e.firstOpened = append(e.firstOpened, id)
	}
}

func (s *Searcher) visitSomeExcerpted() {
	visits := 0
	for ; visits < stepLinks*visitsPerLink && len(s.pending) > 0 && s.proof.Relation == nil; visits++ {
		at := s.pending[len(s.pending)-1]
		s.pending = s.pending[:len(s.pending)-1]
		s.visitExcerpted(at.index, s.Shapes.Plan.Relations[at.relation])
	}
	s.links += 1 + visits/visitsPerLink
}

func (s *Searcher) visitExcerpted(index uint32, r *plan.Relation) {
	id, n, links, ok := s.excerpt.Open(index)
	shape := s.Shapes.Of(r)
	if !ok || !shape.union {
		s.noteOpened(id)
		o := s.reader.Open(n)
		if invariants.Enabled {
			invariants.Assert(o.ID == id || !s.reader.IsExact(), "a number of the halo has passed to another object within one epoch")
		}
		s.visitOpened(o, r)
		return
	}
	s.pass(Set{id, r})
	s.links += len(links) / visitsPerLink
	for i, step := range shape.steps {
		reached := s.reachedUnder(step.Target)
		for _, link := range links {
			switch {
			case link.Tag != step.Kind.Tag:
			case s.goesOn[i]:
				s.reachExcerpted(reached, link.To, step.Target)
			default:
				beyond, _, _, _ := s.excerpt.Open(link.To)
				s.terms.add(Set{beyond, step.Target}, Beyond)
			}
		}
	}
}
