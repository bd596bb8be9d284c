package keyindex

import (
	"maps"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// heldRevisions is how many revisions share a range.
const heldRevisions = 1 << 22

// heldRanges bounds the revisions of the stored rows, coarsely. Another voter sends its rows mostly in order of revision,
// so a copy can tell that nearly all of them are new without a lookup for each.
type heldRanges map[tuple.Revision]*heldRange

type heldRange struct {
	_           struct{} `cbor:",toarray"`
	Least, Most tuple.Revision
	// Newest is the greatest Uptime among its rows.
	Newest time.Duration
}

func (h heldRanges) add(r *Row) {
	revision := r.Stamp.Revision
	held := h[revision/heldRevisions]
	if held == nil {
		held = &heldRange{Least: revision}
		h[revision/heldRevisions] = held
	}
	held.Least, held.Most, held.Newest = min(held.Least, revision), max(held.Most, revision), max(held.Newest, r.Uptime)
}

func (h heldRanges) mayHave(revision tuple.Revision) bool {
	held := h[revision/heldRevisions]
	return held != nil && held.Least <= revision && revision <= held.Most
}

func (h heldRanges) expire(uptime time.Duration) {
	maps.DeleteFunc(h, func(_ tuple.Revision, held *heldRange) bool { return hasExpired(held.Newest, uptime) })
}
