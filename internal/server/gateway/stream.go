package gateway

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/methods"
)

// queuedBytes is a queued reply that is too small to be charged by itself, with its share of the output buffer.
const queuedBytes = 1 << 10

// queueLength is how many replies a method's handler may run ahead of the JSON encoder.
func queueLength(method string) int {
	if methods.Of(method).Has(methods.LargeReplies) {
		return 1
	}
	return 256
}

// Of the replies that cost over largeReplyBytes, it may run only largeReplies ahead.
const largeReplyBytes, largeReplies = 16 << 10, 2

// charged is a message on its way, with its share of the call's grant.
type charged struct {
	message any
	part    budget.Part
	// large is set on a reply that has a place in its stream's largeQueued.
	large bool
}

// deliver gives a message and its charge to the receiver.
func (c charged) deliver(into any, held *budget.Part) error {
	*held = c.part
	return transfer(into, c.message)
}

// stream is one streaming call, whose handler runs on its own goroutine until it returns or the HTTP request ends.
type stream struct {
	*call
	exchange      *exchange
	requests      chan charged
	closeRequests func()
	replies       chan charged
	largeQueued   chan struct{}
	// request and reply are the charges for the messages that the handler and the encoder last took.
	request, reply budget.Part
	// hasReplied is set once the encoder has taken a reply.
	hasReplied bool
	// begun is closed once the header is final: it was sent, or a reply was, or the handler returned.
	begun chan struct{}
	begin func()
	// announced says that the handler wants the client to have the header before any reply.
	announced atomic.Bool
	// ctx ends when the handler has returned. Its cause is the handler's error, or io.EOF.
	ctx context.Context
}

func startStream(ctx context.Context, method string, handler func(grpc.ServerStream) error) clientEnd {
	s := &stream{
		call: &call{method: method}, exchange: exchangeOf(ctx),
		requests: make(chan charged, 1), replies: make(chan charged, queueLength(method)), begun: make(chan struct{}),
		largeQueued: make(chan struct{}, largeReplies),
	}
	s.closeRequests = sync.OnceFunc(func() { close(s.requests) })
	s.begin = sync.OnceFunc(func() { close(s.begun) })
	var end context.CancelCauseFunc
	s.ctx, end = context.WithCancelCause(s.incoming(ctx))
	go func() {
		err := handler(serverEnd{s})
		if err == nil {
			err = io.EOF
		}
		end(err)
		s.begin()
	}()
	return clientEnd{s}
}

func (s *stream) Context() context.Context { return s.ctx }

type serverEnd struct{ *stream }

func (s serverEnd) SendHeader(md metadata.MD) error {
	defer s.begin()
	s.announced.Store(true)
	return s.SetHeader(md)
}

func (s serverEnd) SetTrailer(md metadata.MD) { _ = s.call.SetTrailer(md) }

func (s serverEnd) SendMsg(m any) error {
	cost := replyCost(m)
	reply := charged{m, budget.Part{Grant: s.exchange.grant}, cost > largeReplyBytes}
	if reply.large {
		select {
		case s.largeQueued <- struct{}{}:
		case <-s.ctx.Done():
			return status.FromContextError(s.ctx.Err()).Err()
		}
	}
	if err := reply.part.Resize(s.ctx, cost); err != nil {
		return err
	}
	s.begin()
	select {
	case s.replies <- reply:
		return nil
	case <-s.ctx.Done():
		return status.FromContextError(s.ctx.Err()).Err()
	}
}

func (s serverEnd) RecvMsg(into any) error {
	s.request.Release()
	select {
	case m, open := <-s.requests:
		if !open {
			return io.EOF
		}
		return m.deliver(into, &s.request)
	case <-s.ctx.Done():
		return status.FromContextError(s.ctx.Err()).Err()
	}
}

type clientEnd struct{ *stream }

func (c clientEnd) Header() (metadata.MD, error) {
	<-c.begun
	header, _ := c.metadata()
	return header, nil
}

func (c clientEnd) Trailer() metadata.MD {
	_, trailer := c.metadata()
	return trailer
}

func (c clientEnd) SendMsg(message any) error {
	m := charged{message: message, part: c.exchange.nextMessage()}
	if len(c.requests) == 0 {
		c.requests <- m // A call's only request must not fail, or its error would be lost.
		return nil
	}
	select {
	case c.requests <- m:
		return nil
	case <-c.ctx.Done():
		return io.EOF // As in gRPC, the next receive has the cause.
	}
}

func (c clientEnd) CloseSend() error {
	c.closeRequests()
	return nil
}

func (c clientEnd) RecvMsg(into any) error {
	c.reply.Release()
	if len(c.replies) == 0 && c.ctx.Err() == nil {
		if c.announced.Swap(false) {
			c.exchange.Header().Set("Content-Type", "application/json")
			c.exchange.Flush()
		}
		if err := c.exchange.pause(); err != nil {
			return err
		}
	}
	select {
	case m := <-c.replies:
		return c.take(m, into)
	case <-c.ctx.Done():
		if len(c.replies) > 0 {
			return c.take(<-c.replies, into)
		}
		for _, text := range c.Trailer().Get(checkstream.NewestHeader) {
			c.exchange.noteToken(text)
		}
		c.exchange.succeeded = context.Cause(c.ctx) == io.EOF //nolint:errorlint // Only the bare value stands for success.
		return withStatus(context.Cause(c.ctx))
	}
}

func (c clientEnd) take(reply charged, into any) error {
	if reply.large {
		<-c.largeQueued
	}
	if !c.hasReplied {
		c.hasReplied = true
		c.exchange.noteReply(c.method, reply.message)
	}
	return reply.deliver(into, &c.reply)
}
