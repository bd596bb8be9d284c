package skeleton

import (
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// edit puts an edit on top of a vertex's chain.
func (g *Graph) edit(v Vertex, d Direction, e Edit, revision tuple.Revision) {
	_, at := g.entry(v, d)
	if !at.edited() {
		g.pushChain(chain{v, d, revision})
	}
	room, at := g.beginEdit(d, at, revision, linkWords(&e.Link))
	appendLink(room, &e)
	g.setEntry(v, d, at)
	g.count(d, 1)
}

// beginEdit writes all of an edit but its link, which takes so many words. It returns the room for that, and the new entry.
func (g *Graph) beginEdit(d Direction, before Entry, revision tuple.Revision, size int) (linkRoom []uint32, _ Entry) {
	room, position := g.allocate(&g.edits[partOf(d)], editHeader+size)
	if size > linkHeader {
		g.slabAt(position).hasText = true
	}
	words := g.table.Load()
	return putEditHeader(room, words, before, revision), (before & hashMask).weighing(before.Weight(words)+1) | editedFlag | Entry(position)
}

// editsBytes returns the part of its Bytes that folds would free.
func (g *Graph) editsBytes() int {
	return (g.edits[innerPart].used+g.edits[subjectPart].used)*wordBytes + g.chains.count*chainBytes
}

// warmEdits starts to load the room that the next few edits will take. Each is published by an atomic store, which
// would otherwise wait for that memory.
func (g *Graph) warmEdits(count int) {
	for p := range parts {
		if s := g.edits[p].current; s != nil {
			prefetch.Slice(s.words[s.used:], count*(editHeader+linkHeader)*wordBytes)
		}
	}
}

// rewound returns a vertex's entry as it was at a revision.
func (at Entry) rewound(words *SlabTable, revision tuple.Revision) Entry {
	for at.edited() {
		before, made, _ := at.lastEdit(words)
		if made <= revision {
			break
		}
		at = before
	}
	return at
}

// record returns the entry beneath all of a vertex's edits.
func (at Entry) record(words *SlabTable) Entry {
	for at.edited() {
		at, _, _ = at.lastEdit(words)
	}
	return at
}

// chain stands for a vertex that has edits.
type chain struct {
	vertex    Vertex
	direction Direction
	// first is the revision of its oldest edit.
	first tuple.Revision
}

const chainBytes = int(unsafe.Sizeof(chain{}))

// chainQueue lies in pages, so that it takes no more memory than it is counted for, and is never copied.
type chainQueue struct {
	first, last *chainPage
	// The first page's chains begin at start, and the last one's end at end.
	start, end, count int
	spare             []*chainPage
}

type chainPage struct {
	chains [1023]chain
	next   *chainPage
}

// spareChainPages are kept for reuse, which is about a second of the heaviest writes.
const spareChainPages = 64

func (q *chainQueue) newPage() (page *chainPage) {
	if n := len(q.spare); n > 0 {
		page, q.spare = q.spare[n-1], q.spare[:n-1]
		return page
	}
	return new(chainPage)
}

func (g *Graph) pushChain(c chain) {
	q := &g.chains
	if q.last == nil {
		q.first = q.newPage()
		q.last = q.first
	}
	q.last.chains[q.end] = c
	if q.end++; q.end == len(q.last.chains) {
		q.last.next = q.newPage()
		q.last, q.end = q.last.next, 0
	}
	q.count, g.Bytes = q.count+1, g.Bytes+chainBytes
}

func (g *Graph) popChain() chain {
	q := &g.chains
	page, c := q.first, q.first.chains[q.start]
	if q.start++; q.start == len(page.chains) {
		q.first, q.start, page.next = page.next, 0, nil
		if len(q.spare) < spareChainPages {
			q.spare = append(q.spare, page)
		}
	}
	q.count, g.Bytes = q.count-1, g.Bytes-chainBytes
	return c
}
