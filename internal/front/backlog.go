package front

import "time"

const (
	// A connection is flooded if requests wait floodDelay in its socket, or if floodCalls do.
	floodDelay = 250 * time.Millisecond
	floodCalls = maxStreams * 3 / 4
	// From then on a request may wait latePatience, until none has waited longer for calmTime.
	latePatience = 8 * time.Millisecond
	calmTime     = time.Second
	// A read of less than shortReadBytes has probably emptied the socket.
	shortReadBytes = 8 << 10
)

var backlogPing = [8]byte{'b', 'a', 'c', 'k', 'l', 'o', 'g'}

// backlog tells which of a connection's requests are better refused than answered.
//
// Flow control alone does not survive a flood: the excess queues in the client, oldest first, until
// every request arrives with no time left. But a client that only keeps many calls open, each waiting
// for its answer, also never lets its socket empty, and must not be refused. A ping tells the two
// apart, since its answer comes back behind all that the client has already sent.
type backlog struct {
	// emptied is when the socket was last empty.
	emptied time.Time
	// pinged is when the unanswered ping was sent, or zero. calls have begun since, or since emptied.
	pinged time.Time
	calls  int
	// floodedUntil is in the future while the connection is flooded.
	floodedUntil time.Time
	// late is set if the requests of the last read have waited too long.
	late bool
}

// read notes a read from the socket, and reports whether to send a ping.
func (b *backlog) read(now time.Time, emptied bool) (ping bool) {
	if emptied {
		b.emptied, b.calls = now, 0
	}
	behind := now.Sub(b.emptied)
	if !b.pinged.IsZero() && (b.calls > floodCalls || min(now.Sub(b.pinged), behind) > floodDelay) {
		b.floodedUntil = now.Add(calmTime)
	}
	if b.late = behind > latePatience && now.Before(b.floodedUntil); b.late {
		b.floodedUntil = now.Add(calmTime)
	}
	if ping = behind > latePatience && b.pinged.IsZero() && !b.late; ping {
		b.pinged, b.calls = now, 0
	}
	return ping
}

func (b *backlog) answered() { b.pinged = time.Time{} }
