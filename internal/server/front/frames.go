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

const frameHeaderBytes = 9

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
	if f, ok := frame.(*http2.DataFrame); ok {
		c.receive(f.StreamID, f.Data(), int(f.Length), f.StreamEnded())
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.RSTStreamFrame:
		if call := c.calls.get(f.StreamID); call != nil {
			call.cancel()
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.window += int(f.Increment)
			if c.window > math.MaxInt32 {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
		} else if call := c.calls.get(f.StreamID); call != nil {
			call.window += int(f.Increment)
			if call.window > math.MaxInt32 {
				call.reset(http2.ErrCodeFlowControl)
			}
		}
		c.resume()
	case *http2.SettingsFrame:
		return c.applySettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			c.answerPing(f.Data)
			return nil
		}
		c.confirmed(f.Data)
		if f.Data == backlogPing {
			c.backlog.answered(time.Now())
		}
		if f.Data == drainPing && c.finalStream == math.MaxInt32 {
			c.finalStream = c.lastStream
			return c.framer.WriteGoAway(c.finalStream, http2.ErrCodeNo, nil)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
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
