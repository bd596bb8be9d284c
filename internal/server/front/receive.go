package front

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	largeMessageBytes = 64 << 10
	// gzipBytes is a decompressor's window and tables.
	gzipBytes = 48 << 10
)

// receive queues data for the handler. The caller holds the connection's lock.
func (s *stream) receive(data []byte, ended bool) {
	call := s.call
	data = s.offerMessages(data)
	if (len(data) == 0 && !ended) || call.closed {
		return
	}
	call.requestEnded = ended
	switch size := len(call.received) + len(data); {
	case s.failure != nil:
	case !call.identified && size > anonymousBytes:
		s.failure = status.Errorf(codes.ResourceExhausted, "without a key, a request may have %d bytes", anonymousBytes)
	case size+s.unacked > streamWindow:
		call.reset(http2.ErrCodeFlowControl)
	default:
		s.failure = s.buffer(data)
	}
	if !s.isGathering() {
		pause.Wake(s.arrived)
	}
}

// buffer adds to what has been received. The start of a message that will be offered gets room for all of it, from a pool.
func (s *stream) buffer(data []byte) error {
	call, wholeBytes := s.call, 0
	if len(call.received) == 0 {
		wholeBytes = s.offerable(data)
	}
	more := max(0, budget.Excess(max(len(call.received)+len(data), wholeBytes))-s.bufferBytes)
	if err := s.grant.Take(more); err != nil {
		return err
	}
	if wholeBytes > len(data) {
		s.room = idleRequests.Get(wholeBytes)
		call.received = slices.Grow((*s.room)[:0], wholeBytes)
	}
	call.received, s.bufferBytes = append(call.received, data...), s.bufferBytes+more
	return nil
}

// Read takes what has arrived of the request, and waits if that is nothing.
func (s *stream) Read(p []byte) (int, error) {
	call, c := s.call, s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(call.received) == 0 && !call.requestEnded && s.failure == nil {
		if err := s.ctx.Err(); err != nil {
			return 0, status.FromContextError(err).Err()
		}
		s.reading = true
		call.awaitClient()
		c.mu.Unlock()
		select {
		case <-s.arrived:
		case <-s.ctx.Done():
		}
		c.mu.Lock()
		s.reading = false
	}
	if s.failure != nil || len(call.received) == 0 {
		return 0, cmp.Or(s.failure, io.EOF)
	}
	n := copy(p, call.received)
	s.betweenMessages = false
	call.received = call.received[n:]
	if len(call.received) == 0 {
		s.dropBuffer()
	}
	s.taken(n)
	return n, nil
}

// dropBuffer gives back the memory of a request that has all been taken, unless the stream has reserved it.
func (s *stream) dropBuffer() {
	if !s.reserved {
		s.grant.Return(s.bufferBytes)
		s.call.received, s.room, s.bufferBytes = nil, nil, 0
	}
}

// taken lets the client send as much again as the handler has taken.
func (s *stream) taken(sizeBytes int) {
	call, c := s.call, s.call.conn
	s.unacked += sizeBytes
	if s.unacked >= streamWindow/4 && !call.requestEnded && !call.closed {
		_ = c.framer.WriteWindowUpdate(call.id, uint32(s.unacked))
		s.unacked = 0
		c.flushSoon()
	}
}

func (s *stream) RecvMsg(m any) (err error) {
	into, message := m.(proto.Message), s.undecoded
	inPieces := s.inPieces(into)
	if len(message) == 0 {
		if message, err = s.readMessage(inPieces); err != nil {
			return err
		}
		s.wholeBytes = len(message)
	}
	if inPieces {
		message, s.undecoded = cutPiece(message, budget.PieceBytes)
	}
	return s.decode(message, into)
}

// copiesBytes is the cost of a message's bytes while a piece of it, which may be all of it, is in use.
func copiesBytes(wholeBytes, pieceBytes int) int { return wholeBytes + (budget.Copies-1)*pieceBytes }

func (s *stream) readMessage(inPieces bool) ([]byte, error) {
	limit := s.call.conn.server.config.MaxMessageBytes
	if !s.call.identified {
		limit = anonymousBytes
	}
	s.request.Release()
	s.call.conn.mu.Lock()
	s.betweenMessages = true
	s.call.conn.mu.Unlock()
	prefix, message := make([]byte, prefixBytes), []byte(nil)
	begun, err := io.ReadFull(s, prefix)
	if err == nil {
		size := int(binary.BigEndian.Uint32(prefix[1:]))
		if size > limit {
			return nil, tooLarge(limit)
		}
		if err = s.makeRoom(size, inPieces); err == nil {
			message = make([]byte, size)
			_, err = io.ReadFull(s, message)
		}
	}
	switch {
	case begun > 0 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)):
		return nil, status.Error(codes.Internal, "the request ended in the middle of a message")
	case err != nil:
		return nil, err
	case prefix[0] != 0:
		return s.decompress(message, limit)
	}
	return message, nil
}

// makeRoom waits for the memory of a message that has begun to arrive, while flow control holds the rest of it
// back. A stream of large messages also gets a whole window, so that it is not refused for running ahead.
func (s *stream) makeRoom(sizeBytes int, inPieces bool) error {
	pieceBytes := sizeBytes
	if inPieces {
		pieceBytes = min(sizeBytes, budget.PieceBytes)
	}
	if err := s.request.Resize(s.ctx, copiesBytes(sizeBytes, pieceBytes)); err != nil || sizeBytes < largeMessageBytes || s.reserved {
		return err
	}
	c := s.call.conn
	c.mu.Lock()
	whole := s.call.requestEnded
	c.mu.Unlock()
	if whole {
		return nil
	}
	if err := s.grant.Await(s.ctx, streamWindow); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.grant.Return(s.bufferBytes)
	s.bufferBytes, s.reserved = streamWindow, true
	return nil
}

func tooLarge(limit int) error {
	return status.Errorf(codes.ResourceExhausted, "the request's message is larger than the maximum of %d bytes", limit)
}

func (s *stream) decompress(message []byte, limit int) ([]byte, error) {
	if s.call.encoding != "gzip" {
		return nil, status.Errorf(codes.Unimplemented, "messages compressed with %q are not supported; use gzip", s.call.encoding)
	}
	reader, err := gzip.NewReader(bytes.NewReader(message))
	var plain bytes.Buffer
	// Its size is not known, so it is charged in steps that double.
	for step := min(limit+1, max(len(message), 4<<10)); err == nil; step = min(limit+1-plain.Len(), plain.Len()) {
		if plain.Len() > limit {
			return nil, tooLarge(limit)
		}
		if err := s.request.Resize(s.ctx, gzipBytes+budget.Copies*(plain.Len()+step)); err != nil {
			return nil, err
		}
		_, err = io.CopyN(&plain, reader, int64(step))
	}
	if reader == nil || !errors.Is(err, io.EOF) {
		return nil, status.Errorf(codes.InvalidArgument, "the request is not valid gzip: %v", err)
	}
	return plain.Bytes(), nil
}
