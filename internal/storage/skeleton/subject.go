package skeleton

import (
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// A filter has at least filterBitsEach for each of a subject's relationships. For more than mostFiltered, making one
// costs more than it saves.
const filterBitsEach, mostFiltered = 32, 1024

// Subject is the relationships that put a subject directly in sets: its links, if it is numbered, or else its list.
type Subject struct {
	Numbered bool
	// Filter holds their objects: by their numbers, or else by the hashes in their entries.
	Filter Filter
	Count  int
	// Overflowed has the bits of the kinds that the list lacks.
	Overflowed uint64
	Links      Links
	// Edits lie on top of the links, newest first. A batch leaves them so, since merging would copy all the links.
	Edits []Edit
	List  list.List
	// Words and at are where the links are.
	Words *SlabTable
	At    Entry
}

// MaxSubjectCost bounds the time that a subject's links take to put together. One that has had very many edits within
// seconds, or has very many conditions or expiries, is read from its list, which is searched where it lies.
const MaxSubjectCost = 1024

// Filter has a bit for each of some keys, which others may share. Its length is a power of two.
type Filter []uint64

var fullFilter = Filter{^uint64(0)}

// MayHold reports false only for a key that it lacks.
func (f Filter) MayHold(key uint32) bool { return *f.word(key)&(1<<(key%64)) != 0 }

func (f Filter) add(key uint32) { *f.word(key) |= 1 << (key % 64) }

func (f Filter) word(key uint32) *uint64 { return branchless.At(f, int(key/64)&(len(f)-1)) }

// addTargets is by itself, so that its loop has the registers.
//
//go:noinline
func (f Filter) addTargets(g *Graph, edges Edges) {
	for _, target := range g.Splitter().All(edges) {
		f.add(uint32(target))
	}
}

// MayBeAt asks the filter about an object whose entry is at hand.
func (s *Subject) MayBeAt(v Vertex, at Entry) bool {
	if s.Numbered {
		return s.Filter.MayHold(uint32(v))
	}
	return s.Filter.MayHold(uint32(at.hash())) || at == 0 // One that the graph lacks has no entry, and one that was only a subject may have none.
}

// FillFilter counts the relationships, and cuts the filter from some words. Only a numbered subject needs the graph.
func (s *Subject) FillFilter(g *Graph, words *[]uint64) {
	s.Count, s.Overflowed = s.Links.Len()+len(s.Edits), 0
	for rest := s.List; len(rest) > 0; {
		var run list.Run
		if run, rest = rest.Next(); run.Overflowed() {
			s.Overflowed |= tagBit(run.Tag())
		}
		s.Count += run.Len()
	}
	if s.Count > mostFiltered {
		s.Filter = fullFilter
		return
	}
	start, size := len(*words), 1<<bits.Len(uint(s.Count*filterBitsEach/64))
	*words = slices.Grow(*words, size)[:start+size]
	s.Filter = (*words)[start:]
	clear(s.Filter)
	if s.Links.Plain.Len() > 0 {
		s.Filter.addTargets(g, s.Links.Plain)
	}
	for i := range s.Edits {
		s.Filter.add(uint32(g.Target(s.Edits[i].Edge)))
	}
	for i := range s.Links.Guarded {
		s.Filter.add(uint32(g.Target(s.Links.Guarded[i].Edge)))
	}
	for rest := s.List; len(rest) > 0; {
		var run list.Run
		run, rest = rest.Next()
		for i := range run.Len() {
			s.Filter.add(uint32(HashOf(run.ID(i))))
		}
	}
}

// Membership returns the payload of the relationship of one kind that puts the subject in an object, if there is one.
// The object is named by its number if the subject is numbered, and otherwise by its ID.
func (s *Subject) Membership(g *Graph, kind HeldKind, v Vertex, id ident.ID) (_ tuple.Payload, found bool) {
	if !s.Numbered {
		run := s.List.Find(kind.tag)
		if i, found := run.Search(id); found {
			return run.Payload(i), true
		}
		return tuple.Payload{}, false
	}
	edge := g.Edge(kind.lane, v)
	for i := range s.Edits {
		if e := &s.Edits[i]; e.Edge == edge {
			return e.Payload, !e.remove
		}
	}
	if found := s.Links.Plain.Has(edge); found || len(s.Links.Guarded) == 0 {
		return tuple.Payload{}, found
	}
	if i, found := position(s.Links.Guarded, edge); found {
		return s.Links.Guarded[i].Payload, true
	}
	return tuple.Payload{}, false
}

// MergeEdits must precede any use of all the links.
func (s *Subject) MergeEdits(into *Scratch) { s.Links, s.Edits = into.Merge(s.Links, s.Edits), nil }

// HeldKind returns both names of a kind.
func (l *Layout) HeldKind(k *plan.Kind) HeldKind {
	return HeldKind{k.Tag, l.Kinds[k.Index].Along[Member]}
}

// SubjectList returns the list of a subject, if the view has it and it is not long. That costs a load from memory for each entry.
func (v *View) SubjectList(t *plan.Type, id ident.ID, limits list.Limits) (list.List, bool) {
	if v.Graph == nil || !v.subjects || v.Layout.Subjects[t.Index].lacking {
		return nil, false
	}
	var s Scratch
	var b list.Builder
	var r Reading
	r.Open(*v)
	defer r.Close()
	links, ok := r.MemberLinks(&s, v.Graph.Find(id))
	if !ok || links.Len() > mostFiltered {
		return nil, false
	}
	for e := range links.Plain.All {
		prefetch.One(v.Graph.IDPlace(v.Graph.Target(e)))
	}
	for l, kind := range v.Layout.Subjects[t.Index].Kinds {
		if kind == nil {
			continue
		}
		run := v.Graph.Run(links, Lane(l))
		add := func(e Edge, payload tuple.Payload) {
			b.Add(list.Entry{Tag: kind.Tag, ID: v.Graph.ID(v.Graph.Target(e)), Payload: payload, Limit: limits.Subject})
		}
		for e := range run.Plain.All {
			add(e, tuple.Payload{})
		}
		for _, link := range run.Guarded {
			add(link.Edge, link.Payload)
		}
	}
	return b.Finish(), v.Exact()
}

// Kind returns the kind that a lane stands for, or nil.
func (s *SubjectLanes) Kind(l Lane) *plan.Kind {
	if int(l) < len(s.Kinds) {
		return s.Kinds[l]
	}
	return nil
}

// HeldKind names a kind of relationship in both forms of a subject: by its tag in a list, and by its lane in links.
type HeldKind struct {
	tag  plan.Tag
	lane Lane
}
