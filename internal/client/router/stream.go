package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// NewStream starts a standard streaming call, as the Go client's method of that name describes.
func (r *Router) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s := &stream{router: r, ctx: ctx, desc: desc, method: method, options: options, tokenField: wire.TokenFieldOf(method)}
	if err := s.open(); err != nil {
		return nil, err
	}
	return s, nil
}

// stream is a standard streaming call, across its tries.
type stream struct {
	router     *Router
	ctx        context.Context
	desc       *grpc.StreamDesc
	method     string
	options    []grpc.CallOption
	tokenField wire.TokenField
	// request is set from when the call's only request is sent until CloseSend.
	request any
	tries   int

	// These are of the last try. ended is how it did, if that was before any answer.
	grpc.ClientStream
	link   *link
	cancel context.CancelFunc
	ended  error
}

// open begins another try.
func (s *stream) open() error {
	for {
		l, err := s.holdLink()
		if err != nil {
			return err
		}
		try, cancel := context.WithCancel(l.tie(s.ctx))
		finish := sync.OnceFunc(func() {
			cancel()
			l.release()
		})
		context.AfterFunc(try, func() { <-l.streams })
		s.link, s.cancel = l, cancel
		s.tries++
		err = s.watched(func() error {
			options := append(slices.Clip(s.options), l.key, grpc.OnFinish(func(error) { finish() }))
			opened, err := l.conn.NewStream(try, s.desc, s.method, options...)
			if err == nil {
				s.ClientStream = opened
			}
			return err
		})
		if err != nil {
			finish()
		}
		if !s.mayRetry(err) {
			return err
		}
	}
}

// Streams may last for ever, and gRPC queues the calls past a connection's limit. So streams get
// only half of that limit, which is a node's own or the usual one of a balancer that ends HTTP/2.
const directStreams, balancedStreams = 2048, 50

// streamPatience is how long a stream waits for another to end, before it asks for a new link.
const streamPatience = 250 * time.Millisecond

// holdLink is the router's, except that it waits for a link with room for a stream, and takes that room.
func (s *stream) holdLink() (*link, error) {
	r := s.router
	for expires := time.Now().Add(CheckTimeout); ; {
		changed := r.outage.nextChange()
		l, err := r.holdLink(s.ctx, s.tries)
		if err != nil || s.awaitRoom(l, changed) {
			return l, err
		}
		l.release()
		if err := r.hopeless(expires); err != nil {
			return nil, err
		}
	}
}

// awaitRoom reports whether it has taken room on a link. It gives up when the links change.
func (s *stream) awaitRoom(l *link, changed <-chan struct{}) bool {
	select {
	case l.streams <- struct{}{}:
		return true
	default:
	}
	if methods.Of(s.method).Has(methods.Endless) { // So, probably, are those that it would wait for.
		pause.Wake(l.renew)
	}
	select {
	case l.streams <- struct{}{}:
		return true
	case <-time.After(streamPatience):
		pause.Wake(l.renew)
	case <-changed:
	case <-s.ctx.Done():
	}
	return false
}

func (s *stream) mayRetry(err error) bool {
	return status.Code(err) == codes.Unavailable && s.tries < maxRefusals
}

// watched ends the try if its node goes down during a wait.
func (s *stream) watched(wait func() error) error {
	s.link.addStandard(1)
	defer s.link.addStandard(-1)
	stop := context.AfterFunc(s.link.ctx, s.cancel)
	err := wait()
	if !stop() && err == nil {
		err = status.FromContextError(context.Canceled).Err()
	}
	return s.link.failure(s.ctx, err)
}

func (s *stream) SendMsg(m any) error {
	if !s.desc.ClientStreams {
		s.request = m
	}
	return s.link.failure(s.ctx, s.ClientStream.SendMsg(m))
}

func (s *stream) CloseSend() error {
	request := s.request
	if request == nil {
		return s.ClientStream.CloseSend()
	}
	s.request = nil
	for s.ended = s.watched(s.awaitAnswer); s.mayRetry(s.ended); s.ended = s.watched(s.awaitAnswer) {
		if s.ended = s.open(); s.ended != nil {
			break
		}
		_ = s.ClientStream.SendMsg(request) // RecvMsg has the cause of a failure.
	}
	return nil
}

// awaitAnswer returns nil once the response has begun, or else how the call ended.
func (s *stream) awaitAnswer() error {
	_ = s.ClientStream.CloseSend() // It never fails.
	if header, _ := s.Header(); header != nil {
		return nil
	}
	return s.ClientStream.RecvMsg(new(emptypb.Empty))
}

func (s *stream) RecvMsg(m any) error {
	err := s.ended
	if err == nil {
		err = s.link.failure(s.ctx, s.ClientStream.RecvMsg(m))
	}
	moved := s.link.newest.note(s.tokenField.In(m))
	if err != nil || !s.desc.ServerStreams { // The call has ended.
		moved = cmp.Or(moved, s.link.newest.noteTrailer(s.Trailer()))
	}
	return cmp.Or(moved, err)
}
