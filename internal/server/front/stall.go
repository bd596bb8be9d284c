package front

import (
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A call ends when the client has sent nothing more of its request for unsentTimeout, or read nothing of a
	// response for unreadTimeout. That is longer, because no status can be sent in the middle of a message.
	unsentTimeout = 30 * time.Second
	unreadTimeout = 2 * time.Minute
	sweepEvery    = 2 * time.Second

	// A connection may have freeUnreadBytes waiting for the client. More is charged, up to maxUnreadBytes.
	freeUnreadBytes = 2 * maxPendingBytes
	maxUnreadBytes  = 16 << 20
)

var errUnsent = status.Newf(codes.DeadlineExceeded, "the client left the request unfinished for %v", unsentTimeout)

// sweepSoon has the calls looked at. One timer serves them all, since most end within microseconds.
func (c *conn) sweepSoon() {
	if !c.sweeping {
		c.sweeping = true
		c.sweeper.Reset(sweepEvery)
	}
}

// sweep ends the calls that hold memory while they wait for a client that has stalled.
func (c *conn) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.calls {
		unread, unsent := len(call.unsent) > 0, !call.requestEnded && call.method.unary != nil
		switch {
		case call.closed || !unread && !unsent:
		case unread && call.stalled >= unreadTimeout:
			_ = c.framer.WriteRSTStream(call.id, http2.ErrCodeCancel)
			call.cancel()
			c.wakeWriter()
		case !unread && call.stalled >= unsentTimeout:
			call.end(statusBlock(errUnsent))
			call.cancel()
		default:
			call.stalled += sweepEvery
		}
	}
	if c.sweeping = false; len(c.calls) > 0 && !c.failed {
		c.sweepSoon()
	}
}

// chargeUnread keeps the output that waits for the client within bounds. The reader cannot stop for it, so
// the connection ends if it does not fit. A client that reads at all stays far below: it may have only
// so many calls open, and what is large in their replies waits with them, not here.
func (c *conn) chargeUnread() error {
	unread := 0
	if queued := int(c.socket.queuedBytes.Load()); queued > 0 {
		unread = queued + len(c.pending)
	}
	if c.keyed {
		unread = max(0, unread-freeUnreadBytes)
	}
	switch more := unread - c.unreadBytes; {
	case more < 0:
		c.held.Return(-more)
	case more > 0 && (unread > maxUnreadBytes || c.held.Take(more) != nil):
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	c.unreadBytes = unread
	return nil
}
