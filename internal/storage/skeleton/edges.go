package skeleton

import (
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/platform/branchless"
)

// Edge is a lane above the number of the vertex that it leads to. So sorted edges lie in runs of one kind.
// A graph's shape says how many bits each of the two takes.
type Edge uint64

// pastEdges comes after every edge.
const pastEdges Edge = 1 << edgeBits

// Lane stands for a kind of relationship among those of one type and direction.
type Lane uint32

// WordBits is the size of the words that records are made of.
const WordBits = 32

// Edge joins a lane and a vertex.
func (g *Graph) Edge(l Lane, v Vertex) Edge { return Edge(l)<<(g.vertexBits%64) | Edge(v) }

// Lane returns an edge's lane.
func (g *Graph) Lane(e Edge) Lane { return Lane(e >> (g.vertexBits % 64)) }

// Target returns the vertex that an edge leads to.
func (g *Graph) Target(e Edge) Vertex { return Vertex(e) & g.lastVertex }

// width is how many bytes each edge of a graph takes in a record, from 4 to 7.
type width int

const leastWidth width = wordBytes

var le = binary.LittleEndian

func word(p unsafe.Pointer) uint32 { return le.Uint32((*[wordBytes]byte)(p)[:]) }

// load reads an edge as its first word and its last, which overlap. So it touches no other bytes.
func (w width) load(p unsafe.Pointer) Edge {
	e := Edge(word(p))
	if w > leastWidth { // The rest changes nothing otherwise, but would cost a small graph's checks 3%.
		e |= Edge(word(unsafe.Add(p, w-wordBytes))) << (uint(8*w-32) % 64)
	}
	return e
}

// append may write to a few bytes of spare capacity.
func (w width) append(packed []byte, e Edge) []byte {
	if w < leastWidth {
		panic("skeleton: the links have no width")
	}
	return le.AppendUint64(packed, uint64(e))[:len(packed)+int(w)]
}

// words returns the room that some edges take in a record.
func (w width) words(count int) int { return int(uint(count*int(w)+wordBytes-1) / wordBytes) }

// edgesIn returns the first edges that some words hold.
func (w width) edgesIn(words []uint32, count int) Edges {
	return Edges{unsafe.Pointer(unsafe.SliceData(words[:w.words(count):len(words)])), count, w}
}

// edgesOf returns the edges that append has packed.
func (w width) edgesOf(packed []byte) Edges {
	if len(packed) == 0 {
		return Edges{width: w}
	}
	return Edges{unsafe.Pointer(&packed[0]), len(packed) / int(w), w}
}

// Edges is some edges in order, as they lie in a record.
type Edges struct {
	// Invariant: count * width bytes follow first, in one array.
	first unsafe.Pointer
	count int
	width width
}

// Len returns the number of edges.
func (s Edges) Len() int { return s.count }

// At returns one edge.
func (s Edges) At(i int) Edge {
	if uint(i) >= uint(s.count) {
		panic("skeleton: no edge has that index")
	}
	return s.at(i)
}

func (s Edges) at(i int) Edge { return s.width.load(unsafe.Add(s.first, i*int(s.width))) }

// All is for range.
func (s Edges) All(yield func(Edge) bool) {
	for i := range s.count {
		if !yield(s.at(i)) {
			return
		}
	}
}

// Splitter takes apart the edges of one graph. The first word of an edge has the whole target, and the last has the whole lane.
type Splitter struct {
	width      width
	laneShift  uint8
	lastVertex Vertex
}

// Splitter returns the graph's. It is small, so that a loop can keep it in registers.
func (g *Graph) Splitter() Splitter {
	return Splitter{g.width, uint8(g.vertexBits) - 8*uint8(g.width-wordBytes), g.lastVertex}
}

// All gives the lane and the target of each of some edges, last first.
func (p Splitter) All(s Edges) iter.Seq2[Lane, Vertex] {
	return func(yield func(Lane, Vertex) bool) {
		for at := width(s.count-1) * p.width; at >= 0; at -= p.width {
			first := unsafe.Add(s.first, at)
			last := word(unsafe.Add(first, p.width-wordBytes))
			if !yield(Lane(uint64(last)>>(p.laneShift%64)), Vertex(word(first))&p.lastVertex) {
				return
			}
		}
	}
}

func (s Edges) packed() []byte { return unsafe.Slice((*byte)(s.first), s.count*int(s.width)) }

func (s Edges) words() int { return s.width.words(s.count) }

func (s Edges) slice(start, end int) Edges {
	packed := s.packed()[start*int(s.width) : end*int(s.width)]
	return Edges{unsafe.Pointer(unsafe.SliceData(packed)), end - start, s.width}
}

// appendTo copies them into a record, which must have the room, and fills their last word with zeros.
func (s Edges) appendTo(room []uint32) []uint32 {
	start := len(room)
	room = room[:start+s.words()]
	into := bytesOf(room[start:])
	clear(into[copy(into, s.packed()):])
	return room
}

// countBelow returns how many edges come before one. No branch depends on their values, so none is mispredicted.
func (s Edges) countBelow(e Edge) (count int) {
	for left := uint(s.count); left > 0; left /= 2 {
		isBelow := int((int64(s.at(count+int(left/2))) - int64(e)) >> 63) // All ones, or zero.
		count += int(left-left/2) & isBelow
	}
	return count
}

// search returns where an edge is, or would be.
func (s Edges) search(e Edge) (i int, found bool) {
	i = s.countBelow(e)
	return i, i < s.count && s.at(i) == e
}

// Has reports whether an edge is among them.
func (s Edges) Has(e Edge) bool {
	_, found := s.search(e)
	return found
}

// cut returns what comes before an edge, and what comes after it.
func (s Edges) cut(e Edge) (before, after Edges, found bool) {
	i, found := s.search(e)
	return s.slice(0, i), s.slice(i+int(branchless.Bit(found)), s.Len()), found
}

// edit adds an edge to those that are packed from start on, or removes it.
func (w width) edit(packed []byte, start int, e Edge, remove bool) []byte {
	i, found := w.edgesOf(packed[start:]).search(e)
	at := start + i*int(w)
	switch {
	case found && remove:
		return slices.Delete(packed, at, at+int(w))
	case !found && !remove:
		return slices.Insert(packed, at, w.append(make([]byte, 0, 8), e)...)
	default:
		return packed
	}
}

// NoLinks returns empty links in the width of the graph.
func (g *Graph) NoLinks() Links { return Links{Plain: Edges{width: g.width}} }

// Spread scatters numbers over the high bits of their products with it.
const Spread = 0x9e3779b97f4a7c15
