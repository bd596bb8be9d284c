package skeleton

import (
	"math"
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

// Edit sets or removes one link.
type Edit struct {
	Link
	remove bool
	// age counts the later edits of its chain.
	age int32
}

// Entry says where a vertex's links are:
//
//	bits of its ID 14 | edited 1 | long 1 | weight 10 | position 38
//
// The weight of a short record is its number of edges. That of any other is a copy, or zero if it does not fit.
// A single edge stands in place of the position, if it fits. So a search passes most objects with one load. At the position is
//
//	short record: the edges, padded
//	long record:  number of plain edges | number of guarded links | the edges, padded | index | the links
//	index:        where every sixteenth guarded link begins, counted from the first
//	edit:         the entry before it 64 | revision 64 | weight | cost | link
//	link:         edge 54 | length of the caveat's name, or removal 10 | length of the context | expiry 64 | both, padded
type Entry uint64

const (
	weightBits       = 10
	maxShort         = 1<<weightBits - 1
	longFlag   Entry = 1 << (positionBits + weightBits)
	editedFlag       = longFlag << 1
	hashShift        = positionBits + weightBits + 2
	hashMask   Entry = 1<<64 - 1<<hashShift

	recordHeader, editHeader, linkHeader = 2, 6, 5
	removal                              = 1<<nameBits - 1
	// nameBits holds the length of a caveat's name, and leaves the rest of its word to the edge.
	nameBits  = 2*WordBits - edgeBits
	wordBytes = 4
)

// HashOf returns the bits of an ID that its entry holds.
func HashOf(id ident.ID) uint16 { return uint16(id.Lo) % (1 << (64 - hashShift)) }
func entryOf(id ident.ID) Entry { return Entry(HashOf(id)) << hashShift }

func (at Entry) hash() uint16     { return uint16(at >> hashShift) }
func (at Entry) position() uint64 { return uint64(at) % (1 << positionBits) }
func (at Entry) edited() bool     { return at&editedFlag != 0 }

// IsEdited reports whether the vertex has edits.
func (at Entry) IsEdited() bool { return at.edited() }

// IsShort reports whether the links are a few plain edges, with no edits.
func (at Entry) IsShort() bool { return at&(editedFlag|longFlag) == 0 }

// ShortLen returns the weight that the entry itself holds, which is the number of edges if it IsShort.
func (at Entry) ShortLen() int { return int(at>>positionBits) & maxShort }

// PlainLen is ShortLen if the entry IsShort, and otherwise more than any short record has.
func (at Entry) PlainLen() int { return int(at >> positionBits % (1 << (hashShift - positionBits))) }

// IsInline reports whether the entry itself holds all the links.
func (at Entry) IsInline() bool { return at.PlainLen() <= 1 }

// IsEmpty reports whether the vertex has no links or edits.
func (at Entry) IsEmpty() bool { return at&^hashMask == 0 }

// Weight returns about how many links and edits reading the vertex takes.
func (at Entry) Weight(words *SlabTable) int {
	switch {
	case at.IsShort() || at.ShortLen() != 0:
		return at.ShortLen()
	case at.edited():
		return int(words.from(at.position())[4])
	default:
		header := words.from(at.position())
		return int(header[0] + header[1])
	}
}

// weighing returns the entry of an edit or a long record, with its weight. A search can then choose it without loading it.
func (at Entry) weighing(weight int) Entry {
	if weight > maxShort {
		return at
	}
	return at | Entry(weight)<<positionBits
}

const (
	// EditCost is how many links can be followed in the time that an edit is sorted in.
	EditCost = 8
	// CopiedPerLink is how many links can be copied, to apply their edits, in the time that one is followed.
	CopiedPerLink = 64
	// Overlap is how many records are loaded together, so that their waits for memory overlap.
	Overlap = 32
	// RecordBytes is the most of a record that is prefetched. The processor finds the rest by itself.
	RecordBytes = 512
)

// Cost returns about how many links could be followed in the time that the vertex's are put together. Plain ones are read
// in place. Guarded ones count only until they are too many for a subject, since nothing else decodes so many at once.
func (at Entry) Cost(words *SlabTable) int {
	switch {
	case at.IsShort():
		return 0
	case at.edited():
		return int(words.from(at.position())[5])
	default:
		return min(int(words.from(at.position())[1]), MaxSubjectCost+1)
	}
}

// FirstWords returns what reading the vertex begins with, without loading it.
func (at Entry) FirstWords(words *SlabTable) []uint32 {
	const usualWords, usualLinkWords = 24, 12
	if at.IsInline() {
		return nil
	}
	all := words.from(at.position())
	if at.IsShort() {
		return all[:at.shortWords(words)]
	}
	if at.edited() {
		return all[:editHeader+linkHeader]
	}
	return all[:min(len(all), max(usualWords, usualLinkWords*at.ShortLen()))]
}

// AppendRecord adds to a burst what reading a vertex begins with. Its entry must not be inline.
func (t *SlabTable) AppendRecord(b prefetch.Burst, at Entry) prefetch.Burst {
	if size := at.PlainLen() * int(t.width); size <= prefetch.LineBytes {
		return prefetch.AppendEnds(b, t.word(at.position()), size)
	}
	return prefetch.AppendSlice(b, at.FirstWords(t), RecordBytes)
}

// Prefetch starts to load the vertex's links.
func (at Entry) Prefetch(words *SlabTable) {
	if !at.IsInline() {
		prefetch.Slice(at.FirstWords(words), RecordBytes)
	}
}

// ShortEdges returns the edges of a short record. A single one is put in room.
func (at Entry) ShortEdges(words *SlabTable, room *[8]byte) Edges {
	if at.IsInline() {
		return at.InlineEdges(words, room)
	}
	return at.StoredEdges(words)
}

// InlineEdges is ShortEdges, for an entry that IsInline.
func (at Entry) InlineEdges(words *SlabTable, room *[8]byte) Edges {
	le.PutUint64(room[:], uint64(at-at>>positionBits<<positionBits))
	return Edges{unsafe.Pointer(room), at.ShortLen(), words.width}
}

// StoredEdges is ShortEdges, for any other.
func (at Entry) StoredEdges(words *SlabTable) Edges {
	return Edges{unsafe.Pointer(words.word(at.position())), at.ShortLen(), words.width}
}

func (at Entry) shortWords(words *SlabTable) int { return words.width.words(at.ShortLen()) }

func wide(words []uint32) uint64 { return uint64(words[0]) | uint64(words[1])<<32 }

func appendWide(words []uint32, n uint64) []uint32 { return append(words, uint32(n), uint32(n>>32)) }

// lastEdit splits the entry of an edited vertex into the entry before, a revision, and the words that start with a link.
func (at Entry) lastEdit(words *SlabTable) (Entry, tuple.Revision, []uint32) {
	w := words.from(at.position())
	return Entry(wide(w)), tuple.Revision(wide(w[2:])), w[editHeader:]
}

func bytesOf(words []uint32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*wordBytes)
}

func linkWords(l *Link) int {
	return linkHeader + (len(l.Caveat)+len(l.Context)+wordBytes-1)/wordBytes
}

// storedWords is linkWords, for the words that start with a link.
func storedWords(link []uint32) int {
	if nameLen(link) == removal {
		return linkHeader
	}
	return linkHeader + int(nameLen(link)+link[2]+wordBytes-1)/wordBytes
}

func appendLink(words []uint32, e *Edit) []uint32 {
	end, caveatLen := len(words)+linkWords(&e.Link), uint32(len(e.Caveat))
	if e.remove {
		caveatLen = removal
	}
	words = appendWide(append(words, uint32(e.Edge), uint32(e.Edge>>WordBits)<<nameBits|caveatLen, uint32(len(e.Context))), uint64(e.Expires))
	text := bytesOf(words[len(words):end])
	text = text[copy(text, e.Caveat):]
	clear(text[copy(text, e.Context):])
	return words[:end]
}

func linkEdge(words []uint32) Edge { return Edge(words[0]) | Edge(words[1]>>nameBits)<<WordBits }

// nameLen returns the length of a link's caveat's name, or removal.
func nameLen(words []uint32) uint32 { return words[1] % (1 << nameBits) }

// isPlain reports whether a link is no removal, and has no payload.
func isPlain(words []uint32) bool { return nameLen(words)|words[2]|words[3]|words[4] == 0 }

func hasExpired(link []uint32, by tuple.Time) bool {
	return tuple.Payload{Expires: tuple.Time(wide(link[3:]))}.ExpiredAt(by)
}

// read takes a link that is no removal. It copies no text: words that hold any are never reused.
func (l *Link) read(words []uint32) {
	header := (*[linkHeader]uint32)(words)
	name, text := nameLen(header[:]), ""
	if size := name + header[2]; size != 0 {
		text = unsafe.String((*byte)(unsafe.Pointer(&words[linkHeader])), size)
	}
	l.Edge, l.Caveat, l.Context, l.Expires = linkEdge(header[:]), text[:name], text[name:], tuple.Time(wide(header[3:]))
}

func readLink(words []uint32) (e Edit) {
	if e.Edge, e.remove = linkEdge(words), nameLen(words) == removal; !e.remove {
		e.read(words)
	}
	return e
}

// putEditHeader writes at the start of some room, and returns the room that is left.
func putEditHeader(room []uint32, words *SlabTable, before Entry, revision tuple.Revision) []uint32 {
	weight, cost := before.Weight(words), before.Cost(words)+EditCost
	if !before.edited() {
		cost += weight / CopiedPerLink
	}
	*(*[editHeader]uint32)(room[:editHeader]) = [...]uint32{
		uint32(before), uint32(before >> 32), uint32(revision), uint32(revision >> 32), uint32(weight + 1), uint32(min(cost, math.MaxInt32)),
	}
	return room[editHeader:editHeader]
}

// recordOf returns the entry of a vertex that has a draft's links, but for its position, and how many words they take there.
func recordOf(old Entry, l *Stored) (at Entry, size int) {
	switch at = old & hashMask; {
	case l.Len() == 0:
		return at, 0
	case l.end == 0 && l.plain.Len() == 1 && l.plain.At(0) < 1<<positionBits:
		return at | 1<<positionBits | Entry(l.plain.At(0)), 0
	case l.end == 0 && l.plain.Len() > 1 && l.plain.Len() <= maxShort:
		return at | Entry(l.plain.Len())<<positionBits, l.plain.words()
	}
	return at.weighing(l.Len()) | longFlag, recordHeader + l.plain.words() + len(l.index) + len(l.words)
}

// appendRecord writes a draft's links. The room must suffice.
func appendRecord(room []uint32, at Entry, l *Stored) {
	if at.IsShort() {
		l.plain.appendTo(room)
		return
	}
	room = l.plain.appendTo(append(room, uint32(l.plain.Len()), uint32(l.end)))
	room = room[len(room) : len(room)+len(l.index)+len(l.words)]
	copy(room[copy(room, l.index):], l.words)
}

// measure returns the words of a record that is not inline, and whether any of them hold text.
func (at Entry) measure(words *SlabTable) (size int, hasText bool) {
	if at.IsShort() {
		return at.shortWords(words), false
	}
	r := storedIn(words.from(at.position()), words.width)
	_, rest := r.seek(pastEdges)
	size = len(r.words) - len(rest)
	return recordHeader + r.plain.words() + len(r.index) + size, size > r.end*linkHeader
}

// recordBytes returns the size of a record that has no edits.
func (at Entry) recordBytes(words *SlabTable) int {
	if at.IsInline() {
		return at.ShortLen() * int(words.width)
	}
	size, _ := at.measure(words)
	return size * wordBytes
}

// hasExpiredLinks is for a record that has no edits.
func (at Entry) hasExpiredLinks(words *SlabTable, by tuple.Time) bool {
	if at.IsShort() {
		return false
	}
	for rest := storedIn(words.from(at.position()), words.width).sequence(); rest.guarded > 0; {
		if hasExpired(rest.cutGuarded(), by) {
			return true
		}
	}
	return false
}
