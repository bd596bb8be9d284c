package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"quillhouse.example/pemba/internal/platform/disk"
)

// A block is some records and a checksum, and no longer than a page unless one record is. It is padded to the end of
// its page, so that the next can be read as one page. But the size of one with compressed text cannot be foreseen, so the
// next starts where that ends.
const (
	pageBytes     = 4 << 10
	maxBlockBytes = 1<<31 - 1
	// extentBytes is how much is buffered for writing, and the most that a sequential reader asks for.
	extentBytes = 256 << 10
	// stepBytes are written or copied between two calls of a pacer. That takes about a tenth of a millisecond.
	stepBytes = 64 << 10
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// extent places a block in its file.
type extent struct {
	Page uint32 `cbor:"1,keyasint"`
	Size uint32 `cbor:"2,keyasint"`
	// skip is where in the page it starts.
	skip uint16
}

func (e extent) offset() int64 { return int64(e.Page)*pageBytes + int64(e.skip) }
func (e extent) end() int64    { return e.offset() + int64(e.Size) }

// checksum covers a block's place too: its page, and the salt of its file. The footer, which holds the salt, has none.
func checksum(content []byte, place uint32) uint32 { return crc32.Update(place, castagnoli, content) }

// verified returns the content of a block.
func (s *Segment) verified(block []byte, page uint32) ([]byte, error) {
	end := len(block) - crc32.Size
	if end < 0 || le.Uint32(block[end:]) != checksum(block[:end], page^s.salt) || (s.sums != nil && le.Uint32(block[end:]) != s.sums[page]) {
		return nil, fmt.Errorf("%w: the block at page %d fails its checksum", disk.ErrCorrupt, page)
	}
	return block[:end:end], nil
}

// index lists blocks in order.
type index struct {
	// An entry is: the high half of the first anchor's ID u64 | page u32 | size, and the flag continues u32.
	entries []byte
	// skips is nil if every block starts a page.
	skips []uint16
}

const (
	entryBytes = 16
	// continues marks a block whose first anchor, by the high half of its ID, is the last of the block before.
	continues = 1 << 31
)

func appendEntry(entries []byte, first uint64, e extent, continued bool) []byte {
	if continued {
		e.Size |= continues
	}
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(entries, first), e.Page), e.Size)
}

// rowIndex places each block after the one before it, if that ends in its page.
func rowIndex(entries []byte) *index {
	x := &index{entries: entries, skips: make([]uint16, len(entries)/entryBytes)}
	for i := 1; i < x.len(); i++ {
		x.skips[i] = uint16(max(x.extent(i-1).end()-x.extent(i).offset(), 0))
	}
	return x
}

func (x *index) len() int             { return len(x.entries) / entryBytes }
func (x *index) sizeBytes() int       { return len(x.entries) + 2*len(x.skips) }
func (x *index) first(i int) uint64   { return le.Uint64(x.entries[i*entryBytes:]) }
func (x *index) continues(i int) bool { return le.Uint32(x.entries[i*entryBytes+12:])&continues != 0 }

func (x *index) extent(i int) extent {
	e := extent{Page: le.Uint32(x.entries[i*entryBytes+8:]), Size: le.Uint32(x.entries[i*entryBytes+12:]) &^ continues}
	if x.skips != nil {
		e.skip = x.skips[i]
	}
	return e
}

// countThrough returns how many blocks begin at or before an anchor. IDs are uniform within a slot, so it begins where the
// anchor's value points and strides out from there. A binary search of a large index would wait for memory a dozen times.
func (x *index) countThrough(hi uint64) int {
	n := x.len()
	if n == 0 || hi < x.first(0) {
		return 0
	}
	if hi >= x.first(n-1) {
		return n
	}
	// Invariant: x.first(low) <= hi < x.first(high), once both loops have ended.
	low := min(int(float64(hi-x.first(0))/float64(x.first(n-1)-x.first(0))*float64(n-1)), n-2)
	high := low + 1
	for stride := 4; x.first(low) > hi; stride *= 2 {
		low, high = max(low-stride, 0), low
	}
	for stride := 4; x.first(high) <= hi; stride *= 2 {
		low, high = high, min(high+stride, n-1)
	}
	return low + 1 + sort.Search(high-low-1, func(i int) bool { return x.first(low+1+i) > hi })
}

// span returns the first and the last block that may hold an anchor, or two zeros if all come after it.
func (x *index) span(hi uint64) (first, last int) {
	last = max(x.countThrough(hi)-1, 0)
	if last == 0 || x.first(last) < hi || !x.continues(last) {
		return last, last
	}
	first = sort.Search(last, func(i int) bool { return x.first(i) >= hi })
	if first > 0 && x.continues(first) {
		first--
	}
	return first, last
}

// blockReader reads blocks of one segment. The longer it has read them in order, the further it reads ahead.
type blockReader struct {
	buffer []byte
	// offset is where buffer starts in the file, and ahead how much the next read in order may take.
	offset int64
	ahead  int64
	// limit, unless it is zero, keeps ahead below extentBytes.
	limit int64
}

func (r *blockReader) forget() { r.buffer, r.ahead = r.buffer[:0], 0 }

// read returns the content of a block, which is valid until the next call.
func (r *blockReader) read(s *Segment, x *index, i int) ([]byte, error) {
	e := x.extent(i)
	if end := r.offset + int64(len(r.buffer)); e.offset() < r.offset || e.end() > end {
		if gap := e.offset() - end; len(r.buffer) == 0 || gap < 0 || gap > 2*r.ahead+pageBytes {
			r.ahead = 0
		} else {
			r.ahead = min(2*r.ahead+pageBytes, extentBytes, cmp.Or(r.limit, extentBytes))
		}
		size := int64(e.Size)
		for j := i + 1; j < x.len() && x.extent(j).end()-e.offset() <= r.ahead; j++ {
			size = max(size, x.extent(j).end()-e.offset())
		}
		var err error
		if r.buffer, err = s.readAt(r.buffer, e.offset(), size); err != nil {
			return nil, err
		}
		r.offset = e.offset()
	}
	return s.verified(r.buffer[e.offset()-r.offset:e.end()-r.offset], e.Page)
}

// blockWriter cuts a series of records into blocks, and writes them an extent at a time.
type blockWriter struct {
	blockBytes int
	// entries is the index of the blocks that have been written, and runs has the runSet of each.
	entries, runs []byte
	// buffer holds the blocks that have ended, and then the records of the open one.
	buffer, text []byte
	ended        []bufferedBlock
	open         bufferedBlock
	// last is the last record's anchor, if any is set.
	last uint64
	any  bool
}

type bufferedBlock struct {
	first      uint64
	continued  bool
	runs       runSet
	start, end int
}

// begin makes way for a record, which the caller then appends to the buffer and the text.
func (b *blockWriter) begin(w *Writer, hi uint64, size int) {
	if len(b.buffer)-b.open.start+len(b.text)/textWeight+size > b.blockBytes-crc32.Size {
		b.endBlock(w)
	}
	if len(b.buffer) == b.open.start {
		b.open.first, b.open.continued, b.open.runs = hi, b.any && hi == b.last, 0
	}
	b.last, b.any = hi, true
}

func (b *blockWriter) endBlock(w *Writer) {
	if len(b.buffer) == b.open.start {
		return
	}
	compressed := len(b.text) > 0
	if compressed {
		b.buffer, b.text = slices.Insert(b.buffer, b.open.start, w.textEncoder.encode(b.text)...), b.text[:0]
	}
	b.buffer = le.AppendUint32(b.buffer, 0)
	b.open.end = len(b.buffer)
	if b.ended = append(b.ended, b.open); !compressed {
		b.buffer = pad(b.buffer, len(b.buffer))
	}
	if b.open.start = len(b.buffer); b.open.start >= extentBytes {
		b.flush(w)
	}
}

// pad appends the zeros that bring a size to whole pages.
func pad(b []byte, size int) []byte { return append(b, zeros[:-size&(pageBytes-1)]...) }

var zeros [pageBytes]byte

// flush writes the blocks that have ended. Only now are their pages, and so their checksums, known.
func (b *blockWriter) flush(w *Writer) {
	for _, block := range b.ended {
		e := extent{Page: w.page() + uint32(block.start/pageBytes), Size: uint32(block.end - block.start)}
		end := block.end - crc32.Size
		le.PutUint32(b.buffer[end:], w.checksum(b.buffer[block.start:end], e.Page))
		b.entries = appendEntry(b.entries, block.first, e, block.continued)
		b.runs = le.AppendUint64(b.runs, uint64(block.runs))
	}
	b.buffer = pad(b.buffer, len(b.buffer))
	w.write(b.buffer)
	b.buffer, b.ended, b.open.start = b.buffer[:0], b.ended[:0], 0
}

// writeLong writes a record that has begun a block, in parts, without holding a copy of them.
func (b *blockWriter) writeLong(w *Writer, parts ...[]byte) {
	b.flush(w)
	b.entries = appendEntry(b.entries, b.open.first, w.writeBlock(parts...), b.open.continued)
}

// finish returns the entries of the index and the blocks' runs, which are valid until the next series begins.
func (b *blockWriter) finish(w *Writer) (entries, runs []byte) {
	b.endBlock(w)
	b.flush(w)
	entries, runs = b.entries, b.runs
	b.entries, b.runs, b.any = entries[:0], runs[:0], false
	return entries, runs
}
