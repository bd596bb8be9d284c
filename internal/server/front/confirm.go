package front

import (
	"context"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// confirmPause is for a reset that passes through a proxy, which answers pings itself.
	confirmPause = 25 * time.Millisecond
	confirmLimit = 30 * time.Second
	// confirmMark begins the data of a ping whose other half is the id of a stream.
	confirmMark = "ends"
)

type streamKey struct{}

// ConfirmEnd returns nil only if the end of a call's request, which has arrived, was not the start of its cancellation.
//
// Node.js cancels an HTTP/2 stream by ending it, and resets it in a later turn of its event loop. It has done so
// by the time that it has answered two pings in a row. HTTP/1 needs nothing, since a body that is cut off has no end.
func ConfirmEnd(ctx context.Context) error {
	s, overHTTP2 := ctx.Value(streamKey{}).(*stream)
	if !overHTTP2 {
		return nil
	}
	bounded, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	if s.ping(bounded) && pause.For(bounded, confirmPause) && s.ping(bounded) {
		return nil
	}
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.Unavailable, "this try was not saved: the client did not answer a ping after its request")
}

// ping reports whether the client answered, and had not reset the stream before that.
func (s *stream) ping(ctx context.Context) bool {
	c := s.call.conn
	c.mu.Lock()
	answered := make(chan struct{}, 1)
	s.pinged = answered
	_ = c.framer.WritePing(false, [8]byte(binary.BigEndian.AppendUint32([]byte(confirmMark), s.call.id)))
	c.flushSoon()
	c.mu.Unlock()
	select {
	case <-answered:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// confirmed takes the answer to a ping. The caller holds the connection's lock.
func (c *conn) confirmed(data [8]byte) {
	call := c.calls.get(binary.BigEndian.Uint32(data[len(confirmMark):]))
	if string(data[:len(confirmMark)]) == confirmMark && call != nil && call.stage == ordinary {
		pause.Wake(call.stream.pinged)
	}
}
