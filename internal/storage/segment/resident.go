package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// Resident is a table's lists in memory. It is immutable, and has nothing for the collector to scan. The zero value has none.
//
// A record is: anchor ID | size | list.Stored. They are in order of ID. IDs are uniform within a slot, so an ID's value tells
// which bucket of the directory it is in. A lookup is one load from the directory and one from the records.
type Resident struct {
	records []byte
	numbers Numbers
	// unnumbered counts the lists that have IDs.
	unnumbered int
	// directory holds, for each bucket and one more, the offset of its first record. The spare low bits are a
	// filter of the bucket's anchors, so that most lookups of an empty list end at the first load.
	directory []uint32
	spareBits uint32
	// Each of so many slots from firstSlot on has perSlot buckets. If some have no list, bases holds each one's first bucket.
	firstSlot, slots ident.Slot
	perSlot          uint32
	bases            []uint32
}

const (
	// Two buckets serve three lists, which takes under three bytes for each.
	bucketsPerThreeLists = 2
	// MaxResidentBytes is the most that the directory can point into.
	MaxResidentBytes = 1<<31 - 1
)

// Resident returns the table's lists, or nil if they are not in memory.
func (t *Table) Resident() *Resident { return t.resident.Load() }

// ResidentCell returns where Resident loads from, for a caller that wants nothing else of the table.
func (t *Table) ResidentCell() *atomic.Pointer[Resident] { return &t.resident }

// ResidentBytes returns about the memory that the table's lists take, or took when they were last there.
func (t *Table) ResidentBytes() int {
	return t.ListBytes - int(t.savedBytes.Load()) + 4*t.Lists*bucketsPerThreeLists/3
}

// setResident puts lists in memory, unless they are nil.
func (t *Table) setResident(r *Resident) {
	if r != nil {
		t.savedBytes.Store(int64(t.ListBytes - len(r.records)))
		t.resident.Store(r)
	}
}

// Unload gives up the memory of the lists, once nobody is reading them.
func (t *Table) Unload() { t.resident.Store(nil) }

// rowsPerPace is some tens of microseconds of copying rows, or of making lists of them.
const rowsPerPace = 512

// Load makes the lists in memory, unless they are there, and calls pace now and then. The caller must keep the segment open.
func (t *Table) Load(ctx context.Context, pace func()) error {
	if t.Resident() != nil {
		return nil
	}
	if t.ListBytes > MaxResidentBytes {
		return errTooLarge
	}
	made := residentBuilder{records: hugepage.RoomPaced(t.ListBytes, pace)}
	var c Cursor
	var lists lister
	if c.Reset(t.segment); t.Lists > 0 {
		c.Seek(t.Prefix)
	}
	for anchors, last := 1, uint64(0); c.table == t; anchors++ {
		anchor := c.anchor
		l, err := lists.read(&c, pace)
		hasBadTag := list.Stored(l).IsNumbered()
		if err != nil || anchor.Hi < last || hasBadTag {
			return cmp.Or(err, errMalformed)
		}
		made.add(anchor, list.Stored(l))
		if last = anchor.Hi; anchors%anchorsPerPace == 0 {
			if pace(); ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	if c.err != nil || len(made.records) > MaxResidentBytes {
		return cmp.Or(c.err, errTooLarge)
	}
	t.setResident(made.finish(pace))
	return nil
}

const anchorsPerPace = 16

var errTooLarge = errors.New("the table's lists are too large to hold in memory")

// residentBuilder takes lists in order of ID.
type residentBuilder struct {
	records           []byte
	numbers           Numbers
	slots             ident.SlotSet
	lists, unnumbered int
}

// builders holds some for their memory. Lists are collected there if their size is known only at the end.
var builders = sync.Pool{New: func() any { return new(residentBuilder) }}

// takeBuilder returns one for records of about the given size.
func takeBuilder(by Numbers, sizeBytes int) *residentBuilder {
	b := builders.Get().(*residentBuilder)
	if cap(b.records) < sizeBytes+sizeBytes/16 {
		b.records = hugepage.Room[byte](sizeBytes + sizeBytes/4)
	}
	b.numbers = by
	return b
}

// release gives back a builder from takeBuilder.
func (b *residentBuilder) release() {
	*b = residentBuilder{records: b.records[:0]}
	builders.Put(b)
}

// finishTaken is finish, for a builder from takeBuilder. It returns nil if the lists are too large.
func (b *residentBuilder) finishTaken(pace func()) *Resident {
	defer b.release()
	if len(b.records) > MaxResidentBytes {
		return nil
	}
	exact := *b
	exact.records = hugepage.RoomPaced(len(b.records), pace)
	for part := range slices.Chunk(b.records, stepBytes) {
		exact.records = append(exact.records, part...)
		pace()
	}
	return exact.finish(pace)
}

func appendListHead(b []byte, anchor ident.ID, sizeBytes int) []byte {
	return binary.AppendUvarint(le.AppendUint64(le.AppendUint64(b, anchor.Hi), anchor.Lo), uint64(sizeBytes))
}

func cutList(records []byte) (anchor ident.ID, l, rest []byte) {
	l, rest, _ = row.Cut(records[row.IDBytes:])
	return ident.ID{Hi: le.Uint64(records), Lo: le.Uint64(records[8:])}, l, rest
}

func (b *residentBuilder) add(anchor ident.ID, l list.Stored) {
	if len(l) == 0 {
		return
	}
	b.records = append(appendListHead(b.records, anchor, len(l)), l...)
	b.slots.Add(anchor.Slot())
	b.lists++
	if !l.IsNumbered() {
		b.unnumbered++
	}
}

func (b *residentBuilder) finish(pace func()) *Resident {
	r := &Resident{records: b.records, numbers: b.numbers, unnumbered: b.unnumbered}
	r.index(b.slots, b.lists, pace)
	return r
}

func (r *Resident) index(slots ident.SlotSet, lists int, pace func()) {
	r.perSlot = uint32(lists*bucketsPerThreeLists/3/max(slots.Len(), 1) + 1)
	buckets := uint32(0)
	for slot := range slots.All() {
		if r.bases == nil {
			r.firstSlot = slot
		}
		// A slot with no list shares the buckets of the next, which hold no ID of its.
		for len(r.bases) <= int(slot-r.firstSlot) {
			r.bases = append(r.bases, buckets)
		}
		buckets += r.perSlot
	}
	if r.slots = ident.Slot(len(r.bases)); len(r.bases) == slots.Len() {
		r.bases = nil
	}
	r.spareBits = uint32(32 - bits.Len(uint(len(r.records))))
	r.directory = hugepage.MakePaced[uint32](int(buckets)+1, pace)
	next := uint32(0) // The first bucket whose offset is not set.
	setThrough := func(bucket uint32, offset int) {
		for ; next <= bucket; next++ {
			r.directory[next] = uint32(offset) << r.spareBits
		}
	}
	for rest := r.records; len(rest) > 0; {
		id, _, after := cutList(rest)
		bucket, _ := r.bucket(id)
		setThrough(bucket, len(r.records)-len(rest))
		r.directory[bucket] |= r.filterBit(id)
		if rest = after; bucket%1024 == 0 {
			pace()
		}
	}
	setThrough(buckets, len(r.records))
}

func (r *Resident) bucket(id ident.ID) (uint32, bool) {
	slot := id.Slot() - r.firstSlot
	if slot >= r.slots {
		return 0, false
	}
	within, _ := bits.Mul64(id.Hi*ident.Slots, uint64(r.perSlot))
	if r.bases == nil {
		return uint32(slot)*r.perSlot + uint32(within), true
	}
	return r.bases[slot] + uint32(within), true
}

func (r *Resident) filterBit(id ident.ID) uint32 {
	return 1 << (uint32(uint16(id.Lo)) * r.spareBits >> 16)
}

var emptyBucket [2]uint32

// Bucket returns the words of the directory that bound an anchor's bucket, without loading them.
func (r *Resident) Bucket(id ident.ID) *[2]uint32 {
	if bucket, ok := r.bucket(id); ok {
		return (*[2]uint32)(r.directory[bucket:])
	}
	return &emptyBucket
}

// Records returns those of an anchor's bucket, or nothing if its own is surely not among them.
func (r *Resident) Records(bucket *[2]uint32, id ident.ID) []byte {
	if bucket[0]&r.filterBit(id) == 0 {
		return nil
	}
	return r.records[bucket[0]>>r.spareBits : bucket[1]>>r.spareBits]
}

// Get returns an anchor's list. One that is numbered is spelt out at the end of room.
func (r *Resident) Get(id ident.ID, room *[]byte) list.List { return r.spell(r.Stored(id), room) }

func (r *Resident) spell(stored list.Stored, room *[]byte) list.List {
	if !stored.IsNumbered() {
		return list.List(stored)
	}
	start := len(*room)
	*room = list.Numbered(stored).AppendList(*room, r.Numbering())
	return slices.Clip((*room)[start:])
}

// Stored returns an anchor's list as it lies.
func (r *Resident) Stored(id ident.ID) list.Stored {
	for records := r.Records(r.Bucket(id), id); len(records) > 0; {
		l, rest, _ := row.Cut(records[row.IDBytes:])
		if le.Uint64(records) == id.Hi && le.Uint64(records[8:]) == id.Lo {
			return l
		}
		records = rest
	}
	return nil
}

// All yields each anchor with its list.
func (r *Resident) All() iter.Seq2[ident.ID, list.List] {
	return func(yield func(ident.ID, list.List) bool) {
		for records := r.records; len(records) > 0; {
			id, l, rest := cutList(records)
			if records = rest; !yield(id, r.spell(l, new([]byte))) {
				return
			}
		}
	}
}
