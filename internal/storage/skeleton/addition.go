package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/branchless"
)

// A block's records are laid out together if a read replaces at least so many. Fewer do better to fill holes.
const leastLaidOut = BlockSize / 8

// blockAddition is the links that a read adds to the vertices of a block, and the records that come of that.
// Many goroutines prepare one each, so the time that the writer then takes bounds the speed of a first reading.
type blockAddition struct {
	added, merged [BlockSize]Links
	// packed is the memory of the plain links that are added.
	packed []byte
	// words holds the records of laidOut, one after another. The writer must rewrite the others one by one.
	words   []uint32
	laidOut []laidOutRecord
	others  []int
	scratch Scratch
	// garbageShare is the graph's, as of the last block.
	garbageShare int
}

type laidOutRecord struct {
	place int
	// at lacks its position, and replaces old.
	at, old Entry
	// These are the room of both in words, and the growth in links.
	room, oldRoom, grown int
}

// prepare does the part of addBeneath that may be long, and only reads, under a pin. No fold may come between the two.
//
// If the addition replaces so many of the block's records that a sweep would move the rest, it moves them at once. A read
// goes through the blocks in order, so it then frees old slabs as fast as it fills new ones.
func (a *blockAddition) prepare(g *Graph, first Vertex, d Direction) {
	allWords, replacedWords, count := 0, 0, 0
	for i := range a.added {
		isAdded := int(branchless.Bit(a.added[i].Len() > 0))
		if words, at := g.entry(first+Vertex(i), d); !at.IsInline() {
			allWords, replacedWords = allWords+at.Weight(words), replacedWords+at.Weight(words)*isAdded
		}
		count += isAdded
	}
	movesAll := replacedWords*max(a.garbageShare, roomyGarbageShare) > allWords
	a.words, a.laidOut, a.others = a.words[:0], a.laidOut[:0], a.others[:0]
	a.scratch.plain, a.scratch.guarded = a.scratch.plain[:0], a.scratch.guarded[:0] // Reset would let go of so much.
	for i, added := range a.added {
		words, old := g.entry(first+Vertex(i), d)
		if added.Len() == 0 && (!movesAll || old.IsInline()) {
			continue
		}
		a.merged[i] = a.scratch.Overlay(a.scratch.Read(words, old.rewound(words, 0), 0), added)
		if count >= leastLaidOut && old.IsShort() && len(a.merged[i].Guarded) == 0 {
			a.layOut(i, words, old)
		} else {
			a.others = append(a.others, i)
		}
	}
}

// layOut is for a vertex whose old record is short.
func (a *blockAddition) layOut(place int, words *SlabTable, old Entry) {
	links := a.merged[place]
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

// addBeneath puts links that held at a revision into the records of a block. Only later edits of them stay.
func (g *Graph) addBeneath(a *blockAddition, first Vertex, d Direction, revision tuple.Revision) {
	for records, words := a.laidOut, a.words; len(records) > 0; {
		count, size := g.records[partOf(d)].fitting(records)
		g.installRecords(a, first, d, records[:count], words[:size])
		records, words = records[count:], words[size:]
	}
	for _, i := range a.others {
		words, at := g.entry(first+Vertex(i), d)
		_, edits := g.splitChain(words, at, 0)
		edits = slices.DeleteFunc(edits, func(at Entry) bool {
			_, made, link := at.lastEdit(words)
			return made <= revision && a.added[i].has(readLink(link).Edge)
		})
		g.rewrite(first+Vertex(i), d, a.merged[i], edits)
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
func (g *Graph) installRecords(a *blockAddition, first Vertex, d Direction, records []laidOutRecord, words []uint32) {
	var position uint64
	if len(words) > 0 {
		var room []uint32
		room, position = g.allocate(&g.records[partOf(d)], len(words))
		copy(room[:len(words)], words)
	}
	for i := range records {
		r, place := &records[i], g.place(first+Vertex(records[i].place), d)
		at, unused, unusedRoom := r.at, r.old.position(), r.oldRoom
		if r.room > 0 {
			at |= Entry(position)
		}
		if Entry(place.Load()) == r.old {
			place.Store(uint64(at))
			g.count(d, r.grown)
		} else {
			a.others, unused, unusedRoom = append(a.others, r.place), position, r.room
		}
		if position += uint64(r.room); unusedRoom > 0 {
			g.free(g.slabAt(unused), unusedRoom)
		}
	}
}
