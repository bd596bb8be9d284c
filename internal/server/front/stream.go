package front

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var errHeadersSent = errors.New("the response's headers have been sent")

// stream is a call as an ordinary handler sees it: a grpc.ServerStream.
type stream struct {
	call    *Call
	ctx     context.Context
	cancel  context.CancelFunc
	arrived chan struct{}
	// grant is nil for an anonymous client, whose call is counted with its connection.
	grant *budget.Grant
	// request is the last message that the handler received. Only RecvMsg uses it, and undecoded, which is
	// what is left of a message of wholeBytes that the handler gets in pieces.
	request    budget.Part
	undecoded  []byte
	wholeBytes int
	// paced, if set, is the context that decoding is charged to, and onArrival comes before that.
	paced     context.Context
	onArrival func() error

	// These are guarded by the connection's lock.
	header, trailer metadata.MD
	headerSent      bool
	large           largeMessage
	// answered says that the stream is counted in its visit's watches.
	answered bool
	// reading is set while the handler waits for more of the request.
	reading bool
	// betweenMessages is set while it has taken nothing of the message that it asked for, and offer by InlineStream.
	betweenMessages bool
	offer           MessageHandler
	// room is the pool's, if the call has gathered a message in its memory.
	room *[]byte
	// finished is set once the handler has returned, though another of its goroutines may still be sending.
	finished bool
	// unacked counts the bytes that the handler has taken since the stream's window was topped up.
	unacked int
	// bufferBytes is the grant's share for data that the handler has yet to take. It is kept if reserved.
	bufferBytes int
	reserved    bool
	// pinged is told of the answer to the last ping of ConfirmEnd.
	pinged chan struct{}
	// failure is set once the client has sent more than is kept, or has gone idle.
	failure error
}

// startHandler runs an ordinary handler, if there is memory for it. The caller holds the connection's lock.
func (call *Call) startHandler(handle func(*stream) error) {
	c, s := call.conn, &stream{call: call, arrived: make(chan struct{}, 1)}
	wait, err := s.admit()
	if err != nil {
		call.refuse(status.Convert(err))
		return
	}
	s.ctx, s.cancel = call.newContext()
	s.ctx = context.WithValue(s.ctx, streamKey{}, s)
	call.leaveInline()
	call.stage, call.stream = ordinary, s
	c.handlers.Go(func() {
		growStack()
		defer s.grant.Close()
		err := wait.Run(s.ctx)
		switch {
		case err == nil:
			err = handle(s)
		case call.method.web:
			(&webResponse{stream: s}).WriteHeader(http.StatusServiceUnavailable)
		default:
			c.server.refused(call.method, statusOf(err).Code(), 1)
		}
		s.finish(err)
	})
}

// Go has a goroutine end an inline call, with a message or else a status. It does not block. The function always runs, so
// that it can give back what the call holds. If the call gets no memory, or its connection has ended, the function is
// given that refusal, and must return at once.
func (call *Call) Go(handle func(_ context.Context, refusal error) ([]byte, *status.Status)) {
	c := call.conn
	end := func(ctx context.Context, refusal error) {
		if reply, failure := handle(ctx, refusal); failure != nil {
			call.Fail(failure)
		} else {
			call.Reply(reply)
		}
	}
	if !c.addHandler() {
		end(c.ctx, status.FromContextError(context.Canceled).Err())
		return
	}
	defer c.handlers.Done()
	grant := c.server.config.Budget.Open(call.client, call.method.kind)
	wait, err := grant.Begin(budget.CallBytes, 0)
	if err != nil {
		grant.Close()
		end(c.ctx, err)
		return
	}
	ctx := call.Context()
	c.handlers.Go(func() {
		growStack()
		defer grant.Close()
		end(ctx, wait.Run(ctx))
	})
}

// addHandler keeps the connection from ending until handlers.Done, or reports that it is too late for that.
func (c *conn) addHandler() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.failed {
		c.handlers.Add(1)
	}
	return !c.failed
}

// Values returns all those of a header of the application's own.
func (call *Call) Values(name string) []string { return call.AppendValues(nil, name) }

// AppendValues is Values, into a slice.
func (call *Call) AppendValues(values []string, name string) []string {
	for _, f := range call.extra {
		if f.name == name {
			values = append(values, f.value)
		}
	}
	return values
}

// growStack gives a new goroutine the stack that a call needs, while there is nothing on it to move. Growing it
// deep in a handler took a tenth of a write.
//
//go:noinline
func growStack() {
	var room [4 << 10]byte
	runtime.KeepAlive(&room)
}

func (s *stream) admit() (budget.Wait, error) {
	call, c := s.call, s.call.conn
	sizeBytes := budget.CallBytes + 2*call.keptBytes
	if !call.identified {
		return budget.Wait{}, call.hold(sizeBytes)
	}
	workBytes := 0
	if call.method.stream != nil {
		workBytes = budget.StreamBytes
	}
	c.held.Return(call.heldBytes)
	call.heldBytes, s.bufferBytes = 0, budget.Excess(len(call.received))
	s.grant = c.server.config.Budget.Open(call.client, call.method.kind)
	s.request.Grant = s.grant
	return s.grant.Begin(sizeBytes+s.bufferBytes, workBytes)
}

func (s *stream) serveGRPC() error {
	if _, err := wire.ParseTimeout(s.call.timeout.String()); err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	s.ctx = budget.NewContext(s.ctx, s.grant)
	s.ctx = grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(s.ctx, s.call.metadata()), transport{s})
	m := s.call.method
	if m.stream != nil {
		return m.stream(m.service, s)
	}
	response, err := m.unary(m.service, s.ctx, s.RecvMsg, nil)
	if errors.Is(err, io.EOF) {
		return status.Error(codes.Internal, "the request has no message")
	} else if err != nil {
		return err
	}
	return s.sendMessage(response, true)
}

func statusOf(err error) *status.Status {
	if st, ok := status.FromError(err); ok {
		return st
	}
	return status.FromContextError(err)
}

func (s *stream) finish(err error) {
	st := statusOf(err)
	call, c := s.call, s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.finished = true
	if len(call.unsent) > 0 {
		// The sender is let go now, but a client reads the status only after a whole message.
		s.cancel()
		c.changed.Broadcast()
		s.sendRest(func() bool { return false })
	}
	switch {
	case call.method.web:
		call.end(nil)
	case s.headerSent || (len(s.header) > 0 && st.Code() != codes.Unavailable): // After headers, no client tries another node.
		s.sendHeader()
		call.end(appendMetadata(call.echo(appendStatus(nil, st)), s.trailer))
	default:
		call.end(appendMetadata(appendMetadata(call.echo(statusBlock(st)), s.header), s.trailer))
	}
	call.release()
	if s.answered {
		c.socket.visit.watches.Add(-1)
	}
	s.cancel()
	c.changed.Broadcast()
	c.flushIfLast()
}

func (s *stream) SendMsg(m any) error { return s.sendMessage(m, false) }

// generated is a message with vtprotobuf's marshalling, as all of authzed-go's are.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// sendMessage charges for the encoded message until it is sent. A stream's handler has charged for making it,
// and can wait for that. A unary call's response is dropped at once if it does not fit.
func (s *stream) sendMessage(m any, unary bool) (err error) {
	fast, isFast := m.(generated)
	var size int
	if isFast {
		size = fast.SizeVT()
	} else {
		size = proto.Size(m.(proto.Message))
	}
	if unary {
		err = s.grant.Take(budget.Excess(size))
	} else {
		err = s.grant.Await(s.ctx, budget.Excess(size))
	}
	if err != nil {
		return err
	}
	data := make([]byte, prefixBytes+size)
	if isFast {
		_, err = fast.MarshalToSizedBufferVT(data[prefixBytes:])
	} else {
		data, err = proto.MarshalOptions{}.MarshalAppend(data[:prefixBytes], m.(proto.Message))
	}
	if err != nil {
		return status.Errorf(codes.Internal, "the response cannot be encoded: %v", err)
	}
	appendPrefix(data[:0], len(data)-prefixBytes)
	if err = s.send(data, !unary); err == nil {
		s.grant.Return(budget.Excess(size))
	}
	return err
}

// send waits for room as needed. Without wake, the last frame is left for the trailers to send.
func (s *stream) send(data []byte, wake bool) error {
	c := s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	ended := func() bool { return s.finished || errors.Is(s.failure, ErrIdle) }
	if !ended() {
		s.sendHeader()
		s.beginMessage(data)
	}
	if ended() || !s.sendRest(ended) {
		return cmp.Or(s.failure, status.FromContextError(cmp.Or(s.ctx.Err(), context.Canceled)).Err())
	}
	// A large write is the sender's to make, so that checks do not wait for it.
	if wake && (len(c.pending) < maxFrameBytes || !c.flush()) {
		c.flushSoon()
	}
	return nil
}

// sendRest reports whether it sent all that is unsent before the client went or giveUp said so.
func (s *stream) sendRest(giveUp func() bool) bool {
	call, c := s.call, s.call.conn
	defer s.endTurn()
	for !giveUp() {
		switch {
		case len(call.unsent) == 0:
			return true
		case call.closed || c.failed:
			return false
		case !s.sendInTurn() && !c.flush():
			c.changed.Wait()
		}
	}
	return false
}

func (s *stream) sendHeader() {
	if c := s.call.conn; !s.headerSent && !s.call.closed && !c.failed {
		c.headers(s.call.id, appendMetadata(s.call.echo([]byte(okHeaders+acceptsGzip)), s.header), false)
	}
	if !s.headerSent && !s.finished {
		s.answered = true
		s.call.conn.socket.visit.watches.Add(1)
	}
	s.headerSent = true
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) SetHeader(md metadata.MD) error {
	s.call.conn.mu.Lock()
	defer s.call.conn.mu.Unlock()
	if s.headerSent {
		return errHeadersSent
	}
	s.header = metadata.Join(s.header, md)
	return nil
}

func (s *stream) SendHeader(md metadata.MD) error {
	if err := s.SetHeader(md); err != nil {
		return err
	}
	return s.send(nil, true)
}

func (s *stream) SetTrailer(md metadata.MD) {
	s.call.conn.mu.Lock()
	defer s.call.conn.mu.Unlock()
	s.trailer = metadata.Join(s.trailer, md)
}

// transport is the stream as grpc.SetHeader and its kin see it.
type transport struct{ *stream }

func (t transport) Method() string { return t.call.method.name }

func (t transport) SetTrailer(md metadata.MD) error {
	t.stream.SetTrailer(md)
	return nil
}
