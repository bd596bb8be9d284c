package halo

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// A full table has about bucketBytes in each bucket. That is little to copy, and few objects for the collector.
	bucketBytes = 2 << 10
	// entryBytes is what a bucket has for each list besides the list.
	entryBytes = 1 + wordBytes + idBytes
	wordBytes  = 4
	idBytes    = 16
	// maxListBytes bounds what the log rewrites for one edit. A longer list is not kept.
	maxListBytes = 16 << 10
)

var le = binary.LittleEndian

// table maps objects to their lists. Readers take no lock, since the one writer replaces a bucket and never changes it.
type table struct {
	// buckets points at the first byte of each, so that a search waits for memory three times: here, for an index and for an entry.
	buckets   []atomic.Pointer[byte]
	sizeBytes atomic.Int64
	// weight counts the relationships in the lists.
	weight atomic.Int64
}

// bucket is empty, or
//
//	size u32 | count u32 | a byte of each ID | the end of each entry u32 | entries: ID, list
type bucket []byte

const bucketHeaderBytes = 2 * wordBytes

type entry struct {
	id   ident.ID
	list list.List
}

func fingerprintOf(id ident.ID) byte { return byte(id.Hi) }

func (b bucket) fingerprints() []byte {
	if len(b) == 0 {
		return nil
	}
	return b[bucketHeaderBytes:][:le.Uint32(b[wordBytes:])]
}

func (b bucket) entry(i int) entry {
	count := len(b.fingerprints())
	ends := b[bucketHeaderBytes+count:]
	start, end := count*wordBytes, int(le.Uint32(ends[i*wordBytes:]))
	if i > 0 {
		start = int(le.Uint32(ends[(i-1)*wordBytes:]))
	}
	return entry{ident.ID{Hi: le.Uint64(ends[start:]), Lo: le.Uint64(ends[start+8:])}, list.List(ends[start+idBytes : end : end])}
}

func bucketOf(entries []entry) bucket {
	if len(entries) == 0 {
		return nil
	}
	size := bucketHeaderBytes
	for _, e := range entries {
		size += entryBytes + len(e.list)
	}
	b := le.AppendUint32(le.AppendUint32(make([]byte, 0, size), uint32(size)), uint32(len(entries)))
	for _, e := range entries {
		b = append(b, fingerprintOf(e.id))
	}
	end := len(entries) * wordBytes
	for _, e := range entries {
		end += idBytes + len(e.list)
		b = le.AppendUint32(b, uint32(end))
	}
	for _, e := range entries {
		b = append(le.AppendUint64(le.AppendUint64(b, e.id.Hi), e.id.Lo), e.list...)
	}
	return b
}

func newTable(maxBytes int) *table {
	t := &table{buckets: make([]atomic.Pointer[byte], maxBytes/bucketBytes+1)}
	t.sizeBytes.Store(int64(len(t.buckets)) * int64(unsafe.Sizeof(&t)))
	return t
}

// index goes by the short key, which is all that an import says of the lists that it changes.
func (t *table) index(key list.ShortKey) int { return int(key % uint64(len(t.buckets))) }

func (t *table) bucket(index int) bucket {
	first := t.buckets[index].Load()
	if first == nil {
		return nil
	}
	return unsafe.Slice(first, le.Uint32(unsafe.Slice(first, wordBytes)))
}

func (t *table) get(id ident.ID) (list.List, bool) {
	b := t.bucket(t.index(list.Shorten(id)))
	for fingerprints, i := b.fingerprints(), 0; ; i++ {
		skipped := bytes.IndexByte(fingerprints[i:], fingerprintOf(id))
		if skipped < 0 {
			return nil, false
		}
		i += skipped
		if e := b.entry(i); e.id == id {
			return e.list, true
		}
	}
}

// set gives an object a list, or removes the one that it has if the new one cannot be kept.
func (t *table) set(id ident.ID, l list.List) {
	var added []entry
	if mayKeep(l) {
		added = append(added, entry{id, l})
	}
	t.rewrite(t.index(list.Shorten(id)), func(other ident.ID) bool { return other == id }, added...)
}

// mayKeep refuses a run that has overflowed too, since its mark would outlast the relationships.
func mayKeep(l list.List) bool {
	for rest := l; len(rest) > 0; {
		var run list.Run
		if run, rest = rest.Next(); run.Overflowed() {
			return false
		}
	}
	return len(l) <= maxListBytes
}

// rewrite removes some of one bucket's objects, and adds others.
func (t *table) rewrite(index int, removes func(ident.ID) bool, added ...entry) {
	var room [64]entry
	old, entries, weight := t.bucket(index), room[:0], 0
	for i := range old.fingerprints() {
		if e := old.entry(i); removes(e.id) {
			weight -= e.list.Count()
		} else {
			entries = append(entries, e)
		}
	}
	if len(entries) == len(old.fingerprints()) && len(added) == 0 {
		return
	}
	for _, e := range added {
		entries, weight = append(entries, e), weight+e.list.Count()
	}
	b := bucketOf(entries)
	t.sizeBytes.Add(int64(len(b) - len(old)))
	t.weight.Add(int64(weight))
	t.buckets[index].Store(unsafe.SliceData(b))
}
