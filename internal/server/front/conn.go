package front

import (
	"bufio"
	"container/list"
	"context"
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	maxHeaderBytes = 64 << 10
	// The windows that clients get. Fixed ones need no pings to size them.
	streamWindow = 1 << 20
	connWindow   = 16 << 20
	// HTTP/2's defaults.
	firstWindow     = 65535
	maxFrameBytes   = 16384
	headerTableSize = 4096

	readBytes = 32 << 10
	// A read that takes waitedTime has waited, and a connection that has not for sliceTime is busy.
	waitedTime = 40 * time.Microsecond
	sliceTime  = 500 * time.Microsecond
)

// conn is one HTTP/2 connection. One goroutine reads it, and runs its inline handlers. It never waits
// for the client to read: see socket.
type conn struct {
	server *Server
	socket *socket
	// wire is the socket, or TLS over it.
	wire net.Conn
	// cutOffAt is when a call will next ask Config.CutOff. Only the reader uses it.
	cutOffAt time.Time
	// held counts the calls that have no grant of their own, and the output that the client has not read.
	held     budget.Tally
	ctx      context.Context
	handlers sync.WaitGroup
	// hasCalls says whether calls has any, to those who cannot take the lock.
	hasCalls atomic.Bool

	// The reader's own.
	in                *bufio.Reader
	framer            *http2.Framer
	decoder           decoder
	opening           opening
	batch             Batch
	unacked           int // Bytes received since the connection's window was last topped up.
	client            string
	readAt, busySince time.Time
	backlog           backlog
	limit             streamLimit
	turn              turn

	mu sync.Mutex // Guards the rest, and the state of every call.
	output
	calls map[uint32]*Call
	spare []*Call
	// cancelled counts those of the calls that the client has given up.
	cancelled int
	// Only the reader sets lastStream.
	lastStream uint32
	// lastReset is the highest stream that this end has reset.
	lastReset uint32
	// replies holds the calls in the replying stage, oldest first.
	replies list.List
	// keyed is set once a call has had a key, whose budget then pays for held.
	keyed bool
	// unreadBytes is the output's share of held.
	unreadBytes int
	// opened holds the inline calls that were opened since the last read.
	opened []*Call
	// inlined counts the calls that inline handlers have yet to end.
	inlined int
	// finalStream is the last stream that will be served, once the client has been told.
	finalStream uint32
	// window is what may be sent on the connection, and newWindow on a new stream.
	window, newWindow int
}

func newConn(s *Server, socket *socket, wire net.Conn) *conn {
	c := &conn{server: s, socket: socket, wire: wire, batch: s.config.NewBatch(), calls: map[uint32]*Call{}, window: firstWindow, newWindow: firstWindow, finalStream: math.MaxInt32}
	c.init(&c.mu)
	socket.neverWait(c.wake)
	socket.closeIfIdle = c.closeIfIdle
	c.in = bufio.NewReaderSize(c, readBytes)
	c.framer = http2.NewFramer(&c.output, c.in)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	c.decoder.maxBytes = headerTableSize
	// The framer writes to memory, which cannot fail, here or elsewhere.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = c.framer.WriteWindowUpdate(0, connWindow-firstWindow)
	return c
}

func (c *conn) serve() {
	ctx, cancel := context.WithCancel(context.Background())
	c.ctx, c.cutOffAt = ctx, time.Now().Add(cutOffEvery)
	c.handlers.Go(c.writeLoop)
	defer time.AfterFunc(time.Until(c.socket.retireAt), c.drain).Stop()
	var err error
	for err == nil {
		err = c.readFrame()
	}
	c.batch.Flush()
	c.endTurn()
	if c.socket.visit.dismissed() || errors.Is(err, os.ErrDeadlineExceeded) {
		err = http2.ConnectionError(http2.ErrCodeNo)
	}
	c.mu.Lock()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.sayGoodbye(http2.ErrCode(code))
	}
	c.fail()
	c.mu.Unlock()
	cancel()
	c.socket.abort()
	c.handlers.Wait()
	c.held.Close()
}

// sayGoodbye gives the client a moment to read why the connection ends.
func (c *conn) sayGoodbye(code http2.ErrCode) {
	defer time.AfterFunc(goodbyeTimeout, c.socket.abort).Stop()
	c.readerWillFlush = false
	_ = c.framer.WriteGoAway(min(c.lastStream, c.finalStream), code, nil)
	for c.flush(); !c.failed && (c.flushing || len(c.pending) > 0 || c.socket.queuedBytes.Load() > 0); {
		c.changed.Wait()
	}
}

// Read is called once all that was read before has been handled, so it first sends the replies.
func (c *conn) Read(p []byte) (int, error) {
	c.batch.Flush()
	c.endTurn()
	c.mu.Lock()
	c.readerWillFlush = false
	c.awaitRequests()
	c.flush()
	err := c.chargeUnread()
	c.mu.Unlock()
	if err != nil {
		return 0, err
	}

	before := time.Now()
	n, err := c.wire.Read(p)
	waited := time.Since(before)
	busy := false
	switch {
	case waited > waitedTime && n < len(p):
		c.busySince = before.Add(waited)
	case before.Sub(c.busySince) > sliceTime:
		c.turn = c.server.turns.take(c.client)
		c.busySince, busy = before, true
	}
	c.readAt = before.Add(waited)
	ping := c.backlog.read(c.readAt, busy)
	c.mu.Lock()
	if c.readerWillFlush = true; ping {
		_ = c.framer.WritePing(false, backlogPing)
	}
	if limit := c.limit.update(c.readAt); limit > 0 {
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: limit})
	}
	c.mu.Unlock()
	return n, err
}

func (c *conn) endTurn() {
	if c.turn != nil {
		c.turn.end()
		c.turn = nil
	}
}

func (c *conn) readFrame() error {
	header, err := c.framer.ReadFrameHeader()
	switch {
	case errors.Is(err, http2.ErrFrameTooLarge):
		return http2.ConnectionError(http2.ErrCodeFrameSize)
	case err != nil:
		return err
	}
	// The framer would allocate for, or copy, the two plain frames that make up nearly every call.
	opens := header.Type == http2.FrameHeaders && header.Flags == http2.FlagHeadersEndHeaders
	if opens || header.Type == http2.FrameData && header.Flags == http2.FlagDataEndStream && header.StreamID == c.lastStream && c.lastStream > 0 {
		payload, err := c.in.Peek(int(header.Length))
		if err != nil {
			return err
		}
		_, _ = c.in.Discard(len(payload)) // It is buffered, and stays in place until the next read.
		if !opens {
			c.receive(header.StreamID, payload, len(payload), true)
			return nil
		}
		c.opening.begin(header.StreamID, false)
		return c.readHeaders(payload, true)
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	if err == nil {
		return c.handle(frame)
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
		if call := c.calls[f.StreamID]; call != nil {
			call.cancel()
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			if c.window += int(f.Increment); c.window > math.MaxInt32 {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
		} else if call := c.calls[f.StreamID]; call != nil {
			if call.window += int(f.Increment); call.window > math.MaxInt32 {
				call.reset(http2.ErrCodeFlowControl)
			}
		}
		c.resume()
	case *http2.SettingsFrame:
		return c.applySettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			return c.framer.WritePing(true, f.Data)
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
		for _, call := range c.calls {
			call.window += c.newWindow - was
		}
		defer c.resume() // After the acknowledgement.
	}
	return c.framer.WriteSettingsAck()
}
