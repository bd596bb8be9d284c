package skeleton

import (
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// A filter has at least filterBitsEach for each of a subject's relationships. For more than mostFiltered, making one
// costs more than it saves.
const filterBitsEach, mostFiltered = 32, 1024

// subject is the relationships that put a subject directly in sets: its links, if it is numbered, or else its list.
type subject struct {
	numbered bool
	// filter has a bit for each of their objects: by its number, or by the hash in its entry. Its length is a power of two.
	filter []uint64
	count  int
	// overflowed has the bits of the kinds that the list lacks.
	overflowed uint64
	links      Links
	// edits lie on top of the links, newest first. A batch leaves them so, since merging would copy all the links.
	edits []edit
	list  list.List
	// words and at are where the links are.
	words *slabTable
	at    entry
}

// maxSubjectCost bounds the time that a subject's links take to put together. One that has had very many edits within
// seconds, or has very many conditions or expiries, is read from its list, which is searched where it lies.
const maxSubjectCost = 1024

var fullFilter = []uint64{^uint64(0)}

func (s *subject) mayBeIn(key uint32) bool {
	return s.filter[int(key/64)&(len(s.filter)-1)]>>(key%64)&1 != 0
}

// mayBeAt is mayBeIn, for an object whose entry is at hand.
func (s *subject) mayBeAt(v Vertex, at entry) bool {
	if s.numbered {
		return s.mayBeIn(uint32(v))
	}
	return s.mayBeIn(uint32(at.hash())) || at == 0 // One that the graph lacks has no entry, and one that was only a subject may have none.
}

// fillFilter counts the relationships, and cuts the filter from some words.
func (s *subject) fillFilter(g *graph, words *[]uint64) {
	s.count, s.overflowed = s.links.Len()+len(s.edits), 0
	for rest := s.list; len(rest) > 0; {
		var run list.Run
		if run, rest = rest.Next(); run.Overflowed() {
			s.overflowed |= tagBit(run.Tag())
		}
		s.count += run.Len()
	}
	if s.count > mostFiltered {
		s.filter = fullFilter
		return
	}
	start, size := len(*words), 1<<bits.Len(uint(s.count*filterBitsEach/64))
	*words = slices.Grow(*words, size)[:start+size]
	filter := (*words)[start:]
	clear(filter)
	add := func(key uint32) { filter[int(key/64)&(len(filter)-1)] |= 1 << (key % 64) }
	for e := range s.links.Plain.all {
		add(uint32(g.target(e)))
	}
	for i := range s.edits {
		add(uint32(g.target(s.edits[i].Edge)))
	}
	for i := range s.links.Guarded {
		add(uint32(g.target(s.links.Guarded[i].Edge)))
	}
	for rest := s.list; len(rest) > 0; {
		var run list.Run
		run, rest = rest.Next()
		for i := range run.Len() {
			add(uint32(hashOf(run.ID(i))))
		}
	}
	s.filter = filter
}

// membership returns the payload of the relationship of one kind that puts the subject in an object, if there is one.
// The object is named by its number if the subject is numbered, and otherwise by its ID.
func (s *subject) membership(g *graph, kind heldKind, v Vertex, id ident.ID) (_ tuple.Payload, found bool) {
	if !s.numbered {
		run := s.list.Find(kind.tag)
		if i, found := run.Search(id); found {
			return run.Payload(i), true
		}
		return tuple.Payload{}, false
	}
	edge := g.edge(kind.lane, v)
	for i := range s.edits {
		if e := &s.edits[i]; e.Edge == edge {
			return e.Payload, !e.remove
		}
	}
	if found := s.links.Plain.has(edge); found || len(s.links.Guarded) == 0 {
		return tuple.Payload{}, found
	}
	if i, found := position(s.links.Guarded, edge); found {
		return s.links.Guarded[i].Payload, true
	}
	return tuple.Payload{}, false
}

// mergeEdits must precede any use of all the links.
func (s *subject) mergeEdits(into *scratch) { s.links, s.edits = into.merge(s.links, s.edits), nil }

func (l *layout) heldKind(k *plan.Kind) heldKind {
	return heldKind{k.Tag, l.kinds[k.Index].along[member]}
}

// SubjectList returns the list of a subject, if the view has it and it is not long. That costs a load from memory for each entry.
func (v *View) SubjectList(t *plan.Type, id ident.ID, limits list.Limits) (list.List, bool) {
	if v.graph == nil || !v.subjects || v.layout.subjects[t.Index].lacking {
		return nil, false
	}
	var s scratch
	var b list.Builder
	links, ok := v.memberLinks(&s, v.graph.find(id))
	if !ok || links.Len() > mostFiltered {
		return nil, false
	}
	for e := range links.Plain.all {
		prefetch.One(v.graph.idPlace(v.graph.target(e)))
	}
	for l, kind := range v.layout.subjects[t.Index].kinds {
		if kind == nil {
			continue
		}
		run := v.graph.run(links, lane(l))
		add := func(e Edge, payload tuple.Payload) {
			b.Add(list.Entry{Tag: kind.Tag, ID: v.graph.id(v.graph.target(e)), Payload: payload, Limit: limits.Subject})
		}
		for e := range run.Plain.all {
			add(e, tuple.Payload{})
		}
		for _, link := range run.Guarded {
			add(link.Edge, link.Payload)
		}
	}
	return b.Finish(), v.Exact()
}

// appendSeeds appends the groups that a subject is directly in. Those that have no numbers, and so no links, it gives to leftOut.
func (v *View) appendSeeds(seeds []membership, t *plan.Type, s *subject, leftOut func(ident.ID)) []membership {
	everyone := setIndex(len(v.layout.plan.Relations)) + setIndex(t.Index)
	if set := &v.layout.sets[everyone]; set.nested {
		if vertex := v.graph.find(set.wildcard); vertex != 0 {
			seeds = append(seeds, membership{state: state{vertex, everyone}})
		}
	}
	add := func(kind *plan.Kind, vertex Vertex, conditional bool) {
		if kind != nil {
			for _, set := range v.layout.seeds[kind.Index] {
				seeds = append(seeds, membership{state{vertex, set}, conditional})
			}
		}
	}
	lanes := &v.layout.subjects[t.Index]
	for e := range s.links.Plain.all {
		add(lanes.kind(v.graph.lane(e)), v.graph.target(e), false)
	}
	for _, link := range s.links.Guarded {
		if !link.ExpiredAt(v.time) {
			add(lanes.kind(v.graph.lane(link.Edge)), v.graph.target(link.Edge), link.Caveat != "")
		}
	}
	v.eachGroup(t, s.list, func(kind *plan.Kind, run list.Run, i int, vertex Vertex) {
		switch expired, conditional := run.Terms(i, v.time); {
		case expired:
		case vertex == 0:
			leftOut(run.ID(i))
		default:
			add(kind, vertex, conditional)
		}
	})
	return seeds
}

// eachGroup numbers the objects of a subject's list that may be groups.
func (v *View) eachGroup(t *plan.Type, held list.List, each func(kind *plan.Kind, run list.Run, i int, vertex Vertex)) {
	for len(held) > 0 {
		var run list.Run
		run, held = held.Next()
		kind := v.layout.plan.Tagged(run.Tag())
		if kind == nil || kind.Subject != t || v.layout.seeds[kind.Index] == nil {
			continue
		}
		for first := 0; first < run.Len(); first += overlap {
			ids := make([]ident.ID, 0, overlap)
			for i := first; i < min(first+overlap, run.Len()); i++ {
				ids = append(ids, run.ID(i))
			}
			v.graph.warm(ids)
			for i, id := range ids {
				each(kind, run, first+i, v.graph.find(id))
			}
		}
	}
}

func (s *subjectLanes) kind(l lane) *plan.Kind {
	if int(l) < len(s.kinds) {
		return s.kinds[l]
	}
	return nil
}
