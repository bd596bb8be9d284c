package api

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/checkstream"
	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/meter"
	"quillhouse.example/pemba/internal/tuple"
	"quillhouse.example/pemba/internal/wire"
)

// maxStreamChecks is how many of a stream's checks may be unanswered before it is no longer read.
const maxStreamChecks = 4096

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

// checkStream is one client's stream of batched checks (see package checkstream). One goroutine reads
// and starts checks, and another sends whatever replies have gathered.
type checkStream struct {
	*Server
	stream grpc.ServerStream
	ctx    context.Context
	checks *meter.Method
	// ready wakes the sender, and sent the reader.
	ready, sent chan struct{}
	// placement is the revision of the last directory sent. Only the sender uses it.
	placement tuple.Revision

	mu sync.Mutex // guards the fields below
	// open counts the checks whose replies have not been sent, and gathered those of them in messages.
	open, gathered int
	messages       [][]byte
	lastToken      string // in the last message
}

// streamChecks ends the stream as soon as this node cannot answer, which sends the client elsewhere.
func (s *Server) streamChecks(stream grpc.ServerStream) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	c := &checkStream{Server: s, stream: stream, ctx: ctx, ready: make(chan struct{}, 1), sent: make(chan struct{}, 1)}
	c.checks = s.Meter.Method(v1.PermissionsService_CheckPermission_FullMethodName)
	if err := c.send(); err != nil {
		return err
	}
	go func() { end(c.read()) }()
	for {
		select {
		case <-c.ready:
			if err := c.send(); err != nil {
				return err
			}
		case <-s.draining.Done():
			return errStopping()
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), io.EOF) {
				return nil
			}
			return context.Cause(ctx)
		}
	}
}

func (c *checkStream) read() (err error) {
	defer c.finish(checkstream.Method, &err)
	for {
		var message wrapperspb.BytesValue
		if err := c.stream.RecvMsg(&message); err != nil {
			c.awaitOpenBelow(1)
			return err
		}
		if size := len(message.GetValue()); size > 2*checkstream.BatchBytes {
			return invalidf("a batch of checks is %d bytes, but the maximum is %d", size, 2*checkstream.BatchBytes)
		}
		if err := c.authorize(c.ctx, checkstream.Method); err != nil { // The key may have been withdrawn.
			return err
		}
		if err := checkstream.ReadQueries(message.GetValue(), c.start); err != nil {
			return invalid(err)
		}
		if len(message.GetValue()) == 0 {
			c.reply(nil)
		}
	}
}

func (c *checkStream) awaitOpenBelow(limit int) {
	for c.ctx.Err() == nil {
		c.mu.Lock()
		open := c.open
		c.mu.Unlock()
		if open < limit {
			return
		}
		select {
		case <-c.sent:
		case <-c.ctx.Done():
		}
	}
}

func (c *checkStream) start(q *checkstream.Query) {
	c.awaitOpenBelow(maxStreamChecks)
	c.mu.Lock()
	c.open++
	c.mu.Unlock()
	query := *q
	go func() {
		response, err := c.answer(&query)
		c.reply(replyOf(query.ID, response, err))
	}()
}

func (c *checkStream) answer(q *checkstream.Query) (_ *v1.CheckPermissionResponse, err error) {
	defer count(c.checks, time.Now(), &err)
	defer c.finish(checkstream.Method, &err)
	request := &v1.CheckPermissionRequest{Resource: wire.Object(q.Resource), Permission: q.Relation, Subject: wire.Subject(q.Subject)}
	if q.FullyConsistent {
		request.Consistency = wire.Latest()
	} else if q.Token != "" {
		request.Consistency = wire.AtLeast(&v1.ZedToken{Token: q.Token})
	}
	if request.Context, err = tuple.DecodeContext(q.Context); err != nil {
		return nil, invalid(err)
	}
	return c.CheckPermission(c.ctx, request)
}

func replyOf(id uint64, response *v1.CheckPermissionResponse, err error) *checkstream.Reply {
	r := &checkstream.Reply{ID: id, Token: response.GetCheckedAt().GetToken(), Missing: response.GetPartialCaveatInfo().GetMissingRequiredContext()}
	switch {
	case err != nil:
		status := statusOf(err)
		r.Code, r.Message = status.Code(), status.Message()
		for _, detail := range status.Details() {
			if info, ok := detail.(*errdetails.ErrorInfo); ok {
				r.Reason = strings.TrimPrefix(info.GetReason(), "ERROR_REASON_")
			}
		}
	case response.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION:
		r.Outcome = checkstream.Allowed
	case response.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION:
		r.Outcome = checkstream.Conditional
	default:
		r.Outcome = checkstream.Denied
	}
	return r
}

// reply queues a reply or, for nil, a sign of life.
func (c *checkStream) reply(r *checkstream.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.messages) == 0 || len(c.messages[len(c.messages)-1]) >= checkstream.BatchBytes {
		c.messages, c.lastToken = append(c.messages, append(make([]byte, 0, 512), checkstream.RepliesFollow)), ""
		wake(c.ready)
	}
	if r == nil {
		return
	}
	if r.Token == c.lastToken {
		r.Token = ""
	} else if r.Token != "" {
		c.lastToken = r.Token
	}
	last := &c.messages[len(c.messages)-1]
	*last = checkstream.AppendReply(*last, r)
	c.gathered++
}

// send sends the replies that have gathered, and a directory if the client's is out of date.
func (c *checkStream) send() error {
	if !c.Serving() {
		return fault.Unavailable("this node is starting, stopping or cut off from the log; try another")
	}
	c.mu.Lock()
	messages, replies := c.messages, c.gathered
	c.messages, c.gathered = nil, 0
	c.mu.Unlock()
	if routes := c.Replica.Routes(); routes.Revision != c.placement {
		encoded, err := routes.Placement.Encode()
		if err != nil {
			return err
		}
		directory := checkstream.Directory{Cluster: string(c.Replica.Cluster().Name[:]), Node: routes.Self.Name, Placement: encoded}
		messages, c.placement = append(messages, directory.Message()), routes.Revision
	}
	for _, message := range messages {
		if err := c.stream.SendMsg(wrapperspb.Bytes(message)); err != nil {
			return err
		}
	}
	c.mu.Lock()
	c.open -= replies
	c.mu.Unlock()
	wake(c.sent)
	return nil
}

func wake(sleeper chan struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}
