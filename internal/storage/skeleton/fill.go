package skeleton

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

// filler gives a new graph the relationships of one snapshot. They come in any order, so it sorts them into the
// blocks that they belong to, and writes each page once, at the end.
type filler struct {
	*graph
	layout   *layout
	maxBytes int

	mu     sync.Mutex // Guards the rest, and writing to the graph.
	staged [][2]stagedPage
	// stagedBytes is about what those will take as pages.
	stagedBytes int
}

type stagedPage struct {
	// plain holds places in the block above edges.
	plain   []uint64
	guarded map[Vertex][]Link
}

// add may be called by several goroutines, which look up the known objects side by side. It returns the graph's size.
func (f *filler) add(edges []list.Edge) (sizeBytes int, err error) {
	ids, ends := make([]ident.ID, 0, 2*len(edges)), make([]Vertex, 0, 2*len(edges))
	for i := range edges {
		ids = append(ids, edges[i].Resource, edges[i].Subject)
	}
	var sink uint64
	for some := range slices.Chunk(ids, 2*overlap) {
		sink += f.warm(some)
		for _, id := range some {
			ends = append(ends, f.find(id))
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range edges {
		e, from, to := &edges[i], ends[2*i], ends[2*i+1]
		if from == 0 || to == 0 {
			if from, to, err = f.ends(e.Kind, e.Resource, e.Subject); err != nil {
				return 0, err
			}
		}
		lanes := f.layout.kinds[e.Kind.Index]
		if f.stage(from, down, Link{f.edge(lanes.down, to), e.Payload}); lanes.nests {
			f.stage(to, up, Link{f.edge(lanes.up, from), e.Payload})
		}
	}
	f.sink, f.Relationships, sizeBytes = sink, f.Relationships+len(edges), f.Bytes+f.stagedBytes
	if sizeBytes > f.maxBytes {
		return 0, errFull
	}
	return sizeBytes, nil
}

func (f *filler) stage(v Vertex, d direction, l Link) {
	f.staged = append(f.staged, make([][2]stagedPage, f.blocks-len(f.staged))...)
	s := &f.staged[v/blockSize][d]
	if d == up && s.plain == nil && s.guarded == nil {
		f.stagedBytes += pageBytes + labelPageBytes
	}
	if l == (Link{Edge: l.Edge}) {
		s.plain, f.stagedBytes = append(s.plain, uint64(v%blockSize)<<32|uint64(l.Edge)), f.stagedBytes+wordBytes
		return
	}
	if s.guarded == nil {
		s.guarded = map[Vertex][]Link{}
	}
	s.guarded[v%blockSize], f.stagedBytes = append(s.guarded[v%blockSize], l), f.stagedBytes+linkWords(&l)*wordBytes
}

// finish writes the pages and labels the graph, which may then be read. It does not give way to checks, since each
// costs several times as much until it is done.
func (f *filler) finish() {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	each := func(count int, work func(int) (grownBytes int)) {
		for first := 0; first < count; first += overlap {
			workers.Go(func() error {
				grown := 0
				for i := first; i < min(first+overlap, count); i++ {
					grown += work(i)
				}
				f.mu.Lock()
				defer f.mu.Unlock()
				f.Bytes += grown
				return nil
			})
		}
	}
	each(len(f.staged), func(block int) int { return f.writePage(block, down) + f.writePage(block, up) })
	each(dictionaryShards, func(i int) int { return f.resize(&f.dictionary[i], f.dictionary[i].count*5/4) })
	_ = workers.Wait() // None fails.
	r := f.beginRelabel(runtime.Gosched)
	r.compute()
	r.install()
	f.flood(1, true)
}

func (f *filler) writePage(block int, d direction) (grownBytes int) {
	s, place := f.staged[block][d], &f.block(Vertex(block * blockSize)).pages[d]
	if f.staged[block][d] = (stagedPage{}); s.plain == nil && s.guarded == nil {
		return 0
	}
	if place.Load() == nil {
		place.Store(new(page))
		grownBytes = pageBytes
	}
	slices.Sort(s.plain)
	edges, links, size := make([]Edge, len(s.plain)), make([]Links, blockSize), 0
	for i, pair := range s.plain {
		l := &links[pair>>32]
		edges[i], l.Plain = Edge(pair), edges[i-len(l.Plain):i+1]
	}
	for v := range links {
		links[v].Guarded = s.guarded[Vertex(v)]
		slices.SortFunc(links[v].Guarded, func(a, b Link) int { return cmp.Compare(a.Edge, b.Edge) })
		size += sizeOf(nil, links[v], nil)
	}
	p := place.Load()
	p.words = wordsFor(size)
	for v := range Vertex(blockSize) {
		words, at := appendRecord(p.words[:p.used], entry(p.entries[v].Load()), links[v])
		p.set(v, words, at)
	}
	return grownBytes + len(p.words)*wordBytes
}
