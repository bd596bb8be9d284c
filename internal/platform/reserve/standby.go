package reserve

import "time"

// A process that has one processor is given a second as a standby. Without it, a sync, a page fault or a long step would stop
// the event loop until the runtime's monitor noticed, which takes up to 20 ms. The standby is freed only once the loop has not
// run for stalledAfter, and never because there is more work: its core is probably not this process's to use.
const stalledAfter = 3 * time.Millisecond

// Polled says that the event loop has looked for work, whether or not it had to wait for any.
func (r *Reserve) Polled(now time.Time) {
	if !r.isStandby {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	gap := now.Sub(r.polledAt)
	if r.alarm == nil || gap < postponeGap {
		return
	}
	r.polledAt = now
	switch {
	case r.held.Load() > 0:
		r.alarm.set(stalledAfter, releaseGap)
	case gap < stalledAfter && r.demand() <= 1: // Whatever stalled the loop must not be left with the only processor.
		r.holdStandby()
	}
}

// reclaimStandby takes the standby from work that would otherwise keep it busy, unless the loop is idle or stalled.
func (r *Reserve) reclaimStandby(now time.Time) {
	if r.alarm != nil && r.held.Load() == 0 && now.Sub(r.polledAt) < stalledAfter {
		r.holdStandby()
	}
}

func (r *Reserve) holdStandby() {
	r.alarm.set(stalledAfter, releaseGap)
	r.hold(1)
}
