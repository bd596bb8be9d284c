package front

import (
	"errors"
	"io"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// untilReady is the delay of a poll that waits for a socket.
const untilReady time.Duration = -1

// poller is where the loop waits. Go's own wakes a thread for each packet, even one that nobody waits for,
// so where the system allows it, sockets are moved to one that can be left alone between ticks.
type poller interface {
	// watch returns a copy of a connection's descriptor, whose readiness is reported once for each change.
	watch(fd uintptr, c *conn) (watched, error)
	// poll sleeps for a delay, and returns what is ready then. One goroutine at a time may call it.
	// Unless the limit is zero, one of Go's own timers ends the sleep after that long.
	poll(delay, limit time.Duration) (found []readiness, slept bool)
	// interrupt makes the current poll return, or else the next.
	interrupt()
	close()
}

// watched is a socket whose reads and writes never wait: they move what they can, even nothing.
type watched interface {
	io.ReadWriteCloser
	// peek is a read that leaves its bytes in the socket, until discard has been given as many.
	peek(p []byte) (int, error)
	discard(p []byte)
	// number returns the descriptor, which is valid until Close.
	number() int
}

type readiness struct {
	conn   *conn
	events events
	// quietAt is the time of the look before, which had not found these events.
	quietAt time.Time
}

// sleeper is a poller that watches nothing. Each connection then has a goroutine to read it: see conn.feed.
type sleeper chan struct{}

func newSleeper() sleeper { return make(sleeper, 1) }

func (sleeper) watch(uintptr, *conn) (watched, error) { return nil, errors.ErrUnsupported }

func (s sleeper) poll(delay, _ time.Duration) (_ []readiness, slept bool) {
	var elapsed <-chan time.Time
	switch {
	case delay == 0:
		return nil, false
	case delay > 0:
		elapsed = time.After(delay)
	}
	select {
	case <-s:
	case <-elapsed:
	}
	return nil, true
}

func (s sleeper) interrupt() { pause.Wake(s) }

func (sleeper) close() {}
