package api

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
)

const (
	// maxStreamChecks is how many of a stream's checks may be unanswered before it is no longer read.
	maxStreamChecks = 4096
	// openCheckBytes is what the stream holds for each: its query, and then its reply.
	openCheckBytes = 256
	// checksPerTurn is about half a millisecond of work, after which a stream lets others run.
	checksPerTurn = 256
	// leastQueryBytes is about what a check with short names takes, compressed.
	leastQueryBytes = 8
)

func checkStreamService() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: checkstream.Service,
		HandlerType: (*any)(nil),
		Streams: []grpc.StreamDesc{{
			StreamName: checkstream.Stream, ClientStreams: true, ServerStreams: true,
			Handler: func(impl any, stream grpc.ServerStream) error { return impl.(*Server).streamChecks(stream) },
		}},
	}
}

// checkStream is one client's stream of batched checks (see package checkstream).
//
// Nearly every message is served on the port's loop, and its replies leave with the same slice. A goroutine
// reads those that must wait or fail, and the handler's own sends what the client has no room for yet.
type checkStream struct {
	*Server
	stream  grpc.ServerStream
	ctx     context.Context
	terms   checkstream.Terms
	checks  *meter.Method
	grant   *budget.Grant
	replies *streamReplies
	// client names the key in the header authorization.
	client, authorization string
	// waiting counts the checks that have goroutines, as those whose tokens are ahead do. The memory budget
	// bounds them, and not maxStreamChecks, so that they never keep the stream from being read.
	waiting atomic.Int32

	// These are for whichever of the loop and the reader has the current message.
	batch     *check.Batch
	takeTurn  func() (end func())
	sinceTurn int
	// placement is the revision of the last directory sent.
	placement tuple.Revision
}

// streamChecks ends the stream as soon as this node cannot answer, which sends the client elsewhere.
func (s *Server) streamChecks(stream grpc.ServerStream) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	c := &checkStream{
		Server: s, stream: stream, ctx: ctx, checks: s.Meter.Method(v1.PermissionsService_CheckPermission_FullMethodName),
		grant: budget.FromContext(ctx), client: s.clientOf(ctx), authorization: authorizationOf(ctx),
		batch: s.Checker.NewBatch(), takeTurn: front.Turns(ctx),
	}
	if err := c.settleTerms(); err != nil {
		return err
	}
	inline := front.InlineStream(ctx)
	c.replies = newStreamReplies(inline, c.grant, c.terms)
	if err := c.announce(); err != nil {
		return err
	}
	if err := c.replies.sendBacklog(stream); err != nil {
		return err
	}
	if inline != nil {
		inline.Offer(c.serveInline)
	}
	go func() { end(c.read()) }()
	for {
		select {
		case <-c.replies.backlogged:
			if err := c.replies.sendBacklog(stream); err != nil {
				return err
			}
		case <-s.draining.Done():
			end(errStopping())
			return errStopping()
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), io.EOF) {
				return nil
			}
			return context.Cause(ctx)
		}
	}
}

func (c *checkStream) settleTerms() error {
	level2, wantsHashKey := checkstream.Offered(c.ctx)
	c.terms.Level2 = level2
	if wantsHashKey {
		key, err := c.authorize(c.ctx, checkstream.Method)
		if err != nil {
			return err
		}
		if err := key.Require(auth.Route); err != nil {
			return err
		}
		c.terms.HashKey = &c.Replica.Cluster().HashKey
	}
	return c.stream.SetHeader(c.terms.Header())
}

// announce fails if the node cannot answer, and queues a directory if the client's is out of date.
func (c *checkStream) announce() error {
	if !c.Serving() {
		return fault.Unavailable("this node is starting, stopping, being restored or cut off from the log; try another")
	}
	routes := c.Replica.Routes()
	if routes.Revision == c.placement {
		return nil
	}
	encoded, err := routes.Placement.WithFormat(checkstream.PlacementFormat).Encode()
	if err != nil {
		return err
	}
	directory := checkstream.Directory{Cluster: string(c.Replica.Cluster().Name[:]), Node: routes.Self.Name, Placement: encoded}
	c.placement = routes.Revision
	c.replies.queue(directory.Message())
	return nil
}

// serveInline starts a message's checks without waiting for anything, or leaves it to read.
func (c *checkStream) serveInline(encoded string, _ front.Batch) bool {
	message, ok := checkstream.Unwrap(encoded)
	if !ok || !c.Serving() || c.Replica.Routes().Revision != c.placement || c.isFull() {
		return false
	}
	b, err := c.readBatch(message)
	if err != nil {
		return false
	}
	// The port serves a whole read at once, so a message that is far denser than checks are must take turns.
	if len(b.queries) > min(checksPerTurn, 1+len(message)/leastQueryBytes) || c.grant.Take(len(b.queries)*openCheckBytes) != nil {
		b.release()
		return false
	}
	b.start()
	return true
}

func (c *checkStream) isFull() bool {
	return c.replies.unsent()-int(c.waiting.Load()) >= maxStreamChecks
}

func (c *checkStream) read() (err error) {
	defer c.finish(checkstream.Method, &err)
	for {
		var message wrapperspb.BytesValue
		if err := c.stream.RecvMsg(&message); err != nil {
			c.replies.sendWhile(c.ctx, func() bool { return c.replies.unsent() > 0 })
			return err
		}
		if err := c.serve(string(message.GetValue())); err != nil {
			return err
		}
		c.replies.sendWhile(c.ctx, c.isFull)
	}
}

func (c *checkStream) serve(message string) error {
	if err := c.announce(); err != nil {
		return err
	}
	b, err := c.readBatch(message)
	if err != nil {
		return err
	}
	if err := c.grant.Await(c.ctx, len(b.queries)*openCheckBytes); err != nil {
		return err
	}
	c.sinceTurn += len(b.queries)
	if c.sinceTurn >= checksPerTurn {
		c.sinceTurn = 0
		defer c.takeTurn()()
	}
	b.start()
	return nil
}
