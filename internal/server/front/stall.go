package front

import (
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// No status can be sent in the middle of a message, so a call that has failed waits unreadTimeout to send the rest.
	unreadTimeout = 2 * time.Minute
	watchEvery    = time.Second

	// A connection may have freeUnreadBytes waiting for the client. More is charged, up to maxUnreadBytes.
	freeUnreadBytes = 2 * maxPendingBytes
	maxUnreadBytes  = 16 << 20
)

var (
	// ErrIdle is what a handler gets from a send or a receive that waited too long for the client.
	ErrIdle = status.Errorf(codes.DeadlineExceeded, "the client left the stream idle for %v or more", budget.Patience)
	errLate = status.New(codes.DeadlineExceeded, "the deadline passed before the whole request had arrived")
)

// awaitClient notes that the call can do nothing until the client sends or reads. Most calls never do, and need no timer.
func (call *Call) awaitClient() {
	if call.watching {
		return
	}
	wait := watchEvery
	if deadline, ok := call.Deadline(); ok {
		wait = min(wait, time.Until(deadline))
	}
	call.watching = true
	if call.watch == nil {
		call.watch = time.AfterFunc(wait, call.look)
	} else {
		call.watch.Reset(wait)
	}
}

// awaitRequests is called after a read, for the calls whose headers came without their whole request.
func (c *conn) awaitRequests() {
	for _, call := range c.opened {
		if call.stage == awaitingRequest && !call.closed && !call.requestEnded {
			call.awaitClient()
		}
	}
	clear(c.opened)
	c.opened = c.opened[:0]
}

// look ends a call that waits for its client, if its deadline has passed or the client has gone idle.
func (call *Call) look() {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s, unread := call.stream, len(call.unsent) > 0
	call.watching = false
	reading := s != nil && s.reading
	awaitsClient := unread || call.stage == awaitingRequest || reading
	if call.closed || c.failed || !awaitsClient {
		return
	}
	if s != nil && s.waitsForOthers() {
		call.stalled = 0
	}
	deadline, ok := call.Deadline()
	late, idle := ok && time.Until(deadline) <= 0, call.stalled >= budget.Patience
	switch handling := s != nil && !s.finished; {
	case unread && (late || (!handling && call.stalled >= unreadTimeout)):
		call.reset(http2.ErrCodeCancel)
	case late && handling: // The handler's context has ended too.
	case call.stage == awaitingRequest && late:
		call.refuse(errLate)
	case call.stage == awaitingRequest && idle:
		call.refuse(status.Convert(ErrIdle))
	case handling && idle && (!unread || s.grant.Abandoned(call.sentBytes, call.stalled)):
		s.failure, call.stalled = ErrIdle, 0
		pause.Wake(s.arrived)
		c.changed.Broadcast()
		call.awaitClient()
	default:
		call.stalled += watchEvery
		call.awaitClient()
	}
}

// chargeUnread keeps the output that waits for the client within bounds. Reading cannot stop for it, so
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
