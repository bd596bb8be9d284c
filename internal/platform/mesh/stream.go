package mesh

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// MaxFrameBytes is the size of the largest frame, and so of the largest call or reply.
const MaxFrameBytes = 64 << 20

// LongFrameBytes takes its place on a stream that allows long frames.
const LongFrameBytes = 512 << 20

// A frame is a big-endian length and that many bytes. Three lengths are signals, and have no bytes.
const (
	headerBytes = 4
	heartbeat   = math.MaxUint32
	goodbye     = math.MaxUint32 - 1
	rest        = math.MaxUint32 - 2
	packedFlag  = 1 << 30
)

const (
	// bufferBytes is one TLS record: a frame that fits is one write.
	bufferBytes = 16 << 10
	// finishTimeout is how long a peer may take to read the last frames of a finished stream.
	finishTimeout = time.Minute
)

var (
	// ErrTooLarge refuses a frame, call or reply of more than MaxFrameBytes.
	ErrTooLarge = fmt.Errorf("a message between processes may hold at most %d MiB", MaxFrameBytes>>20)
	errSilent   = errors.New("the peer has gone silent")
)

// Stream is an ordered sequence of frames each way, on a connection of its own. Its methods may be
// called concurrently. Any failure closes it, and so does a peer that is silent for about 5 s; an
// idle or slow peer is not silent (see pulse).
type Stream struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	raw    net.Conn
	conn   net.Conn // raw, or TLS on top of it
	opener bool
	// long is set once frames may have LongFrameBytes.
	long atomic.Bool
	// receivedBytes, if set, counts what is read from the connection.
	receivedBytes atomic.Pointer[atomic.Int64]
	// history is the opener's, if it dialled a Named address. The endpoint's mutex guards it.
	history *History

	// sending and receiving are locks. They are channels because they are held across network waits.
	sending, receiving chan struct{}
	out                []byte        // guarded by sending
	in                 *bufio.Reader // guarded by receiving
	compressed         []byte        // guarded by receiving

	pulse
}

func newStream(ctx context.Context, raw, conn net.Conn, opener bool) *Stream {
	s := &Stream{raw: raw, conn: conn, opener: opener, sending: make(chan struct{}, 1), receiving: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.in = bufio.NewReaderSize(watchedReader{s}, bufferBytes)
	return s
}

// Context ends when the stream is closed, for whatever cause.
func (s *Stream) Context() context.Context { return s.ctx }

// AllowLongFrames lets frames have LongFrameBytes. Both ends must call it before they use the stream.
func (s *Stream) AllowLongFrames() { s.long.Store(true) }

// FrameLimit returns the size of the largest frame on this stream.
func (s *Stream) FrameLimit() int {
	if s.long.Load() {
		return LongFrameBytes
	}
	return MaxFrameBytes
}

// CountReceived adds to a counter the bytes that arrive from now on, as they arrive and before they are unpacked.
func (s *Stream) CountReceived(counter *atomic.Int64) { s.receivedBytes.Store(counter) }

// Send writes one frame, waiting while the peer's buffers are full. It does not keep the slice.
func (s *Stream) Send(frame []byte) error { return s.send(0, frame) }

func (s *Stream) send(flags uint32, frame []byte) error {
	if len(frame) > s.FrameLimit() {
		return ErrTooLarge
	}
	s.sending <- struct{}{}
	defer release(s.sending)
	s.sent.Store(true)
	s.answered.Store(false)
	return s.write(flags|uint32(len(frame)), frame)
}

func (s *Stream) write(header uint32, frame []byte) error {
	if s.opener {
		s.resting.Store(header == rest)
	}
	first := min(len(frame), bufferBytes-headerBytes)
	s.out = append(binary.BigEndian.AppendUint32(s.out[:0], header), frame[:first]...)
	_, err := s.conn.Write(s.out)
	if err == nil && first < len(frame) {
		_, err = s.conn.Write(frame[first:])
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}

// Recv returns the next frame in a new slice. The error is io.EOF only if the peer finished the stream.
func (s *Stream) Recv() ([]byte, error) { return s.RecvInto(nil) }

// RecvInto is Recv, but it overwrites the buffer if that has room.
func (s *Stream) RecvInto(buffer []byte) ([]byte, error) {
	s.receiving <- struct{}{}
	defer release(s.receiving)
	s.received.Store(true)
	header, err := s.awaitFrame()
	if err != nil {
		return nil, err
	}
	_, _ = s.in.Discard(headerBytes) // They were peeked at.
	if header&packedFlag == 0 {
		buffer, err = s.read(buffer, header)
	} else if s.compressed, err = s.read(s.compressed, header&^packedFlag); err == nil {
		buffer, err = unpack(buffer, s.compressed)
	}
	if err != nil {
		return nil, s.fail(err)
	}
	s.answered.Store(true)
	return buffer, nil
}

func (s *Stream) read(buffer []byte, size uint32) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(s.in, buffer)
	return buffer, err
}

// awaitFrame consumes signals until a frame's header is next, and returns that.
func (s *Stream) awaitFrame() (uint32, error) {
	for s.ctx.Err() == nil {
		peeked, err := s.in.Peek(headerBytes)
		if err != nil {
			return 0, s.fail(err)
		}
		header := binary.BigEndian.Uint32(peeked)
		if !s.opener {
			s.resting.Store(header == rest)
		}
		s.pulsed.Store(header == heartbeat)
		switch {
		case header == heartbeat, header == rest:
			_, _ = s.in.Discard(headerBytes)
		case header == goodbye:
			return 0, s.closeWith(io.EOF)
		case int(header&^packedFlag) > s.FrameLimit():
			return 0, s.fail(ErrTooLarge)
		default:
			return header, nil
		}
	}
	return 0, context.Cause(s.ctx)
}

// Finish closes the stream once the peer has received every frame that was sent, and then io.EOF.
func (s *Stream) Finish() {
	defer time.AfterFunc(finishTimeout, s.Close).Stop()
	s.sending <- struct{}{}
	err := s.write(goodbye, nil)
	release(s.sending)
	for err == nil {
		_, err = s.Recv()
	}
}

// Close ends the stream at once, and any Send or Recv with it. Frames in flight may be lost.
func (s *Stream) Close() { _ = s.closeWith(net.ErrClosed) }

func (s *Stream) fail(err error) error {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return s.closeWith(fmt.Errorf("connection to %s lost: %w", s.raw.RemoteAddr(), err))
}

// closeWith closes the stream and returns the first cause that it was closed for.
func (s *Stream) closeWith(cause error) error {
	s.cancel(cause)
	_ = s.raw.Close() // Not conn: closing TLS writes, and so may wait.
	return context.Cause(s.ctx)
}

func tryAcquire(lock chan struct{}) bool {
	select {
	case lock <- struct{}{}:
		return true
	default:
		return false
	}
}

func release(lock chan struct{}) { <-lock }
