package halo

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// An excerpt takes at most a part in excerptShare of the memory, and so little that it stays in the processor's cache.
	excerptShare, mostExcerptBytes = 16, 4 << 20
	// It is made again once long searches have opened opensPerObject times as many objects outside it as it has, and leastOpens.
	// So making excerpts costs a small part of what searches do, even if none is of any use.
	opensPerObject, leastOpens = 8, 1 << 13
	mostSeeds                  = 1 << 13
	// A new excerpt is of no use to the checks under way, so the old one stays for handoverTime more.
	handoverTime = 500 * time.Millisecond

	// An object has at most four cells.
	excerptedBytes   = int(unsafe.Sizeof(excerpted{})) + 4*numberBytes
	excerptLinkBytes = int(unsafe.Sizeof(ExcerptLink{}))
)

// Excerpt is a dense copy of the objects that long searches keep going through. In the table each of those lies on a page
// of its own, and costs several waits for memory.
//
// Invariant: while it is the halo's, an object that is not marked has had its links from the excerpt's revision up to the
// node's head or its first gap. Nothing else in it changes.
type Excerpt struct {
	revision tuple.Revision
	// epoch is the table's, for the numbers.
	epoch   uint64
	objects []excerpted
	links   []ExcerptLink
	// cells is a hash table by short key. Each is zero, or one more than an index.
	cells []uint32
}

type excerpted struct {
	id     ident.ID
	number number
	// Its links begin where those of the one before end.
	linksEnd uint32
	// marked is set if only the table has its list.
	marked atomic.Bool
}

// ExcerptLink leads to the object with an index.
type ExcerptLink struct {
	Tag plan.Tag
	To  uint32
}

// Excerpt returns the halo's, or nil if none serves the reader.
func (r *Reader) Excerpt() *Excerpt {
	e := r.halo.stamps.excerpt.Load()
	if e == nil || r.at < e.revision || e.epoch != r.epoch || r.halo.table.Load() != r.table {
		return nil
	}
	return e
}

// Len counts its objects. Nil has none.
func (e *Excerpt) Len() int {
	if e == nil {
		return 0
	}
	return len(e.objects)
}

// Find returns an object's index.
func (e *Excerpt) Find(id ident.ID) (index uint32, ok bool) {
	if e == nil {
		return 0, false
	}
	cell := *e.cellFor(id)
	return cell - 1, cell != 0
}

// Open returns an object, and its links unless only Reader.Open has those.
func (e *Excerpt) Open(index uint32) (_ ident.ID, _ Number, _ []ExcerptLink, ok bool) {
	o, start := &e.objects[index], uint32(0)
	if index > 0 {
		start = e.objects[index-1].linksEnd
	}
	return o.id, o.number, e.links[start:o.linksEnd], !o.marked.Load()
}

func (e *Excerpt) cellAt(place uint64) *uint32 { return &e.cells[place&uint64(len(e.cells)-1)] }

func (e *Excerpt) cellFor(id ident.ID) *uint32 {
	for place := id.Lo; ; place++ {
		if cell := e.cellAt(place); *cell == 0 || e.objects[*cell-1].id == id {
			return cell
		}
	}
}

func (e *Excerpt) mark(key list.ShortKey) {
	for place := key; e != nil && *e.cellAt(place) != 0; place++ {
		if o := &e.objects[*e.cellAt(place)-1]; list.Shorten(o.id) == key {
			o.marked.Store(true)
		}
	}
}

func (e *Excerpt) sizeBytes() int {
	if e == nil {
		return 0
	}
	return len(e.objects)*excerptedBytes + len(e.links)*excerptLinkBytes
}

// add returns an object's index, which may be new.
func (e *Excerpt) add(id ident.ID, n number) uint32 {
	if index, ok := e.Find(id); ok {
		return index
	}
	e.objects = append(e.objects, excerpted{id: id, number: n})
	first := len(e.objects) - 1
	if 2*len(e.objects) > len(e.cells) {
		e.cells, first = make([]uint32, 1<<bits.Len(uint(2*len(e.objects)))), 0
	}
	for i := first; i < len(e.objects); i++ {
		*e.cellFor(e.objects[i].id) = uint32(i + 1)
	}
	return uint32(len(e.objects) - 1)
}

// makeExcerpt copies all that the seeds lead to, as far as that fits. The first seeds come first.
func makeExcerpt(r *Reader, seeds []ident.ID, maxBytes int, pace func()) *Excerpt {
	e, copied := &Excerpt{revision: r.at, epoch: r.epoch, cells: make([]uint32, 1)}, 0
	for _, seed := range seeds {
		if n, ok := r.Find(seed); ok && e.sizeBytes()+excerptedBytes <= maxBytes {
			e.add(seed, n)
		}
		for pace(); copied < len(e.objects); copied++ {
			isWhole := e.addLinks(r, r.Open(e.objects[copied].number), maxBytes)
			e.objects[copied].linksEnd = uint32(len(e.links))
			e.objects[copied].marked.Store(!isWhole)
			pace()
		}
	}
	return e
}

func (e *Excerpt) addLinks(r *Reader, o Object, maxBytes int) bool {
	if mostLinks := len(o.links) / numberBytes; !o.IsPlain || e.sizeBytes()+mostLinks*(excerptLinkBytes+excerptedBytes) > maxBytes {
		return false
	}
	for run, rest, ok := o.links.next(); ok; run, rest, ok = rest.next() {
		for i := range run.links.Len() {
			n := run.links.At(i)
			e.links = append(e.links, ExcerptLink{run.tag, e.add(r.Open(n).ID, n)})
		}
	}
	return true
}

// demand is what long searches have lacked since the last excerpt was made.
type demand struct {
	mu    sync.Mutex
	opens int
	seeds []ident.ID
}

// NoteLongSearch says that a search has opened so many objects outside the excerpt, beginning with some.
func (h *Halo) NoteLongSearch(opens int, first []ident.ID) {
	d := &h.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	d.opens += opens
	d.seeds = append(d.seeds, first[:min(len(first), mostSeeds-len(d.seeds))]...)
	if h.isExcerptDue() {
		pause.Wake(h.wakeExcerpts)
	}
}

// isExcerptDue needs the demand's lock.
func (h *Halo) isExcerptDue() bool {
	return h.demand.opens >= max(opensPerObject*h.stamps.excerpt.Load().Len(), leastOpens)
}

func (h *Halo) takeSeeds() (seeds []ident.ID) {
	d := &h.demand
	d.mu.Lock()
	defer d.mu.Unlock()
	if h.isExcerptDue() {
		seeds, d.seeds, d.opens = d.seeds, nil, 0
	}
	return seeds
}

func (h *Halo) keepExcerpting(ctx context.Context) {
	for {
		select {
		case <-h.wakeExcerpts:
			if seeds := h.takeSeeds(); seeds != nil {
				h.renewExcerpt(ctx, seeds)
			}
		case <-ctx.Done():
			return
		}
	}
}

// renewExcerpt keeps what the old one has too, if there is room.
func (h *Halo) renewExcerpt(ctx context.Context, seeds []ident.ID) {
	var at tuple.Revision
	h.locked(func() { at = h.head.Revision })
	r, ok := h.Reader(at)
	if !ok {
		return
	}
	old := h.stamps.excerpt.Load()
	seeds = slices.Grow(seeds, old.Len())
	for i := range old.Len() {
		seeds = append(seeds, old.objects[i].id)
	}
	e := makeExcerpt(&r, seeds, min(h.config.MemoryBytes/excerptShare, mostExcerptBytes), h.config.Pacer())
	// From here on the log marks what it changes, and the stamps tell what it has changed meanwhile.
	h.locked(func() { h.stamps.nextExcerpt = e })
	for i := range e.objects {
		if o := &e.objects[i]; h.hasChanged(list.Shorten(o.id), at) {
			o.marked.Store(true)
		}
	}
	if old != nil {
		pause.For(ctx, handoverTime)
	}
	h.locked(func() {
		if h.stamps.nextExcerpt == e && h.table.Load() == r.table && r.IsExact() {
			h.stamps.excerpt.Store(e)
			h.counts.Excerpts++
		}
		h.stamps.nextExcerpt = nil
	})
}
