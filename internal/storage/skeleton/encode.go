package skeleton

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/saved"
)

// encoding writes the blocks of a graph, a piece at a time. It holds no pin while it waits for the disk.
type encoding struct {
	builder  builder
	out      *saved.Encoder
	revision tuple.Revision
	// words holds the links of so many vertices.
	words    []uint32
	vertices int
}

// encodeBlocks only reads the graph. It stops early if the context ends. The attempt may be nil.
func (g *Graph) encodeBlocks(ctx context.Context, out *saved.Encoder, d *description, attempt *saved.Attempt, pace func()) {
	e := encoding{builder: builder{graph: g, numbered: d.census()}, out: out, revision: d.Revision}
	goesOn := func() bool { return out.Err() == nil && ctx.Err() == nil }
	for block := range e.builder.numbered.blocks {
		if !goesOn() {
			return
		}
		first, end := e.builder.numbered.span(block)
		pages := g.pagesOf(first, d.Subjects)
		out.Bytes(g.idBytes(first, end))
		out.Uint16(uint16(pages))
		if e.words = e.words[:0]; pages.Has(labelsPage) {
			for v := first; v < end; v++ {
				e.words = appendWide(e.words, uint64(g.Label(v)))
			}
			out.Bytes(bytesOf(e.words))
		}
		for in := range directions {
			for next := (cursor{vertex: first}); pages.Has(in) && next.vertex < end && goesOn(); attempt.Rest(pace) {
				if e.fillPiece(&next, end, in); len(e.words) == 0 {
					attempt.Rest(func() { pause.For(ctx, tick) }) // The edits will soon have been folded.
					continue
				}
				out.Uint16(uint16(e.vertices))
				out.Uint32(uint32(len(e.words)))
				out.Bytes(bytesOf(e.words))
			}
		}
	}
}

// cursor is where a piece begins: at the links of a vertex from an edge on.
type cursor struct {
	vertex Vertex
	edge   Edge
}

// fillPiece takes the links that follow, up to an end. It takes none if the first vertex has more edits than fit.
func (e *encoding) fillPiece(next *cursor, end Vertex, d Direction) {
	g := e.builder.graph
	pin := g.readers.Pin()
	defer pin.Release()
	e.words, e.vertices = e.words[:0], 0
	for next.vertex < end {
		words, at := g.entry(next.vertex, d)
		if at = at.rewound(words, e.revision); next.edge == 0 && e.copyShort(words, at) {
			next.vertex, e.vertices = next.vertex+1, e.vertices+1
			continue
		}
		workBytes := (&rewriting{through: e.revision}).workBytes(words, at)
		if next.edge == 0 && len(e.words)*wordBytes+workBytes <= g.pieceBytes {
			e.appendLinks(words, at, sequenceOf(words, at, &e.builder.room), 0, pastEdges)
			next.vertex, e.vertices = next.vertex+1, e.vertices+1
			continue
		}
		if record := at.record(words); e.vertices == 0 && workBytes-record.recordBytes(words) <= g.pieceBytes {
			some, to := e.builder.cutPiece(words, record, next.edge)
			if e.appendLinks(words, at, some, next.edge, to); to == pastEdges {
				*next, e.vertices = cursor{vertex: next.vertex + 1}, 1
			} else {
				next.edge = to
			}
		}
		return
	}
}

// copyShort takes a short record as it lies, which is all that nearly every vertex needs.
// It declines any other, one that does not fit, and one that leads outside the census.
func (e *encoding) copyShort(words *SlabTable, at Entry) bool {
	b := &e.builder
	if !at.IsShort() || len(e.words)*wordBytes+at.ShortLen()*int(words.width) > b.graph.pieceBytes {
		return false
	}
	edges := at.ShortEdges(words, &b.room)
	for edge := range edges.All {
		if !b.keeps(edge) {
			return false
		}
	}
	e.words = edges.appendTo(append(slices.Grow(e.words, 1+edges.words()), 2*uint32(edges.Len())))
	return true
}

// cutPiece returns about a piece of a record's links from an edge on, and the edge that they end before.
func (b *builder) cutPiece(words *SlabTable, record Entry, from Edge) (some sequence, to Edge) {
	some, to = sequenceOf(words, record, &b.room), pastEdges
	if !record.IsShort() {
		var before int
		before, some.words = storedIn(words.from(record.position()), words.width).seek(from)
		some.guarded -= before
	}
	plain, mostBytes := some.plain.slice(some.plain.countBelow(from), some.plain.Len()), b.graph.pieceBytes/2
	if most := 1 + mostBytes/int(words.width); plain.Len() > most {
		to = plain.At(most)
	}
	rest := some
	for sizeBytes := 0; rest.guarded > 0 && linkEdge(rest.words) < to; sizeBytes += len(rest.cutGuarded()) * wordBytes {
		if sizeBytes > mostBytes {
			to = linkEdge(rest.words)
			break
		}
	}
	some.plain, some.guarded = plain.slice(0, plain.countBelow(to)), some.guarded-rest.guarded
	return some, to
}

// appendLinks takes a record's links between two edges, as its edits leave them. It leaves out those
// that lead to objects which the census lacks.
func (e *encoding) appendLinks(words *SlabTable, at Entry, old sequence, from, to Edge) {
	b := &e.builder
	b.reset()
	var edits []sortedEdit
	if at.edited() {
		edits = slices.DeleteFunc(b.sortEdits(words, at), func(e sortedEdit) bool { return e.edge < from || e.edge >= to })
	}
	l := b.build(func() { b.addEdited(old, words, edits) })
	if l.end == 0 {
		e.words = append(e.words, 2*uint32(l.plain.Len()))
	} else {
		e.words = append(e.words, 2*uint32(l.plain.Len())+1, uint32(l.end))
	}
	e.words = append(l.plain.appendTo(slices.Grow(e.words, l.plain.words())), l.words...)
}
