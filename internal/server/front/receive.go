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

	"quillhouse.example/pemba/internal/platform/pause"
)

// receive queues data for the handler. The caller holds the connection's lock.
func (s *stream) receive(data []byte) {
	call := s.call
	switch size := len(call.received) + len(data); {
	case s.overran || !call.identified && size > strangerBytes:
		s.overran = true
	case size+s.unacked > streamWindow:
		_ = call.conn.framer.WriteRSTStream(call.id, http2.ErrCodeFlowControl)
		call.cancel()
	default:
		call.received = append(call.received, data...)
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
		ended, overran := call.requestEnded, s.overran
		if s.unacked += taken; s.unacked >= streamWindow/4 && !ended && !call.closed {
			_ = c.framer.WriteWindowUpdate(call.id, uint32(s.unacked))
			s.unacked = 0
			c.wakeWriter()
		}
		c.mu.Unlock()
		switch {
		case overran:
			return nil, status.Errorf(codes.ResourceExhausted, "without a key, a request may have %d bytes", strangerBytes)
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
	prefix, err := s.read(nil, prefixBytes)
	var message []byte
	if err == nil {
		size := int(binary.BigEndian.Uint32(prefix[1:]))
		if size > limit {
			return tooLarge(limit)
		}
		message, err = s.read(make([]byte, 0, min(size, streamWindow)), size)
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
	if err := proto.Unmarshal(message, m.(proto.Message)); err != nil {
		return status.Errorf(codes.InvalidArgument, "the request is not a valid message: %v", err)
	}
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
	if err == nil {
		message, err = io.ReadAll(io.LimitReader(reader, int64(limit)+1))
	}
	switch {
	case err != nil:
		return nil, status.Errorf(codes.InvalidArgument, "the request is not valid gzip: %v", err)
	case len(message) > limit:
		return nil, tooLarge(limit)
	}
	return message, nil
}
