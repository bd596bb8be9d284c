package delta

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// buffer holds rows that no file has yet, end to end as they came, and chains those of each slot. So adding one
// waits for no memory, as appending it to its own slot's would. The zero value is empty.
type buffer struct {
	data    []byte
	entries []entry
	slots   [ident.Slots]chain
	idle    int
}

// chain is a slot's rows in a buffer. Entries are numbered from one.
type chain struct{ newest, rows uint32 }

type entry struct {
	fingerprint uint64
	// end is where its row ends in the data.
	end      int
	previous uint32
	slot     ident.Slot
}

func (b *buffer) add(r *Row, slot ident.Slot, fingerprint uint64) {
	c := &b.slots[slot]
	b.data = r.appendTo(b.data)
	b.entries = append(b.entries, entry{fingerprint: fingerprint, end: len(b.data), previous: c.newest, slot: slot})
	c.newest, c.rows = uint32(len(b.entries)), c.rows+1
}

func (b *buffer) start(number uint32) int {
	if number == 1 {
		return 0
	}
	return b.entries[number-2].end
}

func (b *buffer) row(number uint32) []byte { return b.data[b.start(number):b.entries[number-1].end] }

// find returns, in the memory of numbers and in order, the slot's entries whose fingerprints have some bits.
func (b *buffer) find(numbers []uint32, slot ident.Slot, bits, mask uint64) []uint32 {
	numbers = numbers[:0]
	for n := b.slots[slot].newest; n != 0; n = b.entries[n-1].previous {
		if b.entries[n-1].fingerprint&mask == bits {
			numbers = append(numbers, n)
		}
	}
	slices.Reverse(numbers)
	return numbers
}

// sort returns, in the memory of numbers, the entries of all chains in order of slot and arrival. It reads the entries
// from end to end, where following each chain would wait for memory at every link.
func (b *buffer) sort(numbers []uint32) []uint32 {
	var next, ends [ident.Slots]uint32
	count := uint32(0)
	for slot := range b.slots {
		count += b.slots[slot].rows
		next[slot], ends[slot] = b.slots[slot].newest, count
	}
	numbers = slices.Grow(numbers[:0], int(count))[:count]
	for n := uint32(len(b.entries)); n > 0; n-- {
		if e := &b.entries[n-1]; next[e.slot] == n {
			ends[e.slot]--
			numbers[ends[e.slot]], next[e.slot] = n, e.previous
		}
	}
	return numbers
}

// prefetch begins to load what a reader of some entries will soon need: first an entry, and later its row.
func (b *buffer) prefetch(numbers []uint32) {
	const ahead = 8
	if len(numbers) > 2*ahead {
		n := numbers[2*ahead]
		prefetch.Two(&b.entries[max(n, 2)-2], &b.entries[n-1])
		prefetch.Slice(b.row(numbers[ahead]), 256)
	}
}

// moveAfter moves the rows that came last, and are past a revision, to an empty buffer.
func (b *buffer) moveAfter(revision tuple.Revision, to *buffer) {
	var moved []uint32
	var r Row
	for n := uint32(len(b.entries)); n > 0; n-- {
		// The row of a slot that has been dropped is in no chain.
		if e := &b.entries[n-1]; b.slots[e.slot].newest == n {
			if r.cut(b.row(n)); r.Revision <= revision {
				break
			}
			b.slots[e.slot], moved = chain{e.previous, b.slots[e.slot].rows - 1}, append(moved, n)
		}
	}
	for _, n := range slices.Backward(moved) {
		r.cut(b.row(n))
		to.add(&r, b.entries[n-1].slot, b.entries[n-1].fingerprint)
	}
}

// idleResets is how many times in a row a buffer may be mostly unused, and keep its memory.
const idleResets = 16

// reset empties a buffer that has no chain left.
func (b *buffer) reset() {
	b.idle++
	if cap(b.data) <= 4*len(b.data) {
		b.idle = 0
	}
	if b.idle == idleResets {
		b.data, b.entries, b.idle = nil, nil, 0
	}
	b.data, b.entries = b.data[:0], b.entries[:0]
}
