// Package fresh decides whether a node's snapshot may stand for the present. Proofs keeps the answers to the node's
// probes of the log, and a Merger lets many askers share one probe.
package fresh

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

// lease is the promised 5 s of staleness, less a margin for clocks that run at different rates.
const lease = 4700 * time.Millisecond

// freeLag is how far the log's time may be behind without shortening a proof. It comes out of that margin.
const freeLag = 200 * time.Millisecond

// hardwareLease is the lease on the hardware clock. That needs no margin for its rate, since it counts only beside the others.
const hardwareLease = 5*time.Second - freeLag

// Moment is when a probe is sent.
type Moment struct {
	time.Time
	hardware hardwareclock.Mark
}

// proof says that every write acknowledged before a moment on this node's clock is at or below a revision,
// and that the revision's time, by which expiry is judged, was then at most freeLag and behind old.
// The moment is noted before the probe is sent, so no delay or pause anywhere can make it too late.
type proof struct {
	asked    time.Time
	revision tuple.Revision
	behind   time.Duration
	// hardware says what asked was on the hardware clock.
	hardware hardwareclock.Mark
}

// lapsed consults both of the machine's clocks, because the monotonic one stops while the machine is
// suspended. A jump of the wall clock can only end a proof early, and the next probe mends that.
func (p proof) lapsed(now time.Time) bool {
	return now.Sub(p.asked) >= lease || now.UnixNano()-p.asked.UnixNano() >= int64(lease)
}

// Proofs holds every proof that has not lapsed, since a node that lags can use only an older one.
type Proofs struct {
	// Hardware is the machine's hardware clock, or nil. It is set before the first probe.
	Hardware *hardwareclock.Clock

	mu sync.Mutex // guards drift and offsetAsked, and orders the writers of live and reached
	// live is immutable. Along it, both the moments and the revisions fall.
	live  atomic.Pointer[[]proof]
	drift drift
	// doubt is nil unless a probe has told of too large an offset. The latest that knew the offset was sent at offsetAsked.
	doubt       atomic.Pointer[timeDoubt]
	offsetAsked time.Time
	// reached is the recent answer that shows the log's time to be furthest on.
	reached atomic.Pointer[reachedTime]
}

// reachedTime says that the log's clock had reached a time when a probe's answer arrived.
type reachedTime struct {
	answered time.Time
	logTime  tuple.Time
}

func (r *reachedTime) at(moment time.Time) tuple.Time {
	return r.logTime + tuple.Time(moment.Sub(r.answered).Microseconds())
}

// LogTimeAt returns a time that the log's clock will have reached at a moment on this node's, or zero if it knows of none.
// It is early by the quickest recent trip from the leader. It takes no lock.
func (ps *Proofs) LogTimeAt(moment time.Time) tuple.Time {
	if r := ps.reached.Load(); r != nil {
		return r.at(moment)
	}
	return 0
}

// noteReached also takes an answer which shows that the log's clock has gone back.
func (ps *Proofs) noteReached(asked time.Time, logTime tuple.Time) {
	now, r := time.Now(), ps.reached.Load()
	if logTime != 0 && (r == nil || logTime >= r.at(now) || logTime < r.at(asked) || now.Sub(r.answered) > lease) {
		ps.reached.Store(&reachedTime{now, logTime})
	}
}

// timeDoubt says that a snapshot from before a time cannot stand for the present, because of an offset.
type timeDoubt struct {
	offset voter.Offset
	before tuple.Time
}

// everySnapshot is a timeDoubt's bound while its offset lasts.
const everySnapshot = tuple.Time(math.MaxInt64)

// noteOffset keeps the snapshots from before a step in doubt once the log has followed it, since they bear the old time.
func (ps *Proofs) noteOffset(timing voter.Timing) {
	switch last := ps.doubt.Load(); {
	case timing.Offset.TooLarge():
		ps.doubt.Store(&timeDoubt{timing.Offset, everySnapshot})
	case last != nil && last.before == everySnapshot:
		ps.doubt.Store(&timeDoubt{last.offset, timing.Now - tuple.Time(lease.Microseconds())})
	}
}

// Now returns the moment for a probe that is about to be sent.
func (ps *Proofs) Now() Moment {
	mark := ps.Hardware.Mark() // First, so that a freeze between the two readings can only make the moment too early.
	return Moment{time.Now(), mark}
}

// Accept takes a probe's answer. Its proof is dated back by the log's lag, so heartbeats alone prove nothing: the log
// must be committing. Proofs are also dated back by what this node's clock has lost, or is likely to.
func (ps *Proofs) Accept(sent Moment, revision tuple.Revision, timing voter.Timing) {
	asked := sent.Time
	ps.mu.Lock()
	defer ps.mu.Unlock()
	// An earlier release's leader says nothing of time, and a later one says at least its lag.
	known := timing.Now != 0 || timing.Lag == 0
	if known && !asked.Before(ps.offsetAsked) {
		ps.offsetAsked = asked
		ps.noteOffset(timing)
	}
	ps.noteReached(asked, timing.Now)
	lost := ps.drift.note(reading{asked, timing.Now})
	if old := ps.live.Load(); old != nil && lost > 0 {
		older := slices.Clone(*old)
		for i := range older {
			older[i].asked = older[i].asked.Add(-lost)
		}
		ps.live.Store(&older)
	}
	ps.add(proof{asked.Add(-max(timing.Lag-freeLag, 0) - ps.drift.lossIn(lease)), revision, timing.Offset.Behind(), sent.hardware})
}

func (ps *Proofs) add(p proof) {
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
func (ps *Proofs) best(applied tuple.Revision) (proof, bool) {
	if live := ps.live.Load(); live != nil {
		for _, p := range *live {
			if p.revision <= applied {
				return p, true
			}
		}
	}
	return proof{}, false
}

// Offset returns how far from the voters' clocks the log's time was found, if that keeps a snapshot with the given time
// from standing for the present, and otherwise zero. It takes no lock.
func (ps *Proofs) Offset(snapshotTime tuple.Time) voter.Offset {
	if doubt := ps.doubt.Load(); doubt != nil && snapshotTime < doubt.before {
		return doubt.offset
	}
	return 0
}

// Fresh reports whether a snapshot at the applied revision holds every write acknowledged more than
// 5 s before this call, and bears a time no older than that. It takes no lock.
func (ps *Proofs) Fresh(applied tuple.Revision) bool {
	p, ok := ps.best(applied)
	return ok && !p.lapsed(time.Now().Add(p.behind))
}

// HasWrites is Fresh for a snapshot in which nothing can expire, so it allows nothing for the voters' clocks.
func (ps *Proofs) HasWrites(applied tuple.Revision) bool {
	p, ok := ps.best(applied)
	return ok && !p.lapsed(time.Now())
}

// FrozenSince reports whether the proof of a snapshot at the applied revision may have lapsed by the hardware clock, as of
// its last Refresh. The node may then have been frozen with its own clocks. Fresh disregards that, because the hardware
// clock may only have jumped, and a new probe settles the question. It takes no lock.
func (ps *Proofs) FrozenSince(applied tuple.Revision) bool {
	p, _ := ps.best(applied)
	return ps.Hardware.MayHavePassed(p.asked.Add(hardwareLease-p.behind), p.hardware)
}

// Empty reports whether no probe has been answered yet.
func (ps *Proofs) Empty() bool { return ps.live.Load() == nil }
