package skeleton

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// Edge is a lane above the number of the vertex that it leads to. So sorted edges lie in runs of one kind.
type Edge uint32

// lane stands for a kind of relationship among those of one type and direction.
type lane uint32

func (g *graph) edge(l lane, v Vertex) Edge { return Edge(l)<<g.vertexBits | Edge(v) }
func (g *graph) lane(e Edge) lane           { return lane(e >> (g.vertexBits % 32)) }
func (g *graph) target(e Edge) Vertex       { return Vertex(e & (1<<(g.vertexBits%32) - 1)) }

// Link is an edge with its condition and expiry.
type Link struct {
	Edge
	tuple.Payload
}

// Links is some of a vertex's links, in order of their edges.
type Links struct {
	// Plain holds those with no payload, which are nearly all.
	Plain   []Edge
	Guarded []Link
}

// Len returns the number of links.
func (l Links) Len() int { return len(l.Plain) + len(l.Guarded) }

func (l Links) has(e Edge) bool {
	_, guarded := position(l.Guarded, e)
	return guarded || hasEdgeIn(l.Plain, e)
}

// countBelow returns how many sorted edges come before one. No branch depends on their values, so none is mispredicted.
func countBelow(sorted []Edge, e Edge) (count int) {
	for left := len(sorted); left > 0; left /= 2 {
		isBelow := int((int64(sorted[count+left/2]) - int64(e)) >> 63) // All ones, or zero.
		count += (left - left/2) & isBelow
	}
	return count
}

func hasEdgeIn(sorted []Edge, e Edge) bool {
	i := countBelow(sorted, e)
	return i < len(sorted) && sorted[i] == e
}

type edit struct {
	Link
	remove bool
	// age counts the later edits of its chain.
	age int32
}

// entry says where a vertex's links are:
//
//	bits of its ID 16 | edited 1 | long 1 | number of edges 10 | position 36
//
// A single edge stands in place of the position. So a search passes most objects with one load. At the position is
//
//	short record: the edges
//	long record:  number of plain edges | number of guarded links | the edges | the links
//	edit:         the entry before it 64 | revision 64 | weight | cost | link
//	link:         edge | length of the caveat's name, or removal | length of the context | expiry 64 | both, padded
type entry uint64

const (
	hashMask   entry = 0xffff << 48
	editedFlag entry = 1 << 47
	longFlag   entry = 1 << 46
	maxShort         = 1<<10 - 1

	recordHeader, editHeader, linkHeader = 2, 6, 5
	removal                              = math.MaxUint32
	wordBytes                            = 4
)

func hashOf(id ident.ID) uint16 { return uint16(id.Lo) }
func entryOf(id ident.ID) entry { return entry(hashOf(id)) << 48 }

func (at entry) hash() uint16     { return uint16(at >> 48) }
func (at entry) position() uint64 { return uint64(at) % (1 << positionBits) }
func (at entry) shortLen() uint32 { return uint32(at>>positionBits) & maxShort }
func (at entry) edited() bool     { return at&editedFlag != 0 }
func (at entry) isShort() bool    { return at&(editedFlag|longFlag) == 0 }
func (at entry) isInline() bool   { return at&^hashMask>>positionBits <= 1 }
func (at entry) isEmpty() bool    { return at&^hashMask == 0 }

// weight returns about how many links and edits reading the vertex takes.
func (at entry) weight(words *slabTable) int {
	switch {
	case at.isShort():
		return int(at.shortLen())
	case at.edited():
		return int(words.from(at.position())[4])
	default:
		header := words.from(at.position())
		return int(header[0] + header[1])
	}
}

// editCost is how many links can be followed in the time that an edit is sorted in.
const editCost = 8

// cost returns about how many links could be followed in the time that the vertex's are put together. Plain ones are read in place.
func (at entry) cost(words *slabTable) int {
	switch {
	case at.isShort():
		return 0
	case at.edited():
		return int(words.from(at.position())[5])
	default:
		return int(words.from(at.position())[1])
	}
}

// firstWords returns what reading the vertex begins with, without loading it.
func (at entry) firstWords(words *slabTable) []uint32 {
	const usualWords = 24
	if at.isInline() {
		return nil
	}
	all := words.from(at.position())
	if at.isShort() {
		return all[:at.shortLen()]
	}
	return all[:min(len(all), usualWords)]
}

func (at entry) prefetch(words *slabTable) {
	if !at.isInline() {
		prefetch.Slice(at.firstWords(words), recordBytes)
	}
}

// shortEdges returns the edges of a short record. A single one is put in room.
func (at entry) shortEdges(words *slabTable, room *[1]Edge) []Edge {
	if at.isInline() {
		room[0] = Edge(at.position())
		return room[:at.shortLen()]
	}
	return edgesOf(words.from(at.position())[:at.shortLen()])
}

func wide(words []uint32) uint64 { return uint64(words[0]) | uint64(words[1])<<32 }

func appendWide(words []uint32, n uint64) []uint32 { return append(words, uint32(n), uint32(n>>32)) }

// lastEdit splits the entry of an edited vertex into the entry before, a revision, and the words that start with a link.
func (at entry) lastEdit(words *slabTable) (entry, tuple.Revision, []uint32) {
	w := words.from(at.position())
	return entry(wide(w)), tuple.Revision(wide(w[2:])), w[editHeader:]
}

func edgesOf(words []uint32) []Edge {
	return unsafe.Slice((*Edge)(unsafe.SliceData(words)), len(words))
}

func bytesOf(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*wordBytes)
}

func linkWords(l *Link) int {
	return linkHeader + (len(l.Caveat)+len(l.Context)+wordBytes-1)/wordBytes
}

func appendLink(words []uint32, e *edit) []uint32 {
	end, caveatLen := len(words)+linkWords(&e.Link), uint32(len(e.Caveat))
	if e.remove {
		caveatLen = removal
	}
	words = appendWide(append(words, uint32(e.Edge), caveatLen, uint32(len(e.Context))), uint64(e.Expires))
	text := bytesOf(words[len(words):end])
	copy(text[copy(text, e.Caveat):], e.Context)
	return words[:end]
}

// readLink copies no text: words never change once they have been published.
func readLink(words []uint32) (e edit) {
	if e.Edge, e.remove = Edge(words[0]), words[1] == removal; !e.remove {
		if e.Expires = tuple.Time(wide(words[3:])); words[1]|words[2] != 0 {
			text := unsafe.String(&bytesOf(words[linkHeader:])[0], words[1]+words[2])
			e.Caveat, e.Context = text[:words[1]], text[words[1]:]
		}
	}
	return e
}

func appendEdit(room []uint32, words *slabTable, before entry, e *edit, revision tuple.Revision) {
	cost := before.cost(words) + editCost
	if !before.edited() {
		cost += before.weight(words) / copiedPerLink
	}
	room = appendWide(appendWide(room, uint64(before)), uint64(revision))
	appendLink(append(room, uint32(before.weight(words)+1), uint32(min(cost, math.MaxInt32))), e)
}

// recordOf returns the entry of a vertex that has the links, but for its position, and how many words they take there.
func recordOf(old entry, l Links) (at entry, size int) {
	switch at = old & hashMask; {
	case l.Len() == 0:
		return at, 0
	case len(l.Guarded) == 0 && len(l.Plain) == 1:
		return at | 1<<positionBits | entry(l.Plain[0]), 0
	case len(l.Guarded) == 0 && len(l.Plain) <= maxShort:
		return at | entry(len(l.Plain))<<positionBits, len(l.Plain)
	}
	size = recordHeader + len(l.Plain)
	for i := range l.Guarded {
		size += linkWords(&l.Guarded[i])
	}
	return at | longFlag, size
}

func appendRecord(room []uint32, at entry, l Links) {
	if !at.isShort() {
		room = append(room, uint32(len(l.Plain)), uint32(len(l.Guarded)))
	}
	start := len(room)
	room = room[:start+len(l.Plain)]
	copy(edgesOf(room[start:]), l.Plain)
	for _, link := range l.Guarded {
		room = appendLink(room, &edit{Link: link})
	}
}

// recordWords returns the size of a record that is not inline.
func (at entry) recordWords(words *slabTable) int {
	if at.isShort() {
		return int(at.shortLen())
	}
	w := words.from(at.position())
	size := recordHeader + int(w[0])
	for range w[1] {
		e := readLink(w[size:])
		size += linkWords(&e.Link)
	}
	return size
}

// scratch is the memory of links that had to be put together. They live until it is reset.
type scratch struct {
	plain   []Edge
	guarded []Link
	edits   []edit
}

// keptScratch is the most of each that a scratch holds on to.
const keptScratch = 1 << 14

func (s *scratch) reset() {
	if s.plain = s.plain[:0]; len(s.guarded) > 0 {
		clear(s.guarded)
		s.guarded = s.guarded[:0]
	}
	if max(cap(s.plain), cap(s.guarded), cap(s.edits)) > keptScratch {
		*s = scratch{}
	}
}

// ever, in place of a revision, selects every link that a vertex has at any revision.
const ever = tuple.Revision(math.MaxUint64)

// read returns a vertex's links at a revision.
func (s *scratch) read(words *slabTable, at entry, revision tuple.Revision) Links {
	if at.isShort() {
		s.plain = append(s.plain, 0)
		return Links{Plain: at.shortEdges(words, (*[1]Edge)(s.plain[len(s.plain)-1:]))}
	}
	if !at.edited() {
		w, start := words.from(at.position()), len(s.guarded)
		for rest, left := w[recordHeader+w[0]:], w[1]; left > 0; left-- {
			e := readLink(rest)
			s.guarded, rest = append(s.guarded, e.Link), rest[linkWords(&e.Link):]
		}
		return Links{edgesOf(w[recordHeader:][:w[0]]), s.guarded[start:]}
	}
	if plain, ok := s.readPlain(words, at, revision); ok {
		return Links{Plain: plain}
	}
	edits := s.edits[:0]
	for at.edited() {
		before, made, link := at.lastEdit(words)
		if e := readLink(link); counts(made, e.remove, revision) {
			e.age = int32(len(edits))
			edits = append(edits, e)
		}
		at = before
	}
	s.edits = edits
	defer clear(edits)
	return s.merge(s.read(words, at, revision), edits)
}

// readPlain is read for a short record under a few edits that have no payloads, as most are. It reports false for any other.
func (s *scratch) readPlain(words *slabTable, at entry, revision tuple.Revision) ([]Edge, bool) {
	const fewEdits, fewLinks = 16, 256
	type plainEdit struct {
		edge   Edge
		remove bool
	}
	if at.weight(words) > fewLinks {
		return nil, false
	}
	edits := make([]plainEdit, 0, fewEdits)
	for at.edited() {
		before, made, link := at.lastEdit(words)
		remove := link[1] == removal
		hasPayload := !remove && link[1]|link[2]|link[3]|link[4] != 0
		if hasPayload || len(edits) == fewEdits {
			return nil, false
		}
		if counts(made, remove, revision) {
			edits = append(edits, plainEdit{Edge(link[0]), remove})
		}
		at = before
	}
	if !at.isShort() {
		return nil, false
	}
	start := len(s.plain)
	s.plain = append(s.plain, at.shortEdges(words, new([1]Edge))...)
	for _, e := range slices.Backward(edits) {
		i := start + countBelow(s.plain[start:], e.edge)
		switch found := i < len(s.plain) && s.plain[i] == e.edge; {
		case found && e.remove:
			s.plain = slices.Delete(s.plain, i, i+1)
		case !found && !e.remove:
			s.plain = slices.Insert(s.plain, i, e.edge)
		}
	}
	return s.plain[start:], true
}

// counts reports whether an edit is part of what is read at a revision.
func counts(made tuple.Revision, remove bool, revision tuple.Revision) bool {
	if revision == ever {
		return !remove
	}
	return made <= revision
}

// merge returns the links as edits leave them. It rearranges the edits.
func (s *scratch) merge(l Links, edits []edit) Links {
	if len(edits) == 0 {
		return l
	}
	slices.SortFunc(edits, func(a, b edit) int {
		return cmp.Compare(uint64(a.Edge)<<32|uint64(a.age), uint64(b.Edge)<<32|uint64(b.age))
	})
	plain, guarded := len(s.plain), len(s.guarded)
	for i := range edits {
		e := &edits[i]
		if i > 0 && e.Edge == edits[i-1].Edge {
			continue
		}
		s.plain, l.Plain = moveBelow(s.plain, l.Plain, e.Edge)
		s.guarded, l.Guarded = moveBelow(s.guarded, l.Guarded, e.Edge)
		switch {
		case e.remove:
		case e.Payload == tuple.Payload{}:
			s.plain = append(s.plain, e.Edge)
		default:
			s.guarded = append(s.guarded, e.Link)
		}
	}
	s.plain, s.guarded = append(s.plain, l.Plain...), append(s.guarded, l.Guarded...)
	return Links{s.plain[plain:], s.guarded[guarded:]}
}

// overlay returns the links of both. Those of the second replace any of the first with the same edges.
func (s *scratch) overlay(l, added Links) Links {
	if l.Len() == 0 {
		return added
	}
	plain, guarded := len(s.plain), len(s.guarded)
	s.plain = appendOverlaid(s.plain, l.Plain, added.Plain, added.Guarded)
	s.guarded = appendOverlaid(s.guarded, l.Guarded, added.Guarded, added.Plain)
	return Links{s.plain[plain:], s.guarded[guarded:]}
}

// appendOverlaid merges sorted links, and leaves out the old ones whose edges are among the added or the others.
func appendOverlaid[T, U hasEdge](dst, old, added []T, others []U) []T {
	for _, link := range old {
		for len(added) > 0 && added[0].edge() < link.edge() {
			dst, added = append(dst, added[0]), added[1:]
		}
		for len(others) > 0 && others[0].edge() < link.edge() {
			others = others[1:]
		}
		if (len(added) == 0 || added[0].edge() != link.edge()) && (len(others) == 0 || others[0].edge() != link.edge()) {
			dst = append(dst, link)
		}
	}
	return append(dst, added...)
}

// hasEdge is an Edge or a Link.
type hasEdge interface{ edge() Edge }

func (e Edge) edge() Edge { return e }

func position[T hasEdge](sorted []T, e Edge) (int, bool) {
	return slices.BinarySearchFunc(sorted, e, func(t T, e Edge) int { return cmp.Compare(t.edge(), e) })
}

// moveBelow appends to dst what comes before an edge, and returns what comes after it.
func moveBelow[T hasEdge](dst, sorted []T, e Edge) (_, after []T) {
	i, found := position(sorted, e)
	if dst = append(dst, sorted[:i]...); found {
		i++
	}
	return dst, sorted[i:]
}
