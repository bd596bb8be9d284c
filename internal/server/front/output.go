package front

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// Past maxPendingBytes, streams and large replies wait for the client to read.
const maxPendingBytes = 256 << 10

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
	// While either of these is set, whatever is appended will be sent without telling the loop.
	flushDue, flushing bool
	failed             bool
	// trimming is set while a trim is due, and trimPostponed once the connection has shown that it still needs what it keeps.
	trimming, trimPostponed bool
	// withheld keeps everything back until the client begins a call, or the connection is ending.
	withheld bool
	// tableResized is set until a header block has acknowledged the client's new table size.
	tableResized bool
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

// flushSoon has a worker send what is pending, with whatever else gathers until then.
func (c *conn) flushSoon() {
	if !c.flushDue && !c.flushing {
		c.flushDue = true
		c.notify(writable)
	}
}

func (o *output) fail() {
	o.failed, o.pending = true, nil
	o.changed.Broadcast()
}

// flush hands what is pending to the socket, unless another goroutine is doing so or the socket has a queue
// to drain first, and reports whether it did. It releases c.mu meanwhile, but does not wait for the client.
func (c *conn) flush() bool {
	c.answerHeldPing()
	if c.withheld && c.lastStream == 0 && c.readErr == nil {
		return false
	}
	if c.flushing || c.failed || len(c.pending) == 0 || c.socket.queuedBytes.Load() > 0 {
		return false
	}
	c.flushing, c.written, c.pending = true, c.pending, c.written[:0]
	c.mu.Unlock()
	_, err := c.wire.Write(c.written)
	c.mu.Lock()
	c.flushing = false
	if cap(c.written) > freeUnreadBytes {
		c.written = nil
	}
	if cap(c.written) > idleOutputBytes {
		c.trimSoon()
	}
	c.wrote(err)
	if len(c.pending) > 0 {
		c.flushSoon()
	}
	return true
}

// trimSoon has the connection drop what it keeps for reuse, which may be megabytes and is not charged.
// One whose load goes on keeps that.
func (c *conn) trimSoon() {
	if !c.trimming {
		c.trimming, c.trimPostponed = true, false
		time.AfterFunc(trimTime, c.trim)
	}
}

func (c *conn) trim() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.trimming = false; c.trimPostponed {
		c.trimSoon()
		return
	}
	c.spare, c.pending = nil, append([]byte(nil), c.pending...)
	if !c.flushing {
		c.written = nil
	}
}

func (c *conn) wrote(err error) {
	if err != nil && !c.failed {
		c.socket.abort()
		c.fail()
	}
	c.resume()
}
