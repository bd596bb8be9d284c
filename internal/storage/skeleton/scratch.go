package skeleton

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
)

// Scratch is the memory of links that had to be put together. They live until it is reset.
type Scratch struct {
	plain   []byte
	guarded []Link
	edits   []Edit
	recent  []indexedEdit
}

// KeptScratch is the most of each that a scratch holds on to.
const KeptScratch = 1 << 14

// Reset ends the life of all links that it has returned.
func (s *Scratch) Reset() {
	if s.plain = s.plain[:0]; len(s.guarded) > 0 {
		clear(s.guarded)
		s.guarded = s.guarded[:0]
	}
	if max(cap(s.plain)/wordBytes, cap(s.guarded), cap(s.edits), cap(s.recent)) > KeptScratch {
		*s = Scratch{}
	}
}

// ever, in place of a revision, selects every link that a vertex has at any revision.
const ever = tuple.Revision(math.MaxUint64)

// Read returns a vertex's links at a revision.
func (s *Scratch) Read(words *SlabTable, at Entry, revision tuple.Revision) Links {
	if at.IsShort() {
		s.plain = append(s.plain, 0, 0, 0, 0, 0, 0, 0, 0)
		return Links{Plain: at.ShortEdges(words, (*[8]byte)(s.plain[len(s.plain)-8:]))}
	}
	if !at.edited() {
		return s.Decode(storedIn(words.from(at.position()), words.width))
	}
	if plain, ok := s.readPlain(words, at, revision); ok {
		return Links{Plain: plain}
	}
	record, edits := s.GatherEdits(words, at, revision)
	defer clear(edits)
	return s.Merge(s.Read(words, record, revision), edits)
}

// readUnguarded is Read for the links that have no payloads. It decodes none of a record's others.
func (s *Scratch) readUnguarded(words *SlabTable, at Entry, revision tuple.Revision) Edges {
	record, edits := s.GatherEdits(words, at, revision)
	defer clear(edits)
	return s.Merge(Links{Plain: s.Stored(words, record).plain}, edits).Plain
}

// GatheredBytes returns the memory that a scratch takes to gather so many edits.
func GatheredBytes(edits int) int { return 2 * edits * int(unsafe.Sizeof(Edit{})) }

// GatherEdits returns the entry beneath a vertex's edits, and those of them that count at a revision.
func (s *Scratch) GatherEdits(words *SlabTable, at Entry, revision tuple.Revision) (Entry, []Edit) {
	s.edits = s.edits[:0]
	for at.edited() {
		before, made, link := at.lastEdit(words)
		if counts(made, nameLen(link) == removal, revision) {
			e := readLink(link)
			e.age = int32(len(s.edits))
			s.edits = append(s.edits, e)
		}
		at = before
	}
	return at, s.edits
}

// readPlain is read for a short record under a few edits that have no payloads, as most are. It reports false for any other.
func (s *Scratch) readPlain(words *SlabTable, at Entry, revision tuple.Revision) (Edges, bool) {
	const fewEdits, fewLinks = 16, 256
	type plainEdit struct {
		edge   Edge
		remove bool
	}
	if at.Weight(words) > fewLinks {
		return Edges{}, false
	}
	edits := make([]plainEdit, 0, fewEdits)
	for at.edited() {
		before, made, link := at.lastEdit(words)
		remove := nameLen(link) == removal
		hasPayload := !remove && !isPlain(link)
		if hasPayload || len(edits) == fewEdits {
			return Edges{}, false
		}
		if counts(made, remove, revision) {
			edits = append(edits, plainEdit{linkEdge(link), remove})
		}
		at = before
	}
	if !at.IsShort() {
		return Edges{}, false
	}
	start := len(s.plain)
	s.plain = append(s.plain, at.ShortEdges(words, new([8]byte)).packed()...)
	for _, e := range slices.Backward(edits) {
		s.plain = words.width.edit(s.plain, start, e.edge, e.remove)
	}
	return words.width.edgesOf(s.plain[start:]), true
}

// counts reports whether an edit is part of what is read at a revision.
func counts(made tuple.Revision, remove bool, revision tuple.Revision) bool {
	if revision == ever {
		return !remove
	}
	return made <= revision
}

// Merge returns the links as edits leave them. It rearranges the edits.
func (s *Scratch) Merge(l Links, edits []Edit) Links {
	if len(edits) == 0 {
		return l
	}
	slices.SortFunc(edits, func(a, b Edit) int {
		if a.Edge == b.Edge {
			return int(a.age - b.age)
		}
		return int(a.Edge - b.Edge)
	})
	plain, guarded := len(s.plain), len(s.guarded)
	for i := range edits {
		if i == 0 || edits[i].Edge != edits[i-1].Edge {
			s.mergeOne(&l, &edits[i])
		}
	}
	return s.endMerge(l, plain, guarded)
}

// Overlay returns the links of both. Those of the second replace any of the first with the same edges.
func (s *Scratch) Overlay(l, added Links) Links {
	if l.Len() == 0 {
		return added
	}
	plain, guarded := len(s.plain), len(s.guarded)
	for next := 0; next < added.Plain.Len() || len(added.Guarded) > 0; {
		var e Edit
		hasPlain := next < added.Plain.Len()
		if hasPlain && (len(added.Guarded) == 0 || added.Plain.At(next) < added.Guarded[0].Edge) {
			e.Edge, next = added.Plain.At(next), next+1
		} else {
			e.Link, added.Guarded = added.Guarded[0], added.Guarded[1:]
		}
		s.mergeOne(&l, &e)
	}
	return s.endMerge(l, plain, guarded)
}

// mergeOne moves to the scratch the links up to an edit's, as it leaves them.
func (s *Scratch) mergeOne(rest *Links, e *Edit) {
	before, after, _ := rest.Plain.cut(e.Edge)
	s.plain, rest.Plain = append(s.plain, before.packed()...), after
	i, found := position(rest.Guarded, e.Edge)
	s.guarded, rest.Guarded = append(s.guarded, rest.Guarded[:i]...), rest.Guarded[i+int(branchless.Bit(found)):]
	switch {
	case e.remove:
	case e.Payload == tuple.Payload{}:
		s.plain = after.width.append(s.plain, e.Edge)
	default:
		s.guarded = append(s.guarded, e.Link)
	}
}

// endMerge moves the rest of the links too, and returns those of the scratch from the given indices on.
func (s *Scratch) endMerge(rest Links, plain, guarded int) Links {
	s.plain, s.guarded = append(s.plain, rest.Plain.packed()...), append(s.guarded, rest.Guarded...)
	return Links{rest.Plain.width.edgesOf(s.plain[plain:]), s.guarded[guarded:]}
}

func position(sorted []Link, e Edge) (int, bool) {
	return slices.BinarySearchFunc(sorted, e, func(l Link, e Edge) int { return cmp.Compare(l.Edge, e) })
}

// SizeBytes estimates the memory that its links fill. Links that were returned keep alive the arrays that it has outgrown.
func (s *Scratch) SizeBytes() int {
	return 2 * (len(s.plain) + len(s.guarded)*int(unsafe.Sizeof(Link{})))
}
