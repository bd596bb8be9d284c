package voter

import (
	"math"

	"quillhouse.example/pemba/internal/log/voter/keyindex"
	"quillhouse.example/pemba/internal/log/voter/sequence"
)

// rereadRows is how many keys of the log are stored at once.
const rereadRows = 1 << 16

// rereadKeys fills a gap of the index from this voter's own entries, and reports whether those had all of it.
// So a gap in which no write had a key closes too.
func (v *Voter) rereadKeys(gap keyindex.Gap) bool {
	_, state, last, _ := v.tail.read(math.MaxUint64, 0)
	if min(state.Revision, v.keys.Reached()) < gap.Through {
		return false
	}
	var rows []keyindex.Row
	reached := gap.After
	var failed error
	err := v.scanBatches(v.search(last, func(_ uint64, r run) bool { return r.last > gap.After }), last, func(b *sequence.Batch) bool {
		noEarlierKeyCounts := b.Uptime == 0 || state.Uptime-b.Uptime >= sequence.KeyAge
		if b.After > reached && !noEarlierKeyCounts {
			return false
		}
		switch reached, rows = b.Last(), v.keys.AppendRows(rows, b); {
		case len(rows) > 0 && v.shortOfRoom():
			failed = errShortOfRoom
		case len(rows) >= rereadRows || reached >= gap.Through:
			failed, rows = v.keys.Merge(v.running, rows), rows[:0]
		default:
			failed = v.running.Err()
		}
		return failed == nil && reached < gap.Through
	})
	return err == nil && failed == nil && reached >= gap.Through
}
