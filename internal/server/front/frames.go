package front

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

const frameHeaderBytes, pingBytes = 9, 8

// consume handles the whole frames that a read has completed, and keeps the rest. It returns the read's error, if it has none of its own.
func (c *conn) consume(w *worker, data []byte, readErr error) error {
	switch {
	case c.wire != c.socket:
		var err error
		w.plain, err = c.decrypt(append(w.plain[:0], c.partial...), data)
		data, readErr = w.plain, cmp.Or(err, readErr)
	case len(c.partial) > 0:
		w.plain = append(append(w.plain[:0], c.partial...), data...)
		data = w.plain
	}
	for len(data) >= frameHeaderBytes {
		length := int(binary.BigEndian.Uint32(data) >> 8)
		if length > maxFrameBytes {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		end := frameHeaderBytes + length
		if end > len(data) {
			break
		}
		if err := c.readFrame(data[:end]); err != nil {
			return err
		}
		data = data[end:]
	}
	c.partial = append(c.partial[:0], data...)
	return readErr
}

// decrypt appends what the records that a read has completed hold.
func (c *conn) decrypt(plain, data []byte) ([]byte, error) {
	for c.socket.unread = data; ; {
		plain = slices.Grow(plain, maxFrameBytes)
		n, err := c.wire.Read(plain[len(plain):cap(plain)])
		plain = plain[:len(plain)+n]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return plain, nil
		}
		if err != nil {
			return plain, err
		}
	}
}

func (c *conn) readFrame(frame []byte) error {
	kind, flags, stream := http2.FrameType(frame[3]), http2.Flags(frame[4]), binary.BigEndian.Uint32(frame[5:])&math.MaxInt32
	// The framer would allocate for, or copy, the plain frames that make up nearly every call.
	switch payload := frame[frameHeaderBytes:]; {
	case c.opening.continues:
	case kind == http2.FrameHeaders && flags == http2.FlagHeadersEndHeaders:
		c.opening.begin(stream, false)
		return c.readHeaders(payload, true)
	case kind == http2.FrameData && flags&^http2.FlagDataEndStream == 0 && stream > 0 && stream <= c.lastStream:
		c.receive(stream, payload, len(payload), flags != 0)
		return nil
	case kind == http2.FramePing && stream == 0 && len(payload) == pingBytes: // grpc-go sends this and the next for nearly every reply.
		return c.readPing([pingBytes]byte(payload), flags.Has(http2.FlagPingAck))
	case kind == http2.FrameWindowUpdate && stream <= c.lastStream && len(payload) == 4 && int32(binary.BigEndian.Uint32(payload)) > 0:
		return c.widenWindow(stream, int(binary.BigEndian.Uint32(payload)))
	case kind == http2.FrameRSTStream && stream > 0 && stream <= c.lastStream && len(payload) == 4: // A flood has one for each call that expires.
		c.cancelCall(stream)
		return nil
	}
	c.frame.Reset(frame)
	parsed, err := c.framer.ReadFrame()
	if err == nil {
		return c.handle(parsed)
	}
	if streamErr, ok := errors.AsType[http2.StreamError](err); ok {
		return http2.ConnectionError(streamErr.Code)
	}
	return err
}

func (c *conn) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		c.opening.begin(f.StreamID, f.StreamEnded())
		c.opening.malformed = f.Priority.StreamDep == f.StreamID
		return c.readHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.readHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		return nil
	case *http2.UnknownFrame:
		return nil
	}
	if frame.Header().StreamID > c.lastStream {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	switch f := frame.(type) {
	case *http2.DataFrame:
		c.receive(f.StreamID, f.Data(), int(f.Length), f.StreamEnded())
		return nil
	case *http2.WindowUpdateFrame: // Its reserved bit is set.
		return c.widenWindow(f.StreamID, int(f.Increment))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		return c.applySettings(f)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *conn) cancelCall(stream uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.calls.get(stream); call != nil {
		call.cancel()
	}
}

func (c *conn) readPing(data [pingBytes]byte, isAck bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !isAck {
		c.answerPing(data)
		return nil
	}
	c.confirmed(data)
	if data == backlogPing {
		c.backlog.answered(time.Now())
	}
	if data == drainPing && c.finalStream == math.MaxInt32 {
		c.finalStream = c.lastStream
		return c.framer.WriteGoAway(c.finalStream, http2.ErrCodeNo, nil)
	}
	return nil
}

// widenWindow lets more be sent on a stream, or on the connection if that is zero.
func (c *conn) widenWindow(stream uint32, increment int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if stream == 0 {
		if c.window += increment; c.window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if call := c.calls.get(stream); call != nil {
		if call.window += increment; call.window > math.MaxInt32 {
			call.reset(http2.ErrCodeFlowControl)
		}
	}
	c.resume()
	return nil
}

func (c *conn) applySettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	was := c.newWindow
	err := f.ForeachSetting(func(s http2.Setting) error {
		if s.ID == http2.SettingInitialWindowSize {
			c.newWindow = int(s.Val)
		}
		c.tableResized = c.tableResized || s.ID == http2.SettingHeaderTableSize
		return s.Valid()
	})
	if err != nil {
		return err
	}
	if c.newWindow != was {
		for call := range c.calls.all {
			call.window += c.newWindow - was
		}
		defer c.resume() // After the acknowledgement.
	}
	return c.framer.WriteSettingsAck()
}
