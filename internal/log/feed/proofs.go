package feed

import (
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// lease is the promised 5 s of staleness, less a margin for clocks that run at different rates.
const lease = 4700 * time.Millisecond

// freeLag is how far the log's time may be behind without shortening a proof. It comes out of that margin.
const freeLag = 200 * time.Millisecond

// proof says that every write acknowledged before a moment on this node's clock is at or below a revision,
// and that the revision's time, by which expiry is judged, was then at most freeLag old.
// The moment is noted before the probe is sent, so no delay or pause anywhere can make it too late.
type proof struct {
	asked    time.Time
	revision tuple.Revision
}

// proofOf dates a probe's answer back by the log's lag. So heartbeats alone prove nothing: the log must be committing.
func proofOf(asked time.Time, revision tuple.Revision, lag time.Duration) proof {
	return proof{asked.Add(-max(lag-freeLag, 0)), revision}
}

// lapsed consults both of the machine's clocks, because the monotonic one stops while the machine is
// suspended. A jump of the wall clock can only end a proof early, and the next probe mends that.
func (p proof) lapsed(now time.Time) bool {
	return now.Sub(p.asked) >= lease || now.UnixNano()-p.asked.UnixNano() >= int64(lease)
}

// proofs holds every proof that has not lapsed, since a node that lags can use only an older one.
type proofs struct {
	mu sync.Mutex // orders the writers of live
	// live is immutable. Along it, both the moments and the revisions fall.
	live atomic.Pointer[[]proof]
}

func (ps *proofs) add(p proof) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	live, now := []proof{p}, time.Now()
	if old := ps.live.Load(); old != nil {
		if (*old)[0].asked.After(p.asked) {
			return
		}
		for _, q := range *old {
			if q.revision < p.revision && !q.lapsed(now) {
				live = append(live, q)
			}
		}
	}
	ps.live.Store(&live)
}

// best returns the latest proof that a node at the applied revision can use.
func (ps *proofs) best(applied tuple.Revision) (proof, bool) {
	if live := ps.live.Load(); live != nil {
		for _, p := range *live {
			if p.revision <= applied {
				return p, true
			}
		}
	}
	return proof{}, false
}

// Fresh reports whether a snapshot at the applied revision holds every write acknowledged more than
// 5 s before this call, and bears a time no older than that. It takes no lock.
func (c *Client) Fresh(applied tuple.Revision) bool {
	p, ok := c.proofs.best(applied)
	return ok && !p.lapsed(time.Now())
}
