package delta

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/paged"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// buffer holds rows that no file has yet, end to end as they came, and chains those of each slot. So adding one
// waits for no memory, as appending it to its own slot's would. The zero value is empty.
type buffer struct {
	// No row crosses from one page to the next. Those after the current one are empty.
	pages     [][]byte
	current   int
	sizeBytes int
	entries   paged.Slice[entry]
	slots     [ident.Slots]chain
	idle      int
}

// pageBytes is the room that a page has, unless one row needs more.
const pageBytes = 32 << 10

// chain is a slot's rows in a buffer. Entries are numbered from one.
type chain struct{ newest, rows uint32 }

type entry struct {
	fingerprint uint64
	// Its row is pages[page][start:end].
	page, start, end uint32
	previous         uint32
	slot             ident.Slot
}

func (b *buffer) add(r *Row, slot ident.Slot, fingerprint uint64) {
	c := &b.slots[slot]
	page := b.pageWithRoom(len(r.Position) + len(r.Value) + 3*binary.MaxVarintLen64)
	start := len(*page)
	*page = r.appendTo(*page)
	b.sizeBytes += len(*page) - start
	b.entries.Append(entry{fingerprint: fingerprint, page: uint32(b.current), start: uint32(start), end: uint32(len(*page)), previous: c.newest, slot: slot})
	c.newest, c.rows = uint32(b.entries.Len()), c.rows+1
}

func (b *buffer) pageWithRoom(sizeBytes int) *[]byte {
	if b.sizeBytes > 0 && len(b.pages[b.current])+sizeBytes > cap(b.pages[b.current]) {
		b.current++
	}
	if b.current == len(b.pages) {
		b.pages = append(b.pages, make([]byte, 0, max(sizeBytes, pageBytes)))
	}
	return &b.pages[b.current]
}

func (b *buffer) entry(number uint32) *entry { return b.entries.At(int(number - 1)) }

func (b *buffer) row(number uint32) []byte {
	e := b.entry(number)
	return b.pages[e.page][e.start:e.end]
}

// find returns, in the memory of numbers and in order, the slot's entries whose fingerprints have some bits.
func (b *buffer) find(numbers []uint32, slot ident.Slot, bits, mask uint64) []uint32 {
	numbers = numbers[:0]
	for n := b.slots[slot].newest; n != 0; n = b.entry(n).previous {
		if b.entry(n).fingerprint&mask == bits {
			numbers = append(numbers, n)
		}
	}
	slices.Reverse(numbers)
	return numbers
}

// sort returns, in the memory of numbers, the entries of all chains in order of slot and arrival. It reads the entries
// from end to end, where following each chain would wait for memory at every link.
func (b *buffer) sort(numbers []uint32, pace func()) []uint32 {
	var next, ends [ident.Slots]uint32
	count := uint32(0)
	for slot := range b.slots {
		count += b.slots[slot].rows
		next[slot], ends[slot] = b.slots[slot].newest, count
	}
	numbers = slices.Grow(numbers[:0], int(count))[:count]
	for n := uint32(b.entries.Len()); n > 0; n-- {
		if e := b.entry(n); next[e.slot] == n {
			ends[e.slot]--
			numbers[ends[e.slot]], next[e.slot] = n, e.previous
		}
		if n%(4*quickStepsPerPace) == 0 {
			pace()
		}
	}
	return numbers
}

// prefetchEnds begins to load what adding a row to each of some slots will touch.
func (b *buffer) prefetchEnds(slots []ident.Slot) {
	const usualRowBytes = 128
	burst := prefetch.AppendSlice(make(prefetch.Burst, 0, 4*rowsAtOnce), b.entries.Spare(), len(slots)*int(unsafe.Sizeof(entry{})))
	if b.current < len(b.pages) {
		page := b.pages[b.current]
		burst = prefetch.AppendSlice(burst, page[len(page):cap(page)], len(slots)*usualRowBytes)
	}
	for _, slot := range slots {
		burst = prefetch.Append(burst, &b.slots[slot])
	}
	burst.Start()
}

// prefetch begins to load what a reader of some entries will soon need: first the entries, and later their rows.
// It is called for each entry, and acts for one in every few.
func (b *buffer) prefetch(numbers []uint32) {
	const few, rowBytes = 16, 192
	if len(numbers)%few != 0 || len(numbers) < 3*few {
		return
	}
	burst := make(prefetch.Burst, 0, 5*few)
	for i := few; i < 2*few; i++ {
		burst = prefetch.AppendSlice(prefetch.Append(burst, b.entry(numbers[few+i])), b.row(numbers[i]), rowBytes)
	}
	burst.Start()
}

// moveAfter moves the rows that came last, and are past a revision, to an empty buffer.
func (b *buffer) moveAfter(revision tuple.Revision, to *buffer) {
	var moved []uint32
	var r Row
	for n := uint32(b.entries.Len()); n > 0; n-- {
		// The row of a slot that has been dropped is in no chain.
		if e := b.entry(n); b.slots[e.slot].newest == n {
			if r.cut(b.row(n)); r.Revision <= revision {
				break
			}
			b.slots[e.slot], moved = chain{e.previous, b.slots[e.slot].rows - 1}, append(moved, n)
		}
	}
	for _, n := range slices.Backward(moved) {
		r.cut(b.row(n))
		to.add(&r, b.entry(n).slot, b.entry(n).fingerprint)
	}
}

// idleResets is how many times in a row a buffer may be mostly unused, and keep its memory.
const idleResets = 16

// reset empties a buffer that has no chain left.
func (b *buffer) reset() {
	b.idle++
	if len(b.pages) <= 4*(b.current+1) {
		b.idle = 0
	}
	if b.idle == idleResets {
		b.pages, b.entries, b.idle = nil, paged.Slice[entry]{}, 0
	}
	b.pages = slices.DeleteFunc(b.pages, func(page []byte) bool { return cap(page) > pageBytes })
	for i, page := range b.pages {
		b.pages[i] = page[:0]
	}
	b.entries.Reset()
	b.current, b.sizeBytes = 0, 0
}
