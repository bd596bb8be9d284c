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

// A frame is a big-endian length and that many bytes. Two lengths are signals, and have no bytes.
const (
	headerBytes = 4
	heartbeat   = math.MaxUint32
	goodbye     = math.MaxUint32 - 1
)

const (
	// bufferBytes is one TLS record: a frame that fits is one write.
	bufferBytes = 16 << 10
	// beatInterval is how often streams are tended.
	beatInterval = time.Second
	// deadAfterBeats counts beats rather than time, so that a process that was itself paused blames nobody.
	deadAfterBeats = 5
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
// idle or slow peer is not silent, because both ends send heartbeats.
type Stream struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	raw    net.Conn
	conn   net.Conn // raw, or TLS on top of it

	// sending and receiving are locks. They are channels because they are held across network waits.
	sending, receiving chan struct{}
	out                []byte        // guarded by sending
	in                 *bufio.Reader // guarded by receiving

	sent, received atomic.Bool   // since the last beat
	reads          atomic.Uint64 // odd while a read waits for the peer
	// Only the endpoint's beat uses these.
	readsAtBeat uint64
	silentBeats int
}

func newStream(ctx context.Context, raw, conn net.Conn) *Stream {
	s := &Stream{raw: raw, conn: conn, sending: make(chan struct{}, 1), receiving: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.in = bufio.NewReaderSize(watchedReader{s}, bufferBytes)
	return s
}

// Context ends when the stream is closed, for whatever cause.
func (s *Stream) Context() context.Context { return s.ctx }

// Send writes one frame, waiting while the peer's buffers are full. It does not keep the slice.
func (s *Stream) Send(frame []byte) error {
	if len(frame) > MaxFrameBytes {
		return ErrTooLarge
	}
	s.sending <- struct{}{}
	defer release(s.sending)
	s.sent.Store(true)
	return s.write(uint32(len(frame)), frame)
}

func (s *Stream) write(header uint32, frame []byte) error {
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
	size, err := s.awaitFrame()
	if err != nil {
		return nil, err
	}
	_, _ = s.in.Discard(headerBytes) // They were peeked at.
	frame := slices.Grow(buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(s.in, frame); err != nil {
		return nil, s.fail(err)
	}
	return frame, nil
}

// awaitFrame consumes signals until a frame's header is next, and returns the frame's size.
func (s *Stream) awaitFrame() (uint32, error) {
	for s.ctx.Err() == nil {
		header, err := s.in.Peek(headerBytes)
		if err != nil {
			return 0, s.fail(err)
		}
		switch size := binary.BigEndian.Uint32(header); {
		case size == heartbeat:
			_, _ = s.in.Discard(headerBytes)
		case size == goodbye:
			return 0, s.closeWith(io.EOF)
		case size > MaxFrameBytes:
			return 0, s.fail(ErrTooLarge)
		default:
			return size, nil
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

// beat proves this end alive and judges the other. What may wait is handed to spawn.
func (s *Stream) beat(spawn func(func())) {
	if reads := s.reads.Load(); reads%2 == 0 || reads != s.readsAtBeat {
		s.readsAtBeat, s.silentBeats = reads, 0
	} else if s.silentBeats++; s.silentBeats >= deadAfterBeats {
		_ = s.fail(errSilent)
		return
	}
	if !s.sent.Swap(false) && tryAcquire(s.sending) {
		spawn(func() {
			defer release(s.sending)
			_ = s.write(heartbeat, nil)
		})
	}
	// An end that only sends must still listen, or it would never notice silence.
	if !s.received.Swap(false) && tryAcquire(s.receiving) {
		spawn(func() {
			defer release(s.receiving)
			_, _ = s.awaitFrame()
		})
	}
}

// watchedReader lets beat see whether a read is waiting.
type watchedReader struct{ s *Stream }

func (r watchedReader) Read(into []byte) (int, error) {
	r.s.reads.Add(1)
	defer r.s.reads.Add(1)
	return r.s.conn.Read(into)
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
