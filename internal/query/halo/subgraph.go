package halo

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A subgraph takes at most a part in subgraphShare of the memory, and so little that it stays in the processor's cache.
	subgraphShare, mostSubgraphBytes = 16, 4 << 20
	// It is made again once long searches have opened opensPerObject times as many objects outside it as it has, and leastOpens.
	// So making subgraphs costs a small part of what searches do, even if none is of any use.
	opensPerObject, leastOpens = 32, 1 << 13
	mostSeeds                  = 1 << 13
	// Making one lets checks run after each yieldSteps, which take about half a millisecond.
	yieldSteps = 2048
	// An object has at most four cells.
	subgraphObjectBytes = int(unsafe.Sizeof(subgraphObject{})+unsafe.Sizeof(subgraphEntry{})) + 4*numberBytes
	subgraphLinkBytes   = int(unsafe.Sizeof(SubgraphLink{}))
)

// Subgraph is a dense copy of the objects that long searches keep going through. In the table each of those lies on a page
// of its own, and costs several waits for memory.
//
// Invariant: while it is the halo's, each object has had its links from its entry's revision up to the node's head or its
// first gap. Nothing changes but those revisions, and the lists of marked objects.
type Subgraph struct {
	// epoch is the table's, for the numbers.
	epoch uint64
	// revision is the one that it was made at.
	revision tuple.Revision
	// A search reads the entries and the links, and seldom the objects.
	objects []subgraphObject
	entries []subgraphEntry
	links   []SubgraphLink
	// cells is a hash table by short key. Each is zero, or one more than an index below some bits of its ID.
	cells []uint32
}

type subgraphObject struct {
	id     ident.ID
	number number
	region Region
	// The object that stands for a region has its size, and begins its list of marked objects. Those two are one more than an index.
	regionSize, nextMarked uint32
	firstMarked            atomic.Uint32
}

type subgraphEntry struct {
	// The object's links begin where those of the one before end.
	linksEnd uint32
	// lowest is some bits of the object's ID.
	lowest uint16
	// from is past any revision if only the table has its list.
	from atomic.Uint64
}

// mark reports whether the entry was not marked before.
func (e *subgraphEntry) mark() bool { return e.from.Swap(math.MaxUint64) != math.MaxUint64 }

// SubgraphLink leads to the object with an index.
type SubgraphLink struct {
	Tag plan.Tag
	To  uint32
}

// Subgraph returns the halo's, or nil if none serves the reader.
func (r *Reader) Subgraph() *Subgraph {
	if r.table == nil {
		return nil
	}
	e := r.halo.stamps.subgraph.Load()
	if e == nil || e.epoch != r.epoch || r.halo.table.Load() != r.table {
		return nil
	}
	return e
}

// Len counts its objects. Nil has none.
func (e *Subgraph) Len() int {
	if e == nil {
		return 0
	}
	return len(e.objects)
}

// Find returns an object's index.
func (e *Subgraph) Find(id ident.ID) (index uint32, ok bool) {
	if e == nil {
		return 0, false
	}
	cell := *e.cellFor(id)
	return cell&indexMask - 1, cell != 0
}

// Object returns what an index stands for.
func (e *Subgraph) Object(index uint32) (ident.ID, Number) {
	return e.objects[index].id, e.objects[index].number
}

// Open returns an object's links at a revision and the lowest bits of its ID, or false if only Reader.Open has those links.
func (e *Subgraph) Open(index uint32, at tuple.Revision) (_ []SubgraphLink, lowest uint16, ok bool) {
	entry, start := &e.entries[index], uint32(0)
	if index > 0 {
		start = e.entries[index-1].linksEnd
	}
	return e.links[start:entry.linksEnd], entry.lowest, entry.from.Load() <= uint64(at)
}

const (
	indexMask = 1<<20 - 1
	_         = uint(indexMask - mostSubgraphBytes/subgraphObjectBytes)
)

// checkOf returns the bits that spare most looks at the wrong object.
func checkOf(id ident.ID) uint32 { return uint32(id.Hi) &^ indexMask }

func (e *Subgraph) cellAt(place uint64) *uint32 { return &e.cells[place&uint64(len(e.cells)-1)] }

func (e *Subgraph) cellFor(id ident.ID) *uint32 {
	for place := id.Lo; ; place++ {
		if cell := e.cellAt(place); *cell == 0 || (*cell&^indexMask == checkOf(id) && e.objects[*cell&indexMask-1].id == id) {
			return cell
		}
	}
}

func (e *Subgraph) mark(key list.ShortKey) {
	for place := key; e != nil && *e.cellAt(place) != 0; place++ {
		if index := *e.cellAt(place)&indexMask - 1; list.Shorten(e.objects[index].id) == key && e.entries[index].mark() {
			e.listMarked(index)
		}
	}
}

func (e *Subgraph) sizeBytes() int {
	if e == nil {
		return 0
	}
	return len(e.objects)*subgraphObjectBytes + len(e.links)*subgraphLinkBytes
}

// add returns an object's index, which may be new.
func (e *Subgraph) add(id ident.ID, n number) uint32 {
	if index, ok := e.Find(id); ok {
		return index
	}
	first := len(e.objects)
	e.objects, e.entries = append(e.objects, subgraphObject{id: id, number: n, region: Region(first)}), append(e.entries, subgraphEntry{lowest: uint16(id.Lo)})
	if 2*len(e.objects) > len(e.cells) {
		e.cells, first = make([]uint32, 1<<bits.Len(uint(2*len(e.objects)))), 0
	}
	for i := first; i < len(e.objects); i++ {
		*e.cellFor(e.objects[i].id) = checkOf(e.objects[i].id) | uint32(i+1)
	}
	return uint32(len(e.objects) - 1)
}

// makeSubgraph copies all that the seeds lead to, as far as that fits. The first seeds come first.
func makeSubgraph(r *Reader, seeds []ident.ID, maxBytes int, pace func()) *Subgraph {
	e, copied := &Subgraph{epoch: r.epoch, revision: r.at, cells: make([]uint32, 1)}, 0
	var o Object
	for _, seed := range seeds {
		if n, ok := r.Find(seed); ok && e.sizeBytes()+subgraphObjectBytes <= maxBytes {
			e.add(seed, n)
		}
		for pace(); copied < len(e.objects); copied++ {
			if r.Open(e.objects[copied].number, &o); e.addLinks(r, &o, maxBytes) {
				e.entries[copied].from.Store(uint64(o.From))
			} else {
				e.entries[copied].mark()
			}
			e.entries[copied].linksEnd = uint32(len(e.links))
			pace()
		}
	}
	e.findRegions()
	return e
}

func (e *Subgraph) addLinks(r *Reader, o *Object, maxBytes int) bool {
	if !o.IsPlain || e.sizeBytes()+o.LinkCount*(subgraphLinkBytes+subgraphObjectBytes) > maxBytes {
		return false
	}
	for _, run := range o.Runs {
		for i := range run.Len() {
			e.links = append(e.links, SubgraphLink{run.Tag, e.add(r.ID(run.At(i)), run.At(i))})
		}
	}
	return true
}

// demand is what long searches have lacked since the last subgraph was made.
type demand struct {
	mu    sync.Mutex
	opens int
	seeds []ident.ID
}

// NoteLongSearch says that a search has opened so many objects outside the subgraph, beginning with some.
func (h *Halo) NoteLongSearch(opens int, first []ident.ID) {
	d := &h.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	d.opens += opens
	d.seeds = append(d.seeds, first[:min(len(first), mostSeeds-len(d.seeds))]...)
	if h.isSubgraphDue() {
		pause.Wake(h.wakeSubgraphs)
	}
}

// isSubgraphDue needs the demand's lock.
func (h *Halo) isSubgraphDue() bool {
	return h.demand.opens >= max(opensPerObject*h.stamps.subgraph.Load().Len(), leastOpens)
}

func (h *Halo) takeSeeds() (seeds []ident.ID) {
	d := &h.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	if h.isSubgraphDue() {
		seeds, d.seeds, d.opens = d.seeds, nil, 0
	}
	return seeds
}

func (h *Halo) keepSubgraphFresh(ctx context.Context) {
	for {
		select {
		case <-h.wakeSubgraphs:
			if seeds := h.takeSeeds(); seeds != nil {
				h.renewSubgraph(seeds)
			}
		case <-ctx.Done():
			return
		}
	}
}

// yielder is a pacer that only takes turns with checks. A subgraph costs less than the searches that have called for it, and
// a node that those overload would have no idle time to make it in.
func (h *Halo) yielder() func() {
	steps := 0
	return func() {
		if steps++; steps%yieldSteps == 0 {
			h.yield()
		}
	}
}

// renewSubgraph keeps what the old one has too, if there is room.
func (h *Halo) renewSubgraph(seeds []ident.ID) {
	var at tuple.Revision
	h.locked(func() { at = h.head.Revision })
	r, ok := h.Reader(at)
	if !ok {
		return
	}
	old := h.stamps.subgraph.Load()
	seeds = slices.Grow(seeds, old.Len())
	for i := range old.Len() {
		seeds = append(seeds, old.objects[i].id)
	}
	e := makeSubgraph(&r, seeds, min(h.config.MemoryBytes/subgraphShare, mostSubgraphBytes), h.yielder())
	// From here on the log marks what it changes, and the stamps tell what it has changed meanwhile.
	h.locked(func() { h.stamps.nextSubgraph = e })
	for i := range e.objects {
		if key := list.Shorten(e.objects[i].id); h.hasChanged(key, at) {
			h.locked(func() { e.mark(key) })
		}
	}
	h.locked(func() {
		if h.stamps.nextSubgraph == e && h.table.Load() == r.table && r.IsExact() {
			h.stamps.subgraph.Store(e)
			h.counts.Subgraphs++
		}
		h.stamps.nextSubgraph = nil
	})
}
