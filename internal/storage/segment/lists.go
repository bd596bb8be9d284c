package segment

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// ListReader reads lists from their files, which the caller must keep open. Asked in order of ID, it reads
// each block once. The zero value is ready for use, by one goroutine.
type ListReader struct {
	blocks blockReader
	table  *Table
	block  int
	// records is the rest of the block, from the first record after passed.
	records []byte
	passed  uint64
}

// Reset forgets what has been read, and keeps the memory.
func (r *ListReader) Reset() {
	r.table = nil
	r.blocks.forget()
}

// Get returns an anchor's list, which is valid until the next call.
func (r *ListReader) Get(t *Table, anchor ident.ID) (list.List, error) {
	if slices.Contains(t.TooLong, anchor) {
		return nil, list.ErrTooLong
	}
	if resident := t.Resident(); resident != nil && r.table != t {
		return resident.Get(anchor), nil
	}
	if t.lists.len() == 0 {
		return nil, nil
	}
	if r.table != t {
		r.Reset()
	}
	first, last := r.block, r.block
	if r.table == nil || anchor.Hi <= r.passed || first+1 < t.lists.len() && anchor.Hi >= t.lists.first(first+1) {
		first, last = t.lists.span(anchor.Hi)
		r.block = -1
	}
	r.table, r.passed = t, anchor.Hi
	for block := first; block <= last; block++ {
		if block != r.block {
			var err error
			if r.records, err = r.blocks.read(t.segment, t.lists, block); err != nil {
				r.Reset()
				return nil, err
			}
			r.block = block
		}
		for len(r.records) > 0 {
			id, l, rest, ok := cutList(r.records)
			switch {
			case !ok || id == anchor && !l.WellFormed():
				r.Reset()
				return nil, errMalformed
			case id.Hi > anchor.Hi:
				return nil, nil
			}
			if r.records = rest; id == anchor {
				return l, nil
			}
		}
	}
	return nil, nil
}

// LongListBytes returns the size of an anchor's list, to within a page, without reading it. A longer one has a block of its own.
func (t *Table) LongListBytes(anchor ident.ID) int {
	if slices.Contains(t.TooLong, anchor) {
		return list.MaxBytes
	}
	if t.lists.len() == 0 {
		return 0
	}
	if _, block := t.lists.span(anchor.Hi); t.lists.first(block) == anchor.Hi {
		return int(t.lists.extent(block).Size)
	}
	return 0
}

// Prefetch has the operating system begin to read the block of an anchor's list, and does not wait for that.
func (t *Table) Prefetch(anchor ident.ID) {
	file, can := t.segment.file.(interface {
		Prefetch(offset, length int64) error
	})
	if can && t.lists.len() > 0 {
		_, last := t.lists.span(anchor.Hi)
		e := t.lists.extent(last)
		_ = file.Prefetch(e.offset(), int64(e.Size)) // The read that follows reports any error.
	}
}

func cutList(records []byte) (anchor ident.ID, l list.List, rest []byte, ok bool) {
	if len(records) <= row.IDBytes {
		return anchor, nil, nil, false
	}
	l, rest, ok = row.Cut(records[row.IDBytes:])
	return ident.ID{Hi: le.Uint64(records), Lo: le.Uint64(records[8:])}, l, rest, ok
}
