package front

import "context"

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
	if timeout, err := parseTimeout(call.timeout); err == nil && timeout > 0 {
		made.ctx, made.stop = context.WithDeadline(c.ctx, call.readAt.Add(timeout))
	} else {
		made.ctx, made.stop = context.WithCancel(c.ctx)
	}
	if call.closed {
		made.stop()
	}
	return made.ctx
}
