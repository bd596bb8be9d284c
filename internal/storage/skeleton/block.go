package skeleton

import (
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A block's records are laid out together if a read replaces at least so many. Fewer do better to fill holes.
const leastLaidOut = BlockSize / 8

// blockRewriting replaces some of the records of one block, a piece at a time.
// Many goroutines prepare one each, so the time that the writer then takes bounds the speed of a first reading.
type blockRewriting struct {
	builder   builder
	first     Vertex
	direction Direction
	// added holds the links that a read adds to each vertex, which held at addedAt.
	added   [BlockSize]stagedRun
	addedAt tuple.Revision
	// moves selects the other records to replace, by their entries.
	moves   func(*SlabTable, Entry) bool
	laysOut bool

	// The rest is of the piece. words holds the records of laidOut, one after another.
	// The writer must replace the others one by one.
	drafts  [BlockSize]draft
	words   []uint32
	laidOut []laidOutRecord
	others  []int
}

type laidOutRecord struct {
	place int
	// at lacks its position, and replaces old.
	at, old Entry
	// These are the room of both in words, and the growth in links.
	room, oldRoom, grown int
}

var blockRewritings = sync.Pool{New: func() any { return new(blockRewriting) }}

// beginBlock returns one that replaces nothing yet. It must be ended.
func (g *Graph) beginBlock(first Vertex, d Direction) *blockRewriting {
	a := blockRewritings.Get().(*blockRewriting)
	a.builder.graph, a.first, a.direction, a.laysOut = g, first, d, false
	return a
}

func (a *blockRewriting) end() {
	clear(a.added[:])
	a.builder.graph, a.moves = nil, nil
	blockRewritings.Put(a)
}

// add gives it the links of a read.
//
// If they replace so many of the block's records that a sweep would move the rest, it moves those at once. A read
// goes through the blocks in order, so it then frees old slabs as fast as it fills new ones.
func (a *blockRewriting) add(links *stagedBlock, at tuple.Revision, garbageShare int) {
	g := a.builder.graph
	links.divide(&a.added)
	pin := g.readers.Pin()
	defer pin.Release()
	allLinks, replacedLinks, count := 0, 0, 0
	for i := range a.added {
		weight := 0
		if words, at := g.entry(a.first+Vertex(i), a.direction); !at.IsInline() {
			weight = at.Weight(words)
		}
		if allLinks += weight; !a.added[i].isEmpty() {
			replacedLinks, count = replacedLinks+weight, count+1
		}
	}
	movesAll := replacedLinks*max(garbageShare, roomyGarbageShare) > allLinks
	a.addedAt, a.laysOut = at, count >= leastLaidOut
	a.moves = func(words *SlabTable, at Entry) bool {
		return movesAll && at.record(words).recordBytes(words) <= g.blockBytes // A larger one has its own slab.
	}
}

func (a *blockRewriting) rewritingAt(place int) rewriting {
	return rewriting{vertex: a.first + Vertex(place), direction: a.direction, addedAt: a.addedAt, added: a.added[place]}
}

// rewriteBlock replaces the records. The writer runs one step before each piece, and another after it.
func (f *follower) rewriteBlock(t ticket, a *blockRewriting, before func(), after func() error, pace func()) (err error) {
	for next := 0; next < BlockSize && err == nil; pace() {
		next, err = f.rewritePiece(t, a, next, before, after)
	}
	return err
}

func (f *follower) rewritePiece(t ticket, a *blockRewriting, place int, before func(), after func() error) (next int, err error) {
	g := f.graph
	f.rewritingOf(a.first).Lock()
	defer f.rewritingOf(a.first).Unlock()
	pin := g.readers.Pin() // No old entry may come to mean another record before it has been compared.
	defer pin.Release()
	switch next = a.prepare(place); {
	case len(a.laidOut)+len(a.others) > 0:
		return next, f.install(t, func() error {
			before()
			g.installPiece(a)
			return after()
		})
	case next == BlockSize:
		return next, nil
	}
	pin.Release()
	if err := f.install(t, func() error { before(); return nil }); err != nil {
		return next, err
	}
	large := a.rewritingAt(next)
	return next + 1, f.rewriteRecord(t, &a.builder, &large, after)
}

// prepare drafts the records from a place on, as far as they fit in a piece, and returns the next place.
// It only reads the graph, under a pin.
func (a *blockRewriting) prepare(place int) (next int) {
	g := a.builder.graph
	a.builder.reset()
	a.words, a.laidOut, a.others = a.words[:0], a.laidOut[:0], a.others[:0]
	for spareBytes := g.pieceBytes; place < BlockSize; place++ {
		words, old := g.entry(a.first+Vertex(place), a.direction)
		if a.added[place].isEmpty() && (old.IsInline() || !a.moves(words, old)) {
			continue
		}
		r := a.rewritingAt(place)
		if spareBytes -= r.workBytes(words, old); spareBytes < 0 {
			break
		}
		a.drafts[place] = r.draft(&a.builder, words, old, false)
		if a.laysOut && old.IsShort() && a.drafts[place].end == 0 {
			a.layOut(place, words, old)
		} else {
			a.others = append(a.others, place)
		}
	}
	return place
}

// layOut is for a vertex whose old record is short.
func (a *blockRewriting) layOut(place int, words *SlabTable, old Entry) {
	links := &a.drafts[place].Stored
	at, size := recordOf(old, links)
	r := laidOutRecord{place: place, at: at, old: old, grown: links.Len() - old.Weight(words)}
	if !old.IsInline() {
		_, r.oldRoom = sizeClass(old.shortWords(words))
	}
	if size > 0 {
		_, r.room = sizeClass(size)
		start := len(a.words)
		a.words = slices.Grow(a.words, r.room)[:start+r.room]
		appendRecord(a.words[start:start], at, links)
	}
	a.laidOut = append(a.laidOut, r)
}

// installPiece is the writer's.
func (g *Graph) installPiece(a *blockRewriting) {
	for records, words := a.laidOut, a.words; len(records) > 0; {
		count, size := g.records[partOf(a.direction)].fitting(records)
		g.installRecords(a, records[:count], words[:size])
		records, words = records[count:], words[size:]
	}
	for _, place := range a.others {
		r := a.rewritingAt(place)
		g.replaceRecord(&r, a.drafts[place])
	}
}

// fitting returns how many of some records the slab that is being filled has room for, but at least one, and their words.
func (h *heap) fitting(records []laidOutRecord) (count, size int) {
	spare := 0
	if h.current != nil {
		spare = len(h.current.words) - h.current.used
	}
	for size = records[0].room; count+1 < len(records) && size+records[count+1].room <= spare; count++ {
		size += records[count+1].room
	}
	return count + 1, size
}

// installRecords copies some into a slab together. It leaves to the others each vertex that has changed since it was laid out.
// The old records leave no holes, since their slabs are being emptied.
func (g *Graph) installRecords(a *blockRewriting, records []laidOutRecord, words []uint32) {
	var position uint64
	if len(words) > 0 {
		var room []uint32
		room, position = g.allocate(&g.records[partOf(a.direction)], len(words))
		copy(room[:len(words)], words)
	}
	for i := range records {
		r, place := &records[i], g.place(a.first+Vertex(records[i].place), a.direction)
		at, unused, unusedRoom := r.at, r.old.position(), r.oldRoom
		if r.room > 0 {
			at |= Entry(position)
		}
		if Entry(place.Load()) == r.old {
			place.Store(uint64(at))
			g.count(a.direction, r.grown)
			g.Lost += a.drafts[r.place].lost(r.grown)
		} else {
			a.others, unused, unusedRoom = append(a.others, r.place), position, r.room
		}
		if position += uint64(r.room); unusedRoom > 0 {
			g.free(g.slabAt(unused), unusedRoom)
		}
	}
}
