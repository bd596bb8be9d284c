package halo

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
)

const (
	// A bucket has at most maxEntries, whose packed lists take at most maxListBytes.
	positionBits = 9
	maxEntries   = 1 << positionBits
	maxListBytes = math.MaxUint16
	// A bucket that is full grows by spareEntries, so that most new objects are added in place.
	spareEntries = 8

	headerBytes = int(unsafe.Sizeof(header{}))
	rowBytes    = 16
	// entryBytes is what a bucket has for each object besides its list.
	entryBytes = 2 + rowBytes
)

var le = binary.LittleEndian

// header begins a bucket's memory, which has no pointers:
//
//	header | a fingerprint for each entry | a form for each | a row for each | the packed lists
//
// A row is an ID. The lowest byte of its low half is the fingerprint, and the next follows from the bucket's index,
// so in their place the row has the end of the entry's list.
//
// The first count entries never change. The writer adds one beyond them and then raises count, or replaces the whole bucket.
type header struct {
	count               atomic.Uint32
	capacity, listBytes uint16
	// allocatedBytes includes what the allocator has added.
	allocatedBytes uint32
}

// bucket is a bucket as it was when it was opened. The zero value is empty.
type bucket struct {
	bytes           []byte
	count, capacity int
}

func (h *header) open() bucket {
	if h == nil {
		return bucket{}
	}
	size := headerBytes + int(h.capacity)*entryBytes + int(h.listBytes)
	return bucket{unsafe.Slice((*byte)(unsafe.Pointer(h)), size), int(h.count.Load()), int(h.capacity)}
}

func (h *header) sizeBytes() int {
	if h == nil {
		return 0
	}
	return int(h.allocatedBytes)
}

func newBucket(count, capacity, listBytes int) bucket {
	if capacity == 0 {
		return bucket{}
	}
	size := headerBytes + capacity*entryBytes + listBytes
	b := bucket{slices.Grow([]byte(nil), size)[:size], count, capacity}
	h := b.header()
	h.capacity, h.listBytes, h.allocatedBytes = uint16(capacity), uint16(listBytes), uint32(cap(b.bytes))
	h.count.Store(uint32(count))
	return b
}

func (b *bucket) header() *header { return (*header)(unsafe.Pointer(unsafe.SliceData(b.bytes))) }

func (b *bucket) fingerprints() []byte { return b.bytes[headerBytes:][:b.count] }
func (b *bucket) forms() []byte        { return b.bytes[headerBytes+b.capacity:][:b.count] }
func (b *bucket) rows() []byte         { return b.bytes[headerBytes+2*b.capacity:][:b.count*rowBytes] }
func (b *bucket) lists() []byte        { return b.bytes[headerBytes+b.capacity*entryBytes:] }

// columns returns all that the entries of a bucket take. It must have some.
func (b *bucket) columns() [4][]byte {
	return [...][]byte{b.fingerprints(), b.forms(), b.rows(), b.lists()}
}

func (b *bucket) form(position int) form { return form(b.forms()[position]) }
func (b *bucket) end(position int) int   { return int(le.Uint16(b.rows()[position*rowBytes+8:])) }

// id needs the object's number, since that has the bucket's index.
func (b *bucket) id(n number) ident.ID {
	row := b.rows()[n.position()*rowBytes:]
	lowest := uint64(byte(n.index()))<<8 | uint64(b.fingerprints()[n.position()])
	return ident.ID{Hi: le.Uint64(row), Lo: le.Uint64(row[8:])&^math.MaxUint16 | lowest}
}

func (b *bucket) list(position int) packed {
	start := 0
	if position > 0 {
		start = b.end(position - 1)
	}
	return b.lists()[start:b.end(position)]
}

// next returns the first position from start on that has an ID's fingerprint and is not free, or -1.
func (b *bucket) next(lo uint64, start int) int {
	for start < b.count {
		skipped := bytes.IndexByte(b.fingerprints()[start:], byte(lo))
		if skipped < 0 {
			break
		}
		if b.form(start+skipped) != 0 {
			return start + skipped
		}
		start += skipped + 1
	}
	return -1
}

func (b *bucket) put(position int, id ident.ID, f form, end int) {
	b.fingerprints()[position], b.forms()[position] = byte(id.Lo), byte(f)
	row := b.rows()[position*rowBytes:]
	le.PutUint64(row, id.Hi)
	le.PutUint64(row[8:], id.Lo&^math.MaxUint16|uint64(end))
}

// shiftEnds moves the ends of the lists from one position up to another.
func (b *bucket) shiftEnds(first, end, by int) {
	for rows := b.rows()[first*rowBytes : end*rowBytes]; len(rows) > 0 && by != 0; rows = rows[rowBytes:] {
		le.PutUint16(rows[8:], le.Uint16(rows[8:])+uint16(by))
	}
}

// add appends an object that has no list. The bucket must have the capacity.
func (b *bucket) add(id ident.ID, f form) {
	b.count++
	b.put(b.count-1, id, f, len(b.lists()))
	b.header().count.Store(uint32(b.count))
}

// grown returns a copy that has room for more objects.
func (b *bucket) grown() bucket {
	if b.count == 0 {
		return newBucket(0, 1, 0)
	}
	larger := newBucket(b.count, min(b.count+min(b.count, spareEntries), maxEntries), len(b.lists()))
	into := larger.columns()
	for i, column := range b.columns() {
		copy(into[i], column)
	}
	return larger
}
