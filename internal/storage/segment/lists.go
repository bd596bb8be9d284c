package segment

import (
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// lister makes lists of rows, as their runs say. The zero value is ready for use.
type lister struct {
	list.Builder
	// full is the run that has overflowed in the present list. It only saves work.
	full *run
	name []byte
}

// add adds a row to the present list. It reports false if that will hold no more of the row's run.
func (l *lister) add(cluster *ident.Cluster, r *run, peer []byte, f form, payload []byte) (more bool, err error) {
	if !r.Listed || r == l.full {
		return false, nil
	}
	entry := list.Entry{Tag: r.Tag, Limit: r.limit}
	if !l.SizeOnly {
		l.name = unpack(l.name[:0], peer, f)
		entry.ID = ident.Of(cluster, r.peerType, l.name)
	}
	if len(payload) > 0 {
		entry.Payload, err = tuple.DecodePayload(payload)
	}
	if !l.Add(entry) {
		l.full = r
	}
	return l.full != r, err
}

// finish returns the list, which is valid until the next row is added.
func (l *lister) finish() list.List {
	l.full = nil
	return l.Finish()
}

// rowsBeforeSeek is how many rows that no list holds are passed over one by one. It is about two blocks of them.
const rowsBeforeSeek = 512

// read returns the list of the anchor whose first row the cursor is at, and advances it past that anchor. It calls pace now and then.
func (l *lister) read(c *Cursor, pace func()) (list.List, error) {
	t, anchor := c.table, c.anchor
	wanted := !slices.Contains(t.TooLong, anchor)
	l.MaxBytes = t.segment.maxListBytes
	if sizeBytes := t.LongListBytes(anchor); wanted && sizeBytes > keptListBytes {
		l.Grow(sizeBytes + pageBytes)
	}
	for rows, passed := 1, 0; c.table == t && c.anchor == anchor; rows++ {
		r, more, err := &t.Runs[c.state.run-1], false, error(nil)
		if wanted {
			more, err = l.add(&t.segment.cluster, r, c.peer, c.state.form, c.payload)
		}
		if passed++; more {
			passed = 0
		}
		switch {
		case err != nil:
			c.stop(errMalformed)
		// A resource's wildcard has the names of the run that follows it.
		case passed < rowsBeforeSeek || (r.Wildcard && t.Side() == row.ByResource):
			c.advance()
		default:
			passed = 0
			l.passRun(c)
		}
		if rows%rowsPerPace == 0 {
			pace()
		}
	}
	if l.TooLong() {
		c.stop(errMalformed) // The table would have said so.
	}
	if found := l.finish(); c.err == nil {
		return found, nil
	}
	return nil, c.err
}

func (l *lister) passRun(c *Cursor) {
	c.spell()
	l.name = row.Past(append(l.name[:0], c.key[:c.runEnd]...))
	number, block := c.number, c.block
	if c.Seek(l.name) && (c.number < number || (c.number == number && c.block < block)) {
		c.stop(errMalformed) // Its rows are out of order.
	}
}

// ListReader makes lists from the rows in their files, which the caller must keep open. The zero value is ready
// for use, by one goroutine.
type ListReader struct {
	// Batch may hold the blocks of the lists that are about to be made.
	Batch Batch

	rows       Cursor
	lister     lister
	key, spelt []byte
	// gaveUp is set if the last list is in memory that the reader will not use again.
	gaveUp bool
}

// keptListBytes is the most that a ListReader holds on to for lists.
const keptListBytes = 1 << 20

// Reset forgets what has been read, and keeps most of the memory.
func (r *ListReader) Reset() { r.rows.Reset(nil) }

// Get returns an anchor's list, which is valid until the next call.
func (r *ListReader) Get(t *Table, anchor ident.ID) (list.List, error) {
	if r.gaveUp = false; slices.Contains(t.TooLong, anchor) {
		return nil, list.ErrTooLong
	}
	if resident := t.Resident(); resident != nil {
		r.spelt = r.spelt[:0]
		return resident.Get(anchor, &r.spelt), nil
	}
	if t.Lists == 0 {
		return nil, nil
	}
	c := &r.rows
	c.Reset(t.segment)
	_, last := t.rows.span(anchor.Hi)
	c.endBlock = last + 1
	r.Batch.lend(&c.blocks, t, anchor)
	r.key = row.AppendID(append(r.key[:0], t.Prefix...), anchor)
	if !c.Seek(r.key) || c.table != t || c.anchor != anchor {
		return nil, c.err
	}
	l, err := r.lister.read(c, func() {})
	if r.gaveUp = len(l) > keptListBytes; r.gaveUp {
		r.lister = lister{}
	}
	return l, err
}

// Take is Get for a list that the caller may keep.
func (r *ListReader) Take(t *Table, anchor ident.ID) (list.List, error) {
	l, err := r.Get(t, anchor)
	if r.gaveUp {
		return l, err
	}
	return slices.Clone(l), err
}

// LongListBytes returns the size of an anchor's list, to within a page, without reading it.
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

// LongestListBytes returns the size of the longest list of a resource that the table has, to within a page.
func (t *Table) LongestListBytes() int {
	if t.Side() != row.ByResource {
		return 0
	}
	return t.longestListBytes
}

// LoadingBytes returns about what Load takes beside the lists that it leaves, or zero if that is little.
func (t *Table) LoadingBytes() int {
	if t.longestListBytes <= keptListBytes {
		return 0
	}
	return 2 * t.longestListBytes // A list is put together from its IDs and its payloads.
}

// PayloadBytes returns the least that the conditions and expiries in the table's lists take, and the most that one list has of that.
func (t *Table) PayloadBytes() (all, ofOne int) {
	const plainListBytes, plainEntryBytes = row.IDBytes + 4, row.IDBytes + 6 // Each entry may have a run of its own.
	all = max(t.ListBytes-t.Lists*plainListBytes-t.Entries*plainEntryBytes, 0)
	return all, min(all, t.longestListBytes)
}
