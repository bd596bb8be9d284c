package fetch

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
)

// A source that gets more requests than it has time for answers them all late, and then none is of
// any use. So each asker measures how fast a source answers it while a queue stands there, and
// refuses at once a request that would wait too long. Each then keeps there what the source answers
// it in that time, so their queues add up to that time however wide the cell is.
//
// A paused source gives no answers, and so no verdict. Its checks wait, as all can still be answered.
const (
	// A queue has stood for a backlogPeriod if most answers took over queuedWait.
	backlogPeriod, queuedWait = 250 * time.Millisecond, 25 * time.Millisecond
	// What was measured is forgotten after backlogMemory with no answer.
	backlogMemory = 2 * time.Second
)

var errBacklog error = fault.Overload("the nodes that hold a list which the check needs are overloaded; try again")

// backlog measures the queue at one source. It leaves out costly requests, which wait on purpose.
type backlog struct {
	// These are of the period that began at since.
	since           time.Time
	answers, queued int
	waited          time.Duration
	// periods holds the last two, of which the better counts: a pause spoils only one.
	periods [2]serving
}

// serving is how a source answered in one period. It is zero unless a queue stood.
type serving struct{ timeForEach, meanWait time.Duration }

// note counts some replies, and reports whether they have ended a second period with a queue.
func (b *backlog) note(replies []reply, now time.Time) (stands bool) {
	if now.Sub(b.since) > backlogMemory {
		*b = backlog{since: now}
	}
	for i := range replies {
		if r := &replies[i]; r.flight != nil && !r.flight.costly {
			wait := now.Sub(r.sent)
			if b.answers, b.waited = b.answers+1, b.waited+wait; wait > queuedWait {
				b.queued++
			}
		}
	}
	length := now.Sub(b.since)
	if length < backlogPeriod || b.answers == 0 {
		return false
	}
	var last serving
	if count := time.Duration(b.answers); 2*b.queued > b.answers {
		last = serving{length / count, b.waited / count}
	}
	*b = backlog{since: now, periods: [2]serving{b.periods[1], last}}
	return b.periods[0] != serving{} && last != serving{}
}

// expectedWait is for a request behind so many others. A source that is only far away answers no
// faster than it is asked, so the wait is never put at much more than has been seen.
func (b *backlog) expectedWait(open int, now time.Time) time.Duration {
	if now.Sub(b.since) > backlogMemory {
		return 0
	}
	earlier, last := b.periods[0], b.periods[1]
	return min(time.Duration(open)*min(earlier.timeForEach, last.timeForEach), 2*last.meanWait)
}

// cannotWait reports whether every source that could answer a new flight would take too long.
func (d *dispatcher) cannotWait(fl *flight) bool {
	if fl.within == 0 || fl.costly || fl.outdated {
		return false
	}
	isBehind := func(s *source) bool { return s.backlog.expectedWait(s.pending.plain, d.now) > fl.within }
	slot := fl.key.Slot()
	found := d.routes.Serves(slot)
	if found && !isBehind(&d.disk) {
		return false
	}
	mayAnswer := func(m *placement.Member) bool {
		switch p := d.peers[idOf(m)]; {
		case m.Name == d.self.Name:
			return false
		case p != nil && isBehind(&p.source):
			found = true
			return false
		default:
			return p == nil || d.health(p) != down
		}
	}
	return !slices.ContainsFunc(d.routes.Owners(slot), mayAnswer) && !slices.ContainsFunc(d.routes.Remote(slot), mayAnswer) && found
}

// HasBacklog reports whether a queue has lately stood at any source. If not, Request.Within has no
// effect, and need not be worked out.
func (f *Fetcher) HasBacklog() bool { return f.hasBacklog.Load() }
