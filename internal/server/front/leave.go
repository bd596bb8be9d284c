package front

import (
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
)

// These are the ways in which the server ends a connection of HTTP/2. In each, a call is either answered or never run.

const (
	// goodbyeTimeout is how long a client has to take the last words of a connection that cannot wait.
	goodbyeTimeout = time.Second
	// settleEvery is how often a connection that is leaving looks whether its replies have arrived.
	settleEvery = 50 * time.Millisecond
)

var (
	drainPing  = [8]byte{'d', 'r', 'a', 'i', 'n'}
	errStopped = status.New(codes.Unavailable, "this node stopped before the call ended; a write may still be saved")
)

// drain asks the client to begin no more calls. Those on their way are still served: the last
// stream is named only once the client has answered a ping. It closes the connection when it is done.
func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.withheld = false
	_ = c.framer.WriteGoAway(c.finalStream, http2.ErrCodeNo, nil)
	_ = c.framer.WritePing(false, drainPing)
	c.flushSoon()
}

// closeIfIdle begins to end the connection if it has no call. It does not wait for the lock, whose holder may be closing the socket.
func (c *conn) closeIfIdle() bool {
	if c.hasCalls.Load() {
		return false
	}
	go c.leave()
	return true
}

// leave tells the client that a call on its way may be sent again, and ends the connection once the others have had their replies.
func (c *conn) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	settled := c.settled()
	c.refuseLaterStreams()
	for !settled {
		c.mu.Unlock()
		pause.For(c.ctx, settleEvery)
		c.mu.Lock()
		settled = c.settled()
	}
	c.stopReading()
}

// settled reports whether a close would lose no reply. One that the kernel still holds would be lost too, since
// anything that the client then sends resets the connection.
func (c *conn) settled() bool {
	if c.failed || c.calls.count > 0 {
		return c.failed
	}
	unsent := c.flushing || len(c.pending) > 0 || c.socket.queuedBytes.Load() > 0 || c.socket.unacknowledged()
	return !unsent || time.Since(time.Unix(0, c.socket.usedAt.Load())) > unreadTimeout
}

// abandon ends the connection, and first answers for the handlers that have not begun to.
func (c *conn) abandon() {
	time.AfterFunc(goodbyeTimeout, c.socket.abort) // Every worker may be busy.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refuseLaterStreams()
	for call := range c.calls.all {
		if call.stage != replying && (call.stream == nil || !call.stream.headerSent) {
			call.end(call.echo(call.refusal(errStopped)))
		}
	}
	c.stopReading()
}

// refuseLaterStreams must come before the refusal of any stream, or the client would spend its one retry on this connection.
func (c *conn) refuseLaterStreams() {
	c.finalStream, c.withheld = min(c.finalStream, c.lastStream), false
	_ = c.framer.WriteGoAway(c.finalStream, http2.ErrCodeNo, nil)
	c.flushSoon()
}

// stopReading has a worker send what is pending, and end the connection.
func (c *conn) stopReading() { c.notify(dismissed) }
