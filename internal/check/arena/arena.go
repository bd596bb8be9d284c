// Package arena is a bounded table of versioned byte strings that readers use without locks and
// that the collector need not scan.
//
// Values are appended to chunks and never changed, so a reader may keep one for as long as it
// likes. The oldest chunk is reclaimed first: its current values are moved to the newest, or
// evicted if the table is full and nobody has read them since they were last moved.
package arena

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// A record is: key 16 | from u64 | older position 40 bits, weight 23, kept 1 | length u32 | value.
// A position is a chunk's number and an offset in units of four bytes. Zero is none.
const (
	headerBytes   = 36
	alignBytes    = 4
	offsetBits    = 21
	positionBits  = 40
	maxChunkBytes = alignBytes << offsetBits
	chunkNumbers  = 1 << (positionBits - offsetBits)
	positionMask  = 1<<positionBits - 1
	maxWeight     = 1<<23 - 1
	keptFlag      = 1 << 63
)

const chunksPerTable = 24

var le = binary.LittleEndian

// Version is one value of a key. It holds from revision From until the next version's.
type Version struct {
	From  tuple.Revision
	Value []byte
	// Weight is the value's share of the table's weight limit.
	Weight int
	// Kept values are evicted last.
	Kept bool
}

type chunk struct {
	number uint32
	bytes  []byte
	// filled is set once nothing more will be written.
	filled atomic.Bool
	// Only the writer reads these. Records before sifted have been moved or evicted.
	used, sifted int
}

type record []byte

func (r record) key() ident.ID        { return ident.ID{Hi: le.Uint64(r), Lo: le.Uint64(r[8:])} }
func (r record) from() tuple.Revision { return tuple.Revision(le.Uint64(r[16:])) }
func (r record) older() uint64        { return le.Uint64(r[24:]) & positionMask }
func (r record) value() []byte        { return r[headerBytes:][:le.Uint32(r[32:])] }

func (r record) version() Version {
	word := le.Uint64(r[24:])
	return Version{From: r.from(), Value: r.value(), Weight: int(word >> positionBits & maxWeight), Kept: word&keptFlag != 0}
}

func recordBytes(value []byte) int {
	return (headerBytes + len(value) + alignBytes - 1) &^ (alignBytes - 1)
}

// Table maps keys, which must be uniform hashes, to versions. Get and Newest may be called at any
// time; the other methods by one goroutine at a time.
type Table struct {
	shards [shardCount]shard
	ring   []atomic.Pointer[chunk]

	maxBytes, maxWeight int
	// stride is how much is written between calls of tidy, and how much it sifts at a time.
	stride, written int
	oldest, newest  uint32 // Chunk numbers, modulo chunkNumbers.
	usage           Usage
}

// Usage is what a table holds.
type Usage struct {
	// Bytes counts chunks and index. LiveBytes counts only current versions.
	Bytes, LiveBytes   int
	Weight, KeptWeight int
}

// New returns a table that stays near maxBytes, and has no limit on weight.
func New(maxBytes int) *Table {
	t := &Table{maxBytes: maxBytes, maxWeight: int(^uint(0) >> 1), oldest: 1}
	t.stride = min(max(maxBytes/64, 512), 64<<10)
	t.ring = make([]atomic.Pointer[chunk], 1<<bits.Len(uint(2*maxBytes/maxChunkBytes+512)))
	t.addChunk(0)
	return t
}

// Usage returns what the table holds.
func (t *Table) Usage() Usage { return t.usage }

// LimitBytes sets the size that the table stays near. It must not be more than New was given.
func (t *Table) LimitBytes(limit int) { t.maxBytes = limit }

// LimitWeight sets the weight above which values are evicted.
func (t *Table) LimitWeight(limit int) { t.maxWeight = limit }

// Full reports whether more values would soon push others out.
func (t *Table) Full() bool { return t.usage.Bytes > t.maxBytes/10*9 }

// Crowded reports whether the table is near either of its limits.
func (t *Table) Crowded() bool { return t.Full() || t.usage.Weight > t.maxWeight/10*9 }

// CanKeep reports whether there is room for more Kept values, which may take three quarters of the table.
func (t *Table) CanKeep() bool {
	return t.usage.KeptWeight < min(t.maxWeight, t.maxBytes/bytesPerWeight)/4*3
}

// bytesPerWeight is a generous guess, which makes the limit on bytes a limit on Kept values too.
const bytesPerWeight = 64

// Get returns the key's version at the given revision, and notes the use. It may miss a version
// that is being moved.
func (t *Table) Get(key ident.ID, at tuple.Revision) ([]byte, tuple.Revision, bool) {
	cell, word, r := t.find(key)
	if r != nil && word&usedFlag == 0 {
		cell.CompareAndSwap(word, word|usedFlag)
	}
	for r != nil && r.from() > at {
		r, _ = t.record(r.older())
	}
	if r == nil {
		return nil, 0, false
	}
	return r.value(), r.from(), true
}

// Newest returns the key's current version.
func (t *Table) Newest(key ident.ID) (Version, bool) {
	if _, _, r := t.find(key); r != nil {
		return r.version(), true
	}
	return Version{}, false
}

// Put copies in a version that directly follows the key's current one, if it has one.
func (t *Table) Put(key ident.ID, v Version) {
	v.Weight = min(v.Weight, maxWeight)
	if cell, word, r := t.find(key); r != nil {
		t.count(r.version(), -1)
		cell.Store(cellOf(key, v, t.write(key, v, word&positionMask)) | word&usedFlag)
	} else {
		t.insert(key, cellOf(key, v, t.write(key, v, 0)))
	}
	t.count(v, 1)
	if t.written += recordBytes(v.Value); t.written >= t.stride {
		t.tidy()
	}
}

func (t *Table) count(v Version, sign int) {
	t.usage.LiveBytes += sign * recordBytes(v.Value)
	t.usage.Weight += sign * v.Weight
	if v.Kept {
		t.usage.KeptWeight += sign * v.Weight
	}
}

func (t *Table) place(number uint32) *atomic.Pointer[chunk] {
	return &t.ring[int(number)&(len(t.ring)-1)]
}

// record returns the record at a position and the rest of its chunk, or nil if that is gone.
func (t *Table) record(position uint64) (record, *chunk) {
	number := uint32(position >> offsetBits)
	c := t.place(number).Load()
	if position == 0 || c == nil || c.number != number {
		return nil, nil
	}
	return c.bytes[position%(1<<offsetBits)*alignBytes:], c
}

// following returns the number of the next chunk. Zero is skipped, so that no position is zero.
func following(number uint32) uint32 { return max((number+1)%chunkNumbers, 1) }

// addChunk makes chunks grow with the table, so that there are few enough to stay in the processor's cache.
func (t *Table) addChunk(atLeastBytes int) *chunk {
	t.newest = following(t.newest)
	c := &chunk{number: t.newest, bytes: make([]byte, max(atLeastBytes, t.stride, min(t.usage.Bytes/chunksPerTable, maxChunkBytes)))}
	if len(c.bytes) >= maxChunkBytes/2 {
		useHugePages(c.bytes)
	}
	t.place(c.number).Store(c)
	t.usage.Bytes += len(c.bytes)
	return c
}

func (t *Table) write(key ident.ID, v Version, older uint64) (position uint64) {
	size := recordBytes(v.Value)
	c := t.place(t.newest).Load()
	if c.used+size > len(c.bytes) || c.used >= maxChunkBytes {
		c.filled.Store(true)
		c = t.addChunk(size)
	}
	word := older | uint64(v.Weight)<<positionBits
	if v.Kept {
		word |= keptFlag
	}
	b := c.bytes[c.used:c.used]
	for _, field := range [...]uint64{key.Hi, key.Lo, uint64(v.From), word} {
		b = le.AppendUint64(b, field)
	}
	copy(c.bytes[c.used+headerBytes:], v.Value)
	le.PutUint32(c.bytes[c.used+len(b):], uint32(len(v.Value)))
	position = c.position(c.used)
	c.used += size
	return position
}

func (c *chunk) position(offset int) uint64 {
	return uint64(c.number)<<offsetBits | uint64(offset/alignBytes)
}
