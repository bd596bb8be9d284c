// Package delta holds, in memory, the edits to lists that no segment has yet.
//
// Edits are kept as edits, each linked to the one before it on the same list. So a write costs the same on a
// list of any length. They are never changed, so readers take no lock.
package delta

import (
	"iter"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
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
	// cells is probed linearly. A cell is some bits of a key, which also give its home, and the number of its newest edit.
	cells  atomic.Pointer[[]atomic.Uint64]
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
	if cells := t.cells.Load(); cells != nil {
		size += 8 * len(*cells)
	}
	return size
}

func hashOf(key list.Key) uint64 { return key.Lo >> 32 }

func (t *Table) at(number uint32) (*chunk, uint32) {
	return (*t.chunks.Load())[(number-1)/chunkEdits], (number - 1) % chunkEdits
}

var emptyCell atomic.Uint64

// Home returns the cell that a lookup of the key reads first, without loading it.
func (t *Table) Home(key list.Key) *atomic.Uint64 {
	if cells := t.cells.Load(); cells != nil {
		return &(*cells)[hashOf(key)&uint64(len(*cells)-1)]
	}
	return &emptyCell
}

// Touch loads the edit that a key's Home points to, if it is likely to be the key's. The result means nothing.
func (t *Table) Touch(home *atomic.Uint64, key list.Key) uint64 {
	if word := home.Load(); word>>32 == hashOf(key) && word != 0 {
		c, n := t.at(uint32(word))
		return c.edits[n].key.Hi + c.edits[n].word
	}
	return 0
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

// Newest returns the chain of a list's edits.
func (t *Table) Newest(key list.Key) Chain {
	cells := t.cells.Load()
	if cells == nil {
		return Chain{}
	}
	_, number := t.find(*cells, key)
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
	cell, previous := t.find(t.reserve(), e.Key)
	if previous == 0 {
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

// reserve returns the cells, with room for one more key. Most lookups are of keys that are absent, and
// those run to an empty cell, so half are kept empty.
func (t *Table) reserve() []atomic.Uint64 {
	var cells []atomic.Uint64
	if old := t.cells.Load(); old != nil {
		cells = *old
	}
	if 2*t.keys < len(cells) {
		return cells
	}
	grown := hugepage.Make[atomic.Uint64](max(2*len(cells), firstCells))
	mask := uint64(len(grown) - 1)
	for i := range cells {
		if word := cells[i].Load(); word != 0 {
			home := word >> 32
			for grown[home&mask].Load() != 0 {
				home++
			}
			grown[home&mask].Store(word)
		}
	}
	t.cells.Store(&grown)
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
