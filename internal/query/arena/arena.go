// Package arena is a bounded table of versioned byte strings that readers use without locks and
// that the collector need not scan.
//
// Values are appended to chunks and never changed, so a reader may keep one for as long as it
// likes. The oldest chunk is reclaimed first: its current values are moved to the newest, or
// evicted if the table is full and nobody has read them since they were last moved.
package arena

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hugepage"
)

// A record is: key 16 | from u64 | older position 40 bits, weight 22, stale 1 | length u32 | value.
// A position is a chunk's number and an offset in units of four bytes. Zero is none.
const (
	headerBytes   = 36
	alignBytes    = 4
	offsetBits    = 21
	positionBits  = 40
	maxChunkBytes = alignBytes << offsetBits
	chunkNumbers  = 1 << (positionBits - offsetBits)
	positionMask  = 1<<positionBits - 1
	maxWeight     = 1<<22 - 1
	staleFlag     = 1 << 62
)

const chunksPerTable = 16

var le = binary.LittleEndian

// Version is one value of a key. It holds from revision From until the next version's.
type Version struct {
	From  tuple.Revision
	Value []byte
	// Weight is added up in Usage.
	Weight int
	// Stale is set if the key has had other values since From, which the table was not given.
	Stale bool
}

type chunk struct {
	number uint32
	bytes  []byte
	// Only the writer reads these. Records before sifted have been moved or evicted.
	used, sifted int
}

type record []byte

func (r record) key() ident.ID        { return ident.ID{Hi: le.Uint64(r), Lo: le.Uint64(r[8:])} }
func (r record) from() tuple.Revision { return tuple.Revision(le.Uint64(r[16:])) }
func (r record) older() uint64        { return le.Uint64(r[24:]) & positionMask }
func (r record) stale() bool          { return le.Uint64(r[24:])&staleFlag != 0 }
func (r record) value() []byte        { return r[headerBytes:][:le.Uint32(r[32:])] }

func (r record) version() Version {
	word := le.Uint64(r[24:])
	return Version{From: r.from(), Value: r.value(), Weight: int(word >> positionBits & maxWeight), Stale: r.stale()}
}

func recordBytes(value []byte) int {
	return (headerBytes + len(value) + alignBytes - 1) &^ (alignBytes - 1)
}

// Table maps keys, which must be uniform hashes, to versions. Get and Newest may be called at any
// time; the other methods by one goroutine at a time.
type Table struct {
	shards [shardCount]shard
	ring   []atomic.Pointer[chunk]
	// Readers' fields end here, and the padding keeps the writer's out of their cache line.
	_ [cacheLineBytes]byte

	maxBytes int
	// stride is how much is written between calls of tidy, and how much it sifts at a time.
	stride, written int
	oldest, newest  uint32 // Chunk numbers, modulo chunkNumbers.
	// chunkBytes counts the chunks, and liveBytes the current versions in them.
	// Invariant: 0 <= liveBytes <= chunkBytes <= usage.Bytes.
	chunkBytes, liveBytes int
	usage                 Usage
	supply                hugepage.Supply
	// All shards of the index grow at about the same time.
	cells hugepage.Cutter[atomic.Uint64]
}

// Usage is what a table holds.
type Usage struct {
	// Bytes counts chunks and index.
	Bytes  int
	Weight int
}

// New returns a table that stays near maxBytes.
func New(maxBytes int) *Table {
	t := &Table{maxBytes: maxBytes, oldest: 1}
	t.stride = min(max(maxBytes/64, 512), 64<<10)
	t.ring = make([]atomic.Pointer[chunk], 1<<bits.Len(uint(4*maxBytes/maxChunkBytes+1024)))
	t.addChunk(0)
	return t
}

// Usage returns what the table holds.
func (t *Table) Usage() Usage { return t.usage }

// LimitBytes sets the size that the table stays near. It must not be more than New was given.
func (t *Table) LimitBytes(limit int) { t.maxBytes = limit }

// Fits reports whether a value is small enough to be put. The newest chunk is never reclaimed, so a larger one would keep the table far over its limit.
func (t *Table) Fits(value []byte) bool { return len(value) <= max(t.maxBytes/2, maxChunkBytes) }

// Get returns the key's value at the given revision and the revision that it is from, and notes the use.
func (t *Table) Get(key ident.ID, at tuple.Revision) (_ []byte, from tuple.Revision, ok bool) {
	r := t.at(key, at)
	if r == nil || r.stale() {
		return nil, 0, false
	}
	return r.value(), r.from(), true
}

// Outdated returns, if the key's version at the given revision is Stale, the value before it and the range that it held for.
func (t *Table) Outdated(key ident.ID, at tuple.Revision) (_ []byte, from, through tuple.Revision, ok bool) {
	if r := t.at(key, at); r != nil && r.stale() {
		if older := t.before(r, key); older != nil && !older.stale() {
			return older.value(), older.from(), r.from() - 1, true
		}
	}
	return nil, 0, 0, false
}

func (t *Table) at(key ident.ID, revision tuple.Revision) record {
	cell, word, r := t.find(key)
	if r != nil && word&usedFlag == 0 {
		cell.CompareAndSwap(word, word|usedFlag)
	}
	for r != nil && r.from() > revision {
		r = t.before(r, key)
	}
	return r
}

func (t *Table) before(r record, key ident.ID) record {
	if older, _ := t.record(r.older()); older != nil && older.key() == key {
		return older
	}
	return nil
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
	if invariants.Enabled {
		t.assertSizes()
	}
}

func (t *Table) assertSizes() {
	sizes := [...]int{0, t.liveBytes, t.chunkBytes, t.usage.Bytes}
	invariants.Assert(slices.IsSorted(sizes[:]), "the table counts %d live bytes, in %d of chunks, of %d in all", t.liveBytes, t.chunkBytes, t.usage.Bytes)
}

func (t *Table) count(v Version, sign int) {
	t.liveBytes += sign * recordBytes(v.Value)
	t.usage.Weight += sign * v.Weight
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
func following(number uint32) uint32 { return cmp.Or((number+1)%chunkNumbers, 1) }

// addChunk makes chunks grow with the table, so that there are few enough to stay in the processor's cache.
func (t *Table) addChunk(atLeastBytes int) *chunk {
	t.newest = following(t.newest)
	c := &chunk{number: t.newest}
	if usualBytes := max(t.stride, min(t.chunkBytes/chunksPerTable, maxChunkBytes)); atLeastBytes <= usualBytes {
		c.bytes = hugepage.Take[byte](&t.supply, usualBytes)
	} else { // One value is about to fill it. Clearing it and making huge pages would cost more than that.
		c.bytes = hugepage.Room[byte](atLeastBytes)[:atLeastBytes]
	}
	t.place(c.number).Store(c)
	t.usage.Bytes, t.chunkBytes = t.usage.Bytes+len(c.bytes), t.chunkBytes+len(c.bytes)
	return c
}

func (t *Table) write(key ident.ID, v Version, older uint64) (position uint64) {
	size, c := recordBytes(v.Value), t.place(t.newest).Load()
	if c.used+size > len(c.bytes) || c.used >= maxChunkBytes {
		c = t.addChunk(size)
	}
	word := older | uint64(v.Weight)<<positionBits
	if v.Stale {
		word |= staleFlag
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
