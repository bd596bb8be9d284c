package skeleton

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
)

// Links that wait to be written take up to a stagingShare of the budget, or leastStagingBytes.
const stagingShare, leastStagingBytes = 16, 64 << 10

// loader puts the links of one read in a graph that is in use. They come in any order, so it queues them by stripe, and
// writes each record once for many links.
//
// A goroutine that finds the queues full writes the next stripe in turn, while the others go on. If all were written at
// once, the cores would wait for the graph's one writer, and the queues would be half empty on average.
type loader struct {
	follower *follower
	part     part
	read     *read

	queues [stripeCount]stripeQueue
	// queuedBytes also counts the links that are being written.
	queuedBytes atomic.Int64
	// turns counts the stripes that have had theirs.
	turns atomic.Int64
	// garbageShare is the graph's, as of the last piece.
	garbageShare atomic.Int64

	mu sync.Mutex // Guards these.
	// nested counts the nesting links, and nestings holds the first of them.
	nested   int
	nestings []nesting

	// wrote is the writer's.
	wrote bool
}

func newLoader(f *follower, p part, r *read) *loader {
	l := &loader{follower: f, part: p, read: r}
	for i := range l.queues {
		l.queues[i].writing = semaphore.NewWeighted(1)
	}
	return l
}

func (l *loader) install(step func() error) error { return l.follower.install(l.read.ticket, step) }

// crew returns as many goroutines as the read's source has.
func (l *loader) crew() crew {
	size := workers(l.follower.keeper.config.MaxBytes)
	if l.read.imported {
		size = (size + 1) / 2
	}
	return crew{size, l.pacer}
}

// add may be called by several goroutines, which look up the known objects side by side.
func (l *loader) add(edges []list.Edge) error {
	// The numbers of expired links would soon be garbage, and a new graph would be read to be rid of them.
	if hasExpired := func(e list.Edge) bool { return e.ExpiredAt(l.read.time) }; !l.read.imported && slices.ContainsFunc(edges, hasExpired) {
		l.follower.metExpired.Store(true)
		edges = slices.DeleteFunc(slices.Clone(edges), hasExpired)
	}
	pace := l.pacer()
	ends, err := l.follower.number(l.read, edges, growQuickly, pace)
	if err != nil {
		return err
	}
	l.noteNestings(edges, ends)
	defer pace() // The next page is decoded first.
	addedBytes := 0
	l.read.eachStripe(l.follower.graph, edges, ends, func(stripe int, links looseLinks) { addedBytes += l.queues[stripe].add(links) })
	l.queuedBytes.Add(int64(addedBytes))
	for err == nil && int(l.queuedBytes.Load()) > max(l.follower.keeper.config.MaxBytes/stagingShare, leastStagingBytes) {
		err = l.writeNextStripe(pace)
	}
	return err
}

// floodedNestings is the most that a read floods labels for. For more it computes them afresh.
// Flooding a new hierarchy gives its groups nearly every origin, so that each denial there searches all of it.
// In a large graph that is too little wear to bring on a relabelling.
const floodedNestings = sliceLinks

// touchedNestings is the most for which an import's read labels only the hierarchies that they touch.
const touchedNestings = 1 << 20

func (l *loader) noteNestings(edges []list.Edge, ends []Vertex) {
	var found []nesting
	for i := range edges {
		if l.read.lanes[edges[i].Kind].kept.Has(Up) {
			found = append(found, nesting{ends[2*i], ends[2*i+1]})
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.nested += len(found); l.read.imported {
		l.nestings = append(l.nestings, found[:min(len(found), touchedNestings-len(l.nestings))]...)
	}
}

// One new object in relievingShare has its shard of the dictionary grown, if that is crowded.
const relievingShare = 8

// number returns the ends of some relationships, in pairs, and gives numbers to those that have none. It needs the
// follower's lock only to add blocks, and to count what it has added.
func (f *follower) number(r *read, edges []list.Edge, by growth, pace func()) (_ []Vertex, err error) {
	g, ends := f.graph, make([]Vertex, 0, 2*len(edges))
	var added Usage
	for some := range slices.Chunk(edges, Overlap) {
		if pace(); err != nil || r.ctx.Err() != nil {
			break
		}
		names := make([]Name, 0, 2*Overlap)
		for i := range some {
			names = append(names, Name{ID: some[i].Resource}, Name{ID: some[i].Subject})
		}
		g.findAll(names)
		for i := range names {
			id, v := names[i].ID, names[i].Vertex
			if v == 0 && i >= 2 && id == names[i-2].ID { // A resource's relationships come together.
				v = ends[len(ends)-2]
			}
			if k := some[i/2].Kind; v == 0 && err == nil {
				t := [...]*plan.Type{k.Relation.Type, k.Subject}[i%2]
				if v = g.tryIntern(t, id, &added); v == 0 {
					err = f.install(r.ticket, func() (err error) {
						v, err = g.intern(t, id)
						return cmp.Or(err, f.countAdded(&added))
					})
				}
				if v%relievingShare == 0 {
					added.Bytes += g.relieve(shardOf(id), by)
				}
			}
			ends = append(ends, v)
		}
	}
	r.turn.Lock()
	defer r.turn.Unlock()
	// The objects stay even if the read is given up.
	counted := f.locked(func() error { return f.countAdded(&added) })
	return ends, cmp.Or(err, r.ctx.Err(), counted)
}

// countAdded is the writer's. It moves to the graph what has been added beside it, and fails if that has filled the budget.
func (f *follower) countAdded(added *Usage) error {
	f.graph.Objects, f.graph.Bytes, *added = f.graph.Objects+added.Objects, f.graph.Bytes+added.Bytes, Usage{}
	return f.checkRoom(f.keeper.config.MaxBytes)
}

// flush writes all that is queued. Nothing may be added meanwhile.
func (l *loader) flush() error {
	return l.crew().each(stripeCount, func(pace func()) func(int) error {
		return func(int) error { return l.writeNextStripe(pace) }
	})
}

// writeNextStripe goes through them in a fixed order, so that old slabs are freed as fast as new ones fill.
func (l *loader) writeNextStripe(pace func()) error {
	stripe := int(l.turns.Add(1)-1) % stripeCount
	if err := l.writeStripe(stripe, pace); err != nil || stripe < stripeCount-1 {
		return err
	}
	return l.follower.sweep(l.part, false, pace)
}

func (l *loader) writeStripe(stripe int, pace func()) (err error) {
	queue := &l.queues[stripe]
	if err := queue.writing.Acquire(l.read.ctx, 1); err != nil {
		return err
	}
	defer queue.writing.Release(1)
	chunks, sizeBytes := queue.take()
	defer l.queuedBytes.Add(-int64(sizeBytes))
	var staged stagedLinks
	for i := 0; i < len(chunks) && sizeBytes > 0; i++ {
		staged.addAll(chunks[i], stripeCount)
		chunks[i] = looseLinks{}
		pace()
	}
	staged.sort(pace)
	return l.write(staged, stripe, stripeCount, pace)
}

// write puts the part's links in the records. They are sorted, and are of every so many blocks from a first.
func (l *loader) write(staged stagedLinks, first, stride int, pace func()) error {
	for i, block := range staged {
		for d := range directions {
			if block == nil || partOf(d) != l.part || block[d].isEmpty() {
				continue
			}
			if err := l.writeBlock(Vertex((first+i*stride)*BlockSize), d, &block[d], pace); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *loader) writeBlock(first Vertex, d Direction, links *stagedBlock, pace func()) error {
	g := l.follower.graph
	a := g.beginBlock(first, d)
	defer a.end()
	a.add(links, l.read.revision, int(l.garbageShare.Load()))
	before := func() {
		if l.read.imported { // An import's links would mislead readers of the snapshots before it.
			g.raiseOldest(l.part, l.read.revision)
		}
	}
	after := func() error {
		l.garbageShare.Store(int64(g.garbageShare()))
		l.wrote = true
		return l.checkSize()
	}
	return l.follower.rewriteBlock(l.read.ticket, a, before, after, pace)
}

// checkSize allows an overlay the budget's slack, since it takes more room than the records that replace it.
func (l *loader) checkSize() error {
	maxBytes := l.follower.keeper.config.MaxBytes
	if l.read.overlay != nil {
		maxBytes = withSlack(maxBytes)
	}
	return l.follower.checkRoom(maxBytes)
}

func (l *loader) pacer() func() { return l.follower.pacer(l.read.heals.Load) }

// finish gives back the dictionary's spare room, and labels the new nesting, which may then be searched.
func (l *loader) finish() error {
	f, pace := l.follower, l.pacer()
	if l.wrote {
		if err := l.crew().each(dictionaryShards, l.fitter); err != nil {
			return err
		}
	}
	if l.nested > min(len(l.nestings), floodedNestings) {
		if err := l.relabel(pace); err != nil {
			return err
		}
		return l.install(l.checkSize) // Labels may be a fifth of what groups take.
	}
	err := l.install(func() error {
		for _, n := range l.nestings {
			f.graph.noteNesting(n.parent, n.child)
		}
		f.publish()
		return nil
	})
	return cmp.Or(err, f.flood())
}

func (l *loader) fitter(pace func()) func(shard int) error {
	return func(shard int) error {
		defer pace()
		f, grownBytes := l.follower, l.follower.graph.fit(shard)
		return cmp.Or(f.locked(func() error { f.graph.Bytes += grownBytes; return l.checkSize() }), l.read.ctx.Err())
	}
}

// relabel spares the rest of the graph if it can. Otherwise a steady series of imports would outrun their reads.
func (l *loader) relabel(pace func()) error {
	f, isLabelled := l.follower, false
	if err := f.relabelling.Acquire(l.read.ctx, 1); err != nil {
		return err
	}
	defer f.relabelling.Release(1)
	if l.nested == len(l.nestings) {
		var r *relabeller
		err := f.write(func() { r = f.beginRelabel(pace) })
		if err == nil {
			err = f.labelTouched(r, l.nestings, func() { isLabelled = true })
		}
		if err != nil {
			return err
		}
	}
	return f.relabel(l.crew(), func() bool { return !isLabelled })
}
