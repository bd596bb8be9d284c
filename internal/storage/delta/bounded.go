package delta

import (
	"bytes"
	"hash/crc32"
	"math"
	"slices"
)

// One object may have any number of rows in the delta, in any order, and many scans may read it at once. So a Gather
// with MaxBytes keeps only the least positions, and its caller gathers again for the rest.

// Rest returns the least position that the last Gather may have left out for its MaxBytes, or nil if it left out none.
func (r *Reader) Rest() []byte { return r.rest }

// Postponed returns how many rows it left out so.
func (r *Reader) Postponed() int { return r.postponed }

// takeLongTail is Gather's look at the rows in memory, if those are many. One reader at a time copies them, and does not pause meanwhile.
func (r *Reader) takeLongTail(sel Selection, bits, mask uint64) slotRows {
	r.rows.longTailMu.Lock()
	defer r.rows.longTailMu.Unlock()
	c, _ := r.rows.snapshot(sel.Slot, bits, mask, nil, math.MaxInt)
	r.pace = nil
	r.take(c.tail, &sel)
	r.pace = sel.Pace
	c.tail = nil
	return c
}

// shrink keeps the selected rows with the least positions, as far as they take a size.
func (r *Reader) shrink(maxBytes int) {
	r.Sort()
	kept := 0
	for sizeBytes := 0; kept < r.Len() && (sizeBytes < maxBytes || bytes.Equal(r.Row(kept).Position, r.Row(kept-1).Position)); kept++ {
		sizeBytes += len(r.encodedAt(r.order[kept]))
	}
	if kept < r.Len() {
		r.rest, r.postponed, r.order = bytes.Clone(r.Row(kept).Position), r.postponed+r.Len()-kept, r.order[:kept]
	}
	slices.SortFunc(r.order, func(a, b place) int { return a.start - b.start })
	clear(r.byHash)
	end := 0
	for i, p := range r.order {
		r.order[i].start = end
		end += copy(r.found[end:], r.encodedAt(p))
		r.byHash[crc32.Checksum(r.Row(i).Position, castagnoli)] = i
	}
	r.found = r.found[:end]
}

func (r *Reader) encodedAt(p place) []byte {
	return r.found[p.start : len(r.found)-len(new(Row).cut(r.found[p.start:]))]
}
