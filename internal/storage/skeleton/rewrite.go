package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// edit puts an edit on top of a vertex's chain.
func (g *Graph) edit(v Vertex, d Direction, e Edit, revision tuple.Revision) {
	_, at := g.entry(v, d)
	if !at.edited() {
		g.chains = append(g.chains, chain{v, d, revision})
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

func (g *Graph) writeRecord(d Direction, at Entry, l Links) Entry {
	at, size := recordOf(at, l)
	if size == 0 {
		return at
	}
	room, position := g.allocateRecord(partOf(d), size)
	appendRecord(room, at, l)
	return at | Entry(position)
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

// splitChain is the writer's. It returns a vertex's entry at a revision, and its later edits, oldest first, which last until its next call.
func (g *Graph) splitChain(words *SlabTable, at Entry, revision tuple.Revision) (then Entry, later []Entry) {
	if g.later, then = g.later[:0], at.rewound(words, revision); cap(g.later) > KeptScratch {
		g.later = nil
	}
	for ; at != then; at, _, _ = at.lastEdit(words) {
		g.later = append(g.later, at)
	}
	slices.Reverse(g.later)
	return then, g.later
}

// rewrite gives a vertex a new record, without the links that have expired, and on top of it some of its old edits.
func (g *Graph) rewrite(v Vertex, d Direction, links Links, later []Entry) {
	words, old := g.entry(v, d)
	links.Guarded = slices.DeleteFunc(links.Guarded, func(l Link) bool { return l.ExpiredAt(g.oldestTime) })
	at := g.writeRecord(d, old, links)
	for _, next := range later {
		_, revision, link := next.lastEdit(words)
		link = link[:storedWords(link)]
		var room []uint32
		room, at = g.beginEdit(d, at, revision, len(link))
		copy(room[:len(link)], link)
	}
	g.setEntry(v, d, at)
	g.count(d, links.Len()+len(later)-old.Weight(words))
	for old.edited() {
		before, _, link := old.lastEdit(words)
		g.freeEdit(old.position(), editHeader+storedWords(link))
		old = before
	}
	if !old.IsInline() {
		g.freeRecord(words, old)
	}
}

// sweep rewrites those records of a block that lie in closed slabs, or have links that have expired.
func (g *Graph) sweep(first Vertex, d Direction) {
	page := g.entryPage(first, d).Load()
	if page == nil {
		return
	}
	for v := first; v < first+BlockSize; v++ {
		if Entry(page[v%BlockSize].Load()).IsInline() {
			continue
		}
		words, at := g.entry(v, d)
		record, edits := g.splitChain(words, at, 0)
		moves := !record.IsInline() && g.slabAt(record.position()).isClosed
		if record.IsShort() && !moves {
			continue
		}
		links := g.scratch.Read(words, record, 0)
		if moves || slices.ContainsFunc(links.Guarded, func(l Link) bool { return l.ExpiredAt(g.oldestTime) }) {
			g.rewrite(v, d, links, edits)
		}
		g.scratch.Reset()
	}
}

// forget gives up the revisions before oldest, and returns the chains for fold. They last until its next call.
func (g *Graph) forget(oldest tuple.Revision, time tuple.Time) (chains []chain) {
	for p := range parts {
		g.raiseOldest(p, oldest)
	}
	g.oldestTime = max(g.oldestTime, time)
	chains, g.chains, g.spareChains = g.chains, g.spareChains, nil
	if cap(chains) <= 4*len(chains) {
		g.spareChains = chains[:0]
	}
	return chains
}

// folding is a vertex's links at a revision. It is ready if any edit has gone into them.
type folding struct {
	chain
	through      tuple.Revision
	links        Links
	ready        bool
	subjectEpoch uint64
}

// takeDue fills due with the first chains that have edits to fold, and returns the rest. It keeps those that it passes
// for the next time. They are most, since an edit waits for several ticks.
func (g *Graph) takeDue(due, chains []chain, through [parts]tuple.Revision) (_, rest []chain) {
	for passed := 0; len(chains) > 0 && len(due) < cap(due) && passed < sliceLinks; chains = chains[1:] {
		if c := chains[0]; c.first <= through[partOf(c.direction)] {
			due = append(due, c)
		} else {
			g.chains, passed = append(g.chains, c), passed+1
		}
	}
	return due, chains
}

// warmChains overlaps the waits for memory of up to Overlap folds. It goes down their chains together, to the records.
func (g *Graph) warmChains(chains []chain) {
	const mostEdits = 64
	type step struct {
		words *SlabTable
		at    Entry
	}
	pin := g.readers.Pin()
	defer pin.Release()
	for _, c := range chains {
		prefetch.One(g.entryPlace(c.vertex, c.direction))
	}
	steps := make([]step, 0, Overlap)
	for _, c := range chains {
		words, at := g.entry(c.vertex, c.direction)
		steps = append(steps, step{words, at})
	}
	for depth := 0; len(steps) > 0 && depth < mostEdits; depth++ {
		for _, s := range steps {
			s.at.Prefetch(s.words)
		}
		deeper := steps[:0]
		for _, s := range steps {
			if s.at.edited() {
				s.at, _, _ = s.at.lastEdit(s.words)
				deeper = append(deeper, s)
			}
		}
		steps = deeper
	}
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

// prepareFold does the part of fold that may be long, and only reads, under a pin.
// The result lasts until the pin is released or the scratch is reset.
func (g *Graph) prepareFold(s *Scratch, c chain, through tuple.Revision) folding {
	f := folding{chain: c, through: through, subjectEpoch: g.subjectEpoch.Load()}
	if c.first <= through {
		words, at := g.entry(c.vertex, c.direction)
		at = at.rewound(words, through)
		f.links, f.ready = s.Read(words, at, through), at.edited()
	}
	return f
}

// fold works the edits that no reader can do without into their record.
func (g *Graph) fold(f *folding) {
	words, at := g.entry(f.vertex, f.direction)
	if f.ready && f.subjectEpoch == g.subjectEpoch.Load() {
		_, later := g.splitChain(words, at, f.through)
		g.rewrite(f.vertex, f.direction, f.links, later)
		if len(later) == 0 {
			return
		}
		_, f.first, _ = later[0].lastEdit(words)
	}
	if at.edited() {
		g.chains = append(g.chains, f.chain)
	}
}
