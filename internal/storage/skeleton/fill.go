package skeleton

import (
	"cmp"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// Links that wait to be written take up to a stagingShare of the budget, or leastStagingBytes.
	stagingShare, leastStagingBytes = 16, 64 << 10
	// A staged link takes stagingFactor times its room in a record.
	stagingFactor = 3
)

// loader puts the links of one read in a graph that is in use. They come in any order, so it sorts them into the
// blocks that they belong to, and writes each record once for many links.
type loader struct {
	follower *follower
	part     part
	read     *read

	mu     sync.Mutex // Guards the rest. It is taken before the follower's locks.
	staged stagedLinks
	// stagedBytes is about what those will add to the records.
	stagedBytes int
	// nested counts the nesting links, and nestings holds the first of them.
	nested   int
	nestings []nesting
	wrote    bool
}

func (l *loader) locked(step func() error) error { return l.follower.lockedFor(l.read, step) }

// add may be called by several goroutines, which look up the known objects side by side.
func (l *loader) add(edges []list.Edge) error {
	// The numbers of expired links would soon be garbage, and a new graph would be read to be rid of them.
	if hasExpired := func(e list.Edge) bool { return e.ExpiredAt(l.read.time) }; !l.read.imported && slices.ContainsFunc(edges, hasExpired) {
		l.follower.metExpired.Store(true)
		edges = slices.DeleteFunc(slices.Clone(edges), hasExpired)
	}
	ends, err := l.follower.number(l.read, edges, growQuickly, l.pacer())
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stagedBytes += l.staged.stage(l.follower.graph, edges, ends, l.read)
	for i := range edges {
		if l.read.lanes[edges[i].Kind].kept.has(up) {
			l.noteNesting(nesting{ends[2*i], ends[2*i+1]})
		}
	}
	if l.stagedBytes*stagingFactor > max(l.follower.keeper.config.MaxBytes/stagingShare, leastStagingBytes) {
		return l.flush()
	}
	return nil
}

// floodedNestings is the most that a read floods labels for. For more it computes them afresh.
// Flooding a new hierarchy gives its groups nearly every origin, so that each denial there searches all of it.
// In a large graph that is too little wear to bring on a relabelling.
const floodedNestings = sliceLinks

// touchedNestings is the most for which an import's read labels only the hierarchies that they touch.
const touchedNestings = 1 << 20

func (l *loader) noteNesting(n nesting) {
	l.nested++
	if l.read.imported && l.nested <= touchedNestings {
		l.nestings = append(l.nestings, n)
	}
}

// number returns the ends of some relationships, in pairs, and gives numbers to those that have none.
func (f *follower) number(r *read, edges []list.Edge, by growth, pace func()) ([]Vertex, error) {
	g, ends := f.graph, make([]Vertex, 0, 2*len(edges))
	for some := range slices.Chunk(edges, overlap) {
		pace()
		ids := make([]ident.ID, 0, 2*overlap)
		for i := range some {
			ids = append(ids, some[i].Resource, some[i].Subject)
		}
		g.warm(ids)
		for _, id := range ids {
			ends = append(ends, g.find(id))
		}
	}
	const piece = sliceLinks / 4
	for first := 0; first < len(edges); first += piece {
		pace()
		r.numbering.Lock()
		err := f.lockedFor(r, func() (err error) {
			for i := first; i < min(first+piece, len(edges)) && err == nil; i++ {
				if ends[2*i] == 0 || ends[2*i+1] == 0 {
					ends[2*i], ends[2*i+1], err = g.ends(&edges[i], by)
				}
			}
			return cmp.Or(err, f.checkRoom())
		})
		r.numbering.Unlock()
		if err != nil {
			return nil, err
		}
	}
	return ends, nil
}

// checkRoom fails a read that has filled the budget.
func (f *follower) checkRoom() error {
	f.reserve(f.graph.Bytes)
	if f.graph.Bytes > f.keeper.config.MaxBytes || len(f.graph.slabs) > fullSlabs {
		return errFull
	}
	return nil
}

// flush writes what has been staged.
func (l *loader) flush() error {
	staged := l.staged
	l.staged, l.stagedBytes = nil, 0
	staged.sort(l.pacer())
	if err := l.write(staged); err != nil {
		return err
	}
	return l.follower.sweep(l.part, false, l.pacer())
}

// write puts the part's links in the records. Unless readers share them, it lets go of each block as it does.
func (l *loader) write(staged stagedLinks) error {
	f, pace := l.follower, l.pacer()
	added := new([blockSize]Links)
	for b, block := range staged {
		for d := range directions {
			if block == nil || partOf(d) != l.part || block[d].isEmpty() {
				continue
			}
			block[d].copyInto(added, f.graph.isWide())
			f.rewriting.Lock()
			err := l.locked(func() error {
				l.begin()
				f.graph.addBeneathBlock(Vertex(b*blockSize), d, added, l.read.revision)
				return l.checkSize()
			})
			f.rewriting.Unlock()
			if err != nil {
				return err
			}
			pace()
		}
		if l.read.overlaid == nil {
			staged[b] = nil
		}
	}
	return nil
}

// checkSize lets an overlay pass, which takes more room than the records that replace it.
func (l *loader) checkSize() error {
	if l.read.overlaid != nil && len(l.follower.graph.slabs) <= fullSlabs {
		return nil
	}
	return l.follower.checkRoom()
}

// pacer does not give way to checks if the read is urgent, or on a node that has no skeleton yet.
func (l *loader) pacer() func() {
	f := l.follower
	hurry, usual := f.pacer(true), f.pacer(f.keeper.serving.Load() == f && !f.filled.Load())
	return func() {
		if l.read.urgent.Load() {
			hurry()
		} else {
			usual()
		}
	}
}

// begin precedes the writing of records. An import's links would mislead readers of the snapshots before it.
func (l *loader) begin() {
	if l.read.imported {
		l.follower.graph.raiseOldest(l.part, l.read.revision)
	}
	l.wrote = true
}

// finish gives back the dictionary's spare room, and labels the new nesting, which may then be searched.
func (l *loader) finish() error {
	f, pace := l.follower, l.pacer()
	for i := 0; i < dictionaryShards && l.wrote; i++ {
		if err := l.locked(func() error { f.graph.fit(i); return l.checkSize() }); err != nil {
			return err
		}
		pace()
	}
	if l.nested > min(len(l.nestings), floodedNestings) {
		if err := l.relabel(pace); err != nil {
			return err
		}
		return l.locked(l.checkSize) // Labels may be a fifth of what groups take.
	}
	err := l.locked(func() error {
		for _, n := range l.nestings {
			f.graph.noteNesting(n.parent, n.child)
		}
		f.publish()
		return nil
	})
	return cmp.Or(err, f.flood())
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
		var firstPart int
		err := f.locked(func() error { r, firstPart = f.beginRelabel(pace), f.graph.parts+1; return nil })
		if err == nil {
			err = f.labelTouched(r, l.nestings, firstPart, func() { isLabelled = true })
		}
		if err != nil {
			return err
		}
	}
	return f.relabel(pace, func() bool { return !isLabelled })
}
