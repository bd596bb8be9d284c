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

// Link is an edge with its condition and expiry.
type Link struct {
	Edge
	tuple.Payload
}

// Links is some of a vertex's links, in order of their edges.
type Links struct {
	// Plain holds those with no payload, which are nearly all.
	Plain   Edges
	Guarded []Link
}

// Len returns the number of links.
func (l Links) Len() int { return l.Plain.Len() + len(l.Guarded) }

func (l Links) has(e Edge) bool {
	_, guarded := position(l.Guarded, e)
	return guarded || l.Plain.has(e)
}

type edit struct {
	Link
	remove bool
	// age counts the later edits of its chain.
	age int32
}

// entry says where a vertex's links are:
//
//	bits of its ID 16 | edited 1 | long 1 | weight 10 | position 36
//
// The weight of a short record is its number of edges. That of any other is a copy, or zero if it does not fit.
// A single edge stands in place of the position, if it fits. So a search passes most objects with one load. At the position is
//
//	short record: the edges
//	long record:  number of plain edges | number of guarded links | the edges | the links
//	edit:         the entry before it 64 | revision 64 | weight | cost | link
//	link:         edge 54 | length of the caveat's name, or removal 10 | length of the context | expiry 64 | both, padded
type entry uint64

const (
	hashMask   entry = 0xffff << 48
	editedFlag entry = 1 << 47
	longFlag   entry = 1 << 46
	maxShort         = 1<<10 - 1

	recordHeader, editHeader, linkHeader = 2, 6, 5
	removal                              = 1<<nameBits - 1
	// nameBits holds the length of a caveat's name, and leaves the rest of its word to a wide edge's lane.
	nameBits  = wordBits - wideLaneBits
	wordBytes = 4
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
	case at.isShort() || at.shortLen() != 0:
		return int(at.shortLen())
	case at.edited():
		return int(words.from(at.position())[4])
	default:
		header := words.from(at.position())
		return int(header[0] + header[1])
	}
}

// weighing returns the entry of an edit or a long record, with its weight. A search can then choose it without loading it.
func (at entry) weighing(weight int) entry {
	if weight > maxShort {
		return at
	}
	return at | entry(weight)<<positionBits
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
	const usualWords, usualLinkWords = 24, 12
	if at.isInline() {
		return nil
	}
	all := words.from(at.position())
	if at.isShort() {
		return all[:at.shortWords(words)]
	}
	if at.edited() {
		return all[:min(len(all), usualWords)]
	}
	return all[:min(len(all), max(usualWords, usualLinkWords*int(at.shortLen())))]
}

func (at entry) prefetch(words *slabTable) {
	if !at.isInline() {
		prefetch.Slice(at.firstWords(words), recordBytes)
	}
}

// shortEdges returns the edges of a short record. A single one is put in room.
func (at entry) shortEdges(words *slabTable, room *[2]uint32) Edges {
	size := at.shortWords(words)
	if at.isInline() {
		room[0], room[1] = uint32(at), uint32(at.position()>>wordBits)
		return Edges{room[:size], words.wide}
	}
	return Edges{words.from(at.position())[:size], words.wide}
}

func (at entry) shortWords(words *slabTable) uint32 { return at.shortLen() << bit(words.wide) }

// splitLong splits a long record into its plain edges, the number of its guarded links, and the words that start with those.
func splitLong(w []uint32, isWide bool) (_ Edges, guarded uint32, rest []uint32) {
	end := recordHeader + int(w[0])<<bit(isWide)
	return Edges{w[recordHeader:end], isWide}, w[1], w[end:]
}

func wide(words []uint32) uint64 { return uint64(words[0]) | uint64(words[1])<<32 }

func appendWide(words []uint32, n uint64) []uint32 { return append(words, uint32(n), uint32(n>>32)) }

// lastEdit splits the entry of an edited vertex into the entry before, a revision, and the words that start with a link.
func (at entry) lastEdit(words *slabTable) (entry, tuple.Revision, []uint32) {
	w := words.from(at.position())
	return entry(wide(w)), tuple.Revision(wide(w[2:])), w[editHeader:]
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
	words = appendWide(append(words, uint32(e.Edge), uint32(e.Edge>>wordBits)<<nameBits|caveatLen, uint32(len(e.Context))), uint64(e.Expires))
	text := bytesOf(words[len(words):end])
	copy(text[copy(text, e.Caveat):], e.Context)
	return words[:end]
}

func linkEdge(words []uint32) Edge { return Edge(words[0]) | Edge(words[1]>>nameBits)<<wordBits }

// nameLen returns the length of a link's caveat's name, or removal.
func nameLen(words []uint32) uint32 { return words[1] % (1 << nameBits) }

// readLink copies no text: words never change once they have been published.
func readLink(words []uint32) (e edit) {
	name := nameLen(words)
	if e.Edge, e.remove = linkEdge(words), name == removal; !e.remove {
		if e.Expires = tuple.Time(wide(words[3:])); name|words[2] != 0 {
			text := unsafe.String(&bytesOf(words[linkHeader:])[0], name+words[2])
			e.Caveat, e.Context = text[:name], text[name:]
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
	case len(l.Guarded) == 0 && l.Plain.Len() == 1 && l.Plain.At(0) < 1<<positionBits:
		return at | 1<<positionBits | entry(l.Plain.At(0)), 0
	case len(l.Guarded) == 0 && l.Plain.Len() > 1 && l.Plain.Len() <= maxShort:
		return at | entry(l.Plain.Len())<<positionBits, len(l.Plain.words)
	}
	size = recordHeader + len(l.Plain.words)
	for i := range l.Guarded {
		size += linkWords(&l.Guarded[i])
	}
	return at.weighing(l.Len()) | longFlag, size
}

func appendRecord(room []uint32, at entry, l Links) {
	if !at.isShort() {
		room = append(room, uint32(l.Plain.Len()), uint32(len(l.Guarded)))
	}
	room = append(room, l.Plain.words...)
	for _, link := range l.Guarded {
		room = appendLink(room, &edit{Link: link})
	}
}

// recordWords returns the size of a record that is not inline.
func (at entry) recordWords(words *slabTable) int {
	if at.isShort() {
		return int(at.shortWords(words))
	}
	plain, guarded, rest := splitLong(words.from(at.position()), words.wide)
	size := 0
	for range guarded {
		e := readLink(rest[size:])
		size += linkWords(&e.Link)
	}
	return recordHeader + len(plain.words) + size
}

// scratch is the memory of links that had to be put together. They live until it is reset.
type scratch struct {
	plain   []uint32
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
		s.plain = append(s.plain, 0, 0)
		return Links{Plain: at.shortEdges(words, (*[2]uint32)(s.plain[len(s.plain)-2:]))}
	}
	if !at.edited() {
		plain, guarded, rest := splitLong(words.from(at.position()), words.wide)
		start := len(s.guarded)
		for range guarded {
			e := readLink(rest)
			s.guarded, rest = append(s.guarded, e.Link), rest[linkWords(&e.Link):]
		}
		return Links{plain, s.guarded[start:]}
	}
	if plain, ok := s.readPlain(words, at, revision); ok {
		return Links{Plain: plain}
	}
	record, edits := s.gatherEdits(words, at, revision, anyEdge)
	defer clear(edits)
	return s.merge(s.read(words, record, revision), edits)
}

func anyEdge(Edge) bool { return true }

// gatherEdits returns the entry beneath a vertex's edits, and those of them that count at a revision and are wanted.
func (s *scratch) gatherEdits(words *slabTable, at entry, revision tuple.Revision, wants func(Edge) bool) (entry, []edit) {
	s.edits = s.edits[:0]
	for at.edited() {
		before, made, link := at.lastEdit(words)
		if counts(made, nameLen(link) == removal, revision) && wants(linkEdge(link)) {
			e := readLink(link)
			e.age = int32(len(s.edits))
			s.edits = append(s.edits, e)
		}
		at = before
	}
	return at, s.edits
}

// readPlain is read for a short record under a few edits that have no payloads, as most are. It reports false for any other.
func (s *scratch) readPlain(words *slabTable, at entry, revision tuple.Revision) (Edges, bool) {
	const fewEdits, fewLinks = 16, 256
	type plainEdit struct {
		edge   Edge
		remove bool
	}
	if at.weight(words) > fewLinks {
		return Edges{}, false
	}
	edits := make([]plainEdit, 0, fewEdits)
	for at.edited() {
		before, made, link := at.lastEdit(words)
		remove := nameLen(link) == removal
		hasPayload := !remove && nameLen(link)|link[2]|link[3]|link[4] != 0
		if hasPayload || len(edits) == fewEdits {
			return Edges{}, false
		}
		if counts(made, remove, revision) {
			edits = append(edits, plainEdit{linkEdge(link), remove})
		}
		at = before
	}
	if !at.isShort() {
		return Edges{}, false
	}
	start := len(s.plain)
	s.plain = append(s.plain, at.shortEdges(words, new([2]uint32)).words...)
	for _, e := range slices.Backward(edits) {
		s.plain = editEdges(s.plain, start, words.wide, e.edge, e.remove)
	}
	return Edges{s.plain[start:], words.wide}, true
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

// overlay returns the links of both. Those of the second replace any of the first with the same edges.
func (s *scratch) overlay(l, added Links) Links {
	if l.Len() == 0 {
		return added
	}
	plain, guarded := len(s.plain), len(s.guarded)
	for next := 0; next < added.Plain.Len() || len(added.Guarded) > 0; {
		var e edit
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
func (s *scratch) mergeOne(rest *Links, e *edit) {
	before, after, _ := rest.Plain.cut(e.Edge)
	s.plain, rest.Plain = append(s.plain, before.words...), after
	i, found := position(rest.Guarded, e.Edge)
	s.guarded, rest.Guarded = append(s.guarded, rest.Guarded[:i]...), rest.Guarded[i+int(bit(found)):]
	switch {
	case e.remove:
	case e.Payload == tuple.Payload{}:
		s.plain = appendEdge(s.plain, e.Edge, after.wide)
	default:
		s.guarded = append(s.guarded, e.Link)
	}
}

// endMerge moves the rest of the links too, and returns those of the scratch from the given indices on.
func (s *scratch) endMerge(rest Links, plain, guarded int) Links {
	s.plain, s.guarded = append(s.plain, rest.Plain.words...), append(s.guarded, rest.Guarded...)
	return Links{Edges{s.plain[plain:], rest.Plain.wide}, s.guarded[guarded:]}
}

func position(sorted []Link, e Edge) (int, bool) {
	return slices.BinarySearchFunc(sorted, e, func(l Link, e Edge) int { return cmp.Compare(l.Edge, e) })
}
