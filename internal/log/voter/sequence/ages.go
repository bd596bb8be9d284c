package sequence

import (
	"sort"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// markSpan is how exactly the age of a snapshot is known.
const markSpan = 100 * time.Millisecond

// maxDrift is how far the log's time may trail the leader's monotonic clock before it counts as
// having stood still. Corrections from the other voters' clocks are far smaller.
const maxDrift = 50 * time.Millisecond

// ages says how old the snapshots from the horizon on can be, oldest first. A write that was given up must not land
// long afterwards, when it could undo a later one.
type ages []mark

// mark covers the revisions from first up to the next mark's. None is older than it.
type mark struct {
	first tuple.Revision
	time  tuple.Time
	// led is for how long its leader had led by the monotonic clock, which runs while the log's time stands still.
	// It is zero in a machine, since every later leader began after it.
	led time.Duration
}

func (m mark) ageAt(now mark) time.Duration {
	return max(elapsedTime(m.time, now.time), now.led-m.led)
}

// add notes the first record of a batch.
func (a *ages) add(next mark) {
	if n := len(*a); n == 0 || (*a)[n-1].ageAt(next) >= markSpan {
		*a = append(*a, next)
	}
}

// forget drops the marks that cover nothing from a revision on.
func (a *ages) forget(before tuple.Revision) {
	for len(*a) > 1 && (*a)[1].first <= before {
		*a = (*a)[1:]
	}
}

// horizon forgets the snapshots that are over windowAge old, and returns the first that is not, which may be the next.
func (a *ages) horizon(next mark) tuple.Revision {
	for len(*a) > 0 && (*a)[0].ageAt(next) > windowAge {
		*a = (*a)[1:]
	}
	if len(*a) == 0 {
		return next.first
	}
	return (*a)[0].first
}

// steadyTime returns the least that the log's time would now be, had it never stood still since a
// snapshot was made.
func (a ages) steadyTime(snapshot tuple.Revision, now mark) tuple.Time {
	after := sort.Search(len(a), func(i int) bool { return a[i].first > snapshot })
	if after == 0 {
		return now.time
	}
	m := a[after-1]
	return m.time + tuple.Time(m.ageAt(now).Microseconds())
}

// markAfter returns the mark for a record that follows a revision. The empty log's snapshot is as old as its first record.
func markAfter(revision tuple.Revision, now tuple.Time, led time.Duration) mark {
	if revision == 0 {
		return mark{0, now, led}
	}
	return mark{revision + 1, now, led}
}
