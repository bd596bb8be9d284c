package front

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/platform/pause"
)

// socket is an accepted connection, beneath any TLS. It paces an anonymous client's reads and, for HTTP/2, never
// lets a write wait for the peer.
//
// A client may stop reading until its own writes go through, as grpc-go does in a flood. If our reader then
// waited in a write, neither would move again. So Write hands the kernel what it takes at once, which is
// nearly always everything, and queues the rest for the connection's writer to drain.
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
	// queuedBytes counts queue and what drain is writing.
	queuedBytes atomic.Int64

	mu sync.Mutex // Guards the rest.
	// writer is set once writes must not wait, and is woken when there is something to drain.
	writer chan<- struct{}
	queue  []byte
	// attempt writes what it can of unwritten. It is made once, since a closure would be allocated for each write.
	attempt   func(fd uintptr) bool
	unwritten []byte
	err       error
}

// neverWait makes later writes return at once.
func (s *socket) neverWait(writer chan<- struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writer = writer
	if descriptor, ok := s.Conn.(syscall.Conn); ok {
		s.raw, _ = descriptor.SyscallConn() // It stays nil on failure.
	}
	s.attempt = func(fd uintptr) bool {
		n, err := unix.Write(int(fd), s.unwritten)
		if s.unwritten = s.unwritten[max(n, 0):]; !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			s.err = err
		}
		return true
	}
}

func (s *socket) noteUse() { s.usedAt.Store(time.Now().UnixNano()) }

func (s *socket) Read(p []byte) (int, error) {
	if s.visit.known.Load() {
		return s.Conn.Read(p)
	}
	return s.visit.read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.writer == nil {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	if s.unwritten = p; s.raw != nil && s.queuedBytes.Load() == 0 {
		if err := s.raw.Write(s.attempt); err != nil {
			s.err = err
		}
	}
	rest := s.unwritten
	if s.unwritten = nil; s.err != nil {
		return len(p) - len(rest), s.err
	}
	if len(rest) > 0 {
		s.queue = append(s.queue, rest...)
		s.queuedBytes.Add(int64(len(rest)))
		pause.Wake(s.writer)
	}
	return len(p), nil
}

// drain writes the queue, if there is one, and gives the peer unreadTimeout to take it.
func (s *socket) drain() (wrote bool, err error) {
	if s.queuedBytes.Load() == 0 {
		return false, nil
	}
	s.mu.Lock()
	queue := s.queue
	s.queue = nil
	s.mu.Unlock()
	defer time.AfterFunc(unreadTimeout, s.abort).Stop()
	n, err := s.Conn.Write(queue)
	s.queuedBytes.Add(-int64(n))
	return true, err
}

func (s *socket) Close() error {
	defer s.closed()
	return s.Conn.Close()
}

// abort closes the socket without waiting for a peer that has stopped reading.
func (s *socket) abort() {
	_ = s.SetDeadline(time.Unix(1, 0))
	_ = s.Close()
}

// dismiss ends an anonymous connection. That of HTTP/2 is ended by its reader, which first tells the
// client that a call on its way may be sent again.
func (s *socket) dismiss() {
	s.mu.Lock()
	speaksHTTP2 := s.writer != nil
	s.mu.Unlock()
	if !speaksHTTP2 || s.SetReadDeadline(time.Unix(1, 0)) != nil {
		s.abort()
	}
}
