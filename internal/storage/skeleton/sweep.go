package skeleton

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/pause"
)

// One pass of a sweep may always move a sweptShare of the budget.
const sweptShare = 32

// keepSweeping frees memory and tends the dictionary, until the graph is given up.
func (f *follower) keepSweeping() error {
	for ticks := 1; pause.For(f.ctx, tick); ticks++ {
		f.relieveDictionary()
		forExpiry := ticks%expiryTicks == 0 || f.expiry.isDue.Load()
		for p := range parts {
			heals := func() bool { return f.arrears[p].isLittered.Load() || f.expiry.isOverdue.Load() }
			if err := f.sweep(p, forExpiry, f.pacer(heals)); err != nil {
				return err
			}
		}
		if forExpiry {
			_ = f.write(func() { f.expiry.leastBytes = f.graph.usedBytes(); f.weighExpiry() }) // The loop ends with the graph.
		}
	}
	return f.ctx.Err()
}

// expiryPace has expired links looked for as a collector is paced, by what has been added since the last time.
// Links take no more room for having expired, so they do harm only once others come in their place.
type expiryPace struct {
	// leastBytes is the least that the graph has used since then. It is the writer's.
	leastBytes       int
	isDue, isOverdue atomic.Bool
}

// usedBytes returns about what the objects and the links in records take, without any garbage that is known.
func (g *Graph) usedBytes() int {
	return g.Objects*deadBytes + (g.records[innerPart].live+g.records[subjectPart].live)*wordBytes
}

// weighExpiry is the writer's. A first reading has left out what had expired.
func (f *follower) weighExpiry() {
	e, usedBytes := &f.expiry, f.graph.usedBytes()
	if e.leastBytes == 0 || usedBytes < e.leastBytes || !f.filled.Load() {
		e.leastBytes = usedBytes
	}
	grownBytes, allowedBytes := usedBytes-e.leastBytes, f.allowedDead()*deadBytes
	e.isDue.Store(grownBytes > allowedBytes/4)
	e.isOverdue.Store(grownBytes > allowedBytes/2)
}

// sweep empties a part's sparse slabs. If it has none, it goes through the records only to drop the links that have expired.
func (f *follower) sweep(p part, forExpiry bool, pace func()) (err error) {
	for passes, hasMore := 0, true; hasMore && err == nil && passes < sweptShare; passes++ {
		hasMore, err = f.sweepOnce(p, forExpiry && passes == 0, pace)
	}
	return unlessOvertaken(err)
}

// sweepOnce reports whether it has left some sparse slabs for want of room.
func (f *follower) sweepOnce(p part, forExpiry bool, pace func()) (hasMore bool, _ error) {
	g := f.graph
	var closed []bool
	var blocks int
	var t ticket
	err := f.write(func() {
		closed, hasMore = g.closeSparseSlabs(p)
		blocks, t = g.blocks, f.ticket(&f.premises.part[p])
	})
	if closed == nil && !forExpiry {
		return false, err
	}
	moves := func(words *SlabTable, at Entry) bool {
		if at = at.record(words); at.IsInline() {
			return false
		}
		slab := int(at.position() >> offsetBits)
		return (slab < len(closed) && closed[slab]) || at.hasExpiredLinks(words, g.expiredBy())
	}
	for block := 0; block < blocks && err == nil; block++ {
		for d := range directions {
			if first := Vertex(block * BlockSize); err == nil && partOf(d) == p && g.entryPage(first, d).Load() != nil {
				a := g.beginBlock(first, d)
				a.moves = moves
				if err = f.rewriteBlock(t, a, func() {}, func() error { return nil }, pace); errors.Is(err, errFull) {
					err = nil // One vertex has very many edits. Their fold will move its record.
				}
				a.end()
			}
		}
		err = cmp.Or(err, f.ctx.Err())
	}
	return hasMore, err
}

// closeSparseSlabs closes the slabs of a part's records that are worth emptying, and marks them by
// their indexes. A slab is freed only with its last record, so all that they hold may be there twice.
// So it takes the sparsest, as far as there is room for that, and reports whether it has left others.
func (g *Graph) closeSparseSlabs(of part) (closed []bool, hasMore bool) {
	h, share := &g.records[of], g.garbageShare()
	if (h.used-h.live)*share <= h.used+share*leastSlabWords {
		return nil, false
	}
	sparse := slices.DeleteFunc(slices.Clone(g.slabs), func(s *slab) bool {
		return s == nil || s.heap != h || (s.used-s.live)*share <= s.used
	})
	if len(sparse) == 0 {
		return nil, false
	}
	slices.SortFunc(sparse, func(a, b *slab) int { return cmp.Compare(a.live*b.used, b.live*a.used) })
	closed = make([]bool, len(g.slabs))
	for spareBytes := max((g.maxBytes-g.Bytes)/2, g.maxBytes/sweptShare); spareBytes > 0 && len(sparse) > 0; sparse = sparse[1:] {
		s := sparse[0]
		s.isClosed, s.serial, closed[s.index] = true, g.nextSerial(), true
		spareBytes -= s.live * wordBytes
	}
	if h.current != nil && h.current.isClosed {
		g.closeCurrent(h)
	}
	return closed, len(sparse) > 0
}
