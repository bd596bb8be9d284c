package skeleton

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
)

// page holds the links of a block, in one direction. Words are only ever appended. A page that is full is copied
// without what has been replaced, and the collector frees it once the last reader has left.
type page struct {
	words []uint32
	// used is the writer's.
	used    int
	entries [blockSize]atomic.Uint64
}

const (
	pageBytes = int(unsafe.Sizeof(page{}))
	// A page keeps a spareShare of its words, and leastSpare, for edits.
	spareShare, leastSpare = 16, 64
)

// edit puts an edit on top of a vertex's chain.
func (g *graph) edit(v Vertex, d direction, e edit, revision tuple.Revision) {
	p := g.reserve(v, d, editHeader+linkWords(&e.Link))
	at := entry(p.entries[v%blockSize].Load())
	if !at.edited() {
		g.chains = append(g.chains, chain{v, d, revision})
	}
	words, at := appendEdit(p.words[:p.used], at, &e, revision)
	if p.set(v, words, at); d == down {
		g.Relationships++
	}
}

func (p *page) set(v Vertex, words []uint32, at entry) {
	p.used = len(words)
	p.entries[v%blockSize].Store(uint64(at))
}

// rewrite gives a vertex a new record: its links at a revision. It returns the revision of the first edit that is
// left on top of that, or zero.
func (g *graph) rewrite(v Vertex, d direction, revision tuple.Revision) tuple.Revision {
	defer g.scratch.reset()
	old, at := g.entry(v, d)
	links := g.scratch.read(old, at, revision)
	_, later := splitChain(old, at, revision)
	p := g.reserve(v, d, sizeOf(old, links, later))
	if d == down {
		g.Relationships += links.Len() + len(later) - entry(p.entries[v%blockSize].Load()).weight(p.words)
	}
	words, at := appendVertex(p.words[:p.used], old, at, links, later)
	if p.set(v, words, at); len(later) == 0 {
		return 0
	}
	_, first, _ := later[0].lastEdit(old)
	return first
}

// splitChain returns a vertex's record, and its edits after a revision, oldest first.
func splitChain(words []uint32, at entry, revision tuple.Revision) (record entry, later []entry) {
	for at.edited() {
		before, made, _ := at.lastEdit(words)
		if made > revision {
			later = append(later, at)
		}
		at = before
	}
	slices.Reverse(later)
	return at, later
}

// sizeOf returns how many words appendVertex appends.
func sizeOf(old []uint32, l Links, later []entry) int {
	size := len(l.Plain)
	if len(l.Guarded) > 0 || len(l.Plain) > maxShort {
		size += recordHeader
	} else if size == 1 {
		size = 0
	}
	for i := range l.Guarded {
		size += linkWords(&l.Guarded[i])
	}
	for _, at := range later {
		_, _, link := at.lastEdit(old)
		e := readLink(link)
		size += editHeader + linkWords(&e.Link)
	}
	return size
}

// appendVertex appends a record, and on top of it some edits from the old words.
func appendVertex(words, old []uint32, at entry, l Links, later []entry) ([]uint32, entry) {
	words, at = appendRecord(words, at, l)
	for _, next := range later {
		_, revision, link := next.lastEdit(old)
		e := readLink(link)
		words, at = appendEdit(words, at, &e, revision)
	}
	return words, at
}

// reserve returns a vertex's page, with room for so many more words.
func (g *graph) reserve(v Vertex, d direction, more int) *page {
	place := &g.block(v).pages[d]
	if place.Load() == nil {
		place.Store(new(page))
		g.Bytes += pageBytes
	}
	if p := place.Load(); p.used+more > len(p.words) {
		g.compact(v, d, more)
	}
	return place.Load()
}

// compact replaces a page with one that has only what is current, and room for more.
func (g *graph) compact(first Vertex, d direction, more int) {
	place := &g.block(first).pages[d]
	old, size := place.Load(), more
	var s scratch
	each := func(visit func(Vertex, entry, Links, []entry)) {
		for v := range Vertex(blockSize) {
			at := entry(old.entries[v].Load())
			record, later := splitChain(old.words, at, 0)
			links := s.read(old.words, record, 0)
			links.Guarded = slices.DeleteFunc(links.Guarded, func(l Link) bool { return l.ExpiredAt(g.oldestTime) })
			visit(v, at, links, later)
			s.plain, s.guarded = s.plain[:0], s.guarded[:0]
		}
	}
	each(func(_ Vertex, _ entry, l Links, later []entry) { size += sizeOf(old.words, l, later) })
	p := &page{words: wordsFor(size)}
	each(func(v Vertex, at entry, l Links, later []entry) {
		if d == down {
			g.Relationships += l.Len() + len(later) - at.weight(old.words)
		}
		words, at := appendVertex(p.words[:p.used], old.words, at, l, later)
		p.set(v, words, at)
	})
	g.Bytes += (len(p.words) - len(old.words)) * wordBytes
	place.Store(p)
}

// wordsFor returns so many words, and some to spare.
func wordsFor(size int) []uint32 {
	words := slices.Grow([]uint32(nil), size+max(size/spareShare, leastSpare))
	return words[:cap(words)]
}
