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
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/front"
)

const (
	// maxStreamChecks is how many of a stream's checks may be unanswered before it is no longer read.
	maxStreamChecks = 4096
	// leastStreamChecks takes its place while the node is overloaded.
	leastStreamChecks = 64
	// openCheckBytes is what the stream holds for each: its query, and then its reply.
	openCheckBytes = 256
	// checksPerTurn is about half a millisecond of work, after which a stream lets others run.
	checksPerTurn = 256
	// maxInlineQueries is more than a full message has, unless its names are very short.
	maxInlineQueries = 1024
)

var errCannotAnswer = fault.Unavailable("this node is starting, being restored or cut off from the log; try another")

// checkStream is one client's stream of batched checks (see package checkstream).
//
// Nearly every message is served on the port's loop, and its replies leave with the same slice. A goroutine
// reads those that must wait or fail, and the handler's own sends what could not be sent at once.
type checkStream struct {
	*checkService
	stream grpc.ServerStream
	ctx    context.Context
	end    context.CancelCauseFunc
	caller *caller
	client string
	// checks is the method that each of the stream's checks is a call of.
	checks  *method
	grant   *budget.Grant
	replies *streamReplies
	// level2 is as in package checkstream.
	level2 bool
	// epoch, lineage and promotion are those of the history which the client was told of.
	epoch     token.EpochID
	lineage   token.Lineage
	promotion uint32
	// placement is the revision of the last directory sent.
	placement atomic.Uint64
	// waiting counts the checks that wait, as for a token, in memory that the node can spare. They never keep the stream from being read.
	waiting    atomic.Int32
	cancellers cancellers
	// Only the reader uses these.
	batch     portBatch
	takeTurn  func() (end func())
	sinceTurn int
}

// streamChecks ends the stream as soon as this node cannot answer, which sends the client elsewhere. So does the notice
// of a stop. But a balancer may send the client back, so a stream that begins after that may go on: its client ends it when the port closes.
func (s *checkService) streamChecks(stream grpc.ServerStream) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	c := &checkStream{checkService: s, stream: stream, ctx: ctx, end: end, caller: callerOf(ctx), batch: *s.newPortBatch()}
	c.checks, c.client = s.methodNamed(v1.PermissionsService_CheckPermission_FullMethodName), c.caller.keyName
	c.takeTurn, c.grant = front.Turns(ctx), budget.FromContext(ctx)
	inline, header := front.InlineStream(ctx), incoming{ctx}.Header
	c.level2 = header(checkstream.LevelHeader) == "2"
	c.replies = newStreamReplies(inline, c.grant, c.isRoutine, c.level2)
	if header(checkstream.CatchUpHeader) != "" && s.node.canAnswer() {
		if _, err := s.proved.Latest(ctx); err != nil {
			return err
		}
	}
	notice := s.node.draining.Done()
	if s.node.draining.Err() != nil {
		if header(checkstream.StoppingHeader) == "" {
			return errStopping()
		}
		notice = nil
	}
	if err := c.greet(); err != nil {
		return err
	}
	if err := c.send(); err != nil {
		return err
	}
	if inline != nil {
		inline.Offer(c.serveInline)
	}
	go func() { end(c.read()) }()
	for {
		select {
		case <-c.replies.backlogged:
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

// greet sets the response's headers, and notes the history that they name.
func (c *checkStream) greet() error {
	if !c.node.canAnswer() {
		return errCannotAnswer
	}
	// If the history changes while the client's position is judged, the first send ends the stream.
	header, cluster := incoming{c.ctx}.Header, c.node.succession()
	c.epoch, c.lineage, c.promotion = cluster.Epochs.Last().ID, cluster.Lineage, cluster.Promotion.Number
	relation, err := c.node.relationTo(c.ctx, checkstream.ParsePosition(header(checkstream.PositionHeader)))
	if err != nil {
		return err
	}
	greeting := c.node.greeting(cluster, c.level2, header(checkstream.RoutingKeyHeader))
	if relation != "" {
		greeting.Set(checkstream.RelationHeader, string(relation))
	}
	return c.stream.SetHeader(greeting)
}

// serveInline adds a message to a worker's batch without waiting for anything, or leaves it to read, which also makes every refusal.
func (c *checkStream) serveInline(encoded string, batch front.Batch) (checks int, taken bool) {
	if c.replies.inline.Overdue() {
		c.replies.busy.Store(true)
	}
	shared, own := batch.(*portBatch) // The port of `pemba serve-testing` belongs to no node.
	if !own || c.ctx.Err() != nil || c.isFull() {
		return 0, false
	}
	message, ok := checkstream.Unwrap(encoded)
	if !ok {
		return 0, false
	}
	b, err := c.readBatch(message)
	if err != nil {
		return 0, false
	}
	if len(b.queries) > maxInlineQueries || c.grant.Spare(len(b.queries)*openCheckBytes) != nil {
		b.release()
		return 0, false
	}
	c.replies.beginBatch(len(b.queries))
	shared.messages = append(shared.messages, b)
	return len(b.queries), true
}

// isFull reports whether the stream is not to be read for now. A node with no time for the checks that already wait for
// its disk or its peers would only lengthen their queue. Its client sees what is unread, and refuses more at no cost to it.
func (c *checkStream) isFull() bool {
	open := c.replies.unsent() - int(c.waiting.Load())
	if open >= leastStreamChecks && c.overloaded(c.client, false) {
		// Long passes give way to other checks, so those must not wait for them to end.
		if _, longPasses := c.Checker.Backlog(c.client); open-longPasses >= leastStreamChecks {
			c.replies.busy.Store(true)
			return true
		}
	}
	return open >= maxStreamChecks
}

func (c *checkStream) read() (err error) {
	defer fault.Contain(&err)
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
	c.replies.beginBatch(len(b.queries))
	c.batch.messages = append(c.batch.messages, b)
	c.batch.Flush()
	return nil
}

// checkNode returns an error if this node may no longer answer on the stream.
func (c *checkStream) checkNode() error {
	if !c.node.canAnswer() {
		return fault.Unavailable("this node is starting, being restored or cut off from the log; try another")
	}
	if c.Feed.Epochs().Last().ID != c.epoch || c.Replica.Head().Lineage != c.lineage || c.Replica.Routes().Placement.Promotion().Number != c.promotion {
		return checkstream.ErrOtherHistory
	}
	return nil
}

// checkClock returns a message's queries, unless its client knows that this node's clock has stood still.
func (c *checkStream) checkClock(message string) (queries string, _ error) {
	if !c.level2 {
		return message, nil
	}
	expected, queries, err := checkstream.CutClock(message)
	if c.node.clock().Trails(expected) {
		return "", checkstream.ErrClockStopped
	}
	return queries, invalid(err)
}

// isRoutine reports whether send would do nothing but pass the replies on.
func (c *checkStream) isRoutine() bool {
	return c.ctx.Err() == nil && c.checkNode() == nil && c.caller.check() == nil && uint64(c.Replica.Routes().Revision) == c.placement.Load()
}

// send sends the replies that could not leave at once, and a directory if the client's is out of date.
func (c *checkStream) send() error {
	if err := c.checkNode(); err != nil {
		return err
	}
	if err := c.replies.sendBacklog(c.stream); err != nil {
		return err
	}
	routes := c.Replica.Routes()
	if uint64(routes.Revision) == c.placement.Load() {
		return nil
	}
	encoded, err := routes.Placement.WithFormat(checkstream.PlacementFormat).Encode()
	if err != nil {
		return err
	}
	directory := checkstream.Directory{Cluster: string(c.Replica.Cluster().Name[:]), Node: routes.Self.Name, Placement: encoded}
	if c.level2 {
		directory.Revision = routes.Revision
	}
	c.placement.Store(uint64(routes.Revision))
	return c.stream.SendMsg(wrapperspb.Bytes(directory.Message()))
}
