package segment

import (
	"cmp"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// An expired row stays in its table for as long as the history lasts. So the counts of a table that
// has rows with an expiry are weighed by a sample, which is taken as the file is opened.
const (
	// sampledBlocks are spread evenly, so that a long list has its share of them.
	sampledBlocks = 8
	// keptExpiries is the most times that a sample keeps.
	keptExpiries = 32
)

const never tuple.Time = math.MaxInt64

// expiries says when some things end. The zero value has them all last.
type expiries struct {
	// share is that of those which end at all, and times holds the least of each of some equal parts of those.
	share float64
	times []tuple.Time
}

func expiriesOf(sample []tuple.Time) (e expiries) {
	slices.Sort(sample)
	ending, _ := slices.BinarySearch(sample, never)
	e.share, e.times = float64(ending)/float64(max(len(sample), 1)), make([]tuple.Time, min(ending, keptExpiries))
	for i := range e.times {
		e.times[i] = sample[i*ending/len(e.times)]
	}
	return e
}

// liveShare errs low.
func (e expiries) liveShare(now tuple.Time) float64 {
	ended, _ := slices.BinarySearch(e.times, now+1)
	return 1 - e.share*float64(ended)/float64(max(len(e.times), 1))
}

// LiveShares returns about what part of the table's lists have an entry that has not expired, and
// what part of their entries have not. It reads nothing.
func (t *Table) LiveShares(now tuple.Time) (ofLists, ofEntries float64) {
	return t.listExpiries.liveShare(now), t.entryExpiries.liveShare(now)
}

// sampleExpiries leaves a damaged block to whoever needs its rows.
func (s *Segment) sampleExpiries(number int) {
	t := s.Tables[number]
	if t.EarliestExpiry == 0 || t.Lists == 0 {
		return
	}
	var lists, entries []tuple.Time
	var last ident.ID
	var c Cursor
	for i, count := 0, min(t.rows.len(), sampledBlocks); i < count; i++ {
		block := (2*i + 1) * t.rows.len() / (2 * count)
		c.Reset(s)
		c.endBlock = block + 1
		for more := c.enter(number, block); more; more = c.advance() {
			if !t.Runs[c.state.run-1].Listed {
				continue
			}
			terms, _ := tuple.DecodePayload(c.payload)
			end := cmp.Or(terms.Expires, never)
			if len(lists) == 0 || c.anchor != last {
				lists = append(lists, end)
			}
			last, entries, lists[len(lists)-1] = c.anchor, append(entries, end), max(lists[len(lists)-1], end)
		}
	}
	t.listExpiries, t.entryExpiries = expiriesOf(lists), expiriesOf(entries)
}
