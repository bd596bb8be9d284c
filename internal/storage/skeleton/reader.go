package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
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
	subject     subject
	// groupCount is how many groups the subject is directly in.
	groupCount int
	filter     []uint64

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
	meeting         meeting
	// seeds holds the groups that the subject is directly in, once seeded is set.
	seeds  []membership
	seeded bool
	// unnumbered holds the groups that seeds lacks, since they had no numbers. The log may give them some at any moment.
	unnumbered []ident.ID
	reachable  reachable
	work       int
	loaded     loadedSets
	// chosen holds what NarrowList has returned.
	chosen []int
	// walked holds what Links has returned, and searched the links of one vertex.
	walked, searched scratch
	// long holds what Links has returned for the objects that have many.
	long map[Vertex]Links

	// Counts is for tests and metrics, and is never reset.
	Counts Counts
}

type loadedSets [overlap]struct {
	words *slabTable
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
	r.View, r.budget, r.subjectType, r.subject, r.work, r.refused = v, budget, nil, subject{}, 0, false
	r.walked.reset()
	r.long = nil
	r.marks.reset()
	r.chosen, r.unnumbered, r.led = r.chosen[:0], r.unnumbered[:0], nil
	r.queue, r.deferred, r.roots, r.seeds = r.queue[:0], r.deferred[:0], r.roots[:0], r.seeds[:0]
	if max(cap(r.queue), cap(r.deferred), cap(r.roots), cap(r.seeds), cap(r.unnumbered), cap(r.reachable.sets), cap(r.reachable.parents), cap(r.chosen)) > keptScratch {
		r.queue, r.deferred, r.roots, r.namedIDs, r.named, r.chosen, r.seeds, r.reachable = nil, nil, nil, nil, nil, nil, nil, reachable{}
		r.unnumbered = nil
	}
}

// SizeBytes estimates the memory that the searches since Reset have filled, with the slack of slices that double.
func (r *Reader) SizeBytes() int {
	const markBytes, stateBytes, wayBytes, guardedBytes, longBytes = 8, 8, 80, 48, 64
	cells, states := len(r.marks.cells), len(r.queue)+len(r.deferred)+len(r.roots)+2*(len(r.seeds)+len(r.unnumbered))
	if m := &r.meeting; m.begun {
		cells += len(m.marks.cells) + m.marks.count
		states += 2 * (len(m.below) + len(m.beside) + len(m.roots) + len(m.sown) + len(m.climbed) + len(m.seeds))
	}
	if r.subjectType != nil && r.reachable.begun {
		cells, states = cells+len(r.reachable.marks.cells), states+len(r.reachable.sets)
	}
	// Links that were returned keep alive the arrays that walked has outgrown.
	walkedBytes := 2*(len(r.walked.plain)*wordBytes+len(r.walked.guarded)*guardedBytes) + len(r.long)*longBytes
	return cells*markBytes + 2*(states*stateBytes+len(r.ways)*wayBytes+walkedBytes)
}

// Release lets go of the view.
func (r *Reader) Release() { r.View, r.subject = View{}, subject{} }

// Seek names the subject by its type and list.
func (r *Reader) Seek(subjectType *plan.Type, held list.List) {
	r.seek(subjectType, subject{list: held})
	for len(held) > 0 {
		var run list.Run
		run, held = held.Next()
		r.countGroups(r.layout.plan.Tagged(run.Tag()), run.Len())
	}
}

// SeekNumbered names a subject of a type that the view HasSubjects of, unless its list would serve better.
func (r *Reader) SeekNumbered(subjectType *plan.Type, id ident.ID) bool {
	links, ok := r.memberLinks(&r.walked, r.graph.find(id))
	if !ok {
		return false
	}
	r.seek(subjectType, subject{numbered: true, links: links})
	for l, kind := range r.layout.subjects[subjectType.Index].kinds {
		r.countGroups(kind, r.graph.run(r.subject.links, lane(l)).Len())
	}
	return true
}

func (r *Reader) seek(subjectType *plan.Type, s subject) {
	r.subjectType, r.subject, r.groupCount, r.filter, r.seeded = subjectType, s, 0, r.filter[:0], false
	r.reachable.begun, r.reachable.complete, r.proven = false, false, state{}
	r.subject.fillFilter(r.graph, &r.filter)
}

func (r *Reader) countGroups(kind *plan.Kind, count int) {
	if kind != nil && r.layout.seeds[kind.Index] != nil {
		r.groupCount += count
	}
}

// Membership returns the payload of the relationship of one kind that puts the subject in an object, if there is one.
// It follows SeekNumbered.
func (r *Reader) Membership(v Vertex, kind *plan.Kind) (tuple.Payload, bool) {
	return r.subject.membership(r.graph, r.layout.heldKind(kind), v, ident.ID{})
}

// Knows reports whether the subject's list has all that is needed to search a relation, or to narrow a run to it.
// It lacks any run that was too long to keep.
func (r *Reader) Knows(relation *plan.Relation) bool {
	return r.subject.overflowed == 0 || r.layout.sets[relation.Index].reads&r.subject.overflowed == 0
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
	if !r.subject.numbered && r.subject.mayBeIn(uint32(hashOf(id))) {
		if r.holdsAny(0, id, s.bars) {
			r.ways = append(r.ways, Way{Relation: relation, ID: id})
			return
		}
		r.testDirect(0, id, s)
	}
	if (s.moves[down] != nil || r.subject.numbered) && !needsNumber {
		r.namedIDs, r.named = append(r.namedIDs, id), append(r.named, setIndex(relation.Index))
	}
}

// FromVertex is From for an object whose number is known.
func (r *Reader) FromVertex(v Vertex, relation *plan.Relation) {
	r.roots = append(r.roots, state{v, setIndex(relation.Index)})
}

// Found reports whether the search is already decided by the sets that it has been given.
func (r *Reader) Found() bool { return r.found }

// idOf returns an object's ID if the subject needs it, since that costs a load.
func (r *Reader) idOf(v Vertex) ident.ID {
	if r.subject.numbered {
		return ident.ID{}
	}
	return r.graph.id(v)
}

// holdsAny reports whether the subject is in an object by any of some kinds, on whatever terms.
func (r *Reader) holdsAny(v Vertex, id ident.ID, kinds []*plan.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind *plan.Kind) bool {
		_, found := r.subject.membership(r.graph, r.layout.heldKind(kind), v, id)
		return found && kind.Subject == r.subjectType
	})
}

// isBarred reports whether what a set excludes may have the subject in it.
func (r *Reader) isBarred(v Vertex, s *set, words *slabTable, at entry) bool {
	if r.subject.mayBeAt(v, at) && r.holdsAny(v, r.idOf(v), s.bars) {
		return true
	}
	if s.barLanes == nil || at.isEmpty() {
		return false
	}
	defer r.searched.reset()
	links := r.searched.read(words, at, r.revision)
	return slices.ContainsFunc(s.barLanes, func(l lane) bool { return r.graph.run(links, l).Len() > 0 })
}

// testDirect notes whether the subject's own relationships put it in a set.
func (r *Reader) testDirect(v Vertex, id ident.ID, s *set) {
	for _, kind := range s.direct {
		if kind.Subject != r.subjectType {
			continue
		}
		switch payload, found := r.subject.membership(r.graph, r.layout.heldKind(kind), v, id); {
		case !found || payload.ExpiredAt(r.time):
		case payload.Caveat != "":
			r.ways = append(r.ways, Way{Payload: payload})
		default:
			r.found = true
		}
	}
}
