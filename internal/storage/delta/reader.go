package delta

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/row"
)

// Reader reads Rows, a slot at a time. The zero value is closed.
type Reader struct {
	rows  *Rows
	first *file
	// found holds the rows that were selected, and order says where each is in it.
	found       []byte
	order       []place
	piece, tail []byte
	// These are the memory of deal.
	dealt []place
	ends  []uint32
	// loaded is set while found is its data.
	loaded *preloaded

	// These serve a selection of the Newest. byHash finds a position in order, which is not yet sorted.
	byHash   map[uint32]int
	replaced int
	// These serve one with MaxBytes.
	rest      []byte
	postponed int
	// pace is the last selection's. unpaced counts the rows that have been looked at since it was called.
	pace    func()
	unpaced int
}

// rowsPerPace is at most about 100 µs of gathering, if each row takes a read.
const rowsPerPace = 64

// quickStepsPerPace is the like for comparisons, and for rows that are in memory.
const quickStepsPerPace = 1024

type place struct {
	// anchor is the top of the anchor's ID, which settles most comparisons.
	anchor uint64
	start  int
	// These place its position after its anchor's top, from the start.
	restStart, restEnd uint32
}

// placeOf returns the place of a row that has been cut from the data, which starts at an offset.
func placeOf(r *Row, data []byte, start int) place {
	table, position := row.TableLen(r.Position), cap(data)-cap(r.Position)
	return place{row.ReadID(r.Position[table:]).Hi, start, uint32(position + table + 8), uint32(position + len(r.Position))}
}

// Selection is some rows of one slot.
type Selection struct {
	Slot ident.Slot
	// Prefix is what their positions start with, and From is the least of those.
	Prefix, From []byte
	// Their revisions are above After, and not above Through.
	After, Through tuple.Revision
	// Newest lets the reader leave out a version if it selects a newer one of the same row.
	Newest bool
	// MaxBytes, unless it is zero, lets a reader of the Newest hold only about twice that. See Rest.
	MaxBytes int
	// Pace, unless it is nil, is called now and then, with no lock held.
	Pace func()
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

// keptHashes bounds the map that one Gather leaves for the next, which has to clear it.
const keptHashes = 256

// Close lets go of the files.
func (r *Reader) Close() {
	r.first.release()
	r.unload()
	if r.rows, r.first, r.pace = nil, nil, nil; r.HeldBytes() > keptBytes {
		*r = Reader{}
	}
}

// HeldBytes returns the size of the reader's buffers.
func (r *Reader) HeldBytes() int { return cap(r.found) + cap(r.piece) + cap(r.tail) }

// Gather selects rows, in the order of their arrival.
func (r *Reader) Gather(sel Selection) error {
	r.order, r.replaced, r.rest, r.postponed, r.pace = r.order[:0], 0, nil, 0, sel.Pace
	defer r.forgetHashes()
	bits, mask := fingerprint(sel.Prefix)
	if r.loaded != nil && r.loaded.slots.Has(sel.Slot) {
		r.gatherLoaded(&sel, bits, mask)
		return nil
	}
	r.unload()
	c, whole := r.rows.snapshot(sel.Slot, bits, mask, r.tail[:0], cmp.Or(sel.MaxBytes, math.MaxInt))
	if r.found, r.tail = r.found[:0], c.tail; !whole {
		c = r.takeLongTail(sel, bits, mask)
	}
	matches := func(fingerprint uint64) bool { return fingerprint&mask == bits }
	prints := printReader{prints: c.prints}
	for _, p := range c.pieces {
		if fingerprints := prints.next(p); p.newest <= sel.After || (p.printed > 0 && !slices.ContainsFunc(fingerprints, matches)) {
			continue
		}
		r.piece = slices.Grow(r.piece[:0], p.size())[:p.size()]
		if err := cmp.Or(r.readAt(r.piece, p.offset), p.verify(r.piece)); err != nil {
			return err
		}
		r.take(r.piece[headerBytes:], &sel)
	}
	r.take(c.tail, &sel)
	return nil
}

func (sel *Selection) has(r *Row) bool {
	return sel.After < r.Revision && r.Revision <= sel.Through && bytes.HasPrefix(r.Position, sel.Prefix) && bytes.Compare(r.Position, sel.From) >= 0
}

func (r *Reader) fileAt(offset int64) *file {
	in := r.first
	for next := in.next.Load(); next != nil && next.Start <= offset; next = in.next.Load() {
		in = next
	}
	return in
}

func (r *Reader) readAt(data []byte, offset int64) error {
	in := r.fileAt(offset)
	_, err := in.ReadAt(data, offset-in.Start)
	return damage(err)
}

func (p *piece) size() int { return headerBytes + int(p.sizeBytes) }

func (p *piece) verify(data []byte) error {
	if le.Uint32(data) != checksum(data, p.offset) {
		return fmt.Errorf("%w: the written rows at offset %d fail their checksum", disk.ErrCorrupt, p.offset)
	}
	return nil
}

func (r *Reader) take(rows []byte, sel *Selection) {
	for each := (Row{}); len(rows) > 0; {
		rest := each.cut(rows)
		switch encoded := rows[:len(rows)-len(rest)]; {
		case !sel.has(&each):
		case r.rest != nil && bytes.Compare(each.Position, r.rest) >= 0:
			r.postponed++
		case sel.Newest:
			if r.keepNewest(&each, encoded); sel.MaxBytes > 0 && len(r.found) >= 2*sel.MaxBytes {
				r.shrink(sel.MaxBytes)
			}
		default:
			r.order = append(r.order, r.keep(&each, encoded))
		}
		rows = rest
		r.step(rowsPerPace)
	}
}

// step calls the pacer once in so many calls.
func (r *Reader) step(perPace int) {
	if r.unpaced++; r.unpaced >= perPace && r.pace != nil {
		r.unpaced = 0
		r.pace()
	}
}

// keep copies the bytes that a row was cut from.
func (r *Reader) keep(selected *Row, encoded []byte) place {
	start := len(r.found)
	r.found = append(r.found, encoded...)
	return placeOf(selected, encoded, start)
}

// keepNewest keeps the newer of a row and the version of it that was selected before. Two positions with
// one hash only leave more to sort.
func (r *Reader) keepNewest(selected *Row, encoded []byte) {
	hash := crc32.Checksum(selected.Position, castagnoli)
	if i, seen := r.byHash[hash]; seen {
		if kept := r.Row(i); bytes.Equal(kept.Position, selected.Position) {
			if r.replaced++; selected.Revision >= kept.Revision {
				r.order[i] = r.keep(selected, encoded)
			}
			return
		}
	}
	if r.byHash == nil {
		r.byHash = map[uint32]int{}
	}
	r.byHash[hash] = len(r.order)
	r.order = append(r.order, r.keep(selected, encoded))
}

func (r *Reader) forgetHashes() {
	if len(r.byHash) > keptHashes {
		r.byHash = nil
	}
	clear(r.byHash)
}

// Replaced returns how many versions the last Gather left out because it selected only the Newest.
func (r *Reader) Replaced() int { return r.replaced }

// Sort orders the selected rows, which must be of one table, by position and then newest first.
func (r *Reader) Sort() {
	start := 0
	for _, end := range r.deal() {
		if int(end)-start > 1 {
			slices.SortFunc(r.order[start:end], r.compare)
		}
		start = int(end)
	}
	r.order = slices.CompactFunc(r.order, func(a, b place) bool {
		r.step(quickStepsPerPace)
		return a.anchor == b.anchor && r.compareInAnchor(a, b) == 0
	})
}

// deal puts the rows into buckets by their anchors, which are spread evenly over the slot, and returns where each bucket ends.
// Most buckets then have one anchor at most.
func (r *Reader) deal() (ends []uint32) {
	const fewRows = 64
	if len(r.order) <= fewRows {
		r.ends = append(r.ends[:0], uint32(len(r.order)))
		return r.ends
	}
	r.ends = append(r.ends[:0], make([]uint32, len(r.order))...)
	bucket := func(p place) *uint32 {
		r.step(8 * quickStepsPerPace)
		return &r.ends[p.anchor*ident.Slots>>32*uint64(len(r.ends))>>32]
	}
	for _, p := range r.order {
		*bucket(p)++
	}
	start := uint32(0)
	for i, count := range r.ends {
		r.ends[i], start = start, start+count
	}
	r.dealt = slices.Grow(r.dealt[:0], len(r.order))[:len(r.order)]
	for _, p := range r.order {
		next := bucket(p)
		r.dealt[*next] = p
		*next++
	}
	r.order, r.dealt = r.dealt, r.order
	return r.ends
}

func (r *Reader) compare(a, b place) int {
	if r.step(quickStepsPerPace); a.anchor != b.anchor {
		return cmp.Compare(a.anchor, b.anchor)
	}
	if order := r.compareInAnchor(a, b); order != 0 {
		return order
	}
	return b.start - a.start
}

func (r *Reader) compareInAnchor(a, b place) int {
	if order := bytes.Compare(r.found[a.start:][a.restStart:a.restEnd], r.found[b.start:][b.restStart:b.restEnd]); order != 0 {
		return order
	}
	x, _ := binary.Uvarint(r.found[a.start:])
	y, _ := binary.Uvarint(r.found[b.start:])
	return cmp.Compare(y, x)
}

func (r *Reader) at(p place) (found Row) {
	found.cut(r.found[p.start:])
	return found
}

// Len returns the number of selected rows.
func (r *Reader) Len() int { return len(r.order) }

// Row returns one of them. It is valid until the next Gather.
func (r *Reader) Row(i int) Row {
	r.prefetch(i + rowsAhead)
	return r.at(r.order[i])
}

// rowsAhead is how far ahead of their use rows are prefetched. Those of one slot lie all over what Preload has read.
const rowsAhead = 8

func (r *Reader) prefetch(i int) {
	if i < len(r.order) {
		prefetch.Slice(r.found[r.order[i].start:], 128)
	}
}

// Search returns the number of sorted rows whose positions are less than a key.
func (r *Reader) Search(key []byte) int {
	i, _ := slices.BinarySearchFunc(r.order, key, func(p place, key []byte) int { return bytes.Compare(r.at(p).Position, key) })
	return i
}
