package reserve

import "time"

const (
	// The loop is late once it has not rested for lateAfter. A processor is freed then, and another after each releaseGap.
	lateAfter  = 2 * time.Millisecond
	releaseGap = 500 * time.Microsecond
	// The alarm is postponed at most once in postponeGap, since that takes a system call.
	postponeGap = 400 * time.Microsecond
	// Processors are held once the loop has been punctual, and alone, for leastCalm.
	leastCalm = 2 * time.Millisecond
	// A hold that lasts less than payingTime wakes more threads than it saves. Each doubles the wait for the next, up to maxBackoff.
	payingTime = 5 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
)

// policy decides when processors are held. It does no I/O.
type policy struct {
	// restedAt is the last rest that counted, and calmSince is when more than one processor was last needed.
	restedAt, calmSince time.Time
	// heldSince is zero unless all idle processors are held.
	heldSince time.Time
	// After a hold that did not pay, the next waits for backoff, until retryAt.
	backoff time.Duration
	retryAt time.Time
}

// isDue reports whether a rest is worth counting.
func (p *policy) isDue(now time.Time) bool { return now.Sub(p.restedAt) >= postponeGap }

// rested counts a rest, after which the loop may have been the only goroutine with work. It reports whether to hold the other processors.
func (p *policy) rested(now time.Time, alone bool) (hold bool) {
	if !alone || now.Sub(p.restedAt) > lateAfter {
		p.disturbed(now)
	}
	p.restedAt = now
	hold = now.Sub(p.calmSince) >= leastCalm && !now.Before(p.retryAt)
	if hold && p.heldSince.IsZero() {
		p.heldSince = now
	}
	return hold
}

// disturbed notes that one processor was not enough.
func (p *policy) disturbed(now time.Time) {
	switch {
	case p.heldSince.IsZero():
	case p.restedAt.Sub(p.heldSince) < payingTime:
		p.backoff = min(2*p.backoff+leastCalm, maxBackoff)
		p.retryAt = now.Add(p.backoff)
	default:
		p.backoff = 0
	}
	p.calmSince, p.heldSince = now, time.Time{}
}
