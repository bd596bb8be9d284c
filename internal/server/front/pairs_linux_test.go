package front

import (
	"context"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
)

// pairs is a network of the kernel's socket pairs, on which the real epoll runs under the simulated clock.
//
// That clock cannot wait for the kernel. But a pair is ready as soon as a system call on its other end has returned,
// so every such call wakes all who wait, and they look again.
type pairs struct {
	mu      sync.Mutex // Guards every end.
	changed sync.Cond
	stirred sleeper
}

func (n *pairs) stir() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changed.Broadcast()
	n.stirred.interrupt()
}

func listenInPairs(_ *testing.T, l *loop) (net.Listener, dialer) {
	n, listener := &pairs{stirred: newSleeper()}, newWebListener()
	n.changed.L = &n.mu
	l.newPoller = func() (poller, error) { return pairPoller{must.Get(newPoller()), n, newSleeper()}, nil }
	return listener, func(context.Context) (net.Conn, error) {
		ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
		listener.admit(&pairEnd{pairs: n, fd: ends[0]})
		return &pairEnd{pairs: n, fd: ends[1]}, nil
	}
}

type pairPoller struct {
	poller
	pairs       *pairs
	interrupted sleeper
}

func (p pairPoller) watch(fd uintptr, c *conn) (watched, error) {
	defer p.pairs.stirred.interrupt()
	return watchedEnd{must.Get(p.poller.watch(fd, c)), p.pairs}, nil
}

func (p pairPoller) poll(delay, limit time.Duration) (found []readiness, slept bool) {
	if delay == untilReady {
		select {
		case <-p.pairs.stirred:
		case <-p.interrupted:
		}
	} else {
		p.interrupted.poll(delay, limit)
	}
	found, _ = p.poller.poll(0, 0)
	for i := range found {
		found[i].quietAt = time.Now() // The simulated clock stands still while a socket is ready.
	}
	return found, delay != 0
}

func (p pairPoller) interrupt() { p.interrupted.interrupt() }

type watchedEnd struct {
	watched
	pairs *pairs
}

func (w watchedEnd) Read(p []byte) (int, error) {
	defer w.pairs.stir()
	return w.watched.Read(p)
}

func (w watchedEnd) Write(p []byte) (int, error) {
	defer w.pairs.stir()
	return w.watched.Write(p)
}

func (w watchedEnd) discard(p []byte) {
	defer w.pairs.stir()
	w.watched.discard(p)
}

func (w watchedEnd) Close() error {
	defer w.pairs.stir()
	return w.watched.Close()
}

// pairEnd is a net.Conn. Only its reads have a deadline.
type pairEnd struct {
	*pairs
	fd       int
	closed   bool
	deadline time.Time
}

func (e *pairEnd) Read(p []byte) (int, error) {
	defer e.stir()
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; !e.closed; e.changed.Wait() {
		if !e.deadline.IsZero() && time.Until(e.deadline) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		if n, err := (descriptor{fd: e.fd}).Read(p); n > 0 || err != nil {
			return n, err
		}
	}
	return 0, net.ErrClosed
}

func (e *pairEnd) Write(p []byte) (written int, _ error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; !e.closed; e.changed.Wait() {
		n, err := descriptor{fd: e.fd}.Write(p[written:])
		if n > 0 {
			e.changed.Broadcast()
			e.stirred.interrupt()
		}
		written += n
		if written == len(p) || err != nil {
			return written, err
		}
	}
	return written, net.ErrClosed
}

func (e *pairEnd) Close() error {
	defer e.stir()
	return rawEnd{e}.Control(func(uintptr) {
		e.closed = true
		must.Do(unix.Close(e.fd))
	})
}

func (e *pairEnd) SetReadDeadline(t time.Time) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.deadline = t
	time.AfterFunc(time.Until(t), e.stir)
	return nil
}

func (e *pairEnd) SetDeadline(t time.Time) error         { return e.SetReadDeadline(t) }
func (*pairEnd) SetWriteDeadline(time.Time) error        { return nil }
func (*pairEnd) LocalAddr() net.Addr                     { return new(net.UnixAddr) }
func (*pairEnd) RemoteAddr() net.Addr                    { return new(net.UnixAddr) }
func (e *pairEnd) SyscallConn() (syscall.RawConn, error) { return rawEnd{e}, nil }

// rawEnd is a syscall.RawConn that makes one try, which is all that the port asks for.
type rawEnd struct{ end *pairEnd }

func (r rawEnd) Control(do func(uintptr)) error {
	r.end.mu.Lock()
	defer r.end.mu.Unlock()
	if r.end.closed {
		return net.ErrClosed
	}
	do(uintptr(r.end.fd))
	return nil
}

func (r rawEnd) Write(try func(uintptr) bool) error {
	defer r.end.stir()
	return r.Control(func(fd uintptr) { try(fd) })
}

func (r rawEnd) Read(try func(uintptr) bool) error { return r.Write(try) }
