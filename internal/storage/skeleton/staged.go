package skeleton

import (
	"cmp"
	"slices"

	"quillhouse.example/pemba/internal/storage/list"
)

// stagedLinks holds links that are not in the graph yet, by the blocks that they belong to.
type stagedLinks []*[directions]stagedBlock

type stagedBlock struct {
	// plain holds places in the block above edges.
	plain   []uint64
	guarded map[Vertex][]Link
}

// stage adds the links of some relationships, whose ends are given in pairs. It returns about what they will take in records.
func (s *stagedLinks) stage(g *graph, edges []list.Edge, ends []Vertex, r *read) (sizeBytes int) {
	for i := range edges {
		lanes := r.lanes[edges[i].Kind]
		for d := range directions {
			if lanes.kept.has(d) {
				from, to := d.orient(ends[2*i], ends[2*i+1])
				sizeBytes += s.block(from)[d].add(from%blockSize, Link{g.edge(lanes.along[d], to), edges[i].Payload})
			}
		}
	}
	return sizeBytes
}

func (s *stagedLinks) block(of Vertex) *[directions]stagedBlock {
	if more := int(of/blockSize) + 1 - len(*s); more > 0 {
		*s = append(*s, make(stagedLinks, more)...)
	}
	place := &(*s)[of/blockSize]
	if *place == nil {
		*place = new([directions]stagedBlock)
	}
	return *place
}

func (s *stagedBlock) add(place Vertex, link Link) (recordBytes int) {
	if link == (Link{Edge: link.Edge}) {
		s.plain = append(s.plain, uint64(place)<<edgeBits|uint64(link.Edge))
		return wordBytes
	}
	if s.guarded == nil {
		s.guarded = map[Vertex][]Link{}
	}
	s.guarded[place] = append(s.guarded[place], link)
	return linkWords(&link) * wordBytes
}

func (s *stagedBlock) isEmpty() bool { return s.plain == nil && s.guarded == nil }

// sort must precede any reading of the links.
func (s *stagedBlock) sort() {
	slices.Sort(s.plain)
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

// copyInto gives each place its links.
func (s *stagedBlock) copyInto(links *[blockSize]Links, isWide bool) {
	clear(links[:])
	words := make([]uint32, 0, len(s.plain)<<bit(isWide))
	for _, pair := range s.plain {
		place, edge := splitPair(pair)
		start := len(words) - len(links[place].Plain.words)
		words = appendEdge(words, edge, isWide)
		links[place].Plain = Edges{words[start:], isWide}
	}
	for place, guarded := range s.guarded {
		links[place].Guarded = slices.Clone(guarded) // A rewrite drops those that have expired, in place.
	}
}

// of returns the links of one vertex: the plain ones as pairs.
func (s stagedLinks) of(v Vertex, d direction) (pairs []uint64, guarded []Link) {
	if int(v/blockSize) >= len(s) || s[v/blockSize] == nil {
		return nil, nil
	}
	block, place := &s[v/blockSize][d], v%blockSize
	byPlace := func(pair uint64, place Vertex) int { return cmp.Compare(Vertex(pair>>edgeBits), place) }
	start, _ := slices.BinarySearchFunc(block.plain, place, byPlace)
	count, _ := slices.BinarySearchFunc(block.plain[start:], place+1, byPlace)
	return block.plain[start : start+count], block.guarded[place]
}

func (s stagedLinks) count(v Vertex, d direction) int {
	pairs, guarded := s.of(v, d)
	return len(pairs) + len(guarded)
}

// sort sorts every block.
func (s stagedLinks) sort(pace func()) {
	for _, block := range s {
		if block != nil {
			for d := range block {
				block[d].sort()
			}
			pace()
		}
	}
}
