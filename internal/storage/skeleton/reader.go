package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	filterWords = 16
	// A run of more entries than this would fill the subject's filter.
	filteredEntries = 512
	// overlap is how many sets are loaded together, so that their waits for memory overlap.
	overlap = 32
	// firstEffort, and effortGrowth for each of the subject's own groups, is how many nesting links a search follows
	// downward before it turns to both ends. Each round there takes effortGrowth times the effort of the last.
	firstEffort, effortGrowth = 32, 4
	// The budget hears of work in pieces of about workPiece links.
	workPiece = 256
	// copiedPerLink is how many links can be copied, to apply their edits, in the time that one is followed.
	copiedPerLink = 64
)

// Budget limits searches.
type Budget interface {
	// Allows is told of some links that are to be followed. It may block.
	Allows(links int) bool
}

// Reader reads one view, for one subject. It is reused, by one goroutine at a time.
//
// It answers whether the subject is in any of some sets, as far as that is a matter of what can be reached: through
// unions, and exclusions that exclude nothing. It goes down in breadth, since that suits the few dozen sets of most
// checks. If the groups are many more, it turns to meet, whose cost follows the smaller side.
type Reader struct {
	View
	budget      Budget
	subjectType *plan.Type
	held        list.List
	// groupCount is how many groups held names, and overflowed has the bits of the kinds that it lacks.
	groupCount int
	overflowed uint64
	// filter has a bit for each object in held.
	filter [filterWords]uint64

	found, refused bool
	ways           []Way
	// led is the queue up to the set that the subject was found in, if that is known.
	led []state
	// proven is the last set, other than a group, that a search found the subject in. A walk that comes back down a
	// chain of intersections asks about each link of it in turn, and would otherwise search the whole each time.
	proven state
	// roots holds the sets to start from, and named those of them that have yet to be numbered.
	roots    []state
	namedIDs []ident.ID
	named    []setIndex

	// queue holds the sets that have been reached, and deferred the groups among them that are left for meet.
	queue, deferred []state
	marks           marks
	meeting
	reachable reachable
	work      int
	loaded    loadedSets
	// chosen holds what NarrowList has returned.
	chosen []int
	// walked holds what Links has returned, and searched the links of one vertex.
	walked, searched scratch
	sink             uint64

	// Counts is for tests and metrics, and is never reset.
	Counts Counts
}

type loadedSets [overlap]struct {
	words []uint32
	at    entry
}

// Counts tells how many searches there were, how many went from both ends, how many of those had no labels,
// how many guided a walk, how many ways they left, and how many runs were narrowed.
type Counts struct{ Searches, Meetings, Unlabelled, Guides, Ways, Narrowings int }

// state is one set of one object.
type state struct {
	vertex Vertex
	set    setIndex
}

// Way is a way to the subject that a search has not taken, because it has a condition, or leads to a set from which
// the subject may be excluded.
type Way struct {
	// Payload has no Caveat if the way has no condition.
	tuple.Payload
	// Relation is that of the set that the way leads to, or nil if it leads to the subject itself.
	// The object has a Vertex, or else an ID.
	Relation *plan.Relation
	ID       ident.ID
	Vertex   Vertex
}

// Reset points the reader at a view.
func (r *Reader) Reset(v View, budget Budget) {
	r.View, r.budget, r.subjectType, r.held, r.work, r.refused = v, budget, nil, nil, 0, false
	r.walked.reset()
	r.marks.reset()
	r.chosen, r.led, r.overflowed = r.chosen[:0], nil, 0
	r.queue, r.deferred, r.roots, r.climbed = r.queue[:0], r.deferred[:0], r.roots[:0], r.climbed[:0]
	if max(cap(r.queue), cap(r.deferred), cap(r.roots), cap(r.climbed), cap(r.reachable.sets), cap(r.reachable.parents), cap(r.chosen)) > keptScratch {
		r.queue, r.deferred, r.roots, r.namedIDs, r.named, r.chosen, r.meeting, r.reachable = nil, nil, nil, nil, nil, nil, meeting{}, reachable{}
	}
}

// SizeBytes estimates the memory that the searches since Reset have filled, with the slack of slices that double.
func (r *Reader) SizeBytes() int {
	const markBytes, stateBytes, wayBytes = 12, 8, 80
	cells, states := len(r.marks.cells), len(r.queue)+len(r.deferred)+len(r.roots)+len(r.climbed)
	if r.subjectType != nil && r.reachable.begun {
		cells, states = cells+len(r.reachable.marks.cells), states+len(r.reachable.sets)
	}
	return cells*markBytes + 2*(states*stateBytes+len(r.ways)*wayBytes)
}

// Seek names the subject by its type and list.
func (r *Reader) Seek(subjectType *plan.Type, held list.List) {
	r.subjectType, r.held, r.groupCount, r.filter, r.seeded = subjectType, held, 0, [filterWords]uint64{}, false
	r.reachable.begun, r.reachable.complete, r.proven = false, false, state{}
	for len(held) > 0 {
		var run list.Run
		if run, held = held.Next(); run.Overflowed() {
			r.overflowed |= tagBit(run.Tag())
		}
		if kind := r.layout.plan.Tagged(run.Tag()); kind != nil && r.layout.seeds[kind.Index] != nil {
			r.groupCount += run.Len()
		}
		if run.Len() > filteredEntries {
			for i := range r.filter {
				r.filter[i] = ^uint64(0)
			}
			continue
		}
		for i := range run.Len() {
			hash := hashOf(run.ID(i))
			r.filter[hash/64%filterWords] |= 1 << (hash % 64)
		}
	}
}

// Knows reports whether the subject's list has all that is needed to search a relation, or to narrow a run to it.
// It lacks any run that was too long to keep.
func (r *Reader) Knows(relation *plan.Relation) bool {
	return r.overflowed == 0 || r.layout.sets[relation.Index].reads&r.overflowed == 0
}

// Begin starts a search, to which From and FromVertex add sets.
func (r *Reader) Begin() {
	clear(r.ways)
	r.led = nil
	r.found, r.ways, r.roots, r.namedIDs, r.named = false, r.ways[:0], r.roots[:0], r.namedIDs[:0], r.named[:0]
}

// From adds a relation of an object, which the view Searches or Guides.
func (r *Reader) From(id ident.ID, relation *plan.Relation) {
	s := &r.layout.sets[relation.Index]
	// Bars must be seen before the subject's own list is believed, and a trail needs its start.
	needsNumber := s.barLanes != nil || s.guides
	if needsNumber {
		if v := r.graph.find(id); v != 0 {
			r.FromVertex(v, relation)
			return
		}
	}
	if r.mayHold(hashOf(id)) {
		if r.holdsAny(id, s.bars) {
			r.ways = append(r.ways, Way{Relation: relation, ID: id})
			return
		}
		r.testDirect(id, s)
	}
	if s.moves[down] != nil && !needsNumber {
		r.namedIDs, r.named = append(r.namedIDs, id), append(r.named, setIndex(relation.Index))
	}
}

// FromVertex is From for an object whose number is known.
func (r *Reader) FromVertex(v Vertex, relation *plan.Relation) {
	r.roots = append(r.roots, state{v, setIndex(relation.Index)})
}

// Found reports whether the search is already decided by the sets that it has been given.
func (r *Reader) Found() bool { return r.found }

func (r *Reader) mayHold(hash uint16) bool { return r.filter[hash/64%filterWords]&(1<<(hash%64)) != 0 }

// holdsAny reports whether the subject's list has an object under any of some kinds, on whatever terms.
func (r *Reader) holdsAny(id ident.ID, kinds []*plan.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind *plan.Kind) bool {
		_, listed := r.held.Find(kind.Tag).Search(id)
		return listed
	})
}

// isBarred reports whether what a set excludes may have the subject in it.
func (r *Reader) isBarred(v Vertex, s *set, words []uint32, at entry) bool {
	if r.mayHold(at.hash()) && r.holdsAny(r.graph.id(v), s.bars) {
		return true
	}
	if s.barLanes == nil || at.isEmpty() {
		return false
	}
	defer r.searched.reset()
	links := r.searched.read(words, at, r.revision)
	return slices.ContainsFunc(s.barLanes, func(l lane) bool { return r.graph.run(links, l).Len() > 0 })
}

// testDirect notes whether the subject's own list puts it in a set.
func (r *Reader) testDirect(id ident.ID, s *set) {
	for _, kind := range s.direct {
		if kind.Subject != r.subjectType {
			continue
		}
		run := r.held.Find(kind.Tag)
		if i, listed := run.Search(id); listed {
			if expired, conditional := run.Terms(i, r.time); conditional && !expired {
				r.ways = append(r.ways, Way{Payload: run.Payload(i)})
			} else if !expired {
				r.found = true
			}
		}
	}
}
