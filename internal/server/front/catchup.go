package front

import (
	"cmp"
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/platform/sized"
)

// A client's cancellation follows its request on the connection. After a pause both are in the socket, perhaps many
// reads apart. So a change goes ahead only once the port has handled all that had arrived when the change was ready.
// Positions count the bytes that the socket has received.

// heldCall is an inline write that waits for the port to reach a position. Zero is one that is not known yet.
type heldCall struct {
	id       uint32
	position uint64
	request  *[]byte
}

// idleRequests holds the memory of held calls' requests and of streams' split messages, which is seldom needed for longer than one read.
var idleRequests sized.Pool[[]byte]

func putRequest(request *[]byte) {
	invariants.Poison(*request)
	idleRequests.Put(request, len(*request))
}

// holdWrite keeps a copy of a call's whole request until caughtUp. The caller holds the connection's lock.
func (c *conn) holdWrite(id uint32, data []byte) {
	request := idleRequests.Get(len(data))
	*request = append((*request)[:0], data...)
	c.heldCalls = append(c.heldCalls, heldCall{id: id, request: request})
}

// catchingUp is a goroutine that waits for the same.
type catchingUp struct {
	position uint64
	reached  chan struct{}
}

// CatchUp implements hangup.Conn.
func (c *conn) CatchUp(ctx context.Context) (open bool) {
	position, open := c.socket.arrived()
	c.mu.Lock()
	if !open || c.handled >= position {
		c.mu.Unlock()
		return open
	}
	reached := make(chan struct{})
	c.catchingUp = append(c.catchingUp, catchingUp{position, reached})
	c.mu.Unlock()
	select {
	case <-reached:
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

// CatchUp implements hangup.Conn. HTTP/1.1 cancels a request only by closing its connection.
func (g *greeted) CatchUp(context.Context) (open bool) { return !g.socket.hungUp() }

// caughtUp lets go the changes that waited for the frames up to a position, which the worker has now handled.
func (c *conn) caughtUp(position uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handled = position
	c.catchingUp = slices.DeleteFunc(c.catchingUp, func(waiter catchingUp) bool {
		if waiter.position <= position {
			close(waiter.reached)
		}
		return waiter.position <= position
	})
	if len(c.heldCalls) == 0 {
		return
	}
	arrived, open := c.socket.arrived()
	if !open { // The calls end with the connection.
		return
	}
	waiting := c.heldCalls[:0]
	for _, held := range c.heldCalls {
		if held.position = cmp.Or(held.position, arrived); held.position > position {
			waiting = append(waiting, held)
			continue
		}
		if call := c.calls.get(held.id); call != nil && !call.closed && call.offerInline(*held.request) {
			c.mu.Lock()
		}
		putRequest(held.request)
	}
	clear(c.heldCalls[len(waiting):])
	c.heldCalls = waiting
}
