package front

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"quillhouse.example/pemba/internal/platform/pause"
)

// Past maxPendingBytes, streams and large replies wait for the client to read.
const maxPendingBytes = 256 << 10

// A reply waits for others only while lingerCalls are still open, for lingerTime, and until its call is lingerAge old.
const (
	lingerCalls = 2
	lingerTime  = 1500 * time.Microsecond
	lingerAge   = 4 * time.Millisecond
)

// A connection keeps larger buffers, or more spare calls, only for trimTime.
const (
	idleOutputBytes = 4 << 10
	idleSpareCalls  = 8
	trimTime        = time.Second
)

// output holds the frames that are yet to be written. It is guarded by the connection's lock.
type output struct {
	pending, written []byte
	// changed is signalled when there may be room to send, or the connection has failed.
	changed sync.Cond
	wake    chan struct{}
	// While either of these is set, whatever is appended will be sent without waking the writer.
	readerWillFlush, flushing bool
	failed                    bool
	// linger wakes the writer for replies that wait for company, while lingering is set.
	linger    *time.Timer
	lingering bool
	// trimming is set while a trim is due.
	trimming bool
	// tableResized is set until a header block has acknowledged the client's new table size.
	tableResized bool
}

func (o *output) init(mu *sync.Mutex) {
	o.changed.L, o.wake = mu, make(chan struct{}, 1)
	o.linger = time.AfterFunc(time.Hour, func() { pause.Wake(o.wake) })
	o.linger.Stop()
}

// Write lets the framer append to the output.
func (o *output) Write(p []byte) (int, error) {
	o.pending = append(o.pending, p...)
	return len(p), nil
}

// header begins a frame whose payload the caller appends.
func (o *output) header(kind http2.FrameType, flags http2.Flags, stream uint32, length int) {
	o.pending = append(o.pending, byte(length>>16), byte(length>>8), byte(length), byte(kind), byte(flags))
	o.pending = binary.BigEndian.AppendUint32(o.pending, stream)
}

// headers appends a header block.
func (o *output) headers(stream uint32, block []byte, endStream bool) {
	if o.tableResized {
		o.tableResized, block = false, append([]byte{emptyTable}, block...)
	}
	kind, flags := http2.FrameHeaders, http2.Flags(0)
	if endStream {
		flags = http2.FlagHeadersEndStream
	}
	for ; len(block) > maxFrameBytes; kind, flags = http2.FrameContinuation, 0 {
		o.header(kind, flags, stream, maxFrameBytes)
		o.pending, block = append(o.pending, block[:maxFrameBytes]...), block[maxFrameBytes:]
	}
	o.header(kind, flags|http2.FlagHeadersEndHeaders, stream, len(block))
	o.pending = append(o.pending, block...)
}

func (o *output) wakeWriter() {
	if o.readerWillFlush || o.flushing {
		return
	}
	pause.Wake(o.wake)
}

// wakeWriterSoon is wakeWriter for the reply to an inline call that was read at the given time.
//
// Calls that arrive together end a few at a time, as each peer answers, and a packet for each few costs
// more than the calls did. So an early reply may wait for the others. A late one, which is what the
// client's tail is made of, never does.
func (c *conn) wakeWriterSoon(readAt time.Time) {
	if c.readerWillFlush || c.flushing {
		return
	}
	switch left := lingerAge - time.Since(readAt); {
	case left <= 0 || c.inlined < lingerCalls:
		c.wakeWriter()
	case !c.lingering:
		c.lingering = true
		c.linger.Reset(min(left, lingerTime))
	}
}

func (o *output) fail() {
	o.failed, o.pending = true, nil
	o.changed.Broadcast()
}

// flush hands what is pending to the socket, unless another goroutine is doing so or the socket has a queue
// to drain first. It releases c.mu meanwhile, but does not wait for the client. What gathers during the
// write is left to the writer, so that a reader gets back to reading.
func (c *conn) flush() {
	// This comes first, since a cancelled call lingers with nothing to send.
	if c.lingering {
		c.lingering = false
		c.linger.Stop()
	}
	if c.flushing || c.failed || len(c.pending) == 0 || c.socket.queuedBytes.Load() > 0 {
		return
	}
	c.flushing, c.written, c.pending = true, c.pending, c.written[:0]
	c.mu.Unlock()
	_, err := c.wire.Write(c.written)
	c.mu.Lock()
	if c.flushing = false; cap(c.written) > freeUnreadBytes {
		c.written = nil
	}
	if cap(c.written) > idleOutputBytes {
		c.trimSoon()
	}
	c.wrote(err)
	if len(c.pending) > 0 {
		c.wakeWriter()
	}
}

// trimSoon has the connection drop what it keeps for reuse, which may be megabytes and is not charged.
func (c *conn) trimSoon() {
	if c.trimming {
		return
	}
	c.trimming = true
	time.AfterFunc(trimTime, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.trimming, c.spare, c.pending = false, nil, append([]byte(nil), c.pending...)
		if !c.flushing {
			c.written = nil
		}
	})
}

func (c *conn) wrote(err error) {
	if err != nil {
		c.socket.abort()
		c.fail()
	}
	c.resume()
}

// writeLoop sends what other goroutines append while the reader is waiting. It alone waits for the client.
func (c *conn) writeLoop() {
	for {
		select {
		case <-c.wake:
		case <-c.ctx.Done():
			return
		}
		drained, err := c.socket.drain()
		if c.mu.Lock(); drained {
			c.wrote(err)
		}
		c.flush()
		_ = c.chargeUnread() // The reader ends a connection that has too much.
		c.mu.Unlock()
	}
}
