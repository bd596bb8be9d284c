package front

import (
	"container/list"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/status"
)

// smallReplyBytes is about what a refusal takes, so there is no gain in holding such a reply back.
const smallReplyBytes = 256

// These have no room to spare, so that appending to one copies it.
var okBlock, okEnd = slices.Clip([]byte(okHeaders)), slices.Clip([]byte(okTrailers))

// Reply ends the call with a message, which it does not keep. It does not block.
func (call *Call) Reply(message []byte) {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case call.closed || c.failed:
	case !call.fits(message):
		call.replyInParts(message)
		return
	default:
		c.headers(call.id, call.echo(okBlock), false)
		call.sendWhole(message)
		c.headers(call.id, call.echo(okEnd), true)
	}
	read := call.read
	call.release()
	if !c.server.config.Forwards || !c.flushIfLastOf(read) {
		c.flushSoon()
	}
}

// flushIfLast flushes a connection that has no call left, since no other reply could share the packet by waiting for the tick.
// A node's inline calls do not use it, because the next tick's are likely to be answered at once.
func (c *conn) flushIfLast() bool { return c.calls.count == 0 && c.slices == 0 && c.flush() }

// flushIfLastOf flushes a connection once all the calls of one read have ended. Those were passed on together, so their
// replies come together, and the next read's are about a tick away. To wait for the tick would only delay them.
func (c *conn) flushIfLastOf(read uint8) bool {
	return c.openOfRead[read] == 0 && c.slices == 0 && c.flush()
}

// fits reports whether a message can be sent now, in one frame.
func (call *Call) fits(message []byte) bool {
	c, size := call.conn, prefixBytes+len(message)
	return size <= min(c.window, call.window, maxFrameBytes) && (size <= smallReplyBytes || len(c.pending) <= maxPendingBytes)
}

func (call *Call) sendWhole(message []byte) {
	c, size := call.conn, prefixBytes+len(message)
	call.beginData(size)
	c.pending = append(appendPrefix(c.pending, len(message)), message...)
}

// beginData begins a frame of data, and counts it.
func (call *Call) beginData(size int) {
	c := call.conn
	c.header(http2.FrameData, 0, call.id, size)
	c.window -= size
	c.bandwidth.sentBytes += size
	call.window -= size
	call.sentBytes += size
	call.stalled = 0
}

// replyInParts sends what there is room for, and leaves the rest in the queue of replies.
func (call *Call) replyInParts(message []byte) {
	c := call.conn
	if err := call.hold(len(message)); err != nil {
		call.refuseWith(statusBlock(status.Convert(err)))
		return
	}
	call.leaveInline()
	call.stage, call.unsent = replying, append(appendPrefix(make([]byte, 0, prefixBytes+len(message)), len(message)), message...)
	c.headers(call.id, call.echo(okBlock), false)
	if !call.resumeReply() {
		call.queued = c.replies.PushBack(call)
	}
	c.flushSoon()
}

// resumeReply reports whether it ended the call.
func (call *Call) resumeReply() bool {
	for len(call.unsent) > 0 {
		if !call.sendData() {
			return false
		}
	}
	call.end(call.echo(okEnd))
	call.release()
	return true
}

// resume lets the replies and streams that wait for room go on.
func (c *conn) resume() {
	var next *list.Element
	for reply := c.replies.Front(); reply != nil && c.hasRoom(); reply = next {
		next = reply.Next()
		reply.Value.(*Call).resumeReply()
	}
	c.changed.Broadcast()
}

func (c *conn) hasRoom() bool { return c.window > 0 && len(c.pending) < maxPendingBytes/2 && !c.failed }

// sendData appends one frame of what is unsent, and reports false if there is no room for any.
func (call *Call) sendData() bool {
	c := call.conn
	if !c.hasRoom() || call.window <= 0 {
		call.awaitClient()
		return false
	}
	n := min(len(call.unsent), maxFrameBytes, c.window, call.window)
	call.beginData(n)
	c.pending = append(c.pending, call.unsent[:n]...)
	call.unsent = call.unsent[n:]
	if len(call.unsent) == 0 {
		call.unsent = nil
	}
	return true
}

// Fail ends the call with an error. It does not block.
func (call *Call) Fail(s *status.Status) {
	c := call.conn
	failure := c.server.lastFailure.Load()
	if failure == nil || failure.status != s {
		failure = &encodedStatus{s, statusBlock(s)}
		c.server.lastFailure.Store(failure)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	call.refuseWith(failure.block)
}

// encodedStatus spares a flood's refusals their encoding, which costs more than an answer.
type encodedStatus struct {
	status *status.Status
	block  []byte
}

// statusBlock returns the headers of a response that has only a status.
func statusBlock(s *status.Status) []byte { return appendStatus([]byte(okHeaders+acceptsGzip), s) }
