// Package delta holds the writes that no segment has yet, in two forms. Rows are for merges and for reads by
// name, and Files make them durable. A Table is for checks, and is made again from the rows at each start.
//
// A Table keeps edits to lists as edits, each linked to the one before it on the same list. So a write costs the
// same on a list of any length. They are never changed, so readers take no lock.
package delta

import (
	"iter"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
)

// Edit is one change to one list.
type Edit struct {
	Key      list.Key
	Revision tuple.Revision
	// Edit has no Limit.
	list.Edit
}

// stored is an Edit without its payload.
type stored struct {
	key, peer ident.ID
	// word is the revision, and below it the flags, and then the length of the chain that starts here.
	word uint64
	tag  plan.Tag
	// previous is the number of the list's edit before this one. Edits are numbered from one.
	previous uint32
}

const (
	// MaxLen is the length past which a chain's is not counted.
	MaxLen     = 1<<6 - 1
	removes    = 1 << 6
	hasPayload = 1 << 7
	flagBits   = 8

	chunkEdits = 256
	firstCells = 16
)

type chunk struct {
	// payloads is made for the first edit that has one, so the collector has little to scan.
	payloads *[chunkEdits]tuple.Payload
	edits    [chunkEdits]stored
}

// Table is a set of edits. One goroutine at a time may add to it, while any number read. The zero value is empty.
type Table struct {
	index  atomic.Pointer[index]
	chunks atomic.Pointer[[]*chunk]
	// Readers' fields end here, and the padding keeps the writer's out of their cache line.
	_ [64]byte

	count, payloadBytes atomic.Int64
	keys                int
}

// Len returns the number of edits.
func (t *Table) Len() int { return int(t.count.Load()) }

// SizeBytes returns the memory that the table takes.
func (t *Table) SizeBytes() int {
	size := t.Len()*int(unsafe.Sizeof(stored{})) + int(t.payloadBytes.Load())
	if x := t.index.Load(); x != nil {
		size += 8 * (len(x.cells) + len(x.filter))
	}
	return size
}

func hashOf(key list.Key) uint64 { return key.Lo >> 32 }

func (t *Table) at(number uint32) (*chunk, uint32) {
	return (*t.chunks.Load())[(number-1)/chunkEdits], (number - 1) % chunkEdits
}

// index finds each list's newest edit.
type index struct {
	// cells is probed linearly. A cell is some bits of a key, which also give its home, and the number of its newest edit.
	cells []atomic.Uint64
	// filter has a bit set for each key. Most lists have no edit, and it is an eighth of the size of the cells.
	filter []atomic.Uint64
}

func (x *index) bit(hash uint64) (*atomic.Uint64, uint64) {
	return &x.filter[hash>>6&uint64(len(x.filter)-1)], 1 << (hash & 63)
}

var emptyWord atomic.Uint64

// FilterWord returns what a lookup of the key reads first, without loading it.
func (t *Table) FilterWord(key list.Key) *atomic.Uint64 {
	if x := t.index.Load(); x != nil {
		word, _ := x.bit(hashOf(key))
		return word
	}
	return &emptyWord
}

// Cell returns what a lookup of the key reads next, without loading it, or nil if the filter ends the lookup.
func (t *Table) Cell(key list.Key) *atomic.Uint64 {
	if x := t.index.Load(); x != nil {
		if word, bit := x.bit(hashOf(key)); word.Load()&bit != 0 {
			return &x.cells[hashOf(key)&uint64(len(x.cells)-1)]
		}
	}
	return nil
}

// find returns the key's cell, or the empty one that it would take, and the number of its newest edit.
func (t *Table) find(cells []atomic.Uint64, key list.Key) (*atomic.Uint64, uint32) {
	for i := hashOf(key); ; i++ {
		cell := &cells[i&uint64(len(cells)-1)]
		word := cell.Load()
		if word == 0 {
			return cell, 0
		}
		if word>>32 == hashOf(key) {
			if c, n := t.at(uint32(word)); c.edits[n].key == key {
				return cell, uint32(word)
			}
		}
	}
}

// PrefetchIndex begins to load what Add reads first for the key.
func (t *Table) PrefetchIndex(key list.Key) {
	if x := t.index.Load(); x != nil {
		word, _ := x.bit(hashOf(key))
		prefetch.Two(word, &x.cells[hashOf(key)&uint64(len(x.cells)-1)])
	}
}

// PrefetchNewest begins to load what Add is likely to read next: the list's newest edit.
func (t *Table) PrefetchNewest(key list.Key) {
	if cell := t.Cell(key); cell != nil && cell.Load() != 0 && cell.Load()>>32 == hashOf(key) {
		c, n := t.at(uint32(cell.Load()))
		prefetch.One(&c.edits[n])
	}
}

// MayHave reports whether a list may have edits. It is seldom wrong, and unlike Newest it loads no edit.
func (t *Table) MayHave(key list.Key) bool {
	x := t.index.Load()
	if x == nil {
		return false
	}
	if word, bit := x.bit(hashOf(key)); word.Load()&bit == 0 {
		return false
	}
	for i := hashOf(key); ; i++ {
		if word := x.cells[i&uint64(len(x.cells)-1)].Load(); word == 0 || word>>32 == hashOf(key) {
			return word != 0
		}
	}
}

// Newest returns the chain of a list's edits.
func (t *Table) Newest(key list.Key) Chain {
	x := t.index.Load()
	if x == nil {
		return Chain{}
	}
	if word, bit := x.bit(hashOf(key)); word.Load()&bit == 0 {
		return Chain{}
	}
	_, number := t.find(x.cells, key)
	return Chain{t, number}
}

// Chain is the edits of one list, newest first.
type Chain struct {
	table  *Table
	number uint32
}

// Empty reports whether the chain has no edit left.
func (c Chain) Empty() bool { return c.number == 0 }

// Len returns the number of edits left, up to MaxLen.
func (c Chain) Len() int {
	if c.Empty() {
		return 0
	}
	chunk, n := c.table.at(c.number)
	return int(chunk.edits[n].word & MaxLen)
}

// Next takes the first edit off a chain that is not empty.
func (c *Chain) Next(into *Edit) {
	chunk, n := c.table.at(c.number)
	s := &chunk.edits[n]
	into.Key, into.Revision, into.Tag, into.ID, into.Remove = s.key, tuple.Revision(s.word>>flagBits), s.tag, s.peer, s.word&removes != 0
	if into.Payload, c.number = (tuple.Payload{}), s.previous; s.word&hasPayload != 0 {
		into.Payload = chunk.payloads[n]
	}
}

// Add adds an edit. Those of one entry of one list must come in order of revision.
func (t *Table) Add(e *Edit) {
	x := t.reserve()
	cell, previous := t.find(x.cells, e.Key)
	if previous == 0 {
		word, bit := x.bit(hashOf(e.Key))
		word.Or(bit)
		t.keys++
	}
	number := uint32(t.count.Load()) + 1
	if number%chunkEdits == 1 {
		var chunks []*chunk
		if old := t.chunks.Load(); old != nil {
			chunks = *old
		}
		t.chunks.Store(new(append(chunks, new(chunk))))
	}
	c, n := t.at(number)
	c.edits[n] = stored{key: e.Key, peer: e.ID, word: uint64(e.Revision) << flagBits, tag: e.Tag, previous: previous}
	c.edits[n].word |= uint64(min(Chain{t, previous}.Len()+1, MaxLen))
	if e.Remove {
		c.edits[n].word |= removes
	} else if e.Payload != (tuple.Payload{}) {
		t.setPayload(c, n, e.Payload)
	}
	t.count.Add(1)
	cell.Store(hashOf(e.Key)<<32 | uint64(number))
}

func (t *Table) setPayload(c *chunk, n uint32, p tuple.Payload) {
	if c.payloads == nil {
		c.payloads = new([chunkEdits]tuple.Payload)
		t.payloadBytes.Add(int64(unsafe.Sizeof(*c.payloads)))
	}
	// The strings may be parts of a whole batch of records, which must not be kept for their sake.
	text := p.Caveat + "\x00" + p.Context
	c.payloads[n] = tuple.Payload{Caveat: text[:len(p.Caveat)], Context: text[len(p.Caveat)+1:], Expires: p.Expires}
	c.edits[n].word |= hasPayload
	t.payloadBytes.Add(int64(len(text)))
}

// reserve returns the index, with room for one more key. A quarter of the cells are kept empty.
func (t *Table) reserve() *index {
	old := t.index.Load()
	if old == nil {
		old = new(index)
	}
	if 4*t.keys < 3*len(old.cells) {
		return old
	}
	size := max(2*len(old.cells), firstCells)
	grown := &index{cells: hugepage.Make[atomic.Uint64](size), filter: hugepage.Make[atomic.Uint64](size / 8)}
	for i := range old.cells {
		if cell := old.cells[i].Load(); cell != 0 {
			home := cell >> 32
			word, bit := grown.bit(home)
			word.Or(bit)
			for grown.cells[home&uint64(size-1)].Load() != 0 {
				home++
			}
			grown.cells[home&uint64(size-1)].Store(cell)
		}
	}
	t.index.Store(grown)
	return grown
}

// From yields, in the order in which they were added, the edits after the first n. Each is valid only until the next.
func (t *Table) From(n int) iter.Seq[*Edit] {
	return func(yield func(*Edit) bool) {
		var e Edit
		for number := n + 1; number <= t.Len(); number++ {
			chain := Chain{t, uint32(number)}
			if chain.Next(&e); !yield(&e) {
				return
			}
		}
	}
}
