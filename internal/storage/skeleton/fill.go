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
	staged [][directions]stagedBlock
	// stagedBytes is about what those will add to the records.
	stagedBytes int
	// nested counts the nesting links, and nestings holds the first of them.
	nested   int
	nestings []nesting
	wrote    bool
}

type stagedBlock struct {
	// plain holds places in the block above edges.
	plain   []uint64
	guarded map[Vertex][]Link
}

// locked runs a step as the graph's writer, unless the read's links are no longer wanted.
func (l *loader) locked(step func() error) error {
	return l.follower.locked(func() error {
		if err := l.read.ctx.Err(); err != nil {
			return err
		}
		return step()
	})
}

// add may be called by several goroutines, which look up the known objects side by side.
func (l *loader) add(edges []list.Edge) error {
	g, pace := l.follower.graph, l.pacer()
	ends := make([]Vertex, 0, 2*len(edges))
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
	l.mu.Lock()
	defer l.mu.Unlock()
	const piece = sliceLinks / 4
	for first := 0; first < len(edges); first += piece {
		pace()
		some := edges[first:min(first+piece, len(edges))]
		if err := l.locked(func() error { return l.number(some, ends[2*first:]) }); err != nil {
			return err
		}
	}
	for i := range edges {
		e, resource, subject := &edges[i], ends[2*i], ends[2*i+1]
		lanes := l.read.lanes[e.Kind]
		for d := range directions {
			if lanes.kept.has(d) {
				from, to := d.orient(resource, subject)
				l.stage(from, d, Link{g.edge(lanes.along[d], to), e.Payload})
			}
		}
		if lanes.kept.has(up) {
			l.noteNesting(nesting{resource, subject})
		}
	}
	if l.stagedBytes*stagingFactor > max(l.follower.keeper.config.MaxBytes/stagingShare, leastStagingBytes) {
		return l.flush()
	}
	return nil
}

// floodedNestings is the most that a read floods labels for. It has all computed afresh for more.
// Flooding a new hierarchy gives its groups nearly every origin, so that each denial there searches all of it.
// In a large graph that is too little wear to bring on a relabelling.
const floodedNestings = sliceLinks

func (l *loader) noteNesting(n nesting) {
	l.nested++
	if l.read.imported && l.nested <= floodedNestings {
		l.nestings = append(l.nestings, n)
	}
}

// number fills in the ends that had no number.
func (l *loader) number(edges []list.Edge, ends []Vertex) (err error) {
	for i := 0; i < len(edges) && err == nil; i++ {
		if ends[2*i] == 0 || ends[2*i+1] == 0 {
			ends[2*i], ends[2*i+1], err = l.follower.graph.ends(&edges[i], growQuickly)
		}
	}
	return cmp.Or(err, l.checkSize())
}

func (l *loader) checkSize() error {
	f := l.follower
	f.reserve(f.graph.Bytes)
	if f.graph.Bytes > f.keeper.config.MaxBytes || len(f.graph.slabs) > fullSlabs {
		return errFull
	}
	return nil
}

func (l *loader) stage(v Vertex, d direction, link Link) {
	if more := int(v/blockSize) + 1 - len(l.staged); more > 0 {
		l.staged = append(l.staged, make([][directions]stagedBlock, more)...)
	}
	s := &l.staged[v/blockSize][d]
	if link == (Link{Edge: link.Edge}) {
		s.plain, l.stagedBytes = append(s.plain, uint64(v%blockSize)<<edgeBits|uint64(link.Edge)), l.stagedBytes+wordBytes
		return
	}
	if s.guarded == nil {
		s.guarded = map[Vertex][]Link{}
	}
	s.guarded[v%blockSize], l.stagedBytes = append(s.guarded[v%blockSize], link), l.stagedBytes+linkWords(&link)*wordBytes
}

// flush writes what has been staged.
func (l *loader) flush() error {
	f, pace := l.follower, l.pacer()
	added := new([blockSize]Links)
	for block := range l.staged {
		for d := range directions {
			if !l.staged[block][d].takeInto(added, f.graph.isWide()) {
				continue
			}
			f.rewriting.Lock()
			err := l.locked(func() error {
				l.begin()
				for i, links := range added {
					if links.Len() > 0 {
						f.graph.addBeneath(Vertex(block*blockSize+i), d, links, l.read.revision)
					}
				}
				return l.checkSize()
			})
			f.rewriting.Unlock()
			if err != nil {
				return err
			}
			pace()
		}
	}
	l.stagedBytes = 0
	return f.sweep(l.part, false, pace)
}

// isUrgent reports whether checks lack links that they have had. Each then costs so much more that they would leave the read no time.
func (l *loader) isUrgent() bool { return l.read.imported }

// pacer does not give way to checks then, or on a node that has no skeleton yet.
func (l *loader) pacer() func() {
	f := l.follower
	return f.pacer(l.isUrgent() || f.keeper.serving.Load() == f && !f.filled.Load())
}

// begin precedes the writing of records. An import's links would mislead readers of the snapshots before it.
func (l *loader) begin() {
	if l.read.imported {
		l.follower.graph.raiseOldest(l.part, l.read.revision)
	}
	l.wrote = true
}

// takeInto empties the staged block into sorted links, and reports whether it had any.
func (s *stagedBlock) takeInto(links *[blockSize]Links, isWide bool) bool {
	if s.plain == nil && s.guarded == nil {
		return false
	}
	clear(links[:])
	slices.Sort(s.plain)
	words := make([]uint32, 0, len(s.plain)<<bit(isWide))
	for _, pair := range s.plain {
		l := &links[pair>>edgeBits]
		start := len(words) - len(l.Plain.words)
		words = appendEdge(words, Edge(pair%(1<<edgeBits)), isWide)
		l.Plain = Edges{words[start:], isWide}
	}
	for v, guarded := range s.guarded {
		slices.SortFunc(guarded, func(a, b Link) int { return cmp.Compare(a.Edge, b.Edge) })
		links[v].Guarded = guarded
	}
	*s = stagedBlock{}
	return true
}

// finish gives back the dictionary's spare room, and labels the new nesting, which may then be searched.
func (l *loader) finish() error {
	f, pace := l.follower, l.pacer()
	for i := 0; i < dictionaryShards && l.wrote; i++ {
		if err := l.locked(func() error { f.graph.trim(&f.graph.dictionary[i]); return l.checkSize() }); err != nil {
			return err
		}
		pace()
	}
	if l.nested > len(l.nestings) {
		if err := f.relabel(pace, func() bool { return true }); err != nil {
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
