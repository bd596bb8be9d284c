package router

import (
	"context"
	"slices"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/platform/pause"
)

// NewStream starts a standard streaming call, as the Go client's method of that name describes.
func (r *Router) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s := &stream{router: r, ctx: ctx, desc: desc, method: method, options: options}
	if err := s.open(); err != nil {
		return nil, err
	}
	return s, nil
}

// stream is a standard streaming call, across its tries.
type stream struct {
	router  *Router
	ctx     context.Context
	desc    *grpc.StreamDesc
	method  string
	options []grpc.CallOption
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
		l, err := s.router.holdLink(s.ctx, s.tries)
		if err != nil {
			return err
		}
		try, cancel := context.WithCancel(l.tie(s.ctx))
		finish := sync.OnceFunc(func() {
			cancel()
			l.release()
		})
		if s.method == v1.WatchService_Watch_FullMethodName {
			l.countWatch(try)
		}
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

// manyWatches is half of the calls that a balancer which ends HTTP/2 usually allows on a connection. gRPC queues any past that limit.
const manyWatches = 50

// countWatch counts a watch until ctx ends. Watches last for ever, so a link that has many leaves later calls to a new one.
func (l *link) countWatch(ctx context.Context) {
	context.AfterFunc(ctx, func() { l.watches.Add(-1) })
	if l.watches.Add(1) >= manyWatches && l.node.endpoint {
		pause.Wake(l.renew)
	}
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
	if s.ended != nil {
		return s.ended
	}
	return s.link.failure(s.ctx, s.ClientStream.RecvMsg(m))
}
