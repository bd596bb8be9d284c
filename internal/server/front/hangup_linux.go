package front

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// hungUp reports whether the peer has closed its side, even if some of what it sent is unread.
func (s *socket) hungUp() (closed bool) {
	descriptor, ok := s.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := descriptor.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only if the socket is closed, which the next read reports.
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = ready > 0
		})
	}
	return closed
}
