package api

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/front"
)

const (
	// maxStreamChecks is how many of a stream's checks may be unanswered before it is no longer read.
	maxStreamChecks = 4096
	// openCheckBytes is what the stream holds for each: its query, and then its reply.
	openCheckBytes = 256
	// checksPerTurn is about half a millisecond of work, after which a stream lets others run.
	checksPerTurn = 256
	// replyPatience is the most that a reply waits for the rest of its batch. A packet costs as much as several checks.
	replyPatience = time.Millisecond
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

// checkStream is one client's stream of batched checks (see package checkstream). One goroutine reads
// and starts checks, and another sends whatever replies have gathered each time that a batch is complete.
type checkStream struct {
	*Server
	stream grpc.ServerStream
	ctx    context.Context
	checks *meter.Method
	grant  *budget.Grant
	// epoch is that of the history which the client was told of.
	epoch token.EpochID
	// Only the reader uses these. queries holds the batch being started.
	takeTurn  func() (end func())
	sinceTurn int
	client    string
	queries   []checkstream.Query
	// ready wakes the sender, and sent the reader.
	ready, sent chan struct{}
	// placement is the revision of the last directory sent. Only the sender uses it.
	placement tuple.Revision

	mu sync.Mutex // guards the fields below
	// open counts the checks whose replies have not been sent, and gathered those of them in messages.
	open, gathered int
	messages       [][]byte
	lastToken      string // in the last message
	// overdue wakes the sender, and runs while replies are gathered.
	overdue *time.Timer
}

// streamChecks ends the stream as soon as this node cannot answer, which sends the client elsewhere. So does the notice
// of a stop. But a balancer may send the client back, so a stream that begins after that may go on: its client ends it when the port closes.
func (s *Server) streamChecks(stream grpc.ServerStream) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	c := &checkStream{Server: s, stream: stream, ctx: ctx, ready: make(chan struct{}, 1), sent: make(chan struct{}, 1)}
	c.checks, c.client = s.Meter.Method(v1.PermissionsService_CheckPermission_FullMethodName), s.clientOf(ctx)
	c.takeTurn, c.grant = front.Turns(ctx), budget.FromContext(ctx)
	c.overdue = time.AfterFunc(replyPatience, func() { pause.Wake(c.ready) })
	notice := s.draining.Done()
	if s.draining.Err() != nil {
		if headersOf(ctx)(checkstream.StoppingHeader) == "" {
			return errStopping()
		}
		notice = nil
	}
	c.epoch = s.Feed.Epochs().Last().ID
	if err := stream.SetHeader(s.greeting()); err != nil {
		return err
	}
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
		case <-notice:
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
		key, err := c.authorize(c.ctx, checkstream.Method) // It may have changed.
		if err != nil {
			return err
		}
		if err := c.startBatch(key, message.GetValue()); err != nil {
			return err
		}
		c.awaitOpenBelow(maxStreamChecks)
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

// expect counts checks that are about to start. A batch of none is a ping, and gets a message of no replies.
func (c *checkStream) expect(checks int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open += checks; checks == 0 {
		c.lastMessage()
		pause.Wake(c.ready)
	}
}

// lastMessage returns the message that replies are being added to. The caller holds c.mu.
func (c *checkStream) lastMessage() *[]byte {
	if len(c.messages) == 0 || len(c.messages[len(c.messages)-1]) >= checkstream.BatchBytes {
		c.messages, c.lastToken = append(c.messages, append(make([]byte, 0, 512), checkstream.RepliesFollow)), ""
	}
	return &c.messages[len(c.messages)-1]
}

// reply gathers one of the batch's replies.
func (b *streamBatch) reply(r *checkstream.Reply) {
	c := b.checkStream
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.unanswered--; b.unanswered == 0 {
		pause.Wake(c.ready)
	} else if c.gathered == 0 {
		c.overdue.Reset(replyPatience)
	}
	message := c.lastMessage()
	if r.Token == c.lastToken {
		r.Token = ""
	} else if r.Token != "" {
		c.lastToken = r.Token
	}
	*message = checkstream.AppendReply(*message, r)
	c.gathered++
}

// send sends the replies that have gathered, and a directory if the client's is out of date.
func (c *checkStream) send() error {
	if !c.canAnswer() {
		return fault.Unavailable("this node is starting, being restored or cut off from the log; try another")
	}
	if c.Feed.Epochs().Last().ID != c.epoch {
		return checkstream.ErrOtherHistory
	}
	c.mu.Lock()
	messages, replies := c.messages, c.gathered
	c.messages, c.gathered = nil, 0
	c.overdue.Stop()
	c.mu.Unlock()
	if routes := c.Replica.Routes(); routes.Revision != c.placement {
		encoded, err := routes.Placement.WithFormat(checkstream.PlacementFormat).Encode()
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
	c.grant.Return(replies * openCheckBytes)
	pause.Wake(c.sent)
	return nil
}
