// Package lean is a gRPC client for one unary method, cheap enough to load a fast server.
//
// It sends the frames and headers that grpc-go would, over plaintext HTTP/2, but has no goroutine,
// context or allocation for each call. It never blocks its caller: what the server or the socket will
// not take yet waits in a bounded queue, so that one stalled server cannot slow an open-loop generator.
package lean

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/platform/rawconn"
)

const (
	defaultWindow = 65535
	maxFrameBytes = 16384
	prefixBytes   = 5
	receiveWindow = 1 << 30
	// maxUnwrittenBytes is how much may wait for the socket before calls stay unencoded.
	maxUnwrittenBytes = 64 << 10
	// maxCalls leaves a margin below the last stream id.
	maxCalls = 1<<30 - 1<<24
)

// Config describes a connection whose calls are values of type T.
type Config[T any] struct {
	Addr, Method, Key string
	// Idempotent gives each call a random idempotency key, as the Go client gives each write.
	Idempotent bool
	// Capacity is the most calls outstanding. One more makes the oldest fail as timed out.
	Capacity int
	// MaxSilence, if set, is how long the server's machine may leave data unacknowledged before the
	// connection breaks, as with grpc-go's keepalive timeout.
	MaxSilence time.Duration
	// Now is the clock that deadlines refer to.
	Now func() time.Duration
	// Encode appends a call's request, of at most 48 KiB so that any server's flow control admits it.
	// Done is called once for each call, with its reply if the code is OK.
	// Both run under the connection's lock, and must not keep their arguments.
	Encode func(dst []byte, call *T) []byte
	Done   func(call *T, reply []byte, code codes.Code)
}

// Conn is one connection. One goroutine at a time may call Start and Flush.
type Conn[T any] struct {
	Config[T]
	socket  net.Conn
	raw     syscall.RawConn
	write   func(fd uintptr) bool
	retired atomic.Bool
	ended   chan struct{}

	// These belong to the goroutine that calls Flush.
	headers        headerWriter
	out            bytes.Buffer
	framer         *http2.Framer
	block, message []byte

	mu sync.Mutex // guards the rest
	// Call n has stream id 2n+1. oldest <= sent <= started.
	calls                 ring[pending[T]]
	oldest, sent, started uint64
	// open counts the calls sent and unfinished.
	open, maxOpen int
	window        int
	// control holds the frames to send at the next Flush, which controller writes.
	control    bytes.Buffer
	controller *http2.Framer
	spare      [][]byte
	broken     bool
}

type pending[T any] struct {
	call     T
	deadline time.Duration
	reply    []byte
	live     bool
}

// Dial connects and waits for the server's settings.
func Dial[T any](ctx context.Context, config Config[T]) (*Conn[T], error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", config.Addr)
	if err != nil {
		return nil, err
	}
	tcp := socket.(*net.TCPConn)
	c := &Conn[T]{
		Config: config, socket: rawconn.Wrap(tcp), ended: make(chan struct{}),
		headers: newHeaderWriter(config.Addr, config.Method, config.Key, config.Idempotent),
		calls:   newRing[pending[T]](config.Capacity),
		maxOpen: math.MaxInt, window: defaultWindow,
	}
	c.framer, c.controller = http2.NewFramer(&c.out, nil), http2.NewFramer(&c.control, nil)
	c.write = c.writeSome
	if c.raw, err = tcp.SyscallConn(); err == nil {
		var refused error
		err = c.raw.Control(func(fd uintptr) { refused = limitSilence(fd, config.MaxSilence) })
		err = errors.Join(err, refused)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	// A Framer that writes to a buffer fails only on arguments out of range, which these never are.
	c.out.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-defaultWindow)
	c.Flush()

	r := newReceiver(c)
	go r.run()
	select {
	case <-r.settled:
		return c, nil
	case <-c.ended:
		err = r.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.Close()
	return nil, fmt.Errorf("%s does not speak plaintext HTTP/2: %w", config.Addr, err)
}

// Usable reports whether the connection takes new calls. If not, those started may still finish.
func (c *Conn[T]) Usable() bool { return !c.retired.Load() }

// Idle reports whether every call has finished.
func (c *Conn[T]) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.oldest == c.started
}

// Close fails the unfinished calls as unavailable.
func (c *Conn[T]) Close() {
	c.socket.Close()
	<-c.ended
}

// Start queues a call, for Flush to send. Its deadline is noticed only once the calls before it have ended.
func (c *Conn[T]) Start(call T, deadline time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if int(c.started-c.oldest) == c.Capacity {
		c.abandonOldest(codes.DeadlineExceeded)
	}
	c.calls.add(c.started, c.oldest, pending[T]{call: call, deadline: deadline, live: true})
	if c.started++; c.started == maxCalls {
		c.retired.Store(true)
	}
	if c.broken {
		c.abandonOldest(codes.Unavailable)
	}
}

// Flush fails the calls that are past their deadline, and sends what it can in one write. It reports
// whether something is still waiting to be sent. Call it now and then on an idle connection too.
func (c *Conn[T]) Flush() (waiting bool) {
	now := c.Now()
	c.mu.Lock()
	for c.oldest < c.started && c.calls.at(c.oldest).deadline <= now {
		c.abandonOldest(codes.DeadlineExceeded)
	}
	for c.sent < c.started && c.open < c.maxOpen && c.out.Len() < maxUnwrittenBytes && c.encodeNext(now) {
		c.sent++
		c.open++
	}
	// A server that is stopping serves the calls that come before the answer to its ping.
	_, _ = c.control.WriteTo(&c.out)
	waiting = c.sent < c.started
	c.mu.Unlock()
	if c.out.Len() > 0 && c.raw.Write(c.write) != nil {
		c.out.Reset()
	}
	return waiting || c.out.Len() > 0
}

func (c *Conn[T]) writeSome(fd uintptr) bool {
	n, err := rawconn.TryWrite(fd, c.out.Bytes())
	if err == nil {
		c.out.Next(n)
	} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
		c.out.Reset() // The receiver meets the same error, and fails the calls.
	}
	return true
}

// encodeNext frames the next call, unless flow control forbids it.
func (c *Conn[T]) encodeNext(now time.Duration) bool {
	if c.window < len(c.message) {
		return false
	}
	p, id := c.calls.at(c.sent), streamID(c.sent)
	c.message = c.Encode(append(c.message[:0], 0, 0, 0, 0, 0), &p.call)
	if c.window < len(c.message) {
		return false
	}
	c.window -= len(c.message)
	binary.BigEndian.PutUint32(c.message[1:], uint32(len(c.message)-prefixBytes))
	c.block = c.headers.append(c.block[:0], max(p.deadline-now, time.Microsecond))
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.block, EndHeaders: true})
	for rest := c.message; len(rest) > 0; {
		n := min(len(rest), maxFrameBytes)
		_ = c.framer.WriteData(id, n == len(rest), rest[:n])
		rest = rest[n:]
	}
	return true
}

func streamID(n uint64) uint32 { return uint32(2*n + 1) }

func (c *Conn[T]) abandonOldest(code codes.Code) {
	if c.oldest == c.sent {
		c.sent++ // Its stream id is skipped.
		c.open++
	} else if !c.broken {
		_ = c.controller.WriteRSTStream(streamID(c.oldest), http2.ErrCodeCancel)
	}
	c.finish(c.calls.at(c.oldest), code)
}

// finish ends a call that was sent, and moves oldest on to the next live one.
func (c *Conn[T]) finish(p *pending[T], code codes.Code) {
	var reply []byte
	if code == codes.OK {
		if len(p.reply) < prefixBytes || p.reply[0] != 0 || int(binary.BigEndian.Uint32(p.reply[1:])) != len(p.reply)-prefixBytes {
			code = codes.Internal
		} else {
			reply = p.reply[prefixBytes:]
		}
	}
	c.Done(&p.call, reply, code)
	if p.reply != nil {
		c.spare = append(c.spare, p.reply[:0])
	}
	p.reply, p.live = nil, false
	c.open--
	for c.oldest < c.sent && !c.calls.at(c.oldest).live {
		c.oldest++
	}
}
