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

// chunk is some edits. Those have no pointers, and their payloads are made for the first that has one.
type chunk struct {
	edits    *[chunkEdits]stored
	payloads *[chunkEdits]tuple.Payload
}

// Table is a set of edits. One goroutine at a time may add to it, while any number read. The zero value is empty.
type Table struct {
	index  atomic.Pointer[index]
	chunks atomic.Pointer[[]chunk]
	// Readers' fields end here, and the padding keeps the writer's out of their cache line.
	_ [64]byte

	// otherBytes counts the payloads and the indexes.
	count, otherBytes atomic.Int64
	keys              int
	// last has the newest edit.
	last *[chunkEdits]stored
	// larger, unless it is nil, is about to replace the index. It has all that the first copied cells of that hold.
	larger *index
	copied int
}

// Len returns the number of edits.
func (t *Table) Len() int { return int(t.count.Load()) }

// SizeBytes returns the memory that the table takes.
func (t *Table) SizeBytes() int {
	return t.Len()*int(unsafe.Sizeof(stored{})) + int(t.otherBytes.Load())
}

func hashOf(key list.Key) uint64 { return key.Lo >> 32 }

func (t *Table) at(number uint32) (*chunk, uint32) {
	return &(*t.chunks.Load())[(number-1)/chunkEdits], (number - 1) % chunkEdits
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

// find returns the place of the key's cell, or of the empty one that it would take, and the number of its newest edit.
func (t *Table) find(cells []atomic.Uint64, key list.Key) (int, uint32) {
	for i := hashOf(key); ; i++ {
		cell := int(i & uint64(len(cells)-1))
		word := cells[cell].Load()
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

// AppendIndex adds to a burst what Add touches first for the key. Only the writer may call it.
func (t *Table) AppendIndex(burst prefetch.Burst, key list.Key) prefetch.Burst {
	if x := t.index.Load(); x != nil {
		word, _ := x.bit(hashOf(key))
		burst = prefetch.Append(prefetch.Append(burst, word), &x.cells[hashOf(key)&uint64(len(x.cells)-1)])
		burst = prefetch.Append(prefetch.Append(burst, t.chunks.Load()), &t.last[uint(t.count.Load())%chunkEdits].previous)
	}
	return burst
}

// AppendNewest adds to a burst what a lookup is likely to read after the index: the list's newest edit.
func (t *Table) AppendNewest(burst prefetch.Burst, key list.Key) prefetch.Burst {
	return t.Likely(key).AppendFirst(burst)
}

// MayHave reports whether a list may have edits. It is seldom wrong, and unlike Newest it loads no edit.
func (t *Table) MayHave(key list.Key) bool { return !t.Likely(key).Empty() }

// Likely is Newest, but loads no edit. So the chain may be another list's, and is only for prefetching.
func (t *Table) Likely(key list.Key) Chain {
	x := t.index.Load()
	if x == nil {
		return Chain{}
	}
	if word, bit := x.bit(hashOf(key)); word.Load()&bit == 0 {
		return Chain{}
	}
	for i := hashOf(key); ; i++ {
		if word := x.cells[i&uint64(len(x.cells)-1)].Load(); word == 0 || word>>32 == hashOf(key) {
			return Chain{t, uint32(word)}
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

// AppendFirst adds its first edit to a burst, if it has any.
func (c Chain) AppendFirst(burst prefetch.Burst) prefetch.Burst {
	if c.Empty() {
		return burst
	}
	chunk, n := c.table.at(c.number)
	edits := unsafe.Slice((*stored)(unsafe.Pointer(chunk.edits)), chunkEdits) // Indexing the array would load its start.
	return prefetch.AppendEnds(burst, &edits[n], int(unsafe.Sizeof(stored{})))
}

// Rest returns a chain that is not empty without its first edit.
func (c Chain) Rest() Chain {
	chunk, n := c.table.at(c.number)
	return Chain{c.table, chunk.edits[n].previous}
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
		var chunks []chunk
		if old := t.chunks.Load(); old != nil {
			chunks = *old
		}
		t.last = new([chunkEdits]stored)
		t.chunks.Store(new(append(chunks, chunk{edits: t.last})))
	}
	word := uint64(e.Revision)<<flagBits | uint64(min(Chain{t, previous}.Len()+1, MaxLen))
	if e.Remove {
		word |= removes
	} else if !e.Payload.IsPlain() {
		word |= hasPayload
		t.setPayload(number, e.Payload)
	}
	t.last[(number-1)%chunkEdits] = stored{key: e.Key, peer: e.ID, word: word, tag: e.Tag, previous: previous}
	t.count.Add(1)
	newest := hashOf(e.Key)<<32 | uint64(number)
	if old := x.cells[cell].Swap(newest); cell < t.copied {
		t.larger.replace(old, newest)
	}
}

func (t *Table) setPayload(number uint32, p tuple.Payload) {
	c, n := t.at(number)
	if c.payloads == nil {
		c.payloads = new([chunkEdits]tuple.Payload)
		t.otherBytes.Add(int64(unsafe.Sizeof(*c.payloads)))
	}
	c.payloads[n] = p.ClonePayload()
	t.otherBytes.Add(int64(len(p.Caveat) + len(p.Context) + 1))
}

// An index is replaced before three quarters of its cells are taken. Copying a large one at once would keep checks
// waiting for milliseconds, so that begins at eleven sixteenths, and each Add copies cellsPerAdd.
const cellsPerAdd = 32

// reserve returns the index, with room for one more key.
func (t *Table) reserve() *index {
	x := t.index.Load()
	if x == nil {
		x = t.newIndex(firstCells)
		t.index.Store(x)
	}
	if t.larger == nil {
		if 16*t.keys < 11*len(x.cells) {
			return x
		}
		t.larger = t.newIndex(2 * len(x.cells))
	}
	for end := min(t.copied+cellsPerAdd, len(x.cells)); t.copied < end; t.copied++ {
		if cell := x.cells[t.copied].Load(); cell != 0 {
			t.larger.replace(0, cell)
		}
	}
	if t.copied == len(x.cells) {
		t.otherBytes.Add(-x.sizeBytes())
		x, t.larger, t.copied = t.larger, nil, 0
		t.index.Store(x)
	}
	return x
}

func (t *Table) newIndex(cells int) *index {
	x := &index{cells: hugepage.Make[atomic.Uint64](cells), filter: hugepage.Make[atomic.Uint64](cells / 8)}
	t.otherBytes.Add(x.sizeBytes())
	return x
}

func (x *index) sizeBytes() int64 { return 8 * int64(len(x.cells)+len(x.filter)) }

// replace puts a word in the cell that has another of the same key, or in an empty one if that is zero.
func (x *index) replace(old, word uint64) {
	i, mask := word>>32, uint64(len(x.cells)-1)
	filter, bit := x.bit(i)
	filter.Or(bit)
	for x.cells[i&mask].Load() != old {
		i++
	}
	x.cells[i&mask].Store(word)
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
