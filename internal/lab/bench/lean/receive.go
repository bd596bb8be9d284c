package lean

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	frameHeaderBytes = 9
	readBufferBytes  = 64 << 10
	maxReplyBytes    = 4 << 20
)

var errMalformed = errors.New("the server sent a malformed frame")

// receiver reads a connection. It splits frames itself, since http2.Framer allocates for each header frame.
type receiver[T any] struct {
	*Conn[T]
	decoder *hpack.Decoder
	// status is the grpc-status in the header block being read, and ending says that the block ends its stream.
	status codes.Code
	ending bool
	// consumed counts the bytes of data not yet returned to the server's window.
	consumed int
	// settled gets a value when the server's settings arrive. err is set before Conn.ended is closed.
	settled chan struct{}
	err     error
}

func newReceiver[T any](c *Conn[T]) *receiver[T] {
	r := &receiver[T]{Conn: c, settled: make(chan struct{}, 1)}
	r.decoder = hpack.NewDecoder(tableBytes, func(f hpack.HeaderField) {
		if f.Name != "grpc-status" {
			return
		}
		if code, err := strconv.ParseUint(f.Value, 10, 8); err == nil {
			r.status = codes.Code(code)
		}
	})
	return r
}

func (r *receiver[T]) run() {
	buffer := make([]byte, 0, readBufferBytes)
	for r.err == nil {
		var n int
		if n, r.err = r.socket.Read(buffer[len(buffer):cap(buffer)]); r.err == nil {
			var rest []byte
			rest, r.err = r.frames(buffer[:len(buffer)+n])
			buffer = append(buffer[:0], rest...)
		}
	}
	r.retired.Store(true)
	r.mu.Lock()
	for r.broken = true; r.oldest < r.started; {
		r.abandonOldest(codes.Unavailable)
	}
	r.mu.Unlock()
	close(r.ended)
}

// frames handles the whole frames in data, and returns the rest.
func (r *receiver[T]) frames(data []byte) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(data) >= frameHeaderBytes {
		h := http2.FrameHeader{
			Length: binary.BigEndian.Uint32(data) >> 8, Type: http2.FrameType(data[3]), Flags: http2.Flags(data[4]),
			StreamID: binary.BigEndian.Uint32(data[5:]) &^ (1 << 31),
		}
		if h.Length > maxFrameBytes {
			return nil, errMalformed
		}
		end := frameHeaderBytes + int(h.Length)
		if len(data) < end {
			break
		}
		if err := r.frame(h, data[frameHeaderBytes:end]); err != nil {
			return nil, err
		}
		data = data[end:]
	}
	return data, nil
}

func (r *receiver[T]) frame(h http2.FrameHeader, payload []byte) error {
	if (h.Type == http2.FrameData || h.Type == http2.FrameHeaders) && h.Flags&(http2.FlagHeadersPadded|http2.FlagHeadersPriority) != 0 {
		return errors.New("the server pads or prioritizes frames, which only the grpc-go client handles")
	}
	switch h.Type {
	case http2.FrameData:
		return r.data(h, payload)
	case http2.FrameHeaders, http2.FrameContinuation:
		return r.headerBlock(h, payload)
	case http2.FrameSettings:
		if !h.Flags.Has(http2.FlagSettingsAck) {
			return r.settings(payload)
		}
	case http2.FrameRSTStream:
		if len(payload) != 4 {
			return errMalformed
		}
		code := codes.Unavailable
		if http2.ErrCode(binary.BigEndian.Uint32(payload)) == http2.ErrCodeCancel {
			code = codes.DeadlineExceeded // It is how grpc-go ends a call that is out of time.
		}
		if p := r.stream(h.StreamID); p != nil {
			r.finish(p, code)
		}
	case http2.FrameWindowUpdate:
		if len(payload) != 4 {
			return errMalformed
		}
		if h.StreamID == 0 {
			r.window += int(binary.BigEndian.Uint32(payload) &^ (1 << 31))
		}
	case http2.FramePing:
		if len(payload) != 8 {
			return errMalformed
		}
		if !h.Flags.Has(http2.FlagPingAck) {
			return r.controller.WritePing(true, [8]byte(payload))
		}
	case http2.FrameGoAway:
		r.retired.Store(true)
	}
	return nil
}

// stream returns the call on a stream, or nil if it has ended.
func (r *receiver[T]) stream(id uint32) *pending[T] {
	if n := uint64(id / 2); id%2 == 1 && n >= r.oldest && n < r.sent && r.calls.at(n).live {
		return r.calls.at(n)
	}
	return nil
}

func (r *receiver[T]) data(h http2.FrameHeader, payload []byte) error {
	if p := r.stream(h.StreamID); p != nil {
		if last := len(r.spare) - 1; p.reply == nil && last >= 0 {
			p.reply, r.spare = r.spare[last], r.spare[:last]
		}
		if p.reply = append(p.reply, payload...); len(p.reply) > maxReplyBytes {
			return errors.New("the server sent a reply that is too large")
		}
	}
	if r.consumed += len(payload); r.consumed < receiveWindow/4 {
		return nil
	}
	increment := uint32(r.consumed)
	r.consumed = 0
	return r.controller.WriteWindowUpdate(0, increment)
}

func (r *receiver[T]) headerBlock(h http2.FrameHeader, payload []byte) error {
	if h.Type == http2.FrameHeaders {
		r.status, r.ending = codes.Unknown, h.Flags.Has(http2.FlagHeadersEndStream)
		r.decoder.SetEmitEnabled(r.ending)
	}
	if _, err := r.decoder.Write(payload); err != nil || !h.Flags.Has(http2.FlagHeadersEndHeaders) {
		return err
	}
	if p := r.stream(h.StreamID); p != nil && r.ending {
		r.finish(p, r.status)
	}
	return r.decoder.Close()
}

func (r *receiver[T]) settings(payload []byte) error {
	const settingBytes = 6
	for ; len(payload) >= settingBytes; payload = payload[settingBytes:] {
		s := http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(payload)), Val: binary.BigEndian.Uint32(payload[2:])}
		switch {
		case s.ID == http2.SettingMaxConcurrentStreams:
			r.maxOpen = int(s.Val)
		case s.ID == http2.SettingHeaderTableSize && s.Val < tableBytes, s.ID == http2.SettingInitialWindowSize && s.Val < defaultWindow:
			return fmt.Errorf("the server asks for %v, which only the grpc-go client handles", s)
		}
	}
	pause.Wake(r.settled)
	return r.controller.WriteSettingsAck()
}
