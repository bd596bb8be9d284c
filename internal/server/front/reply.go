package front

import (
	"container/list"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// smallReplyBytes is about what a refusal takes, so there is no gain in holding such a reply back.
const smallReplyBytes = 256

// okBlock has no room to spare, so that appending to it copies it.
var okBlock = slices.Clip([]byte(okHeaders))

// Reply ends the call with a message, which it does not keep. It does not block.
func (call *Call) Reply(message []byte) {
	c, size := call.conn, prefixBytes+len(message)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case call.closed || c.failed:
	case size > min(c.window, call.window, maxFrameBytes) || size > smallReplyBytes && len(c.pending) > maxPendingBytes:
		call.replyInParts(message)
		return
	default:
		c.headers(call.id, call.echo(okBlock), false)
		c.header(http2.FrameData, 0, call.id, size)
		c.pending = append(appendPrefix(c.pending, len(message)), message...)
		c.window -= size
		c.headers(call.id, call.echo([]byte(okTrailers)), true)
	}
	call.release()
	c.wakeWriterSoon(call.readAt)
}

// replyInParts sends what there is room for, and leaves the rest in the queue of replies.
func (call *Call) replyInParts(message []byte) {
	c := call.conn
	if err := call.hold(len(message)); err != nil {
		call.refuse(status.Convert(err))
		return
	}
	call.leaveInline()
	call.stage, call.unsent = replying, append(appendPrefix(make([]byte, 0, prefixBytes+len(message)), len(message)), message...)
	c.headers(call.id, call.echo(okBlock), false)
	if !call.resumeReply() {
		call.queued = c.replies.PushBack(call)
	}
	c.wakeWriter()
}

// resumeReply reports whether it ended the call.
func (call *Call) resumeReply() bool {
	for len(call.unsent) > 0 {
		if !call.sendData() {
			return false
		}
	}
	call.end(call.echo([]byte(okTrailers)))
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
	c.header(http2.FrameData, 0, call.id, n)
	c.pending = append(c.pending, call.unsent[:n]...)
	c.window, call.window, call.sentBytes, call.stalled = c.window-n, call.window-n, call.sentBytes+n, 0
	if call.unsent = call.unsent[n:]; len(call.unsent) == 0 {
		call.unsent = nil
	}
	return true
}

var floodRefusal = statusBlock(status.New(codes.Unavailable, "this node is overloaded; try another"))

// Shed refuses the call with UNAVAILABLE if it has waited behind a flood, and reports whether it did.
// Only the inline handler may call it, before it returns.
func (call *Call) Shed() bool {
	c := call.conn
	if !c.backlog.late {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	call.refuseWith(floodRefusal)
	return true
}

// Fail ends the call with an error. It does not block.
func (call *Call) Fail(s *status.Status) {
	block := statusBlock(s)
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	call.refuseWith(block)
}

// statusBlock returns the headers of a response that has only a status.
func statusBlock(s *status.Status) []byte { return appendStatus([]byte(okHeaders+acceptsGzip), s) }
