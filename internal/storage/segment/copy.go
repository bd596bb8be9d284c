package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// Nearly all of a merge's rows have not changed. They are copied still packed, and the records and the list of an
// anchor with no change at all are copied as they lie.

// origin is a table that rows are copied from.
type origin struct {
	*Table
	// runs maps the numbers of its runs to the writer's.
	runs []int
	// byNumber has its runs under the writer's numbers, and nil for those that it lacks.
	byNumber []*run
	// alike is set if its rows give the same lists in the new file, and its records can be copied whole. If the runs are
	// renumbered, each number must then fit in a row's flags.
	alike, renumbered bool
	// resident has its lists, if they are in memory and its rows would give the same ones in the new file.
	resident *Resident
}

// originOf gives the table being written the runs of another, unless it has them.
func (w *Writer) originOf(t *Table) *origin {
	if i := slices.IndexFunc(w.origins, func(o origin) bool { return o.Table == t }); i >= 0 {
		return &w.origins[i]
	}
	o := origin{Table: t, alike: t.isLaidOutBy(w.Plan)}
	if o.alike && t.segment.maxListBytes == w.MaxListBytes {
		o.resident = t.Resident()
	}
	for i, r := range t.Runs {
		number := w.findRun(r.Names, r.Wildcard)
		if number < 0 {
			number = len(w.table.Runs)
			w.addRun(run{Names: r.Names, Wildcard: r.Wildcard, Unused: true})
		}
		o.runs, o.renumbered = append(o.runs, number), o.renumbered || number != i
	}
	o.byNumber = make([]*run, len(w.table.Runs))
	for i, number := range o.runs {
		o.byNumber[number] = &t.Runs[i]
	}
	o.alike = o.alike && (!o.renumbered || len(w.table.Runs) < runFollows)
	for i := 0; i < len(t.Runs) && o.alike; i++ {
		own := &w.table.Runs[o.runs[i]]
		own.Overflows = own.Overflows || t.Runs[i].Overflows
	}
	w.origins = append(w.origins, o)
	return &w.origins[len(w.origins)-1]
}

// resemble begins a table after one of Like's, which may be nil.
func (w *Writer) resemble(like *Table) {
	if like == nil || like.segment.IsOld() {
		return
	}
	// Growing by steps would leave several times as much garbage.
	w.rows.buffer = slices.Grow(w.rows.buffer, min(like.rows.len()*pageBytes, extentBytes)+2*pageBytes)
	w.anchors = slices.Grow(w.anchors, int(like.description.Filter.Size)/8*(anchorsPerWord+1))
	w.originOf(like)
	if old := like.Resident(); old != nil && w.KeepLists && like.segment.maxListBytes == w.MaxListBytes {
		// With no edition, it is numbered again once many of its lists have changed.
		sizeBytes := int(float64(like.ListBytes) * cmp.Or(w.LikeShare, 1)) // Those that change have IDs at first.
		w.kept = takeBuilder(Numbers{Numbering: old.Numbering()}, sizeBytes)
	}
}

// takeKept returns the lists of the table that has ended, or nil.
func (w *Writer) takeKept() *Resident {
	kept := w.kept
	w.kept = nil
	if kept == nil || w.err != nil {
		return nil
	}
	if w.Numbers.Numbering != nil && kept.numbers.Numbering == w.Numbers.Numbering && kept.unnumbered*unnumberedShare > kept.lists {
		defer kept.release()
		return numbered(kept.records, kept.numbers.Numbering, w.Numbers, w.Pace)
	}
	return kept.finishTaken(w.Pace)
}

// HandOver gives the lists that the writer has kept to the segment that it wrote.
func (w *Writer) HandOver(s *Segment) {
	for i, resident := range w.residents {
		s.Tables[i].setResident(resident)
	}
}

// Copy adds some rows from the cursor's on, and moves the cursor past them. They are all below a key, as the first must be.
// partway says that the cursor may have passed rows of its anchor, which were left out.
//
// It reports false, and does nothing, if the cursor's segment packs ids otherwise. That must not have been written as Brief.
func (w *Writer) Copy(c *Cursor, below []byte, partway bool) bool {
	if c.segment.IsOld() || !w.follow(c.key) {
		return false
	}
	w.enterTable(c.key)
	from := w.originOf(c.table)
	w.table.expireBy(from.EarliestExpiry)
	end := boundOf(below, w.table.Prefix)
	partway = partway || (w.open && w.anchor == c.anchor)
	first := w.table.Rows
	for c.table == from.Table && w.table.Rows-first < rowsPerPace {
		order, anchor := end.compare(c.anchor), c.anchor
		if order < 0 || (order == 0 && !w.isBelow(c, end.rest)) {
			break
		}
		if order > 0 && !partway && from.alike {
			w.copyAnchor(c, from)
			continue
		}
		if w.copyRow(c, from); order > 0 {
			w.copyLikeRows(c, from, nil)
		} else {
			w.copyLikeRows(c, from, end.rest)
		}
		partway = c.advance() && c.anchor == anchor
	}
	if w.table.Rows-first >= rowsPerPace {
		w.Pace()
	}
	if c.Valid() {
		c.spell()
	}
	return true
}

// bound is a key, within one table.
type bound struct {
	// none is set if the key is past the table.
	none   bool
	anchor ident.ID
	rest   []byte
}

func boundOf(key, table []byte) bound {
	key, within := bytes.CutPrefix(key, table)
	var padded [row.IDBytes]byte
	n := copy(padded[:], key)
	return bound{none: !within, anchor: row.ReadID(padded[:]), rest: key[n:]}
}

func (b *bound) compare(anchor ident.ID) int {
	if b.none {
		return 1
	}
	return cmp.Or(cmp.Compare(b.anchor.Hi, anchor.Hi), cmp.Compare(b.anchor.Lo, anchor.Lo))
}

// isBelow compares what follows the anchor in the cursor's position, and unpacks its peer only if it must.
func (w *Writer) isBelow(c *Cursor, rest []byte) bool {
	names := c.table.Runs[c.state.run-1].Names
	peer, sameRun := bytes.CutPrefix(rest, names)
	if !sameRun {
		return bytes.Compare(names, rest) < 0
	}
	w.packed = append(unpack(w.packed[:0], c.peer, c.state.form), 0)
	return bytes.Compare(w.packed, peer) < 0
}

func (w *Writer) copyRow(c *Cursor, from *origin) {
	if !w.open || w.anchor != c.anchor {
		w.endAnchor()
		w.beginAnchor(c.anchor, c.name, true)
	}
	next := c.state
	next.run, next.revision = from.runs[next.run-1]+1, cmp.Or(next.revision, w.Stamp)
	w.table.Runs[next.run-1].Unused = false
	w.addRow(next, c.peer, c.payload, from.Table)
}

// copyLikeRows follows copyRow. It copies as they lie the next rows that are like that one, while what follows the anchor in
// their positions is below a bound, unless that is nil.
func (w *Writer) copyLikeRows(c *Cursor, from *origin, bound []byte) {
	r := &w.table.Runs[w.state.run-1]
	if !c.nextIsLike() || (r.Listed && !w.onlyCounts(from.Table)) {
		return
	}
	var belowPeer []byte
	if peer, sameRun := bytes.CutPrefix(bound, r.Names); sameRun {
		peer, whole := bytes.CutSuffix(peer, []byte{0})
		var f form
		// Ids of one form, as pack makes them, have the same order when they are packed.
		if w.packed, f = pack(w.packed[:0], peer); !whole || f != c.state.form {
			return
		}
		belowPeer = w.packed
	}
	rows, encoded, revised := c.passLike(belowPeer, w.record.room())
	if w.record.bytes = append(w.record.bytes, encoded...); revised {
		w.state.revision = c.state.revision
	}
	w.table.Rows += rows
	w.countEntries(r, rows)
}

// copyAnchor copies the anchor whose first row the cursor is at, and advances it past that.
func (w *Writer) copyAnchor(c *Cursor, from *origin) {
	w.endAnchor()
	w.endCarry()
	anchor := c.anchor
	w.anchors = append(w.anchors, anchor.Lo)
	listed := from.resident != nil && !slices.Contains(from.TooLong, anchor)
	for records := 0; c.table == from.Table && c.anchor == anchor; records++ {
		if records > 0 {
			w.Pace()
		}
		copied := w.stamp(c)
		w.addRecord(anchor, copied)
		// fromEnd is where the cursor's row starts in the copy, which ends the buffer.
		fromEnd := len(copied.bytes) - rowsStart(copied.bytes)
		for more := true; more; more = fromEnd > 0 && c.parseRow() {
			number := from.runs[c.state.run-1] + 1
			if flags := &w.rows.buffer[len(w.rows.buffer)-fromEnd]; from.renumbered && *flags>>runShift != 0 {
				*flags = byte(number)<<runShift | *flags&(1<<runShift-1)
			}
			r := &w.table.Runs[number-1]
			r.Unused = false
			w.rows.open.runs |= runBit(number)
			rows := 1
			if !listed && r.Listed && (!w.lister.SizeOnly || len(c.payload) > 0) {
				w.addEntry(r, c.peer, c.state.form, c.payload)
			} else {
				if c.nextIsLike() {
					like, _, _ := c.passLike(nil, len(c.rows.bytes))
					rows += like
				}
				if !listed {
					w.countEntries(r, rows)
				}
			}
			w.table.Rows, fromEnd = w.table.Rows+rows, len(c.rows.bytes)
		}
		if c.Valid() {
			c.advance()
		}
	}
	if listed {
		w.copyList(anchor, from.resident)
	} else {
		w.endList(anchor)
	}
}

// copyList leaves a list numbered, unless it is going where its numbers mean nothing.
func (w *Writer) copyList(anchor ident.ID, from *Resident) {
	l := from.Stored(anchor)
	if w.needsIDs(from) {
		w.spelt = w.spelt[:0]
		l = list.Stored(from.spell(l, &w.spelt))
	}
	w.addList(anchor, l)
}

func (w *Writer) needsIDs(from *Resident) bool {
	return w.storesLists() || (w.kept != nil && w.kept.numbers.Numbering != from.Numbering())
}

// rowsStart returns the size of the name that a sound record begins with.
func rowsStart(record []byte) int {
	f, n := binary.Uvarint(record)
	return n + form(f).packedBytes()
}

// stamp returns the record whose first row the cursor is at. If its rows have no revision, it gives the first one
// the writer's, which the others then share.
func (w *Writer) stamp(c *Cursor) record {
	if c.state.revision != 0 || w.Stamp == 0 {
		return c.record
	}
	b := c.record.bytes
	flagsAt := rowsStart(b) // The cursor has checked all that is read here.
	at := flagsAt + 1
	for _, present := range [...]bool{b[flagsAt]>>runShift == runFollows, b[flagsAt]&hasForm != 0} {
		if present {
			_, n := binary.Uvarint(b[at:])
			at += n
		}
	}
	w.stamped = append(binary.AppendUvarint(append(w.stamped[:0], b[:at]...), uint64(w.Stamp)), b[at:]...)
	w.stamped[flagsAt] |= hasRevision
	return record{w.stamped, c.record.text}
}
