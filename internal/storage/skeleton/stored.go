package skeleton

import (
	"iter"
	"math"
	"slices"
	"sort"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
)

// indexStride is how many guarded links lie between two that a record's index points to.
const indexStride = 16

// Stored is the links of a record, or of one of its lanes, where they lie. Finding a few of them costs a search for
// each, whether or not they have conditions or expiries.
type Stored struct {
	plain Edges
	// It has the guarded links from first up to end. They differ in length, so the index says where some of them begin in words.
	first, end   int
	index, words []uint32
}

// indexWords returns the size of the index of so many guarded links. The first link needs no place in it.
func indexWords(guarded int) int { return max(guarded-1, 0) / indexStride }

// Stored returns the record beneath a vertex's edits. The result lasts until the scratch is reset.
func (s *Scratch) Stored(words *SlabTable, at Entry) Stored {
	if at = at.rewound(words, 0); at.IsShort() {
		return Stored{plain: s.Read(words, at, 0).Plain}
	}
	return storedIn(words.from(at.position()), words.width)
}

func storedIn(longRecord []uint32, w width) Stored {
	plain, guarded, rest := int(longRecord[0]), int(longRecord[1]), longRecord[recordHeader:]
	index := rest[w.words(plain):]
	return Stored{plain: w.edgesIn(rest, plain), end: guarded, index: index[:indexWords(guarded)], words: index[indexWords(guarded):]}
}

// Len returns the number of links.
func (r Stored) Len() int { return r.plain.Len() + r.end - r.first }

// sequence is for a whole record.
func (r Stored) sequence() sequence { return sequence{r.plain, r.end, r.words} }

// Run returns the links of one lane, of a whole record.
func (r Stored) Run(g *Graph, l Lane) Stored {
	run, first, next := r, g.Edge(l, 0), g.Edge(l+1, 0)
	run.plain = r.plain.slice(r.plain.countBelow(first), r.plain.countBelow(next))
	run.first, _ = r.seek(first)
	run.end, _ = r.seek(next)
	return run
}

// strideAt returns the words that start with guarded link number stride * indexStride.
func (r Stored) strideAt(stride int) []uint32 {
	if stride == 0 {
		return r.words
	}
	return r.words[r.index[stride-1]:]
}

// seek returns the number of the first guarded link that does not come before an edge, or else end, and the words that start with it.
func (r Stored) seek(e Edge) (i int, link []uint32) {
	stride := sort.Search(len(r.index), func(i int) bool { return linkEdge(r.strideAt(i+1)) > e })
	for i, link = stride*indexStride, r.strideAt(stride); i < r.end && linkEdge(link) < e; i++ {
		link = link[storedWords(link):]
	}
	return i, link
}

// Pieces yields the links in order, with at most so many guarded ones at a time.
func (r Stored) Pieces(guarded int) iter.Seq[Stored] {
	return func(yield func(Stored) bool) {
		for piece := r; ; piece.plain, piece.first = r.plain.slice(0, 0), piece.end {
			if piece.end = min(piece.first+guarded, r.end); !yield(piece) || piece.end == r.end {
				return
			}
		}
	}
}

// ReadBytes estimates the memory that a scratch takes to decode the links, and to merge so many
// edits with them. Plain links that have no edits are read where they lie.
func (r Stored) ReadBytes(edits int) int {
	decodedBytes := (r.end - r.first) * int(unsafe.Sizeof(Link{}))
	if edits == 0 {
		return decodedBytes
	}
	return 2*decodedBytes + len(r.plain.packed()) + edits*int(unsafe.Sizeof(Link{}))
}

// Decode returns all the links.
func (s *Scratch) Decode(r Stored) Links {
	if r.first == r.end {
		return Links{Plain: r.plain}
	}
	start, link := len(s.guarded), r.strideAt(r.first/indexStride)
	for range r.first % indexStride {
		link = link[storedWords(link):]
	}
	s.guarded = slices.Grow(s.guarded, r.end-r.first)[:start+r.end-r.first]
	guarded := s.guarded[start:]
	for i := range guarded {
		guarded[i].read(link)
		link = link[linkWords(&guarded[i]):]
	}
	return Links{r.plain, guarded}
}

// Select returns the links of one lane's run that lead to any of some vertices, which must be in order.
func (s *Scratch) Select(g *Graph, run Stored, l Lane, vertices []Vertex) Links {
	plain, guarded := len(s.plain), len(s.guarded)
	for i := 0; i < len(vertices) && run.plain.Len() > 0; i++ {
		// Each search is of the whole run, so that it need not wait for the last.
		if e := g.Edge(l, vertices[i]); run.plain.Has(e) {
			s.plain = run.plain.width.append(s.plain, e)
		}
	}
	for i := 0; i < len(vertices) && run.first < run.end; i++ {
		e := g.Edge(l, vertices[i])
		if at, link := run.seek(e); at < run.end && linkEdge(link) == e {
			s.guarded = append(s.guarded, readLink(link).Link)
		}
	}
	return Links{run.plain.width.edgesOf(s.plain[plain:]), s.guarded[guarded:]}
}

// Has reports whether a vertex has a link at a revision, on whatever terms.
func (s *Scratch) Has(words *SlabTable, at Entry, revision tuple.Revision, e Edge) bool {
	chain, _ := s.OpenChain(words, at, math.MaxInt)
	edits := s.editsBetween(chain, revision, e, e+1)
	defer clear(edits)
	if len(edits) > 0 {
		return !slices.MinFunc(edits, func(a, b Edit) int { return int(a.age - b.age) }).remove
	}
	all := s.Stored(words, chain.Record)
	i, link := all.seek(e)
	return all.plain.Has(e) || (i < all.end && linkEdge(link) == e)
}
