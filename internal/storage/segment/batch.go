package segment

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/disk"
)

// mostBatchedBytes is the most that a Batch reads for one list.
const mostBatchedBytes = 4 * pageBytes

// Batch reads the blocks of some short lists together, for a ListReader that then makes those lists.
// The zero value is ready for use, by one goroutine, and must be closed.
type Batch struct {
	// lists is in step with the reads of blocks.
	lists  []batched
	blocks disk.Gatherer
}

type batched struct {
	table  *Table
	anchor ident.ID
	offset int64
}

// Add adds the blocks that may hold an anchor's list, and keeps their file open until Reset. It reports false if they are
// many, or the batch is full, or the file has been closed.
func (b *Batch) Add(t *Table, anchor ident.ID) bool {
	first, last := t.rows.span(anchor.Hi)
	offset := t.rows.extent(first).offset()
	sizeBytes := t.rows.extent(last).end() - offset
	if sizeBytes <= 0 || sizeBytes > mostBatchedBytes || !t.segment.Acquire() {
		return false
	}
	if !b.blocks.Add(t.segment.file, offset, int(sizeBytes)) {
		t.segment.Release()
		return false
	}
	b.lists = append(b.lists, batched{t, anchor, offset})
	return true
}

// Len returns the number of lists that have been added.
func (b *Batch) Len() int { return len(b.lists) }

// Read reads the blocks, as disk.Gatherer does. Their checksums are tested when they are used.
func (b *Batch) Read(direct bool) { b.blocks.Read(direct) }

// lend gives a reader the blocks of a list, if it has those.
func (b *Batch) lend(to *blockReader, t *Table, anchor ident.ID) {
	for i, l := range b.lists {
		if l.anchor == anchor && l.table == t {
			to.buffer, to.offset = append(to.buffer[:0], b.blocks.Bytes(i)...), l.offset
			return
		}
	}
}

// Reset empties the batch.
func (b *Batch) Reset() {
	for _, l := range b.lists {
		l.table.segment.Release()
	}
	clear(b.lists)
	b.lists = b.lists[:0]
	b.blocks.Reset()
}

// Close follows the last Reset.
func (b *Batch) Close() { b.blocks.Close() }
