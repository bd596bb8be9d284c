package delta

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// Rows holds every version of every row that has been written since its slot was merged.
//
// A slot's rows stay in the order of their arrival: first in memory, and then as pieces of Files. Only an
// eight-byte fingerprint of each remains in memory. A Reader looks through a slot's fingerprints, reads the pieces
// that match, and sorts what it finds. So a write sorts nothing, and a row is written once before its merge.
//
// One goroutine at a time may call Add or Without, while any number read.
type Rows struct {
	slots [ident.Slots]*slotRows
	// occupied has a bit for each slot that has rows.
	occupied slotBits
	// fileBytes is the sum of the slots'.
	fileBytes atomic.Int64
	*common
}

// common is shared by a Rows and those that Without makes of it.
type common struct {
	// longTailMu is taken before mu, by a reader that copies many buffered rows.
	longTailMu sync.Mutex

	tableSet
	// tableSlots has, by the top of a table's fingerprint, every slot in which a row of it has been added.
	tableSlots [1 << tableSlotsBits]slotBits
	// dropped holds the slots whose earlier pieces are void, until the files say so.
	dropped ident.SlotSet

	mu sync.RWMutex // guards the buffers, and what every slot has
	// Rows are added to filling, while those of draining are written.
	filling, draining *buffer
	// leftBytes is what filling began with: the rows that the last Write left.
	leftBytes int
}

// slotRows are only appended to, so a copy can be read without a lock.
type slotRows struct {
	prints          prints
	pieces          []piece
	rows, fileBytes int
	// Once Without has replaced the slot it is retired, and has in tail the rows that the buffers then had.
	retired bool
	tail    []byte
}

// piece says where some rows of one slot are.
type piece struct {
	// offset counts from the start of the first file that there ever was.
	offset    int64
	sizeBytes uint32
	// printed counts the rows that have fingerprints: all, or none if Open had no room for them.
	rows, printed uint16
	newest        tuple.Revision
}

// NewRows returns an empty set.
func NewRows() *Rows {
	r := &Rows{common: &common{filling: new(buffer), draining: new(buffer)}}
	for slot := range r.slots {
		r.slots[slot] = new(slotRows)
	}
	return r
}

func (s *slotRows) addPiece(p piece, fingerprints []uint64) {
	s.prints.add(fingerprints)
	s.pieces, s.rows, s.fileBytes = append(s.pieces, p), s.rows+int(p.rows), s.fileBytes+p.size()
}

// snapshot returns a slot's pieces. It appends to tail the slot's other rows, or at least those whose fingerprints have some bits.
// It reports false if it has stopped, because the tail would pass a size.
func (r *Rows) snapshot(slot ident.Slot, bits, mask uint64, tail []byte, maxBytes int) (_ slotRows, whole bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	s := *r.slots[slot]
	if s.retired {
		s.tail = append(tail, s.tail[:min(len(s.tail), maxBytes)]...)
	} else {
		s.tail = r.appendBuffered(tail, slot, bits, mask, maxBytes)
	}
	return s, len(s.tail) < maxBytes
}

// appendBuffered stops once the tail has maxBytes. It needs the lock.
func (c *common) appendBuffered(tail []byte, slot ident.Slot, bits, mask uint64, maxBytes int) []byte {
	var few [64]uint32
	for _, b := range [...]*buffer{c.draining, c.filling} {
		for _, number := range b.find(few[:], slot, bits, mask) {
			if tail = append(tail, b.row(number)...); len(tail) >= maxBytes {
				return tail
			}
		}
	}
	return tail
}

// A fingerprint is hashes of a position's table, of its anchor and of the rest, from the top down.
const (
	tableMask  = 0xfff << 52
	anchorMask = (1<<26 - 1) << 26
	restMask   = 1<<26 - 1

	fingerprintBytes = 8
	tableSlotsBits   = 6
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fingerprint returns the bits that are the same for all positions that start with a prefix, and which those are.
func fingerprint(prefix []byte) (bits, mask uint64) {
	table := row.TableLen(prefix)
	if table == 0 {
		return 0, 0
	}
	bits, mask = uint64(crc32.Checksum(prefix[:table], castagnoli))<<52, tableMask
	if len(prefix) < table+row.IDBytes {
		return bits, mask
	}
	bits, mask = bits|row.ReadID(prefix[table:]).Lo&anchorMask, mask|anchorMask
	if rest := prefix[table+row.IDBytes:]; row.IsWhole(rest) {
		return bits | uint64(crc32.Checksum(rest, castagnoli))&restMask, math.MaxUint64
	}
	return bits, mask
}

// Row is one version of one row.
type Row struct {
	Revision tuple.Revision
	Position row.Position
	// Value is empty for a deletion.
	Value []byte
}

func (r *Row) appendTo(b []byte) []byte {
	return tuple.AppendString(tuple.AppendString(binary.AppendUvarint(b, uint64(r.Revision)), r.Position), r.Value)
}

// cut reads the row that b starts with, and returns what follows it. The row refers to b.
func (r *Row) cut(b []byte) (rest []byte) {
	revision, n := binary.Uvarint(b)
	r.Revision = tuple.Revision(revision)
	r.Position, rest, _ = row.Cut(b[max(n, 0):])
	r.Value, rest, _ = row.Cut(rest)
	return rest
}

// Add adds copies of rows. Those that a Write is to leave must come after those that it is to take.
// Of two with the same position and revision, the later counts.
func (r *Rows) Add(added ...Row) {
	var slots [rowsAtOnce]ident.Slot
	var fingerprints [rowsAtOnce]uint64
	for some := range slices.Chunk(added, rowsAtOnce) {
		for i := range some {
			position := some[i].Position
			table := position[:row.TableLen(position)]
			slots[i] = row.ReadID(position[len(table):]).Slot()
			fingerprints[i], _ = fingerprint(position)
			r.noteTable(table, fingerprints[i])
		}
		r.mu.Lock()
		r.filling.prefetchEnds(slots[:len(some)])
		for i := range some {
			r.filling.add(&some[i], slots[i], fingerprints[i])
		}
		r.mu.Unlock()
		for i, slot := range slots[:len(some)] {
			r.occupied.add(slot)
			r.slotsOfTable(fingerprints[i]).add(slot)
		}
	}
}

// rowsAtOnce are added under one lock.
const rowsAtOnce = 32

func (c *common) slotsOfTable(fingerprint uint64) *slotBits {
	return &c.tableSlots[fingerprint>>(64-tableSlotsBits)]
}

// slotBits is a set of slots that can be read while it is added to.
type slotBits [len(ident.SlotSet{})]atomic.Uint64

func (b *slotBits) add(slot ident.Slot) {
	if word, bit := &b[slot/64], uint64(1)<<(slot%64); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (b *slotBits) load() (slots ident.SlotSet) {
	for i := range slots {
		slots[i] = b[i].Load()
	}
	return slots
}

// UnwrittenBytes returns the size of the rows that have been added since the last Write began.
func (c *common) UnwrittenBytes() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.filling.sizeBytes - c.leftBytes
}

// Occupied returns the slots that have rows.
func (r *Rows) Occupied() ident.SlotSet { return r.occupied.load() }

// OccupiedBy returns the slots that may have rows whose positions start with a prefix.
func (r *Rows) OccupiedBy(prefix []byte) ident.SlotSet {
	table := row.TableLen(prefix)
	if table == 0 {
		return r.Occupied()
	}
	bits, _ := fingerprint(prefix[:table])
	return r.Occupied().Intersect(r.slotsOfTable(bits).load())
}

// Everything is the revision with which Without removes all of the slots' rows for good.
const Everything = tuple.Revision(math.MaxUint64)

// Without returns the rows less those that some slots have in files, up to a revision. It may leave a few of those.
// The receiver can still be read, and gets no more rows. No write to the files may be in progress.
func (r *Rows) Without(slots ident.SlotSet, through tuple.Revision) *Rows {
	next := &Rows{slots: r.slots, common: r.common}
	next.fileBytes.Store(r.fileBytes.Load())
	for i, word := range r.Occupied().Minus(slots) {
		next.occupied[i].Store(word)
	}
	for slot := range slots.All() {
		old, buffered := r.retire(slot, through == Everything)
		kept, prints := slotRows{}, printReader{prints: old.prints}
		for _, p := range old.pieces {
			if fingerprints := prints.next(p); p.newest > through || len(kept.pieces) > 0 {
				kept.addPiece(p, fingerprints)
			}
		}
		next.fileBytes.Add(int64(kept.fileBytes - r.slots[slot].fileBytes))
		if next.slots[slot] = &kept; buffered || kept.rows > 0 {
			next.occupied.add(slot)
		}
	}
	return next
}

// retire fixes what the receiver has of a slot. It returns the pieces that the slot goes on with, and whether it has other rows.
func (r *Rows) retire(slot ident.Slot, dropping bool) (_ slotRows, buffered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.slots[slot]
	kept := *s
	s.retired, s.tail = true, r.appendBuffered(nil, slot, 0, 0, math.MaxInt)
	if dropping {
		r.filling.slots[slot] = chain{}
		r.dropped.Add(slot)
		return slotRows{}, false
	}
	return kept, len(s.tail) > 0
}

// Size is what some slots' rows take.
type Size struct {
	Rows int
	// Of a row that is yet to be written, these count only its fingerprint.
	MemoryBytes, FileBytes int
	// Offset is where the first of them is in the files, or math.MaxInt64.
	Offset int64
}

// FileBytes is that of the Size of all slots, which takes a hundred times as long to find.
func (r *Rows) FileBytes() int { return int(r.fileBytes.Load()) }

// Size measures some slots.
func (r *Rows) Size(slots ident.SlotSet) Size {
	size := Size{Offset: math.MaxInt64}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for slot := range slots.Intersect(r.Occupied()).All() {
		c, buffered := r.slots[slot], int(r.filling.slots[slot].rows+r.draining.slots[slot].rows)
		size.Rows, size.FileBytes = size.Rows+c.rows+buffered, size.FileBytes+c.fileBytes
		size.MemoryBytes += fingerprintBytes*(c.prints.capacity+buffered) + cap(c.pieces)*int(unsafe.Sizeof(piece{}))
		if len(c.pieces) > 0 {
			size.Offset = min(size.Offset, c.pieces[0].offset)
		}
	}
	return size
}
