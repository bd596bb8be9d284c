package front

import (
	"bytes"
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/hangup"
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
)

var errDismissed error = http2.ConnectionError(http2.ErrCodeNo)

// conn is one HTTP/2 connection. One of the loop's workers at a time reads it, and runs its inline handlers. Several
// may be flushing what they have read, so one busy connection can use every core.
type conn struct {
	server *Server
	socket *socket
	// wire is the socket, or TLS over it.
	wire net.Conn
	// held counts the calls that have no grant of their own, and the output that the client has not read.
	held     budget.Tally
	ctx      context.Context
	cancel   context.CancelFunc
	handlers sync.WaitGroup
	// hasCalls says whether calls has any, to those who cannot take the lock.
	hasCalls atomic.Bool
	// checkedAt is when it last brought a check as an ordinary call, in nanoseconds of Unix time.
	checkedAt atomic.Int64
	// ended gets the error after which the connection is no longer read.
	ended     chan error
	loopState loopState

	// The worker's own.
	// partial is the start of a frame whose end has not arrived.
	partial []byte
	// framer reads the unusual frames, from frame.
	framer  *http2.Framer
	frame   bytes.Reader
	decoder decoder
	opening opening
	unacked int // Bytes received since the connection's window was last topped up.
	// client and anonymous are what Identify last said, for the calls of identifiedFor, and overloaded is the verdict on those.
	client     string
	anonymous  error
	overloaded bool
	// sparesPatient is set if that verdict holds only for calls with short timeouts.
	sparesPatient bool
	identifiedFor Origin
	reads         uint64
	// method is the last registered one that was called, and lastShed the last stream that was shed.
	method   *method
	lastShed uint32
	// cutOffAt is when a call will next ask Config.CutOff.
	cutOffAt time.Time
	// These describe the last read: the batch that it joined, its start, length and size, and its inline calls.
	batch         Batch
	readAt        time.Time
	readTook      time.Duration
	lastReadBytes int
	inlined       arrivals
	// declinedChecks counts the last read's checks that their inline handlers left to ordinary ones.
	declinedChecks int
	// gathers is set once a stream's message has been served inline. Such a client keeps a tick of its own.
	gathers bool
	// work is what the connection added to its last slice. expectedWork is that of a read, and falls only slowly, since pings come between calls.
	work, expectedWork time.Duration
	backlog            backlog
	refusals           refusals
	limit              streamLimit
	heldCalls          []heldCall
	arrival            arrival

	mu sync.Mutex // Guards the rest, and the state of every call.
	output
	// slices counts those that the connection is in, and batchCost is what its reads have lately cost their batches.
	slices    int
	batchCost cost
	// handled is the socket's position up to which frames have been handled. See catchup.go.
	handled    uint64
	catchingUp []catchingUp
	// readErr is set once the connection is no longer read. It ends with the last of its slices.
	readErr error
	calls   callTable
	spare   []*Call
	// openOfRead counts the calls by the read that brought them, modulo its length.
	openOfRead [16]int32
	// cancelled counts those of the calls that the client has given up.
	cancelled int
	// Only the worker sets lastStream.
	lastStream uint32
	// lastReset is the highest stream that this end has reset.
	lastReset uint32
	// replies holds the calls in the replying stage, oldest first.
	replies list.List
	large   largeMessages
	// keyed is set once a call has had a key, whose budget then pays for held.
	keyed     bool
	bandwidth bandwidthProbe
	// unreadBytes is the output's share of held.
	unreadBytes int
	// opened holds the inline calls that the last read opened.
	opened []*Call
	// finalStream is the last stream that will be served, once the client has been told.
	finalStream uint32
	// window is what may be sent on the connection, and newWindow on a new stream.
	window, newWindow int
}

func newConn(s *Server, socket *socket, wire net.Conn) *conn {
	c := &conn{
		server: s, socket: socket, wire: wire, ended: make(chan error, 1),
		window: firstWindow, newWindow: firstWindow, finalStream: math.MaxInt32, cutOffAt: time.Now().Add(cutOffEvery), arrival: arrival{drained: true},
	}
	c.ctx, c.cancel = context.WithCancel(hangup.NewContext(context.Background(), c))
	c.changed.L = &c.mu
	socket.closeIfIdle = c.closeIfIdle
	c.framer = http2.NewFramer(&c.output, &c.frame)
	c.framer.SetReuseFrames()
	c.decoder.maxBytes = headerTableSize
	// The framer writes to memory, which cannot fail, here or elsewhere.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = c.framer.WriteWindowUpdate(0, connWindow-firstWindow)
	socket.join(c.notify)
	return c
}

func (c *conn) notify(e events) { c.server.loop.notify(c, e) }

// serve returns once the connection and its handlers have ended.
func (c *conn) serve() {
	c.handlers.Go(c.feed)
	defer time.AfterFunc(time.Until(c.socket.retireAt), c.drain).Stop()
	err := <-c.ended
	if c.socket.visit.dismissed() {
		err = errDismissed
	}
	c.mu.Lock()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.sayGoodbye(http2.ErrCode(code))
	}
	c.fail()
	for c.replies.Len() > 0 { // These have no goroutine that would release them.
		c.replies.Front().Value.(*Call).release()
	}
	c.mu.Unlock()
	c.cancel()
	c.socket.abort()
	c.handlers.Wait()
	c.held.Close()
}

// feed reads the socket for the workers, unless the loop's poller can take it over. That waits for a key, because
// pacing an anonymous client means waiting before a read.
func (c *conn) feed() {
	s, buffer := c.socket, make([]byte, anonymousReadBytes)
	// The first delivery is empty: TLS may hold more than the greeting took.
	s.deliver(nil, nil)
	for c.awaitEmptied() && !s.visit.known.Load() {
		n, err := s.await(buffer)
		s.deliver(buffer[:n], err)
	}
	if c.ctx.Err() != nil || c.server.loop.adopt(c) {
		return
	}
	for buffer = make([]byte, readBytes/2); ; {
		if waiting, err := s.fill(buffer); err != nil || (waiting >= len(buffer) && !c.awaitEmptied()) {
			return
		}
	}
}

// awaitEmptied returns once a worker has handled what was delivered, or false once the connection has ended.
func (c *conn) awaitEmptied() bool {
	select {
	case <-c.socket.emptied:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// beginSlice holds back the connection's output until endSlice.
func (c *conn) beginSlice(isDismissed bool) (mayRead bool, batchCost cost) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slices++
	c.flushDue = true
	if isDismissed {
		c.readErr = cmp.Or(c.readErr, errDismissed)
	}
	return c.readErr == nil, c.batchCost
}

// flushEarly sends what is pending as a slice begins.
func (c *conn) flushEarly() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
}

// beginRead prepares for the frames of one read.
func (c *conn) beginRead(batch Batch, now time.Time, sizeBytes int, queued wait) {
	c.batch, c.readAt, c.inlined = batch, now, arrivals{}
	c.lastReadBytes, c.declinedChecks = sizeBytes, 0
	c.reads++
	ping := c.backlog.read(c.readAt, sizeBytes >= readBytes/2, c.limit.current())
	if c.backlog.queued(queued); ping {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.framer.WritePing(false, backlogPing)
	}
}

// endRead takes the error that a read ended with, if any.
func (c *conn) endRead(err error) {
	c.reportRefusals()
	c.limit.inlined += c.inlined.messages
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readErr = cmp.Or(c.readErr, err)
	// This cannot wait for the next read, since a client that is at its limit sends nothing.
	if limit := c.limit.update(c.readAt); limit > 0 {
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: limit})
	}
	c.awaitRequests()
}

// endSlice sends what there is to send, once the worker's batch has been flushed.
func (c *conn) endSlice(p portion, batchCost cost) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batchCost.add(cost{batchCost.of(p.sizeBytes), p.sizeBytes})
	c.wrote(c.socket.drain())
	c.slices--
	c.flushDue = c.slices > 0
	c.flush()
	if p.owned {
		c.socket.discard()
	}
	c.readErr = cmp.Or(c.readErr, c.chargeUnread())
	switch {
	case c.readErr == nil || c.slices > 0:
	case c.flushing: // The last replies wait for another goroutine's write.
		c.notify(writable)
	default:
		c.flush() // Another slice may have ended during this one's write.
		select {
		case c.ended <- c.readErr:
		default: // An earlier slice has told it.
		}
	}
}

// sayGoodbye gives the client a moment to read why the connection ends.
func (c *conn) sayGoodbye(code http2.ErrCode) {
	defer time.AfterFunc(goodbyeTimeout, c.socket.abort).Stop()
	c.withheld = false
	_ = c.framer.WriteGoAway(min(c.lastStream, c.finalStream), code, nil)
	for c.flush(); !c.failed && (c.flushing || len(c.pending) > 0 || c.socket.queuedBytes.Load() > 0); {
		c.changed.Wait()
	}
}
