package delta

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

// Reader reads Rows, a slot at a time. The zero value is closed.
type Reader struct {
	rows  *Rows
	first *file
	// found holds the rows that were selected, and order says where each is in it.
	found []byte
	order []place
	piece []byte
}

type place struct {
	// anchor is the top of the anchor's ID, which settles most comparisons.
	anchor uint64
	start  int
}

// Selection is some rows of one slot.
type Selection struct {
	Slot ident.Slot
	// Prefix is what their positions start with, and From is the least of those.
	Prefix, From []byte
	// Their revisions are above After, and not above Through.
	After, Through tuple.Revision
}

// Open begins to read rows. It is sure to find their files only if no Without has replaced the rows by its return.
func (r *Reader) Open(files *Files, rows *Rows) {
	r.rows, r.first = rows, files.first.Load()
	for !r.first.acquire() {
		r.first = files.first.Load()
	}
}

// keptBytes is the most that a closed reader holds on to.
const keptBytes = 64 << 10

// Close lets go of the files.
func (r *Reader) Close() {
	r.first.release()
	if r.rows, r.first = nil, nil; cap(r.found)+cap(r.piece) > keptBytes {
		*r = Reader{}
	}
}

// Gather selects rows, in the order of their arrival.
func (r *Reader) Gather(sel Selection) error {
	r.found, r.order = r.found[:0], r.order[:0]
	c, in := r.rows.slots[sel.Slot].snapshot(), r.first
	bits, mask := fingerprint(sel.Prefix)
	matches := func(fingerprint uint64) bool { return fingerprint&mask == bits }
	for _, p := range c.pieces {
		fingerprints := c.fingerprints[:p.printed]
		if c.fingerprints = c.fingerprints[p.printed:]; p.newest <= sel.After || p.printed > 0 && !slices.ContainsFunc(fingerprints, matches) {
			continue
		}
		for next := in.next.Load(); next != nil && next.Start <= p.offset; next = in.next.Load() {
			in = next
		}
		r.piece = slices.Grow(r.piece[:0], headerBytes+int(p.sizeBytes))[:headerBytes+p.sizeBytes]
		if _, err := in.ReadAt(r.piece, p.offset-in.Start); err != nil {
			return damage(err)
		}
		if le.Uint32(r.piece) != checksum(r.piece, p.offset) {
			return fmt.Errorf("%w: the written rows at offset %d fail their checksum", disk.ErrCorrupt, p.offset)
		}
		r.take(r.piece[headerBytes:], &sel)
	}
	if slices.ContainsFunc(c.fingerprints, matches) {
		r.take(c.tail, &sel)
	}
	return nil
}

func (r *Reader) take(rows []byte, sel *Selection) {
	for each := (Row{}); len(rows) > 0; {
		rest := each.cut(rows)
		if sel.After < each.Revision && each.Revision <= sel.Through && bytes.HasPrefix(each.Position, sel.Prefix) && bytes.Compare(each.Position, sel.From) >= 0 {
			r.order = append(r.order, place{row.AnchorOf(each.Position).Hi, len(r.found)})
			r.found = append(r.found, rows[:len(rows)-len(rest)]...)
		}
		rows = rest
	}
}

// Sort orders the selected rows, which must be of one table, by position and then newest first.
func (r *Reader) Sort() {
	compare := func(a, b place) int {
		if a.anchor != b.anchor {
			return cmp.Compare(a.anchor, b.anchor)
		}
		x, y := r.at(a), r.at(b)
		return cmp.Or(bytes.Compare(x.Position, y.Position), cmp.Compare(y.Revision, x.Revision))
	}
	slices.SortFunc(r.order, func(a, b place) int { return cmp.Or(compare(a, b), b.start-a.start) })
	r.order = slices.CompactFunc(r.order, func(a, b place) bool { return compare(a, b) == 0 })
}

func (r *Reader) at(p place) (found Row) {
	found.cut(r.found[p.start:])
	return found
}

// Len returns the number of selected rows.
func (r *Reader) Len() int { return len(r.order) }

// Row returns one of them. It is valid until the next Gather.
func (r *Reader) Row(i int) Row { return r.at(r.order[i]) }

// Search returns the number of sorted rows whose positions are less than a key.
func (r *Reader) Search(key []byte) int {
	i, _ := slices.BinarySearchFunc(r.order, key, func(p place, key []byte) int { return bytes.Compare(r.at(p).Position, key) })
	return i
}
