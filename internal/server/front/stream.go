package front

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errHeadersSent = errors.New("the response's headers have been sent")

// stream is a call as an ordinary handler sees it: a grpc.ServerStream.
type stream struct {
	call    *Call
	ctx     context.Context
	cancel  context.CancelFunc
	arrived chan struct{}

	// These are guarded by the connection's lock.
	header, trailer metadata.MD
	headerSent      bool
	// unsent is the rest of the message that is being sent.
	unsent []byte
	// finished is set once the handler has returned, though another of its goroutines may still be sending.
	finished bool
	// unacked counts the bytes that the handler has taken since the stream's window was topped up.
	unacked int
	// overran is set once a stranger has sent more than is kept.
	overran bool
}

func (call *Call) makeOrdinary() *stream {
	call.leaveInline()
	s := &stream{call: call, arrived: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(call.conn.ctx)
	call.stage, call.stream = ordinary, s
	return s
}

// startHandler runs the method's ordinary handler. The caller holds the connection's lock.
func (call *Call) startHandler() {
	s := call.makeOrdinary()
	call.conn.handlers.Go(func() { s.finish(s.handle()) })
}

// replyWhenPossible sends an inline handler's reply once the client has room for it. The goroutine
// ends with the connection, and runs no handler that a stop must wait for.
func (call *Call) replyWhenPossible(data []byte) {
	s := call.makeOrdinary()
	go func() { s.finish(s.send(data, false)) }()
}

func (s *stream) handle() error {
	timeout, err := parseTimeout(s.call.timeout)
	if err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		s.ctx, cancel = context.WithTimeout(s.ctx, timeout)
		defer cancel()
	}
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
	return s.sendMessage(response, false)
}

func (s *stream) finish(err error) {
	st, ok := status.FromError(err)
	if !ok {
		st = status.FromContextError(err)
	}
	call, c := s.call, s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.finished = true; len(s.unsent) > 0 {
		// The sender is let go now, but a client reads the status only after a whole message.
		s.cancel()
		c.changed.Broadcast()
		s.sendRest(func() bool { return false })
	}
	var block []byte
	if len(s.header) > 0 {
		s.sendHeader()
	} else if !s.headerSent {
		block = []byte(okHeaders)
	}
	call.end(appendMetadata(appendStatus(block, st), s.trailer))
	call.release()
	s.cancel()
	c.changed.Broadcast()
}

func (s *stream) SendMsg(m any) error { return s.sendMessage(m, true) }

// generated is a message with vtprotobuf's marshalling, as all of authzed-go's are.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (s *stream) sendMessage(m any, wake bool) (err error) {
	var data []byte
	if fast, ok := m.(generated); ok {
		data = make([]byte, prefixBytes+fast.SizeVT())
		_, err = fast.MarshalToSizedBufferVT(data[prefixBytes:])
	} else {
		data, err = proto.MarshalOptions{}.MarshalAppend(make([]byte, prefixBytes), m.(proto.Message))
	}
	if err != nil {
		return status.Errorf(codes.Internal, "the response cannot be encoded: %v", err)
	}
	appendPrefix(data[:0], len(data)-prefixBytes)
	return s.send(data, wake)
}

// send waits for room as needed. Without wake, the last frame is left for the trailers to send.
func (s *stream) send(data []byte, wake bool) error {
	c := s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.finished {
		s.sendHeader()
		s.unsent = data
	}
	if s.finished || !s.sendRest(func() bool { return s.finished }) {
		return status.Error(codes.Canceled, "the call has ended")
	}
	if wake {
		c.wakeWriter()
	}
	return nil
}

// sendRest reports whether it sent all that is unsent before the client went or giveUp said so.
func (s *stream) sendRest(giveUp func() bool) bool {
	call, c := s.call, s.call.conn
	for !giveUp() {
		switch {
		case len(s.unsent) == 0:
			return true
		case call.closed || c.failed:
			return false
		case c.window > 0 && call.window > 0 && len(c.pending) < maxPendingBytes/2:
			s.unsent = call.sendData(s.unsent)
		default:
			c.wakeWriter()
			c.changed.Wait()
		}
	}
	return false
}

func (s *stream) sendHeader() {
	if c := s.call.conn; !s.headerSent && !s.call.closed && !c.failed {
		c.headers(s.call.id, appendMetadata([]byte(okHeaders), s.header), false)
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
