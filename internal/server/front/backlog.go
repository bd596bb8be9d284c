package front

import "time"

const (
	// A connection is flooded if its requests wait floodDelay before they are read, or if floodCalls do.
	floodDelay = 250 * time.Millisecond
	floodCalls = maxStreams * 3 / 4
	// A delay with fewer calls than this behind it is a stall of one end, not a flood.
	minFloodCalls = 256
	// For the next floodTime a request may wait only latePatience. Then the flood must show itself again.
	latePatience = 8 * time.Millisecond
	floodTime    = time.Second
)

var backlogPing = [8]byte{'b', 'a', 'c', 'k', 'l', 'o', 'g'}

// backlog tells which of a connection's requests are better refused than answered.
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
	// floodedUntil is in the future while the connection is flooded.
	floodedUntil time.Time
	// late is set if the requests that are being read have waited too long.
	late bool
}

// read notes a read from the socket, and reports whether to send a ping. Only a busy connection needs one.
func (b *backlog) read(now time.Time, busy bool) (ping bool) {
	if b.pinged.IsZero() {
		if ping = busy || b.roundTrip == 0 || now.Before(b.floodedUntil); ping {
			b.pinged, b.calls = now, 0
		}
		return ping
	}
	// A client that does not answer pings has no round trip, and is never refused.
	waited := now.Sub(b.pinged) - b.roundTrip
	if busy && b.roundTrip > 0 && (b.calls > floodCalls || waited > floodDelay && b.calls > minFloodCalls) {
		b.floodedUntil = now.Add(floodTime)
	}
	b.late = waited > latePatience && now.Before(b.floodedUntil)
	return false
}

func (b *backlog) answered(now time.Time) {
	if took := max(now.Sub(b.pinged), 1); b.roundTrip == 0 || took < b.roundTrip {
		b.roundTrip = took
	}
	b.pinged, b.late = time.Time{}, false
}
