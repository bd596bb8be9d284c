package skeleton

import (
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// A stripe is every block whose index leaves the same remainder. There are few enough for their ends to stay in the
// processor's cache, and enough for each goroutine to be writing another.
const stripeCount = 256

// looseLink is a link that has not been sorted into its block.
type looseLink struct {
	edge      Edge
	from      Vertex
	direction Direction
}

type guardedLooseLink struct {
	looseLink
	tuple.Payload
}

type looseLinks struct {
	plain   []looseLink
	guarded []guardedLooseLink
}

// A stripedPage holds up to so many links of each stripe.
const mostStripedPlain, mostStripedGuarded = 128, 32

// stripedPage holds the links of a page of relationships.
type stripedPage [stripeCount]looseLinks

var stripedPages = sync.Pool{New: func() any { return new(stripedPage) }}

// eachStripe visits the links that a read keeps of some relationships, whose ends are given in pairs. Visit must copy them.
func (r *read) eachStripe(g *Graph, edges []list.Edge, ends []Vertex, visit func(stripe int, links looseLinks)) {
	page := stripedPages.Get().(*stripedPage)
	defer stripedPages.Put(page)
	empty := func(stripe int) {
		links := &page[stripe]
		visit(stripe, *links)
		clear(links.guarded)
		*links = looseLinks{links.plain[:0], links.guarded[:0]}
	}
	var kind *plan.Kind
	var lanes *Lanes
	for i := range edges {
		if edges[i].Kind != kind {
			kind, lanes = edges[i].Kind, r.lanes[edges[i].Kind]
		}
		for d := range directions {
			if !lanes.kept.Has(d) {
				continue
			}
			from, to := d.orient(ends[2*i], ends[2*i+1])
			link, stripe := looseLink{g.Edge(lanes.Along[d], to), from, d}, int(from/BlockSize%stripeCount)
			into := &page[stripe]
			if edges[i].Payload == (tuple.Payload{}) {
				into.plain = append(into.plain, link)
			} else {
				into.guarded = append(into.guarded, guardedLooseLink{link, detached(edges[i].Payload)})
			}
			if len(into.plain) == mostStripedPlain || len(into.guarded) == mostStripedGuarded {
				empty(stripe)
			}
		}
	}
	for i := 0; i < stripeCount && len(ends) > 0; i++ {
		stripe := (i + int(ends[0]/BlockSize)) % stripeCount // Goroutines begin at different ones.
		if links := &page[stripe]; len(links.plain)+len(links.guarded) > 0 {
			empty(stripe)
		}
	}
}

// detached copies a payload's text, which would keep a whole page or record in memory.
func detached(p tuple.Payload) tuple.Payload {
	p.Caveat, p.Context = strings.Clone(p.Caveat), strings.Clone(p.Context)
	return p
}

// stripeQueue holds the links that wait to be written to one stripe. It is safe for concurrent use.
type stripeQueue struct {
	// writing is held from the taking of links until they have been written.
	writing *semaphore.Weighted

	mu sync.Mutex // Guards the rest.
	// last follows the chunks that are full. Chunks double in size up to mostChunkLinks, and are never copied.
	last      looseLinks
	full      []looseLinks
	sizeBytes int
	_         [32]byte
}

const mostChunkLinks = 2048

// add returns about the memory that the links take.
func (q *stripeQueue) add(links looseLinks) (sizeBytes int) {
	sizeBytes = len(links.plain) * int(unsafe.Sizeof(looseLink{}))
	for i := range links.guarded {
		sizeBytes += stagedBytes(links.guarded[i].Payload)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.sizeBytes, q.last.guarded = q.sizeBytes+sizeBytes, append(q.last.guarded, links.guarded...)
	for rest := links.plain; len(rest) > 0; {
		if size := cap(q.last.plain); len(q.last.plain) == size {
			q.full, q.last = append(q.full, q.last), looseLinks{plain: make([]looseLink, 0, max(len(rest), min(2*size, mostChunkLinks)))}
		}
		fit := min(len(rest), cap(q.last.plain)-len(q.last.plain))
		q.last.plain, rest = append(q.last.plain, rest[:fit]...), rest[fit:]
	}
	return sizeBytes
}

// take empties the queue, and returns the sum of what add has.
func (q *stripeQueue) take() (chunks []looseLinks, sizeBytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	chunks, sizeBytes = append(q.full, q.last), q.sizeBytes
	q.full, q.last, q.sizeBytes = nil, looseLinks{}, 0
	return chunks, sizeBytes
}
