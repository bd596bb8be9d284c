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
	// The writer's: folded counts the edits whose words are no longer of use.
	used, folded int
	entries      [blockSize]atomic.Uint64
}

const (
	pageBytes = int(unsafe.Sizeof(page{}))
	// A page that has been edited keeps a spareShare of its words, and leastSpare, for more edits.
	spareShare, leastSpare = 16, 256
)

// edit puts an edit on top of a vertex's chain.
func (g *graph) edit(v Vertex, d direction, e edit, revision tuple.Revision) {
	place := &g.block(v).pages[d]
	if place.Load() == nil {
		place.Store(new(page))
		g.Bytes += pageBytes
	}
	p := place.Load()
	if more := editHeader + linkWords(&e.Link); p.used+more > len(p.words) {
		p = g.compact(p, d, more, blockSize)
		place.Store(p)
	}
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

// rewrite gives a vertex a new record. It returns the revision of the first edit that is left on top of that, or zero.
func (g *graph) rewrite(f *folding) tuple.Revision {
	place := &g.block(f.vertex).pages[f.direction]
	p := place.Load()
	old, at := p.words, entry(p.entries[f.vertex%blockSize].Load())
	_, later := splitChain(old, at, tuple.Revision(g.oldest.Load()))
	if f.direction == down {
		g.Relationships += f.links.Len() + len(later) - at.weight(old)
	}
	p.folded += f.edits
	if more := sizeOf(old, f.links, later); p.used+more > len(old) || p.folded*(editHeader+linkHeader) > len(old)/4+leastSpare {
		p = g.compact(p, f.direction, more, f.vertex%blockSize)
	}
	words, at := appendVertex(p.words[:p.used], old, at, f.links, later)
	p.set(f.vertex, words, at)
	if place.Store(p); len(later) == 0 {
		return 0
	}
	_, first, _ := later[0].lastEdit(old)
	return first
}

// splitChain returns a vertex's entry at a revision, and its later edits, oldest first.
func splitChain(words []uint32, at entry, revision tuple.Revision) (_ entry, later []entry) {
	for at.edited() {
		before, made, _ := at.lastEdit(words)
		if made <= revision {
			break
		}
		at, later = before, append(later, at)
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

// compact returns a copy of a page with only what is current, and room for more. It leaves out the vertex at one place,
// if that is in the block. A page whose edits pile up gets as much room again as they take.
func (g *graph) compact(old *page, d direction, more int, without Vertex) *page {
	var s scratch
	type irregular struct {
		Vertex
		links Links
		later []entry
	}
	var others []irregular
	size, spare := more, leastSpare
	for v := range Vertex(blockSize) {
		switch at := entry(old.entries[v].Load()); {
		case v == without || at.isInline():
		case at.isShort():
			size += int(at.shortLen())
		default:
			record, later := splitChain(old.words, at, 0)
			links := s.read(old.words, record, 0)
			links.Guarded = slices.DeleteFunc(links.Guarded, func(l Link) bool { return l.ExpiredAt(g.oldestTime) })
			size, spare = size+sizeOf(old.words, links, later), spare+len(later)*(editHeader+linkHeader)
			if others = append(others, irregular{v, links, later}); d == down {
				g.Relationships += links.Len() + len(later) - at.weight(old.words)
			}
		}
	}
	p := &page{words: wordsFor(size + max(spare, size/spareShare))}
	words := p.words[:0]
	for v := range Vertex(blockSize) {
		at := entry(old.entries[v].Load())
		if len(others) > 0 && others[0].Vertex == v {
			words, at = appendVertex(words, old.words, at, others[0].links, others[0].later)
			others = others[1:]
		} else if v != without && !at.isInline() {
			words, at = appendRecord(words, at, Links{Plain: at.shortEdges(old.words, nil)})
		}
		p.set(v, words, at)
	}
	g.Bytes += (len(p.words) - len(old.words)) * wordBytes
	return p
}

// wordsFor returns so many words, and any more that the allocator gives with them.
func wordsFor(size int) []uint32 {
	words := slices.Grow([]uint32(nil), size)
	return words[:cap(words)]
}
