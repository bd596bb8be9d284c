package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sort"

	"quillhouse.example/pemba/internal/platform/disk"
)

// A block is some records and a checksum. It starts a page and, unless one record is longer, ends within
// it. So a cold object costs one read of one page.
const (
	pageBytes     = 4 << 10
	maxBlockBytes = 1<<31 - 1
	// extentBytes is how much is written at once, and the most that a sequential reader asks for.
	extentBytes = 256 << 10
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// extent places a block in its file.
type extent struct {
	Page uint32 `cbor:"1,keyasint"`
	Size uint32 `cbor:"2,keyasint"`
}

func (e extent) offset() int64 { return int64(e.Page) * pageBytes }
func (e extent) end() int64    { return e.offset() + int64(e.Size) }

// checksum covers a block's place too: its page, and the salt of its file. The footer, which holds the salt, has none.
func checksum(content []byte, place uint32) uint32 { return crc32.Update(place, castagnoli, content) }

// verified returns the content of a block.
func (s *Segment) verified(block []byte, page uint32) ([]byte, error) {
	end := len(block) - crc32.Size
	if end < 0 || le.Uint32(block[end:]) != checksum(block[:end], page^s.salt) || s.sums != nil && le.Uint32(block[end:]) != s.sums[page] {
		return nil, fmt.Errorf("%w: the block at page %d fails its checksum", disk.ErrCorrupt, page)
	}
	return block[:end:end], nil
}

// index lists blocks in order: the high half of the first anchor's ID u64 | page u32 | size, and the flag continues u32.
type index []byte

const (
	entryBytes = 16
	// continues marks a block whose first anchor, by the high half of its ID, is the last of the block before.
	continues = 1 << 31
)

func (x index) len() int             { return len(x) / entryBytes }
func (x index) first(i int) uint64   { return le.Uint64(x[i*entryBytes:]) }
func (x index) continues(i int) bool { return le.Uint32(x[i*entryBytes+12:])&continues != 0 }

func (x index) extent(i int) extent {
	return extent{Page: le.Uint32(x[i*entryBytes+8:]), Size: le.Uint32(x[i*entryBytes+12:]) &^ continues}
}

func (x index) add(first uint64, e extent, continued bool) index {
	if continued {
		e.Size |= continues
	}
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(x, first), e.Page), e.Size)
}

// span returns the first and the last block that may hold an anchor, or two zeros if all come after it.
func (x index) span(hi uint64) (first, last int) {
	last = max(sort.Search(x.len(), func(i int) bool { return x.first(i) > hi })-1, 0)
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
}

func (r *blockReader) forget() { r.buffer, r.ahead = r.buffer[:0], 0 }

// read returns the content of a block, which is valid until the next call.
func (r *blockReader) read(s *Segment, x index, i int) ([]byte, error) {
	e := x.extent(i)
	if end := r.offset + int64(len(r.buffer)); e.offset() < r.offset || e.end() > end {
		if gap := e.offset() - end; len(r.buffer) == 0 || gap < 0 || gap > 2*r.ahead+pageBytes {
			r.ahead = 0
		} else {
			r.ahead = min(2*r.ahead+pageBytes, extentBytes)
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
	index index
	// buffer holds the blocks from the one with number written on. The open one begins at start.
	buffer         []byte
	written, start int
	first, last    uint64
	continued      bool
}

// room returns how many more bytes of records the open block's page holds.
func (b *blockWriter) room() int { return pageBytes - crc32.Size - (len(b.buffer) - b.start) }

// begin makes way for a record, which the caller then appends to the buffer.
func (b *blockWriter) begin(w *Writer, hi uint64, size int) {
	if size > b.room() {
		b.endBlock(w)
	}
	if len(b.buffer) == b.start {
		b.first, b.continued = hi, len(b.index) > 0 && hi == b.last
	}
	b.last = hi
}

func (b *blockWriter) endBlock(w *Writer) {
	if len(b.buffer) == b.start {
		return
	}
	size := len(b.buffer) - b.start + crc32.Size
	if size > maxBlockBytes {
		w.fail(fmt.Errorf("one object's list takes %d bytes, which no block holds", size))
	}
	b.index = b.index.add(b.first, extent{Page: uint32(b.start / pageBytes), Size: uint32(size)}, b.continued)
	b.buffer = append(b.buffer, make([]byte, crc32.Size+padding(size))...)
	if b.start = len(b.buffer); b.start >= extentBytes {
		b.flush(w)
	}
}

func padding(size int) int { return (pageBytes - size%pageBytes) % pageBytes }

// flush writes the blocks that have ended. Only now are their pages, and so their checksums, known.
func (b *blockWriter) flush(w *Writer) {
	for ; b.written < b.index.len(); b.written++ {
		e := b.index.extent(b.written)
		block := b.buffer[e.offset():e.end()]
		end := len(block) - crc32.Size
		le.PutUint32(block[end:], w.checksum(block[:end], w.pages+e.Page))
		le.PutUint32(b.index[b.written*entryBytes+8:], w.pages+e.Page)
	}
	w.write(b.buffer)
	b.buffer, b.start = b.buffer[:0], 0
}

// finish returns the index, and starts another series.
func (b *blockWriter) finish(w *Writer) index {
	b.endBlock(w)
	b.flush(w)
	x := b.index
	*b = blockWriter{buffer: b.buffer}
	return x
}
