package skeleton

import "slices"

// Edge is a lane above the number of the vertex that it leads to. So sorted edges lie in runs of one kind.
//
// A graph is narrow, with both in one word, until it has more objects than that can number. Its successor is wide: it
// gives a whole word to the number, and another to the lane. journal/wide-skeleton.md has the other forms.
type Edge uint64

// lane stands for a kind of relationship among those of one type and direction.
type lane uint32

const (
	wordBits = 32
	// wideLaneBits is what a lane may take in a wide graph.
	wideLaneBits = 22
	edgeBits     = wordBits + wideLaneBits
)

func (g *graph) edge(l lane, v Vertex) Edge { return Edge(l)<<(g.vertexBits%64) | Edge(v) }
func (g *graph) lane(e Edge) lane           { return lane(e >> (g.vertexBits % 64)) }
func (g *graph) target(e Edge) Vertex       { return Vertex(e) & g.lastVertex }
func (g *graph) isWide() bool               { return g.vertexBits == wordBits }

// Edges is some edges in order, as they lie in a record.
type Edges struct {
	words []uint32
	// wide is set if each takes two words.
	wide bool
}

// Len returns the number of edges.
func (s Edges) Len() int { return len(s.words) >> bit(s.wide) }

// At returns one edge.
func (s Edges) At(i int) Edge {
	if s.wide {
		return Edge(wide(s.words[2*i:]))
	}
	return Edge(s.words[i])
}

// all is for range.
func (s Edges) all(yield func(Edge) bool) {
	for i := 0; i < len(s.words); i++ {
		e := Edge(s.words[i])
		if s.wide {
			i++
			e |= Edge(s.words[i]) << wordBits
		}
		if !yield(e) {
			return
		}
	}
}

func (s Edges) slice(start, end int) Edges {
	return Edges{s.words[start<<bit(s.wide) : end<<bit(s.wide)], s.wide}
}

// countBelow returns how many edges come before one. No branch depends on their values, so none is mispredicted.
func (s Edges) countBelow(e Edge) (count int) {
	for left := s.Len(); left > 0; left /= 2 {
		isBelow := int((int64(s.At(count+left/2)) - int64(e)) >> 63) // All ones, or zero.
		count += (left - left/2) & isBelow
	}
	return count
}

// search returns where an edge is, or would be.
func (s Edges) search(e Edge) (i int, found bool) {
	i = s.countBelow(e)
	return i, i < s.Len() && s.At(i) == e
}

func (s Edges) has(e Edge) bool {
	_, found := s.search(e)
	return found
}

// cut returns what comes before an edge, and what comes after it.
func (s Edges) cut(e Edge) (before, after Edges, found bool) {
	i, found := s.search(e)
	return s.slice(0, i), s.slice(i+int(bit(found)), s.Len()), found
}

func appendEdge(words []uint32, e Edge, isWide bool) []uint32 {
	if isWide {
		return appendWide(words, uint64(e))
	}
	return append(words, uint32(e))
}

// editEdges adds an edge to those that some words hold from start on, or removes it.
func editEdges(words []uint32, start int, isWide bool, e Edge, remove bool) []uint32 {
	i, found := Edges{words[start:], isWide}.search(e)
	at, own := start+i<<bit(isWide), appendEdge(make([]uint32, 0, 2), e, isWide)
	switch {
	case found && remove:
		return slices.Delete(words, at, at+len(own))
	case !found && !remove:
		return slices.Insert(words, at, own...)
	default:
		return words
	}
}
