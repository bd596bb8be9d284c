package mesh

import (
	"context"
	"fmt"
	"sync"

	"quillhouse.example/pemba/internal/model/fault"
)

// maxCallsInProgress bounds the calls that one peer has running here.
const maxCallsInProgress = 16384

type method func(ctx context.Context, request []byte) (reply *message, err error)

// Handle runs handler, on a goroutine of its own, for each Call of the named method. Its context has
// the caller's deadline, and ends if the caller gives up or goes away.
func Handle[Request, Reply any](e *Endpoint, name string, handler func(context.Context, Request) (Reply, error)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.methods[name] = func(ctx context.Context, body []byte) (*message, error) {
		var request Request
		if err := decoding.Unmarshal(body, &request); err != nil {
			return nil, fmt.Errorf("decode a request for %s: %w", name, err)
		}
		reply, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		return messageOf(reply)
	}
}

// HandleRead is Handle for a handler that changes nothing, so that a panic in it need fail only its call.
// A request that met a bug would otherwise stop each node that it was tried on.
func HandleRead[Request, Reply any](e *Endpoint, name string, handler func(context.Context, Request) (Reply, error)) {
	Handle(e, name, func(ctx context.Context, request Request) (_ Reply, err error) {
		defer fault.Contain(&err)
		return handler(ctx, request)
	})
}

// Peer tells a handler's callers apart. One that connects again, or makes a bulky call, is another.
type Peer struct{ stream *Stream }

type peerKey struct{}

// PeerOf returns who made the call that a handler's context belongs to.
func PeerOf(ctx context.Context) Peer {
	peer, _ := ctx.Value(peerKey{}).(Peer)
	return peer
}

func (e *Endpoint) serveCalls(ctx context.Context, s *Stream) {
	ctx = context.WithValue(ctx, peerKey{}, Peer{s})
	var (
		replies = make(outbox, outboxLength)
		mu      sync.Mutex // guards cancels
		cancels = map[uint64]context.CancelFunc{}
	)
	e.spawn(func() { replies.drain(s) })
	receiveMessages(s, func(request *message) {
		mu.Lock()
		cancel, full := cancels[request.ID], len(cancels) >= maxCallsInProgress
		mu.Unlock()
		switch {
		case cancel != nil:
			cancel()
		case request.Method == "": // The caller gave up on a call that has ended.
		case full:
			replies.put(ctx, &message{ID: request.ID, Err: fault.Unavailable("%s has too many calls in progress", e.Addr())})
		default:
			callCtx, cancel := context.WithCancel(ctx)
			mu.Lock()
			cancels[request.ID] = cancel
			mu.Unlock()
			e.spawn(func() {
				defer cancel()
				replies.put(callCtx, e.answer(callCtx, request))
				mu.Lock()
				defer mu.Unlock()
				delete(cancels, request.ID)
			})
		}
	})
}

func (e *Endpoint) answer(ctx context.Context, request *message) *message {
	e.mu.Lock()
	run := e.methods[request.Method]
	e.mu.Unlock()
	if run == nil {
		return &message{ID: request.ID, Err: fault.Unavailable("%s does not serve %.64q now", e.Addr(), request.Method)}
	}
	if request.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.Timeout)
		defer cancel()
	}
	reply, err := run(ctx, request.Body)
	switch {
	case err == nil:
		reply.ID = request.ID
		return reply
	case e.ctx.Err() != nil: // The handler was cancelled by Close, and not by its caller.
		return &message{ID: request.ID, Err: fault.Unavailable("%s is stopping", e.Addr())}
	default:
		return &message{ID: request.ID, Err: fault.From(err)}
	}
}
