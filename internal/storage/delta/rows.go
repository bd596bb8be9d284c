package delta

import (
	"bytes"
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
	occupied [len(ident.SlotSet{})]atomic.Uint64
	*common
}

// common is shared by a Rows and those that Without makes of it.
type common struct {
	// tables holds, in order, the table of every position that has been added. known has the same, for the writer.
	tables atomic.Pointer[[][]byte]
	known  map[string]bool
	// dropped holds the slots whose earlier pieces are void, until the files say so.
	dropped ident.SlotSet
	// unwrittenBytes is the size of all the slots' tails.
	unwrittenBytes atomic.Int64
}

type slotRows struct {
	mu sync.Mutex // guards contents
	contents
}

// contents are only appended to, so a copy can be read without a lock.
type contents struct {
	// fingerprints has one for each printed row of the pieces, and then of the tail.
	fingerprints         []uint64
	pieces               []piece
	fileBytes, unprinted int
	// tail holds the rows that no file has yet, and tailBytes is the size of the one before.
	tail      []byte
	tailBytes int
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
	r := &Rows{common: &common{known: map[string]bool{}}}
	r.tables.Store(new([][]byte))
	for slot := range r.slots {
		r.slots[slot] = new(slotRows)
	}
	return r
}

func (c *contents) addPiece(p piece) {
	c.pieces, c.fileBytes = append(c.pieces, p), c.fileBytes+headerBytes+int(p.sizeBytes)
	c.unprinted += int(p.rows - p.printed)
}

func (s *slotRows) snapshot() contents {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.contents
}

// A fingerprint is hashes of a position's table, of its anchor and of the rest, from the top down.
const (
	tableMask  = 0xfff << 52
	anchorMask = (1<<26 - 1) << 26
	restMask   = 1<<26 - 1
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

// Add adds a copy of a row. Of two with the same position and revision, the later counts.
func (r *Rows) Add(added Row) {
	r.noteTable(added.Position[:row.TableLen(added.Position)])
	bits, _ := fingerprint(added.Position)
	slot := row.AnchorOf(added.Position).Slot()
	s := r.slots[slot]
	s.mu.Lock()
	before := len(s.tail)
	if s.tail == nil {
		s.tail = make([]byte, 0, min(s.tailBytes+s.tailBytes/4, 2*pieceBytes))
	}
	s.tail, s.fingerprints = added.appendTo(s.tail), append(s.fingerprints, bits)
	r.unwrittenBytes.Add(int64(len(s.tail) - before))
	s.mu.Unlock()
	if before == 0 {
		r.occupy(slot)
	}
}

func (r *Rows) occupy(slot ident.Slot) { r.occupied[slot/64].Or(1 << (slot % 64)) }

func (c *common) noteTable(table []byte) {
	if !c.known[string(table)] {
		c.known[string(table)] = true
		at, _ := slices.BinarySearchFunc(c.Tables(), table, bytes.Compare)
		c.tables.Store(new(slices.Insert(slices.Clone(c.Tables()), at, bytes.Clone(table))))
	}
}

// Tables returns, in order, all the tables that the rows may be in.
func (c *common) Tables() [][]byte { return *c.tables.Load() }

// UnwrittenBytes returns the size of the rows that are only in memory.
func (c *common) UnwrittenBytes() int { return int(c.unwrittenBytes.Load()) }

// Occupied returns the slots that have rows.
func (r *Rows) Occupied() (slots ident.SlotSet) {
	for i := range slots {
		slots[i] = r.occupied[i].Load()
	}
	return slots
}

// Everything is the revision with which Without removes all of the slots' rows for good.
const Everything = tuple.Revision(math.MaxUint64)

// Without returns the rows less those that some slots have in files, up to a revision. It may leave a few of those.
// The receiver can still be read, and gets no more rows. No write to the files may be in progress.
func (r *Rows) Without(slots ident.SlotSet, through tuple.Revision) *Rows {
	next := &Rows{slots: r.slots, common: r.common}
	for i, word := range r.Occupied().Minus(slots) {
		next.occupied[i].Store(word)
	}
	for slot := range slots.All() {
		kept := r.slots[slot].snapshot()
		if through == Everything {
			r.unwrittenBytes.Add(int64(-len(kept.tail)))
			r.dropped.Add(slot)
			kept = contents{}
		}
		for len(kept.pieces) > 0 && kept.pieces[0].newest <= through {
			kept.fileBytes -= headerBytes + int(kept.pieces[0].sizeBytes)
			kept.unprinted -= int(kept.pieces[0].rows - kept.pieces[0].printed)
			kept.fingerprints, kept.pieces = kept.fingerprints[kept.pieces[0].printed:], kept.pieces[1:]
		}
		kept.fingerprints, kept.pieces = append([]uint64(nil), kept.fingerprints...), append([]piece(nil), kept.pieces...)
		if next.slots[slot] = (&slotRows{contents: kept}); len(kept.fingerprints)+kept.unprinted > 0 {
			next.occupy(slot)
		}
	}
	return next
}

// Size is what some slots' rows take.
type Size struct {
	Rows int
	// These leave out the rows that are yet to be written.
	MemoryBytes, FileBytes int
	// Offset is where the first of them is in the files, or math.MaxInt64.
	Offset int64
}

// Size measures some slots.
func (r *Rows) Size(slots ident.SlotSet) Size {
	size := Size{Offset: math.MaxInt64}
	for slot := range slots.Intersect(r.Occupied()).All() {
		c := r.slots[slot].snapshot()
		size.Rows, size.FileBytes = size.Rows+len(c.fingerprints)+c.unprinted, size.FileBytes+c.fileBytes
		size.MemoryBytes += 8*cap(c.fingerprints) + cap(c.pieces)*int(unsafe.Sizeof(piece{}))
		if len(c.pieces) > 0 {
			size.Offset = min(size.Offset, c.pieces[0].offset)
		}
	}
	return size
}
