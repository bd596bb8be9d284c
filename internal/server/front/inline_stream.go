package front

import (
	"context"
	"encoding/binary"
	"slices"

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

// MessageHandler runs as an InlineHandler does, and returns how many calls' work the message held. It returns false to leave it to RecvMsg.
type MessageHandler func(message string, batch Batch) (calls int, handled bool)

// Offer has each whole message go first to a function, if it arrives while the handler waits in RecvMsg. Messages stay in
// order. The function, or its batch, may still be running when the end of the stream's context has made RecvMsg return.
func (s *Stream) Offer(handle MessageHandler) {
	c := s.stream.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.stream.offer = handle
}

// Overdue tells a MessageHandler whether its message has waited so long behind others that an ordinary check would be refused.
func (s *Stream) Overdue() bool { return s.stream.call.conn.backlog.overdue }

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

// offerable returns the size, with its prefix, of the message that some data begins with. It is zero unless that may be offered.
func (s *stream) offerable(data []byte) (sizeBytes int) {
	awaited := s.offer != nil && s.reading && s.betweenMessages && s.failure == nil
	if !awaited || len(data) < prefixBytes || data[0] != 0 {
		return 0
	}
	if length := binary.BigEndian.Uint32(data[1:]); length <= maxInlineBytes {
		return prefixBytes + int(length)
	}
	return 0
}

// isGathering reports whether all that has arrived is the start of a message to be offered.
func (s *stream) isGathering() bool {
	return !s.call.requestEnded && s.offerable(s.call.received) > len(s.call.received)
}

// offerMessages returns the data that is left. The caller holds the connection's lock, which is released meanwhile.
func (s *stream) offerMessages(data []byte) []byte {
	call := s.call
	if missing := s.offerable(call.received) - len(call.received); s.isGathering() && missing <= len(data) {
		message, room := append(call.received, data[:missing]...), s.room
		call.received, s.room, data = nil, nil, data[missing:]
		s.dropBuffer()
		if !s.offerMessage(message) {
			return slices.Concat(message, data)
		}
		if room != nil {
			*room = message
			putRequest(room)
		}
	}
	for len(call.received) == 0 {
		end := s.offerable(data)
		if end == 0 || end > len(data) || !s.offerMessage(data[:end]) {
			break
		}
		data = data[end:]
	}
	return data
}

// offerMessage takes one whole message with its prefix, and reports whether it was handled.
func (s *stream) offerMessage(message []byte) bool {
	c, handle := s.call.conn, s.offer
	c.mu.Unlock()
	calls, handled := handle(messageIn(message), c.batch)
	c.mu.Lock()
	if handled {
		c.gathers = true
		c.inlined.add(arrivals{messages: 1, calls: calls})
		s.taken(len(message))
	}
	return handled
}
