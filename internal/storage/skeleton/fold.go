package skeleton

import (
	"errors"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/replica"
)

var errManyEdits = errors.New("one object has more edits than there is room to fold")

// folding is one pass through the chains, which works the edits that no reader can do without into their records.
type folding struct {
	*follower
	builder builder
	// through has the last revision to fold in each part, and left counts the chains that it has yet to look at.
	through [parts]tuple.Revision
	left    int
	// due holds the chains that it is at, and tickets are for those.
	due     []chain
	tickets [parts]ticket
}

// fold gives up the snapshots before one, unless that is nil.
func (f *follower) fold(oldest *replica.Snapshot) error {
	if oldest == nil {
		return nil
	}
	all := folding{follower: f, builder: builder{graph: f.graph}, due: make([]chain, 0, Overlap)}
	pace := func() {}
	err := f.write(func() {
		if !f.replaying {
			pace = f.foldingPacer()
		}
		f.graph.forget(oldest.Revision, oldest.Time)
		all.left = f.graph.chains.count
		for p, reads := range f.reads {
			if all.through[p] = oldest.Revision; len(reads) > 0 {
				all.through[p] = min(all.through[p], reads[0].foldable())
			}
		}
	})
	links := 0
	step := func(moreLinks int) {
		if links += moreLinks; links > sliceLinks {
			pace()
			links = 0
		}
	}
	for ; all.left > 0 && err == nil; step(sliceLinks / 16) {
		err = f.locked(func() error {
			defer all.takeDue()
			return f.checkSize() // Records grow before the slabs of their edits are freed.
		})
		f.graph.warmChains(all.due)
		for i := 0; i < len(all.due) && err == nil; i++ {
			err = all.foldChain(all.due[i])
			step(4 + all.builder.counts.plain + all.builder.counts.guarded)
		}
	}
	if err != nil {
		return err
	}
	return f.locked(func() error {
		f.weighNumbers()
		return f.checkSize()
	})
}

// isCrowded is the writer's. It reports whether the edits that could be folded take more room than is left.
// They would soon cost it its subjects or its life, which is worse than having fewer snapshots.
func (f *follower) isCrowded() bool {
	const leastShare = 32 // Of the room. Folding fewer would gain little.
	foldableBytes := 0
	for p := range parts {
		if len(f.reads[p]) == 0 {
			foldableBytes += f.graph.edits[p].live * wordBytes
		}
	}
	return foldableBytes > max(withSlack(f.roomBytes)-int(f.keeper.sizeBytes.Load()), f.roomBytes/leastShare)
}

// foldSoon is the writer's. It has all edits folded up to the newest snapshot, without waiting for their ticks.
func (f *follower) foldSoon() {
	select {
	case <-f.cluttered:
	default:
	}
	f.cluttered <- f.through
}

// forget gives up the revisions before oldest, which was at a time.
func (g *Graph) forget(oldest tuple.Revision, time tuple.Time) {
	for p := range parts {
		g.raiseOldest(p, oldest)
	}
	g.oldestTime.Store(int64(max(g.expiredBy(), time)))
}

// expiredBy returns a time by which a link that has expired is of no use to any reader.
func (g *Graph) expiredBy() tuple.Time { return tuple.Time(g.oldestTime.Load()) }

// takeDue is the writer's, and takes the next chains that have edits to fold. It keeps those that it
// passes for the next time. They are most, since an edit waits for several ticks.
func (f *folding) takeDue() {
	g := f.graph
	f.due = f.due[:0]
	for passed := 0; f.left > 0 && len(f.due) < cap(f.due) && passed < sliceLinks; f.left-- {
		if c := g.popChain(); c.first <= f.through[partOf(c.direction)] {
			f.due = append(f.due, c)
		} else {
			g.pushChain(c)
			passed++
		}
	}
	for p := range parts {
		f.tickets[p] = f.ticket(&f.premises.part[p])
	}
	g.warmEdits(len(f.due))
}

func (f *folding) foldChain(c chain) error {
	p := partOf(c.direction)
	f.rewritingOf(c.vertex).Lock()
	defer f.rewritingOf(c.vertex).Unlock()
	r := rewriting{vertex: c.vertex, direction: c.direction, through: f.through[p]}
	failure := f.rewriteRecord(f.tickets[p], &f.builder, &r, func() error {
		f.graph.keepChain(c)
		return nil
	})
	if failure == nil {
		return nil
	}
	return f.write(func() {
		switch {
		case !errors.Is(failure, errFull):
		case p == innerPart:
			f.retire(errManyEdits)
		case f.keepsSubjects:
			f.shedSubjects(errManyEdits)
		}
		f.graph.keepChain(c)
	})
}

// keepChain puts a chain back in the queue, if its vertex still has edits.
func (g *Graph) keepChain(c chain) {
	words, at := g.entry(c.vertex, c.direction)
	if !at.edited() {
		return
	}
	for at.edited() {
		at, c.first, _ = at.lastEdit(words)
	}
	g.pushChain(c)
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
