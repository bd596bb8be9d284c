package front

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"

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
func (s *stream) receive(data []byte) {
	call := s.call
	switch size := len(call.received) + len(data); {
	case s.overrun != nil:
	case !call.identified && size > strangerBytes:
		s.overrun = status.Errorf(codes.ResourceExhausted, "without a key, a request may have %d bytes", strangerBytes)
	case size+s.unacked > streamWindow:
		_ = call.conn.framer.WriteRSTStream(call.id, http2.ErrCodeFlowControl)
		call.cancel()
	default:
		more := max(0, budget.Excess(size)-s.bufferBytes)
		if s.overrun = s.grant.Take(more); s.overrun == nil {
			call.received, s.bufferBytes = append(call.received, data...), s.bufferBytes+more
		}
	}
	pause.Wake(s.arrived)
}

// read appends the next n bytes of the request. It returns io.EOF if the request has ended instead.
func (s *stream) read(b []byte, n int) ([]byte, error) {
	call, c := s.call, s.call.conn
	for {
		c.mu.Lock()
		taken := min(n, len(call.received))
		b, call.received, n = append(b, call.received[:taken]...), call.received[taken:], n-taken
		ended, overrun := call.requestEnded, s.overrun
		if len(call.received) == 0 && !s.reserved {
			s.grant.Return(s.bufferBytes)
			call.received, s.bufferBytes = nil, 0
		}
		if s.unacked += taken; s.unacked >= streamWindow/4 && !ended && !call.closed {
			_ = c.framer.WriteWindowUpdate(call.id, uint32(s.unacked))
			s.unacked = 0
			c.wakeWriter()
		}
		c.mu.Unlock()
		switch {
		case overrun != nil:
			return nil, overrun
		case n == 0:
			return b, nil
		case ended:
			return b, io.EOF
		}
		select {
		case <-s.arrived:
		case <-s.ctx.Done():
			return nil, status.FromContextError(s.ctx.Err()).Err()
		}
	}
}

func (s *stream) RecvMsg(m any) error {
	limit := s.call.conn.server.config.MaxMessageBytes
	if !s.call.identified {
		limit = strangerBytes
	}
	s.request.Release()
	prefix, err := s.read(nil, prefixBytes)
	var message []byte
	if err == nil {
		size := int(binary.BigEndian.Uint32(prefix[1:]))
		if size > limit {
			return tooLarge(limit)
		}
		if err = s.makeRoom(size); err == nil {
			message, err = s.read(make([]byte, 0, size), size)
		}
	}
	switch {
	case errors.Is(err, io.EOF) && len(prefix) > 0:
		return status.Error(codes.Internal, "the request ended in the middle of a message")
	case err != nil:
		return err
	case prefix[0] != 0:
		if message, err = s.decompress(message, limit); err != nil {
			return err
		}
	}
	into := m.(proto.Message)
	if err := s.request.Resize(s.ctx, budget.Copies*len(message)+budget.ValueBytes(message, into.ProtoReflect().Descriptor())); err != nil {
		return err
	}
	if err := proto.Unmarshal(message, into); err != nil {
		return status.Errorf(codes.InvalidArgument, "the request is not a valid message: %v", err)
	}
	return nil
}

// makeRoom waits for the memory of a message that has begun to arrive, while flow control holds the rest of it
// back. A stream of large messages also gets a whole window, so that it is not refused for running ahead.
func (s *stream) makeRoom(sizeBytes int) error {
	if err := s.request.Resize(s.ctx, budget.Copies*sizeBytes); err != nil || sizeBytes < largeMessageBytes || s.reserved {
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
