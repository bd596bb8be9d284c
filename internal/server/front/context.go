package front

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// inlineContext is made on demand, since it would cost more than most inline calls do.
type inlineContext struct {
	ctx  context.Context
	stop context.CancelFunc
}

func (c *inlineContext) end() {
	if c.stop != nil {
		c.stop()
	}
}

// Context returns an inline call's context, which ends at its deadline, or when the call or its connection does.
func (call *Call) Context() context.Context {
	c, made := call.conn, &call.context
	c.mu.Lock()
	defer c.mu.Unlock()
	if made.ctx != nil {
		return made.ctx
	}
	made.ctx, made.stop = call.newContext()
	if call.closed {
		made.stop()
	}
	return made.ctx
}

func (call *Call) newContext() (context.Context, context.CancelFunc) {
	if deadline, ok := call.Deadline(); ok {
		return context.WithDeadline(call.conn.ctx, deadline)
	}
	return context.WithCancel(call.conn.ctx)
}

// Deadline returns when the caller will give up, if it has said. That of a change may be early, after a pause.
// Over HTTP that is the gateway's to act on, and to report.
func (call *Call) Deadline() (_ time.Time, ok bool) {
	timeout, _ := wire.ParseTimeout(call.timeout.String()) // An ordinary handler refuses a malformed one.
	return call.readAt.Add(timeout - call.waited), timeout > 0 && !call.method.web
}
