package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// edit puts an edit on top of a vertex's chain.
func (g *graph) edit(v Vertex, d direction, e edit, revision tuple.Revision) {
	_, at := g.entry(v, d)
	if !at.edited() {
		g.chains = append(g.chains, chain{v, d, revision})
	}
	g.setEntry(v, d, g.writeEdit(d, at, &e, revision))
	g.count(d, 1)
}

func (g *graph) writeEdit(d direction, at entry, e *edit, revision tuple.Revision) entry {
	room, position := g.allocate(&g.edits[partOf(d)], editHeader+linkWords(&e.Link))
	words := g.table.Load()
	appendEdit(room, words, at, e, revision)
	return (at & hashMask).weighing(at.weight(words)+1) | editedFlag | entry(position)
}

func (g *graph) writeRecord(d direction, at entry, l Links) entry {
	at, size := recordOf(at, l)
	if size == 0 {
		return at
	}
	room, position := g.allocate(&g.records[partOf(d)], size)
	appendRecord(room, at, l)
	return at | entry(position)
}

// splitChain returns a vertex's entry at a revision, and its later edits, oldest first.
func splitChain(words *slabTable, at entry, revision tuple.Revision) (_ entry, later []entry) {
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

// rewrite gives a vertex a new record, without the links that have expired, and on top of it some of its old edits.
func (g *graph) rewrite(v Vertex, d direction, links Links, later []entry) {
	words, old := g.entry(v, d)
	links.Guarded = slices.DeleteFunc(links.Guarded, func(l Link) bool { return l.ExpiredAt(g.oldestTime) })
	at := g.writeRecord(d, old, links)
	for _, next := range later {
		_, revision, link := next.lastEdit(words)
		e := readLink(link)
		at = g.writeEdit(d, at, &e, revision)
	}
	g.setEntry(v, d, at)
	g.count(d, links.Len()+len(later)-old.weight(words))
	for old.edited() {
		before, _, link := old.lastEdit(words)
		e := readLink(link)
		g.free(old.position(), editHeader+linkWords(&e.Link))
		old = before
	}
	if !old.isInline() {
		g.free(old.position(), old.recordWords(words))
	}
}

// addBeneath puts links that held at a revision into a vertex's record. Only later edits of them stay.
func (g *graph) addBeneath(v Vertex, d direction, added Links, revision tuple.Revision) {
	defer g.scratch.reset()
	words, at := g.entry(v, d)
	record, edits := splitChain(words, at, 0)
	edits = slices.DeleteFunc(edits, func(at entry) bool {
		_, made, link := at.lastEdit(words)
		return made <= revision && added.has(readLink(link).Edge)
	})
	g.rewrite(v, d, g.scratch.overlay(g.scratch.read(words, record, 0), added), edits)
}

// addBeneathBlock is addBeneath for a block's vertices. If that replaces so many of its records that a sweep would move the
// rest, it moves them at once. A read goes through the blocks in order, so it then frees old slabs as fast as it fills new ones.
func (g *graph) addBeneathBlock(first Vertex, d direction, added *[blockSize]Links, revision tuple.Revision) {
	var stored [blockSize]bool
	allWords, replacedWords := 0, 0
	for i := range added {
		words, at := g.entry(first+Vertex(i), d)
		if stored[i] = !at.isInline(); stored[i] {
			allWords += at.weight(words)
			replacedWords += at.weight(words) * int(bit(added[i].Len() > 0))
		}
	}
	movesAll := replacedWords*g.garbageShare() > allWords
	for i, links := range added {
		if moves := movesAll && stored[i]; moves || links.Len() > 0 {
			g.addBeneath(first+Vertex(i), d, links, revision)
		}
	}
}

// sweep rewrites those records of a block that lie in sparse slabs, or have links that have expired.
func (g *graph) sweep(first Vertex, d direction, sparse map[int]bool) {
	page := g.entryPage(first, d).Load()
	if page == nil {
		return
	}
	for v := first; v < first+blockSize; v++ {
		if entry(page[v%blockSize].Load()).isInline() {
			continue
		}
		words, at := g.entry(v, d)
		record, edits := splitChain(words, at, 0)
		moves := !record.isInline() && sparse[int(record.position()>>offsetBits)]
		if record.isShort() && !moves {
			continue
		}
		links := g.scratch.read(words, record, 0)
		if moves || slices.ContainsFunc(links.Guarded, func(l Link) bool { return l.ExpiredAt(g.oldestTime) }) {
			g.rewrite(v, d, links, edits)
		}
		g.scratch.reset()
	}
}

// forget gives up the revisions before oldest, and returns the chains for fold. They last until its next call.
func (g *graph) forget(oldest tuple.Revision, time tuple.Time) (chains []chain) {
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

// warmChains overlaps the first two waits for memory of each fold.
func (g *graph) warmChains(chains []chain) {
	for _, c := range chains {
		prefetch.One(g.entryPlace(c.vertex, c.direction))
	}
	for _, c := range chains {
		words, at := g.entry(c.vertex, c.direction)
		at.prefetch(words)
	}
}

// prepareFold does the part of fold that may be long, and only reads. The result lasts until the scratch is reset.
func (g *graph) prepareFold(s *scratch, c chain, through tuple.Revision) folding {
	f := folding{chain: c, through: through, subjectEpoch: g.subjectEpoch.Load()}
	if c.first <= through {
		words, at := g.entry(c.vertex, c.direction)
		at, _ = splitChain(words, at, through)
		f.links, f.ready = s.read(words, at, through), at.edited()
	}
	return f
}

// fold works the edits that no reader can do without into their record.
func (g *graph) fold(f *folding) {
	words, at := g.entry(f.vertex, f.direction)
	if f.ready && f.subjectEpoch == g.subjectEpoch.Load() {
		_, later := splitChain(words, at, f.through)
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
