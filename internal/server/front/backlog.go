package front

import (
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A connection is flooded if its requests wait floodDelay before they are read, or if three quarters of the
	// calls that it may have open do. Past that they would queue unseen in the client.
	floodDelay = 250 * time.Millisecond
	// A delay with fewer calls than this behind it is a stall of one end, not a flood.
	minFloodCalls = 256
	// For the next floodTime a request may wait only lateDelay. Then the flood must show itself again.
	lateDelay = 8 * time.Millisecond
	floodTime = time.Second
	// A flood that is spread over many connections shows in the loop's queue: a read is overdue once it has
	// waited there for overdueDelay, and behind overdueCalls.
	overdueDelay = 100 * time.Millisecond
	overdueCalls = 3072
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
func (b *backlog) read(now time.Time, busy bool, openLimit int) (ping bool) {
	if b.pinged.IsZero() {
		ping = busy || b.roundTrip == 0 || now.Before(b.floodedUntil)
		if ping {
			b.pinged, b.calls = now, 0
		}
		return ping
	}
	// A client that does not answer pings has no round trip, and is never refused.
	waited := now.Sub(b.pinged) - b.roundTrip
	nearlyFull := b.calls > openLimit*3/4
	standing := waited > floodDelay && b.calls > minFloodCalls
	if busy && b.roundTrip > 0 && (nearlyFull || standing) {
		b.floodedUntil = now.Add(floodTime)
	}
	b.late = waited > lateDelay && now.Before(b.floodedUntil)
	return false
}

func (b *backlog) answered(now time.Time) {
	if took := max(now.Sub(b.pinged), 1); b.roundTrip == 0 || took < b.roundTrip {
		b.roundTrip = took
	}
	b.pinged, b.late = time.Time{}, false
}

var floodRefusal = slices.Clip(appendStatus([]byte(okHeaders), status.New(codes.Unavailable, "this node is overloaded; try another")))

// refusals counts the calls of one method that were shed and have not been reported.
type refusals struct {
	method *method
	calls  int
}

// shed refuses a call on its headers alone, unless it is past the last stream that will be served. Each
// refusal is time taken from the answers, so there is no Call, no look at the key, and no copy of the message.
func (c *conn) shed(o *opening, m *method) bool {
	if m != c.refusals.method {
		c.reportRefusals()
		c.refusals.method = m
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finalStream != math.MaxInt32 {
		return false
	}
	c.lastStream, c.lastReset = o.stream, o.stream // Its data is then ignored.
	c.headers(o.stream, o.echo(floodRefusal), true)
	c.refusals.calls++
	c.inlined.add(arrivals{messages: 1, calls: 1})
	return true
}

func (c *conn) reportRefusals() {
	if c.refusals.calls > 0 {
		c.server.refused(c.refusals.method, codes.Unavailable, c.refusals.calls)
		c.refusals.calls = 0
	}
}
