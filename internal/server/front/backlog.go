package front

import "time"

const (
	// A connection is flooded if its requests go on waiting floodDelay before they are read, or half of their
	// timeout, or if three quarters of the calls that it may have open do. Past that they would queue unseen in the client.
	floodDelay = 250 * time.Millisecond
	// A delay with fewer calls than this behind it is a stall of one end, not a flood.
	minFloodCalls = 256
	// For the next floodTime a request may wait only lateDelay. Then the flood must show itself again.
	lateDelay = 8 * time.Millisecond
	floodTime = time.Second
	// A flood that is spread over many connections shows in the loop's queue: a read is overdue once it has
	// waited there for overdueDelay, or half of its calls' timeout, and behind overdueCalls.
	overdueDelay = 100 * time.Millisecond
	overdueCalls = 3072
	// A wait that is long only for some callers' timeouts spares those whose timeouts are spareFactor times as long.
	spareFactor = 4
)

var backlogPing = [8]byte{'b', 'a', 'c', 'k', 'l', 'o', 'g'}

// wait is how long something has been in a queue, and how many calls were ahead of it.
type wait struct {
	took  time.Duration
	calls int
	// stopped is the part for which this process is known not to have run.
	stopped time.Duration
}

// trend tells a queue that stands from one that is being worked off. A pause of either end, or a burst, makes requests
// wait as long as a flood does. But each wait then has fewer calls ahead of it than the one before, and they soon end.
type trend struct {
	// long counts the latest waits that were long, since the queue last shrank.
	long int
	last wait
}

func (t *trend) hasShrunk(w wait) bool { return w.calls < t.last.calls*3/4 }

// add takes a wait that has ended.
func (t *trend) add(w wait) {
	if t.hasShrunk(w) {
		t.long = 0
	}
	if t.long, t.last = t.long+1, w; w.took <= lateDelay {
		t.long = 0
	}
}

// stands reports whether the next wait, which may be still going on, shows a queue that is not going away.
// The first long wait may be the pause itself, and the second what has gathered during it.
func (t *trend) stands(w wait) bool { return t.long >= 2 && !t.hasShrunk(w) }

// backlog measures how long a connection's requests wait to be read, and tells when they are late.
//
// Flow control alone does not survive a flood: the excess queues in the client, oldest first, until
// every request arrives with no time left. Nor does an empty socket show that the queue is gone, since
// TCP hands it over a window at a time. A ping measures it, because the answer comes back behind all
// that the client has sent. The bounds spare a client that merely keeps many calls open.
type backlog struct {
	// pinged is when the unanswered ping was sent, or zero, and calls have begun since.
	pinged time.Time
	calls  int
	// roundTrip is the shortest time that a ping has taken.
	roundTrip time.Duration
	// pings follows their waits, and reads those of the connection in the loop's queue.
	pings, reads trend
	// timeout is that of a recent check, or zero.
	timeout time.Duration
	// floodedUntil is in the future while the connection is flooded, and floodedForAllUntil while it is whatever
	// its calls' timeouts. floodWait is the wait that last showed the flood.
	floodedUntil, floodedForAllUntil time.Time
	floodWait                        time.Duration
	// standing is set if the requests that are being read come from a queue that stands, and late if they have waited too long.
	standing, late bool
	// lateBelow is the least timeout for which they are not late after all, or zero if they are late for any.
	lateBelow time.Duration
	// overdue is set if the read has waited too long in the loop's queue, for whatever reason.
	overdue bool
}

// patience shortens a delay for callers that would give up soon after it.
func (b *backlog) patience(delay time.Duration) time.Duration {
	if b.timeout == 0 {
		return delay
	}
	return min(delay, max(b.timeout/2, lateDelay))
}

// wasFlooded spares a flood that has just lapsed the proof that it stands.
func (b *backlog) wasFlooded(now time.Time) bool { return now.Sub(b.floodedUntil) < floodTime }

// read notes a read from the socket, and reports whether to send a ping. Only a busy connection needs one.
func (b *backlog) read(now time.Time, busy bool, openLimit int) (ping bool) {
	ping = b.judgePings(now, busy, openLimit)
	if b.lateBelow = 0; b.late && !now.Before(b.floodedForAllUntil) {
		b.lateBelow = spareFactor * b.floodWait
	}
	return ping
}

func (b *backlog) judgePings(now time.Time, busy bool, openLimit int) (ping bool) {
	// What was sent while the last ping was out has waited about as long as that did.
	b.standing, b.late = false, now.Before(b.floodedUntil) && b.pings.last.took > b.patience(floodDelay)
	if b.pinged.IsZero() {
		ping = busy || b.roundTrip == 0 || b.pings.long > 0 || now.Before(b.floodedUntil)
		if ping {
			b.pinged, b.calls = now, 0
		}
		return ping
	}
	// A client that does not answer pings has no round trip, and is never refused.
	w := wait{took: now.Sub(b.pinged) - b.roundTrip, calls: b.calls}
	b.standing = busy && b.roundTrip > 0 && w.calls > minFloodCalls && (b.pings.stands(w) || b.wasFlooded(now))
	if forAll := w.calls > openLimit*3/4 || w.took > floodDelay; b.standing && (forAll || w.took > b.patience(floodDelay)) {
		if b.floodedUntil, b.floodWait = now.Add(floodTime), w.took; forAll {
			b.floodedForAllUntil = b.floodedUntil
		}
	}
	b.late = b.late || (w.took > lateDelay && now.Before(b.floodedUntil))
	return false
}

// queued follows read, with that read's wait in the loop's queue.
func (b *backlog) queued(w wait) {
	stands := b.reads.stands(w) && w.calls > minFloodCalls
	b.reads.add(w)
	b.overdue = w.calls > overdueCalls && w.took > b.patience(overdueDelay)
	b.standing = b.standing || stands
	switch {
	case !b.overdue || (!stands && w.took-w.stopped <= overdueDelay):
	case w.took > overdueDelay || (b.late && b.lateBelow == 0):
		b.late, b.lateBelow = true, 0
	default:
		b.late, b.lateBelow = true, max(b.lateBelow, spareFactor*w.took)
	}
}

// spares reports whether a call of a late read has time enough, by its timeout or the lack of one.
func (b *backlog) spares(timeout time.Duration) bool {
	return b.lateBelow > 0 && (timeout == 0 || timeout >= b.lateBelow)
}

func (b *backlog) answered(now time.Time) {
	took := max(now.Sub(b.pinged), 1)
	if b.roundTrip == 0 || took < b.roundTrip {
		b.roundTrip = took
	}
	b.pings.add(wait{took: took - b.roundTrip, calls: b.calls})
	b.pinged = time.Time{}
}
