package skeleton

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/platform/pace"
)

// stagedLinks holds links that are not in the graph yet, by the blocks that they belong to.
type stagedLinks []*[directions]stagedBlock

type stagedBlock struct {
	// plain holds places in the block above edges.
	plain   []uint64
	guarded map[Vertex][]Link
}

// addAll adds some links. It divides the indexes of their blocks by a stride, which suits links that are all of one stripe.
func (s *stagedLinks) addAll(links looseLinks, stride Vertex) {
	blockOf := func(l looseLink) *stagedBlock {
		i := int(l.from / BlockSize / stride)
		if i >= len(*s) {
			*s = slices.Grow(*s, i+1-len(*s))[:i+1]
		}
		if (*s)[i] == nil {
			(*s)[i] = new([directions]stagedBlock)
		}
		return &(*s)[i][l.direction]
	}
	for _, l := range links.plain {
		blockOf(l).addPlain(l.from%BlockSize, l.edge)
	}
	for _, l := range links.guarded {
		blockOf(l.looseLink).addGuarded(l.from%BlockSize, Link{l.edge, l.Payload})
	}
}

func (s *stagedBlock) addPlain(place Vertex, e Edge) {
	s.plain = append(s.plain, uint64(place)<<edgeBits|uint64(e))
}

func (s *stagedBlock) addGuarded(place Vertex, link Link) {
	if s.guarded == nil {
		s.guarded = map[Vertex][]Link{}
	}
	s.guarded[place] = append(s.guarded[place], link)
}

func (s *stagedBlock) isEmpty() bool { return s.plain == nil && s.guarded == nil }

// sort must precede any reading of the links.
func (s *stagedBlock) sort(step func()) {
	pace.Sort(s.plain, step)
	for _, guarded := range s.guarded {
		slices.SortFunc(guarded, func(a, b Link) int { return cmp.Compare(a.Edge, b.Edge) })
	}
}

func splitPair(pair uint64) (place Vertex, _ Edge) {
	return Vertex(pair >> edgeBits), Edge(pair % (1 << edgeBits))
}

// each visits the links of a block that begins with a vertex.
func (s *stagedBlock) each(first Vertex, visit func(from Vertex, _ Link)) {
	for _, pair := range s.plain {
		place, edge := splitPair(pair)
		visit(first+place, Link{Edge: edge})
	}
	for place, guarded := range s.guarded {
		for _, link := range guarded {
			visit(first+place, link)
		}
	}
}

// stagedRun is the staged links of one vertex, in order: the plain ones as pairs.
type stagedRun struct {
	pairs   []uint64
	guarded []Link
}

func (r *stagedRun) len() int      { return len(r.pairs) + len(r.guarded) }
func (r *stagedRun) isEmpty() bool { return r.len() == 0 }

func (r *stagedRun) has(e Edge) bool {
	_, isGuarded := position(r.guarded, e)
	_, isPlain := slices.BinarySearchFunc(r.pairs, e, func(pair uint64, e Edge) int { return cmp.Compare(Edge(pair)%pastEdges, e) })
	return isGuarded || isPlain
}

// recordBytes returns about what they add to a record.
func (r *stagedRun) recordBytes(w width) int {
	sizeBytes := len(r.pairs) * int(w)
	for i := range r.guarded {
		sizeBytes += linkWords(&r.guarded[i]) * wordBytes
	}
	return sizeBytes
}

// each visits the links.
func (r *stagedRun) each(visit func(Link)) {
	for _, pair := range r.pairs {
		_, edge := splitPair(pair)
		visit(Link{Edge: edge})
	}
	for _, link := range r.guarded {
		visit(link)
	}
}

// eachRun visits the places that have links, in no order.
func (s *stagedBlock) eachRun(visit func(place Vertex, _ stagedRun)) {
	for rest := s.plain; len(rest) > 0; {
		place, count := rest[0]>>edgeBits, 1
		for count < len(rest) && rest[count]>>edgeBits == place {
			count++
		}
		visit(Vertex(place), stagedRun{rest[:count], s.guarded[Vertex(place)]})
		rest = rest[count:]
	}
	for place := range s.guarded {
		if run := s.of(place); len(run.pairs) == 0 {
			visit(place, run)
		}
	}
}

// divide gives their links to the places that have any.
func (s *stagedBlock) divide(into *[BlockSize]stagedRun) {
	s.eachRun(func(place Vertex, run stagedRun) { into[place] = run })
}

// of returns the links of one vertex.
func (s stagedLinks) of(v Vertex, d Direction) stagedRun {
	if int(v/BlockSize) >= len(s) || s[v/BlockSize] == nil {
		return stagedRun{}
	}
	return s[v/BlockSize][d].of(v % BlockSize)
}

func (s *stagedBlock) of(place Vertex) stagedRun {
	byPlace := func(pair uint64, place Vertex) int { return cmp.Compare(Vertex(pair>>edgeBits), place) }
	start, _ := slices.BinarySearchFunc(s.plain, place, byPlace)
	count, _ := slices.BinarySearchFunc(s.plain[start:], place+1, byPlace)
	return stagedRun{s.plain[start : start+count], s.guarded[place]}
}

// takePart moves out the links of one part.
func (s stagedLinks) takePart(p part) stagedLinks {
	var taken stagedLinks
	for i, block := range s {
		for d := range directions {
			if block == nil || partOf(d) != p || block[d].isEmpty() {
				continue
			}
			if len(taken) <= i {
				taken = slices.Grow(taken, i+1-len(taken))[:i+1]
				taken[i] = new([directions]stagedBlock)
			}
			taken[i][d], block[d] = block[d], stagedBlock{}
		}
	}
	return taken
}

func (s stagedLinks) count(v Vertex, d Direction) int {
	run := s.of(v, d)
	return run.len()
}

// sort sorts every block.
func (s stagedLinks) sort(pace func()) {
	for _, block := range s {
		if block != nil {
			for d := range block {
				block[d].sort(pace)
			}
			pace()
		}
	}
}
