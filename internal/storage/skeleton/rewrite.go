package skeleton

import (
	"runtime"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// rewriting is the replacement of one record. A fold works edits into it, a read adds links to it,
// and a sweep only moves it. All leave out the links that have expired.
type rewriting struct {
	vertex    Vertex
	direction Direction
	// The edits up to the revision through go into the record. Or else some links do that held at the
	// revision addedAt, and only the later edits of those stay.
	through, addedAt tuple.Revision
	added            stagedRun
}

// workBytes bounds the memory that it takes: for the new record, to sort edits, and to copy the later ones.
func (r *rewriting) workBytes(words *SlabTable, at Entry) int {
	sizeBytes := r.added.recordBytes(words.width)
	for at.edited() {
		before, made, link := at.lastEdit(words)
		switch at = before; {
		case made > r.through:
			sizeBytes += (editHeader+storedWords(link))*wordBytes + int(unsafe.Sizeof(at))
		case nameLen(link) == removal || isPlain(link):
			sizeBytes += sortedEditBytes + int(words.width)
		default:
			sizeBytes += sortedEditBytes + storedWords(link)*wordBytes
		}
	}
	return sizeBytes + at.recordBytes(words)
}

// draft only reads the graph, under a pin.
func (r *rewriting) draft(b *builder, words *SlabTable, at Entry, isLarge bool) draft {
	var edits []sortedEdit
	if at = at.rewound(words, r.through); at.edited() {
		edits = b.sortEdits(words, at)
	}
	add := func() {
		if old := sequenceOf(words, at, &b.room); edits != nil {
			b.addEdited(old, words, edits)
		} else {
			b.addOverlaid(old, r.added)
		}
	}
	if isLarge {
		return b.buildAlone(add)
	}
	return b.build(add)
}

// rewriteRecord drafts a record of any size, and installs it. The writer then runs a further step.
// The caller holds the lock of rewritingOf.
func (f *follower) rewriteRecord(t ticket, b *builder, r *rewriting, then func() error) error {
	b.reset()
	d, isSmall := f.graph.draftIfSmall(b, r)
	if !isSmall {
		f.rewritingLarge.Lock()
		defer f.rewritingLarge.Unlock()
		c := charge{keeper: f.keeper}
		defer c.release()
		var err error
		if d, err = f.graph.draftLarge(b, r, &c); err != nil {
			return err
		}
	}
	return f.install(t, func() error {
		f.graph.replaceRecord(r, d)
		return then()
	})
}

func (g *Graph) draftIfSmall(b *builder, r *rewriting) (_ draft, isSmall bool) {
	pin := g.readers.Pin()
	defer pin.Release()
	words, at := g.entry(r.vertex, r.direction)
	if r.workBytes(words, at) > g.pieceBytes {
		return draft{}, false
	}
	return r.draft(b, words, at, false), true
}

// The collector runs before a record of over a collectedShare of the budget is made.
const collectedShare = 16

// draftLarge charges what the graph's Bytes do not allow for. Those count the largest record twice.
func (g *Graph) draftLarge(b *builder, r *rewriting, c *charge) (draft, error) {
	pin := g.readers.Pin()
	defer pin.Release()
	words, at := g.entry(r.vertex, r.direction)
	workBytes := r.workBytes(words, at)
	if err := c.resize(max(workBytes-at.record(words).recordBytes(words)-max(g.blockBytes, pieceBytes), 0)); err != nil {
		return draft{}, err
	}
	if workBytes > max(g.maxBytes/collectedShare, hugepage.BlockBytes) {
		runtime.GC() // It would begin only after the allocation, which could take the process past its limit.
	}
	return r.draft(b, words, at, true), nil
}

// replaceRecord is the writer's. It keeps on top of the new record the edits that have not gone into it.
func (g *Graph) replaceRecord(r *rewriting, d draft) {
	words, old := g.entry(r.vertex, r.direction)
	if old.IsEmpty() && d.Len() == 0 { // A chain may have outlived its page, which must not be made again.
		g.Lost += d.lost(0)
		return
	}
	at, edits := g.writeRecord(r.direction, old, d), 0
	for _, next := range g.laterEdits(words, old, r.through) {
		_, revision, link := next.lastEdit(words)
		if revision <= r.addedAt && r.added.has(linkEdge(link)) {
			continue
		}
		link = link[:storedWords(link)]
		var room []uint32
		room, at = g.beginEdit(r.direction, at, revision, len(link))
		copy(room[:len(link)], link)
		edits++
	}
	g.setEntry(r.vertex, r.direction, at)
	grown := d.Len() + edits - old.Weight(words)
	g.count(r.direction, grown)
	g.Lost += d.lost(grown)
	for old.edited() {
		before, _, link := old.lastEdit(words)
		g.freeEdit(old.position(), editHeader+storedWords(link))
		old = before
	}
	if !old.IsInline() {
		g.freeRecord(words, old)
	}
	if cap(g.later) > KeptScratch {
		g.later = nil
	}
}

func (g *Graph) writeRecord(d Direction, at Entry, links draft) Entry {
	at, size := recordOf(at, &links.Stored)
	switch {
	case size == 0:
		return at
	case !at.IsShort() && len(links.alone)*wordBytes > g.blockBytes:
		return at | Entry(g.adopt(&g.records[partOf(d)], links.alone))
	}
	room, position := g.allocateRecord(partOf(d), size)
	appendRecord(room, at, &links.Stored)
	return at | Entry(position)
}

// laterEdits is the writer's. It returns a vertex's edits after a revision, oldest first, which last until its next call.
func (g *Graph) laterEdits(words *SlabTable, at Entry, revision tuple.Revision) []Entry {
	then := at.rewound(words, revision)
	g.later = slices.Grow(g.later[:0], at.Weight(words)-then.Weight(words))
	for ; at != then; at, _, _ = at.lastEdit(words) {
		g.later = append(g.later, at)
	}
	slices.Reverse(g.later)
	return g.later
}
