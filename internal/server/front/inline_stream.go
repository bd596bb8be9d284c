package front

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc"
)

// Stream lets the usual messages of a stream come and go on the loop, without waking its handler. RecvMsg and
// SendMsg still serve whatever must wait or fail.
type Stream struct{ stream *stream }

// InlineStream takes the context of a stream's handler. Under any other server than this one it returns nil.
func InlineStream(ctx context.Context) *Stream {
	if t, ok := grpc.ServerTransportStreamFromContext(ctx).(transport); ok {
		return &Stream{t.stream}
	}
	return nil
}

// Offer has each whole message go first to a function, if it arrives while the handler waits in RecvMsg. The
// function runs as an inline handler does, and returns false to leave the message to RecvMsg. Messages stay in
// order. It may still be running when the end of the stream's context has made RecvMsg return.
func (s *Stream) Offer(handle func(message string) bool) {
	c := s.stream.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.stream.offer = handle
}

// TrySend sends an encoded message, which it does not keep, unless that would mean waiting. Any goroutine may call it.
func (s *Stream) TrySend(message []byte) bool {
	call, c := s.stream.call, s.stream.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.stream.finished || call.closed || c.failed || len(call.unsent) > 0 || len(c.pending) > maxPendingBytes || !call.fits(message) {
		return false
	}
	s.stream.sendHeader()
	call.sendWhole(message)
	c.flushSoon()
	return true
}

// offerMessages returns the data that is left. The caller holds the connection's lock, which is released meanwhile.
func (s *stream) offerMessages(data []byte) []byte {
	call, c := s.call, s.call.conn
	for s.offer != nil && s.reading && s.betweenMessages && len(call.received) == 0 && len(data) >= prefixBytes && data[0] == 0 {
		handle, end := s.offer, prefixBytes+int(binary.BigEndian.Uint32(data[1:]))
		if end > len(data) {
			break
		}
		c.mu.Unlock()
		handled := handle(string(data[prefixBytes:end]))
		c.mu.Lock()
		if !handled {
			break
		}
		c.gathers = true
		c.inlined++
		s.taken(end)
		data = data[end:]
	}
	return data
}
