package skeleton

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// overlay is one part's links of an import that has been read ahead. The commit only lists it, and
// so costs nothing for each link. A reader applies a vertex's links when it first meets that vertex,
// and a paced read applies all the others. So no search has to look in two places.
//
// Invariant: while the graph lists it, no edit of its part is folded from its revision on. So its
// links can still be put in their place, beneath the later edits.
type overlay struct {
	follower *follower
	part     part
	links    stagedLinks
	// unapplied has, for each block of links, the places whose links are not in the graph yet.
	unapplied []*[directions]placeSet
	// longestRun is the most links that it has for one vertex.
	longestRun int

	// The commit sets these. With asEdits its read makes edits, and gives up no snapshot early.
	revision tuple.Revision
	asEdits  bool

	// The follower's lock guards these. sizeBytes is its part of the graph's.
	sizeBytes int
	isListed  bool
}

// placeSet has a bit for each place in a block.
type placeSet [BlockSize / 64]atomic.Uint64

// overlays is in order of revision, and immutable. A graph that has none holds nil.
type overlays []*overlay

// index follows the sorting of the links.
func (o *overlay) index(pace func()) {
	o.unapplied = make([]*[directions]placeSet, len(o.links))
	for i, block := range o.links {
		if block == nil {
			continue
		}
		o.unapplied[i] = new([directions]placeSet)
		for d := range directions {
			block[d].eachRun(func(place Vertex, run stagedRun) {
				o.unapplied[i][d][place/64].Or(1 << (place % 64))
				o.longestRun = max(o.longestRun, run.len())
			})
		}
		pace()
	}
}

// lacks reports whether the graph has yet to get a vertex's links.
func (o *overlay) lacks(v Vertex, d Direction) bool {
	if int(v/BlockSize) >= len(o.unapplied) {
		return false
	}
	places := o.unapplied[v/BlockSize]
	return places != nil && places[d][v%BlockSize/64].Load()>>(v%64)&1 != 0
}

// noteApplied follows the storing of the vertex's entry.
func (o *overlay) noteApplied(v Vertex, d Direction) {
	o.unapplied[v/BlockSize][d][v%BlockSize/64].And(^(uint64(1) << (v % 64)))
}

// overlaysAt returns those that may count at a revision.
func (g *Graph) overlaysAt(revision tuple.Revision) overlays {
	listed := g.overlays.Load()
	if listed == nil {
		return nil
	}
	all := *listed
	for len(all) > 0 && all[len(all)-1].revision > revision {
		all = all[:len(all)-1]
	}
	return all
}

// lack reports whether the graph has yet to get some of a vertex's links.
func (all overlays) lack(v Vertex, d Direction) bool {
	return slices.ContainsFunc(all, func(o *overlay) bool { return o.lacks(v, d) })
}

// count returns how many links they have for a vertex, applied or not.
func (all overlays) count(v Vertex, d Direction) (links int) {
	for _, o := range all {
		links += o.links.count(v, d)
	}
	return links
}

// eachTarget visits the far ends of those links.
func (all overlays) eachTarget(g *Graph, v Vertex, d Direction, visit func(Vertex)) {
	for _, o := range all {
		run := o.links.of(v, d)
		run.each(func(link Link) { visit(g.Target(link.Edge)) })
	}
}

// apply precedes a reader's loading of an entry.
func (all overlays) apply(v Vertex, d Direction) {
	for _, o := range all {
		if o.lacks(v, d) {
			o.applyForReader(v, d)
		}
	}
}

// mostAppliedEdits can be put together for each check. More links go into the record at once.
const mostAppliedEdits = MaxSubjectCost / EditCost

// applyForReader gives a vertex its links, even in a graph that has been given up. If there is no
// room for them, it makes the reader's view no longer exact.
func (o *overlay) applyForReader(v Vertex, d Direction) {
	f, g, run := o.follower, o.follower.graph, o.links.of(v, d)
	isCrowded := int(f.keeper.sizeBytes.Load())+run.len()*editBytes > f.keeper.config.MaxBytes
	if (run.len() > mostAppliedEdits || isCrowded) && o.writeRecord(v, d, run) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if o.isListed && o.lacks(v, d) && o.makeRoom(run.len()*editBytes+run.recordBytes(g.width)) {
		g.insertEdits(v, d, run, o.revision)
		o.noteApplied(v, d)
		if f.ctx.Err() == nil {
			f.reserve(g.Bytes)
		}
	}
}

// makeRoom is the writer's. It does beforehand what checkSize would do after some edits, and reports
// whether they may then be made. If not, no view has the overlay's part any longer.
func (o *overlay) makeRoom(sizeBytes int) bool {
	f, g := o.follower, o.follower.graph
	fits := func() bool { return g.Bytes+sizeBytes <= withSlack(f.keeper.config.MaxBytes) }
	if !fits() && f.keepsSubjects && f.ctx.Err() == nil {
		f.shedSubjects(errCrowded)
	}
	if o.isListed && !fits() {
		g.raiseOldest(o.part, ever)
		f.end(errCrowded)
		return false
	}
	return o.isListed
}

// writeRecord puts a vertex's links in its record, and so gives up the snapshots before the import.
// It reports false if it cannot, as while the links of an earlier read would overwrite them.
func (o *overlay) writeRecord(v Vertex, d Direction, run stagedRun) (isWritten bool) {
	f := o.follower
	f.rewritingOf(v).Lock()
	defer f.rewritingOf(v).Unlock()
	if !o.lacks(v, d) {
		return true
	}
	var own *read
	_ = f.write(func() { // If the graph has been given up, there is no read.
		if reads := f.reads[o.part]; len(reads) > 0 && reads[0].overlay == o {
			own = reads[0]
			f.graph.raiseOldest(o.part, o.revision)
		}
	})
	r := rewriting{vertex: v, direction: d, addedAt: o.revision, added: run}
	return own != nil && f.rewriteRecord(own.ticket, &builder{graph: f.graph}, &r, func() error {
		o.noteApplied(v, d)
		return nil
	}) == nil
}

// insertEdits is the writer's. It gives a vertex some links at a revision, beneath its later edits.
func (g *Graph) insertEdits(v Vertex, d Direction, links stagedRun, revision tuple.Revision) {
	words, old := g.entry(v, d)
	if !old.edited() {
		g.pushChain(chain{v, d, revision})
	}
	var room []uint32
	at := old.rewound(words, revision)
	links.each(func(link Link) {
		room, at = g.beginEdit(d, at, revision, linkWords(&link))
		appendLink(room, &Edit{Link: link})
	})
	later := g.laterEdits(words, old, revision)
	for _, edit := range later {
		_, made, link := edit.lastEdit(words)
		size := storedWords(link)
		room, at = g.beginEdit(d, at, made, size)
		copy(room[:size], link)
	}
	g.setEntry(v, d, at)
	g.count(d, links.len())
	for _, edit := range later {
		_, _, link := edit.lastEdit(words)
		g.freeEdit(edit.position(), editHeader+storedWords(link))
	}
}

// list is the writer's. It makes the links count from a revision on.
func (o *overlay) list(revision tuple.Revision) {
	g := o.follower.graph
	o.revision, o.isListed = revision, true
	g.overlays.Store(new(append(slices.Clip(g.overlaysAt(ever)), o)))
	o.enqueue()
}

// enqueue is the writer's. It adds the read that applies what readers have not.
func (o *overlay) enqueue() {
	f := o.follower
	r := f.newRead(f.ticket(&f.premises.part[o.part]), o.revision, nil)
	r.imported, r.overlay = true, o
	f.enqueue(o.part, r)
}

// drop is the writer's. If it is listed, all its links have been applied, or its part has been shed.
func (o *overlay) drop() {
	g, isIt := o.follower.graph, func(other *overlay) bool { return other == o }
	if rest := slices.DeleteFunc(slices.Clone(g.overlaysAt(ever)), isIt); len(rest) > 0 {
		g.overlays.Store(&rest)
	} else {
		g.overlays.Store(nil)
	}
	o.isListed, g.coming = false, slices.DeleteFunc(slices.Clone(g.coming), isIt)
	o.resize(0)
}

// resize is the writer's.
func (o *overlay) resize(sizeBytes int) {
	f := o.follower
	f.graph.Bytes, o.sizeBytes = f.graph.Bytes+sizeBytes-o.sizeBytes, sizeBytes
	f.reserve(f.graph.Bytes)
}

// writeOverlay is load, for a read whose links are at hand.
func (l *loader) writeOverlay() error {
	o, pace := l.read.overlay, l.pacer()
	// The checks from before the import end meanwhile.
	if !o.asEdits && !pause.For(l.read.ctx, tick-time.Since(l.read.since)) {
		return l.read.ctx.Err()
	}
	for i, block := range o.links {
		for d := range directions {
			if block == nil || block[d].isEmpty() {
				continue
			}
			if err := l.applyBlock(Vertex(i*BlockSize), d, &block[d], pace); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyBlock makes edits if the overlay is small, or an inner object's record has no room to be rewritten.
func (l *loader) applyBlock(first Vertex, d Direction, links *stagedBlock, pace func()) (err error) {
	o := l.read.overlay
	if !o.asEdits {
		err = l.writeBlock(first, d, links, pace)
		for i := 0; i < len(placeSet{}) && err == nil; i++ {
			o.unapplied[first/BlockSize][d][i].Store(0)
		}
		if !errors.Is(err, errNoRoom) || o.part == subjectPart {
			return err
		}
	}
	for next := first; next < first+BlockSize; pace() {
		err = l.install(func() error {
			for made := 0; next < first+BlockSize && made < sliceLinks; next++ {
				if o.lacks(next, d) {
					run := o.links.of(next, d)
					l.follower.graph.insertEdits(next, d, run, o.revision)
					o.noteApplied(next, d)
					made += run.len()
				}
			}
			return l.checkSize()
		})
		if err != nil {
			return err
		}
	}
	return nil
}
