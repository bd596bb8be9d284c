package front

import (
	"cmp"
	"container/list"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socket is an accepted connection, beneath any TLS. It paces an anonymous client's reads. Once the loop serves
// it, neither a read nor a write waits for the peer.
//
// A client may stop reading until its own writes go through, as grpc-go does in a flood. If we then
// waited in a write, neither would move again. So Write hands the kernel what it takes at once, which is
// nearly always everything, and queues the rest.
type socket struct {
	net.Conn
	visit    *visit
	retireAt time.Time
	// closed tells the server, and closeIfIdle begins to end the connection unless it has a request open.
	closed      func()
	closeIfIdle func() bool
	// These belong to keyedSockets, and idleBytes is final before the first request.
	place     *list.Element
	removed   bool
	idleBytes int
	// usedAt is when it last became idle, in nanoseconds of Unix time.
	usedAt atomic.Int64
	// raw is nil for a connection with no descriptor, all of whose writes are queued.
	raw syscall.RawConn
	// queuedBytes counts queue and what is being written from it.
	queuedBytes atomic.Int64
	// unread is what TLS has yet to take of a worker's read.
	unread []byte
	// peeked is the worker's read, if it is still in the socket.
	peeked []byte
	// emptied is signalled when a worker has handled the inbox.
	emptied chan struct{}

	mu sync.Mutex // Guards the rest.
	// notify is set once the loop serves the connection.
	notify func(events)
	// direct replaces Conn once the loop's poller watches the socket. Until then reads come by the inbox.
	direct   watched
	inbox    []byte
	inboxErr error
	fed      bool
	// taken counts the bytes that workers have taken, and one more for whatever TLS had read before. Only they change it.
	taken uint64
	queue []byte
	// stuck runs while there is a queue.
	stuck *time.Timer
	// err is set once the socket has failed or been closed.
	err error
}

// join hands the connection to the loop.
func (s *socket) join(notify func(events)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notify, s.emptied, s.taken = notify, make(chan struct{}, 1), 1
	if descriptor, ok := s.Conn.(syscall.Conn); ok {
		s.raw, _ = descriptor.SyscallConn() // It stays nil on failure.
	}
}

// detach moves the socket to a poller, and reports whether it did.
func (s *socket) detach(to poller, c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil || s.queuedBytes.Load() > 0 {
		return false
	}
	_ = s.raw.Control(func(fd uintptr) { s.direct, _ = to.watch(fd, c) }) // On failure it stays with Go's poller.
	if s.direct != nil {
		_ = s.Conn.Close() // The copy keeps the socket open.
	}
	return s.direct != nil
}

func (s *socket) noteUse() { s.usedAt.Store(time.Now().UnixNano()) }

func (s *socket) Read(p []byte) (int, error) {
	if s.emptied == nil {
		return s.await(p)
	}
	if len(s.unread) == 0 {
		return 0, os.ErrDeadlineExceeded // TLS can go on after this error, and keeps a partial record.
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// await is a read that waits, in Go's poller.
func (s *socket) await(p []byte) (int, error) {
	if s.visit.known.Load() {
		return s.Conn.Read(p)
	}
	return s.visit.read(p)
}

// deliver leaves the result of a read for a worker, and returns how many bytes are waiting.
func (s *socket) deliver(data []byte, err error) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.deliverLocked(data, err)
}

func (s *socket) deliverLocked(data []byte, err error) int {
	s.inbox, s.inboxErr, s.fed = append(s.inbox, data...), err, true
	s.notify(readable)
	return len(s.inbox)
}

// fill waits for a read of a socket that has shown a key, and delivers it. Bytes pass from the kernel to the inbox
// under the lock, so that arrived always finds them in one or the other.
func (s *socket) fill(buffer []byte) (waiting int, err error) {
	if s.raw == nil {
		n, err := s.Conn.Read(buffer)
		return s.deliver(buffer[:n], err), err
	}
	pollErr := s.raw.Read(func(fd uintptr) (done bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		var n int
		if n, err = unix.Read(int(fd), buffer); errors.Is(err, unix.EAGAIN) {
			return false
		}
		if n == 0 && err == nil {
			err = io.EOF
		}
		waiting = s.deliverLocked(buffer[:max(n, 0)], err)
		return true
	})
	if pollErr != nil {
		return s.deliver(nil, pollErr), pollErr
	}
	return waiting, err
}

// take returns what has arrived, if anything.
//
// Linux acknowledges two or more requests as they leave the socket, in a packet of its own. With peek they stay
// there until discard, by when their replies have carried the acknowledgement. That keeps the client's window shut for longer.
func (s *socket) take(buffer []byte, peek bool) (data []byte, fed bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() { s.taken += uint64(len(data)) }()
	if s.direct == nil || s.err != nil {
		data, fed = append(buffer[:0], s.inbox...), s.fed
		s.inbox, s.fed = s.inbox[:0], false
		return data, fed, cmp.Or(s.inboxErr, s.err)
	}
	if !peek {
		n, err := s.direct.Read(buffer)
		return buffer[:n], false, err
	}
	n, err := s.direct.peek(buffer)
	s.peeked = buffer[:n]
	return s.peeked, false, err
}

// arrived returns what taken will be once all that has reached this machine has been taken, and whether the peer may send more.
func (s *socket) arrived() (position uint64, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unreadBytes, hungUp := s.unreadInKernel()
	return s.taken + uint64(len(s.inbox)+max(0, unreadBytes-len(s.peeked))), !hungUp && s.err == nil && s.inboxErr == nil
}

// hungUp reports whether the peer has closed its side, even if some of what it sent is unread.
func (s *socket) hungUp() bool {
	_, open := s.arrived()
	return !open
}

func (s *socket) discard() {
	if len(s.peeked) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.direct != nil {
		s.direct.discard(s.peeked)
	}
	s.peeked = nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.notify == nil {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	n, queued := 0, s.queuedBytes.Load() > 0
	if !queued {
		n = s.tryWrite(p)
	}
	if s.err != nil || n == len(p) {
		return n, s.err
	}
	s.queue = append(s.queue, p[n:]...)
	s.queuedBytes.Add(int64(len(p) - n))
	if !queued {
		s.stuck = time.AfterFunc(unreadTimeout, s.abort)
		if s.direct == nil {
			go s.drainWaiting()
		} else {
			s.notify(writable) // The poller may have reported room before there was a queue to drain.
		}
	}
	return len(p), nil
}

// tryWrite writes what the kernel takes at once.
func (s *socket) tryWrite(p []byte) (n int) {
	switch {
	case s.err != nil:
	case s.direct != nil:
		n, s.err = s.direct.Write(p)
	case s.raw != nil:
		n, s.err = writeOnce(s.raw, p)
	}
	return n
}

func writeOnce(raw syscall.RawConn, p []byte) (n int, err error) {
	pollErr := raw.Write(func(fd uintptr) bool {
		n, err = unix.Write(int(fd), p)
		return true
	})
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		err = nil
	}
	return max(n, 0), cmp.Or(pollErr, err)
}

// drain writes what it can of a detached socket's queue.
func (s *socket) drain() error {
	if s.queuedBytes.Load() == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.direct != nil {
		n := s.tryWrite(s.queue)
		s.queue = s.queue[n:]
		s.drained(n)
	}
	return s.err
}

// drainWaiting writes any other socket's queue, and waits for the peer as it must.
func (s *socket) drainWaiting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 && s.err == nil {
		queue := s.queue
		s.queue = nil
		s.mu.Unlock()
		n, err := s.Conn.Write(queue)
		s.mu.Lock()
		s.err = cmp.Or(s.err, err)
		s.drained(n)
	}
	s.notify(writable)
}

func (s *socket) drained(n int) {
	if s.queuedBytes.Add(-int64(n)) == 0 {
		s.queue = nil
		s.stuck.Stop()
	}
}

func (s *socket) Close() error {
	defer s.closed()
	s.mu.Lock()
	direct := s.direct
	s.direct, s.err = nil, net.ErrClosed
	if s.stuck != nil {
		s.stuck.Stop()
	}
	if s.notify != nil {
		s.notify(hungUp)
	}
	s.mu.Unlock()
	if direct != nil {
		return direct.Close()
	}
	return s.Conn.Close()
}

// abort closes the socket without waiting for a peer that has stopped reading.
func (s *socket) abort() {
	_ = s.SetDeadline(time.Unix(1, 0))
	_ = s.Close()
}

// dismiss ends an anonymous connection. One of HTTP/2 first tells the client that a call on its way may be sent again.
func (s *socket) dismiss() {
	s.mu.Lock()
	notify := s.notify
	s.mu.Unlock()
	if notify == nil {
		s.abort()
	} else {
		notify(dismissed)
	}
}
