package mesh

import (
	"context"
	"fmt"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
)

// Call runs a method at addr, once. Requests and replies travel as CBOR, so only their exported fields
// do. An error from the handler or the network is a *fault.Error; the context's own is returned as it is.
func Call[Request, Reply any](ctx context.Context, e *Endpoint, addr, method string, request Request) (Reply, error) {
	var reply Reply
	if err := ctx.Err(); err != nil {
		return reply, err
	}
	m, err := messageOf(request)
	if err != nil {
		return reply, fmt.Errorf("encode a request for %s: %w", method, err)
	}
	m.Method = method
	_, bulkyReply := any(request).(BulkyReply)
	_, urgent := any(request).(Urgent)
	body, err := e.callerOf(route{addr, bulkyReply || len(m.Body) > bulkyBytes, urgent}).call(ctx, m)
	if err != nil {
		return reply, err
	}
	if err := decoding.Unmarshal(body, &reply); err != nil {
		return reply, fmt.Errorf("decode a reply from %s: %w", method, err)
	}
	return reply, nil
}

// lostCall is the failure of a call whose stream ended, or could not be opened.
type lostCall struct {
	fault *fault.Error
	cause error
}

func (e lostCall) Error() string { return e.fault.Message }

// Unwrap hides any other cause than a stranger, so that none looks like the end of the caller's own context.
func (e lostCall) Unwrap() []error {
	if stranger := Stranger(e.cause); stranger != nil {
		return []error{e.fault, stranger}
	}
	return []error{e.fault}
}

// idleTimeout is how long a connection for calls is kept without any, so that a peer that was needed
// once does not cost heartbeats for ever.
const idleTimeout = time.Minute

// bulkyBytes is the size above which a request is bulky.
const bulkyBytes = 256 << 10

// BulkyReply marks a request whose reply may be large.
type BulkyReply interface{ ExpectsBulk() }

// Urgent marks a small request that must not wait behind ordinary calls, however many there are.
type Urgent interface{ IsUrgent() }

// route is one of the streams of calls to a peer. Bulky calls have their own, so that no other waits behind one,
// and so have urgent ones.
type route struct {
	addr          string
	bulky, urgent bool
}

// caller multiplexes the calls of one route over one stream. When that ends, the next call makes a new caller.
type caller struct {
	requests outbox
	ctx      context.Context // its cause says why the stream ended
	cancel   context.CancelCauseFunc
	usedAt   time.Time // guarded by the endpoint's mutex

	mu      sync.Mutex // guards lastID and waiting
	lastID  uint64
	waiting map[uint64]chan *message
}

func (e *Endpoint) callerOf(to route) *caller {
	e.mu.Lock()
	defer e.mu.Unlock()
	c := e.callers[to]
	if c == nil || c.ctx.Err() != nil {
		c = &caller{requests: make(outbox, outboxLength), waiting: map[uint64]chan *message{}}
		c.ctx, c.cancel = context.WithCancelCause(e.ctx)
		e.callers[to] = c
		if e.ctx.Err() == nil {
			e.running.Go(func() { c.cancel(c.run(e, to.addr)) })
		}
	}
	c.usedAt = time.Now()
	return c
}

func (c *caller) run(e *Endpoint, addr string) error {
	s, err := e.OpenStream(c.ctx, addr, callService)
	if err != nil {
		return err
	}
	defer context.AfterFunc(c.ctx, s.Close)()
	s.StayAwakeWhile(c.isWaiting)
	e.spawn(func() { c.requests.drain(s) })
	receiveMessages(s, func(reply *message) {
		if waiter := c.forget(reply.ID); waiter != nil {
			waiter <- reply
		}
	})
	return brokenStream{context.Cause(s.ctx)}
}

// brokenStream is the end of a stream that had been opened.
type brokenStream struct{ error }

func (e brokenStream) Unwrap() error { return e.error }

func (c *caller) isWaiting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) > 0
}

func (c *caller) idle() bool { return !c.isWaiting() && time.Since(c.usedAt) > idleTimeout }

func (c *caller) forget(id uint64) chan *message {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiter := c.waiting[id]
	delete(c.waiting, id)
	return waiter
}

func (c *caller) call(ctx context.Context, request *message) ([]byte, error) {
	replied := make(chan *message, 1)
	if deadline, ok := ctx.Deadline(); ok {
		request.Timeout = max(time.Until(deadline), 1)
	}
	c.mu.Lock()
	c.lastID++
	request.ID = c.lastID
	c.waiting[request.ID] = replied
	c.mu.Unlock()

	for unsent := c.requests; ; unsent = nil {
		select {
		case unsent <- request:
		case reply := <-replied:
			if reply.Err != nil {
				return nil, reply.Err
			}
			return reply.Body, nil
		case <-c.ctx.Done():
			cause := context.Cause(c.ctx)
			return nil, lostCall{fault.Unavailable("%s: %v", request.Method, cause), cause}
		case <-ctx.Done():
			c.forget(request.ID)
			select {
			case c.requests <- &message{ID: request.ID}:
			default: // The handler runs on to its deadline.
			}
			return nil, ctx.Err()
		}
	}
}
