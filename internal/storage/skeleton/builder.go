package skeleton

import (
	"cmp"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// sequence is some links in the form that records and files have, to be read in order.
type sequence struct {
	plain Edges
	// words starts with so many guarded links.
	guarded int
	words   []uint32
}

// cutGuarded removes the first guarded link, and returns its words.
func (s *sequence) cutGuarded() (link []uint32) {
	size := storedWords(s.words)
	link, s.words, s.guarded = s.words[:size], s.words[size:], s.guarded-1
	return link
}

// sequenceOf returns the record beneath a vertex's edits. A single edge is put in room.
func sequenceOf(words *SlabTable, at Entry, room *[8]byte) sequence {
	if at = at.record(words); at.IsShort() {
		return sequence{plain: at.ShortEdges(words, room)}
	}
	return storedIn(words.from(at.position()), words.width).sequence()
}

// draft is a record that is not in the graph yet.
type draft struct {
	// Its words are exactly those of its guarded links.
	Stored
	// alone, unless it is nil, is an array that already has the form of the record.
	alone []uint32
	// expired counts the links that it has left out for that.
	expired int
}

// lost returns about the most objects that may die as it replaces a record, if that adds so many links.
// A removal counts as a link until it is folded, so a link that expires counts twice too.
func (d *draft) lost(grown int) int { return max(-grown-d.expired, 0) + 2*d.expired }

// builder makes records by merging links as they lie, so it needs no more memory than they take.
// The drafts that it returns last until it is reset.
type builder struct {
	graph *Graph
	// It leaves out the links that have expired by time, and those that lead outside a census, if it has one.
	time     tuple.Time
	numbered census

	plain        []byte
	index, links []uint32
	// counts are of the record that is being made. While isCounting is set, nothing else is kept.
	counts     recordCounts
	isCounting bool

	edits []sortedEdit
	link  []uint32
	room  [8]byte
}

type recordCounts struct{ plain, guarded, linkWords, expired int }

// sortedEdit stands for an edit while those of its chain are sorted. Age counts the later ones.
type sortedEdit struct {
	edge Edge
	at   Entry
	age  int
}

const sortedEditBytes = int(unsafe.Sizeof(sortedEdit{}))

// reset ends the life of its drafts.
func (b *builder) reset() {
	b.plain, b.index, b.links, b.time = b.plain[:0], b.index[:0], b.links[:0], b.graph.expiredBy()
	if cap(b.edits)*sortedEditBytes > pieceBytes {
		b.edits = nil
	}
}

// build returns the record of the links that a function adds, in order.
func (b *builder) build(add func()) draft {
	plain, index, links := len(b.plain), len(b.index), len(b.links)
	b.counts = recordCounts{}
	add()
	return draft{expired: b.counts.expired, Stored: Stored{
		plain: b.graph.width.edgesOf(b.plain[plain:]), end: b.counts.guarded, index: b.index[index:], words: b.links[links:],
	}}
}

// buildAlone is build for a record that may be larger than a piece. It calls the function twice:
// to count the links, and to write them to an array of their own.
func (b *builder) buildAlone(add func()) draft {
	b.counts, b.isCounting = recordCounts{}, true
	add()
	n, w := b.counts, b.graph.width
	index := recordHeader + w.words(n.plain)
	links := index + indexWords(n.guarded)
	_, room := sizeClass(links + n.linkWords)
	all, own := hugepage.Make[uint32](room), *b
	all[0], all[1] = uint32(n.plain), uint32(n.guarded)

	b.plain, b.index, b.links = bytesOf(all[recordHeader:index])[:0], all[index:index], all[links:links]
	b.isCounting = false
	d := b.build(add)
	b.plain, b.index, b.links, d.alone = own.plain, own.index, own.links, all
	return d
}

func (b *builder) keeps(e Edge) bool { return b.numbered == nil || b.numbered.has(b.graph.Target(e)) }

func (b *builder) addEdge(e Edge) {
	if !b.keeps(e) {
		return
	}
	switch b.counts.plain++; {
	case b.isCounting:
	case cap(b.plain)-len(b.plain) >= 8:
		b.plain = b.graph.width.append(b.plain, e)
	default: // An array of its own has no bytes to spare.
		b.plain = append(b.plain, b.graph.width.append(make([]byte, 0, 8), e)...)
	}
}

func (b *builder) addEdges(edges Edges) {
	if b.numbered != nil {
		for e := range edges.All {
			b.addEdge(e)
		}
	} else if b.counts.plain += edges.Len(); !b.isCounting {
		b.plain = append(b.plain, edges.packed()...)
	}
}

// addGuarded takes exactly the words of one link.
func (b *builder) addGuarded(link []uint32) {
	n := &b.counts
	if hasExpired(link, b.time) {
		n.expired++
		return
	}
	if !b.keeps(linkEdge(link)) {
		return
	}
	if !b.isCounting {
		if n.guarded > 0 && n.guarded%indexStride == 0 {
			b.index = append(b.index, uint32(n.linkWords))
		}
		b.links = append(b.links, link...)
	}
	n.guarded, n.linkWords = n.guarded+1, n.linkWords+len(link)
}

func (b *builder) addLink(l *Link) {
	b.link = appendLink(slices.Grow(b.link[:0], linkWords(l)), &Edit{Link: *l})
	b.addGuarded(b.link)
}

func (b *builder) addAll(rest sequence) {
	for b.addEdges(rest.plain); rest.guarded > 0; {
		b.addGuarded(rest.cutGuarded())
	}
}

// addBefore moves to the record the links that come before an edge, and drops the one that has it.
func (b *builder) addBefore(rest *sequence, e Edge) {
	if rest.plain.Len() > 0 {
		before, after, _ := rest.plain.cut(e)
		b.addEdges(before)
		rest.plain = after
	}
	for rest.guarded > 0 && linkEdge(rest.words) <= e {
		if link := rest.cutGuarded(); linkEdge(link) != e {
			b.addGuarded(link)
		}
	}
}

// addOverlaid adds some links, with others that replace any of the same edges.
func (b *builder) addOverlaid(old sequence, added stagedRun) {
	for len(added.pairs) > 0 || len(added.guarded) > 0 {
		if len(added.pairs) > 0 {
			if _, e := splitPair(added.pairs[0]); len(added.guarded) == 0 || e < added.guarded[0].Edge {
				b.addBefore(&old, e)
				b.addEdge(e)
				added.pairs = added.pairs[1:]
				continue
			}
		}
		b.addBefore(&old, added.guarded[0].Edge)
		b.addLink(&added.guarded[0])
		added.guarded = added.guarded[1:]
	}
	b.addAll(old)
}

// sortEdits returns the last of a chain's edits for each edge, in order. They last until its next call.
func (b *builder) sortEdits(words *SlabTable, at Entry) []sortedEdit {
	b.edits = slices.Grow(b.edits[:0], at.Weight(words)-at.record(words).Weight(words))
	for at.edited() {
		before, _, link := at.lastEdit(words)
		b.edits, at = append(b.edits, sortedEdit{linkEdge(link), at, len(b.edits)}), before
	}
	slices.SortFunc(b.edits, func(a, b sortedEdit) int { return cmp.Or(cmp.Compare(a.edge, b.edge), a.age-b.age) })
	return slices.CompactFunc(b.edits, func(a, b sortedEdit) bool { return a.edge == b.edge })
}

// addEdited adds some links as edits leave them.
func (b *builder) addEdited(old sequence, words *SlabTable, edits []sortedEdit) {
	for _, e := range edits {
		b.addBefore(&old, e.edge)
		switch _, _, link := e.at.lastEdit(words); {
		case nameLen(link) == removal:
		case isPlain(link):
			b.addEdge(e.edge)
		default:
			b.addGuarded(link[:storedWords(link)])
		}
	}
	b.addAll(old)
}
