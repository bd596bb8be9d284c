// Package search finds whether a subject is in nested groups, by what can be reached in a view of the skeleton.
//
//	Reader         searches for one pass of the exact walk
//	Bidirectional  searches from the groups and from the subject at once, for a Reader or for a batch
package search

import (
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// firstEffort is how many nesting links a search follows downward before it turns to both ends.
	firstEffort = 32
	// EffortGrowth more are allowed for each of the subject's own groups. A later round takes so many times the effort of the last.
	EffortGrowth = 4
	// The budget hears of work in pieces of about workPiece links.
	workPiece = 256
)

// Budget limits searches.
type Budget interface {
	// Allows is told of some links that are to be followed. It may block.
	Allows(links int) bool
	// Affords is asked before much memory is taken at once. The reader's SizeBytes includes that
	// meanwhile. It may block.
	Affords(sizeBytes int) bool
}

// Reader reads one view, for one subject. It is reused, by one goroutine at a time.
//
// It answers whether the subject is in any of some sets, as far as that is a matter of what can be reached: through
// unions, and exclusions that exclude nothing. It goes down in breadth, since that suits the few dozen sets of most
// checks. If the groups are many more, it turns to meet, whose cost follows the smaller side.
type Reader struct {
	skeleton.Reading
	budget      Budget
	subjectType *plan.Type
	subjectID   ident.ID
	subject     skeleton.Subject
	// groupCount is how many groups the subject is directly in.
	groupCount int
	filter     []uint64

	found, refused bool
	ways           []Way
	// led is the queue up to the set that the subject was found in, if that is known.
	led []skeleton.Userset
	// proven is the last set, other than a group, that a search found the subject in. A walk that comes back down a
	// chain of intersections asks about each link of it in turn, and would otherwise search the whole each time.
	proven skeleton.Userset
	// roots holds the sets to start from, and named those of them that have yet to be numbered.
	roots    []skeleton.Userset
	namedIDs []ident.ID
	named    []skeleton.SetIndex

	// queue holds the sets that have been reached, and deferred the groups among them that are left for meet.
	queue, deferred []skeleton.Userset
	marks           marks
	bidirectional   Bidirectional
	// seeds holds the groups that the subject is directly in, once seeded is set.
	seeds  []Membership
	seeded bool
	narrowing
	work int
	// comingBytes is what the budget is being asked for.
	comingBytes int
	loaded      loadedSets
	// chosen holds what NarrowList has returned.
	chosen []int
	// walked holds what Few and LongRun have returned, and searched the links of one vertex.
	walked, searched skeleton.Scratch

	// Counts is for tests and metrics, and is never reset.
	Counts Counts
}

// loaded says where a vertex's links are.
type loaded struct {
	words *skeleton.SlabTable
	at    skeleton.Entry
}

type loadedSets [skeleton.Overlap]loaded

// Counts tells how many searches there were, how many went from both ends, how many of those had no labels,
// how many guided a walk, how many ways they left, how many runs were narrowed, and how many climbs beyond groups were completed.
type Counts struct{ Searches, Bidirectional, Unlabelled, Guides, Ways, Narrowings, Climbs int }

// Way is a way to the subject that a search has not taken, because it has a condition, or leads to a set from which
// the subject may be excluded.
type Way struct {
	// Payload has no Caveat if the way has no condition.
	tuple.Payload
	// Relation is that of the set that the way leads to, or nil if it leads to the subject itself.
	// The object has a Vertex, or else an ID.
	Relation *plan.Relation
	ID       ident.ID
	Vertex   skeleton.Vertex
}

// Reset points the reader at a view, until Release.
func (r *Reader) Reset(v skeleton.View, budget Budget) {
	r.Open(v)
	r.budget, r.subjectType, r.subject, r.work, r.refused = budget, nil, skeleton.Subject{}, 0, false
	r.walked.Reset()
	r.forgetClimbs()
	r.marks.reset(r)
	r.chosen, r.led = r.chosen[:0], nil
	r.queue, r.deferred, r.roots, r.seeds = r.queue[:0], r.deferred[:0], r.roots[:0], r.seeds[:0]
	if max(cap(r.queue), cap(r.deferred), cap(r.roots), cap(r.seeds), cap(r.chosen)) > skeleton.KeptScratch {
		r.queue, r.deferred, r.roots, r.namedIDs, r.named, r.chosen, r.seeds = nil, nil, nil, nil, nil, nil, nil
	}
}

// Release lets go of the view, and ends the life of the links that the reader has returned.
func (r *Reader) Release() {
	r.Close()
	r.subject = skeleton.Subject{}
}

// Seek names the subject with its list.
func (r *Reader) Seek(subjectType *plan.Type, id ident.ID, held list.List) {
	r.SeekSubject(subjectType, id, skeleton.Subject{List: held})
	for len(held) > 0 {
		var run list.Run
		run, held = held.Next()
		r.countGroups(r.Layout.Plan.Tagged(run.Tag()), run.Len())
	}
}

// SeekNumbered names a subject of a type that the view HasSubjects of, unless its list would serve better.
func (r *Reader) SeekNumbered(subjectType *plan.Type, id ident.ID) bool {
	links, ok := r.MemberLinks(&r.walked, r.Graph.Find(id))
	if !ok {
		return false
	}
	r.SeekSubject(subjectType, id, skeleton.Subject{Numbered: true, Links: links})
	for l, kind := range r.Layout.Subjects[subjectType.Index].Kinds {
		r.countGroups(kind, r.Graph.Run(r.subject.Links, skeleton.Lane(l)).Len())
	}
	return true
}

// SeekSubject names a subject whose relationships have been read already.
func (r *Reader) SeekSubject(subjectType *plan.Type, id ident.ID, s skeleton.Subject) {
	r.subjectType, r.subject, r.groupCount, r.filter, r.seeded = subjectType, s, 0, r.filter[:0], false
	r.subjectID, r.proven = id, skeleton.Userset{}
	r.forgetClimbs()
	r.subject.FillFilter(r.Graph, &r.filter)
}

func (r *Reader) countGroups(kind *plan.Kind, count int) {
	if kind != nil && r.Layout.GroupSeeds.ByKind[kind.Index] != nil {
		r.groupCount += count
	}
}

// Membership returns the payload of the relationship of one kind that puts the subject in an object, if there is one.
// It follows SeekNumbered.
func (r *Reader) Membership(v skeleton.Vertex, kind *plan.Kind) (tuple.Payload, bool) {
	return r.subject.Membership(r.Graph, r.Layout.HeldKind(kind), v, ident.ID{})
}

// Knows reports whether the subject's list has all that is needed to search a relation, or to narrow a run to it.
// It lacks any run that was too long to keep.
func (r *Reader) Knows(relation *plan.Relation) bool {
	return r.subject.Overflowed == 0 || r.Layout.Sets[relation.Index].Reads&r.subject.Overflowed == 0
}

// Begin starts a search, to which From and FromVertex add sets.
func (r *Reader) Begin() {
	clear(r.ways)
	r.led = nil
	r.found, r.ways, r.roots, r.namedIDs, r.named = false, r.ways[:0], r.roots[:0], r.namedIDs[:0], r.named[:0]
}

// From adds a relation of an object, which the view Searches or Guides.
func (r *Reader) From(id ident.ID, relation *plan.Relation) {
	s := &r.Layout.Sets[relation.Index]
	// Bars must be seen before the subject's own list is believed, and a trail needs its start.
	needsNumber := s.BarLanes != nil || s.Guides
	if needsNumber {
		if v := r.Graph.Find(id); v != 0 {
			r.FromVertex(v, relation)
			return
		}
	}
	if !r.subject.Numbered && r.subject.Filter.MayHold(uint32(skeleton.HashOf(id))) {
		if r.holdsAny(0, id, s.Bars) {
			r.ways = append(r.ways, Way{Relation: relation, ID: id})
			return
		}
		r.testDirect(0, id, s)
	}
	if (s.Moves[skeleton.Down] != nil || r.subject.Numbered) && !needsNumber {
		r.namedIDs, r.named = append(r.namedIDs, id), append(r.named, skeleton.SetIndex(relation.Index))
	}
}

// FromVertex is From for an object whose number is known.
func (r *Reader) FromVertex(v skeleton.Vertex, relation *plan.Relation) {
	r.roots = append(r.roots, skeleton.Userset{Vertex: v, Set: skeleton.SetIndex(relation.Index)})
}

// Found reports whether the search is already decided by the sets that it has been given.
func (r *Reader) Found() bool { return r.found }

// idOf returns an object's ID if the subject needs it, since that costs a load.
func (r *Reader) idOf(v skeleton.Vertex) ident.ID {
	if r.subject.Numbered {
		return ident.ID{}
	}
	return r.Graph.ID(v)
}

// holdsAny reports whether the subject is in an object by any of some kinds, on whatever terms.
func (r *Reader) holdsAny(v skeleton.Vertex, id ident.ID, kinds []*plan.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind *plan.Kind) bool {
		_, found := r.subject.Membership(r.Graph, r.Layout.HeldKind(kind), v, id)
		return found && kind.Subject == r.subjectType
	})
}

// isBarred reports whether what a set excludes may have the subject in it.
func (r *Reader) isBarred(v skeleton.Vertex, s *skeleton.Set, words *skeleton.SlabTable, at skeleton.Entry) bool {
	if r.subject.MayBeAt(v, at) && r.holdsAny(v, r.idOf(v), s.Bars) {
		return true
	}
	if s.BarLanes == nil || at.IsEmpty() {
		return false
	}
	defer r.searched.Reset()
	// An edit may have removed the link, or be too new, but the walk will see that.
	chain, _ := r.searched.OpenChain(words, at, math.MaxInt)
	all := r.searched.Stored(words, chain.Record)
	return slices.ContainsFunc(s.BarLanes, func(l skeleton.Lane) bool { return all.Run(r.Graph, l).Len()+chain.RunLen(r.Graph, l) > 0 })
}

// testDirect notes whether the subject's own relationships put it in a set.
func (r *Reader) testDirect(v skeleton.Vertex, id ident.ID, s *skeleton.Set) {
	for _, kind := range s.Direct {
		if kind.Subject != r.subjectType {
			continue
		}
		switch payload, found := r.subject.Membership(r.Graph, r.Layout.HeldKind(kind), v, id); {
		case !found || payload.ExpiredAt(r.Time):
		case payload.Caveat != "":
			r.ways = append(r.ways, Way{Payload: payload})
		default:
			r.found = true
		}
	}
}

// Few returns an object's relationships of all the kinds that the skeleton Holds, or false if they are many. They last
// until the reader is reset.
func (r *Reader) Few(v skeleton.Vertex) (skeleton.Links, bool) {
	if v == 0 {
		return skeleton.Links{}, true
	}
	words, at := r.Entry(v, skeleton.Down)
	if at.Weight(words) > firstEffort {
		return skeleton.Links{}, false
	}
	return r.walked.Read(words, at, r.Revision), true
}

// Scratch returns memory for links that must last until the reader is reset.
func (r *Reader) Scratch() *skeleton.Scratch { return &r.walked }
