package front

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unreadInKernel returns how much the kernel holds of what the peer has sent, and whether the peer has closed its side
// after that. The caller holds the socket's lock.
func (s *socket) unreadInKernel() (sizeBytes int, hungUp bool) {
	u := withDescriptor(s, unreadOf)
	return u.sizeBytes, u.hungUp
}

type unread struct {
	sizeBytes int
	hungUp    bool
}

// unreadOf is called for nearly every write. It cannot block, so its system calls are raw, as those of epoll are.
func unreadOf(fd uintptr) (u unread) {
	asked, noWait := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN | unix.POLLRDHUP}, unix.Timespec{}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	}
	if u.hungUp = asked.Revents&^unix.POLLIN != 0; asked.Revents&unix.POLLIN != 0 {
		u.sizeBytes = queueBytes(fd, unix.SIOCINQ)
	}
	return u
}

// queueBytes returns the length of one of a socket's queues, or zero if it has failed.
func queueBytes(fd, queue uintptr) int {
	var sizeBytes int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, queue, uintptr(unsafe.Pointer(&sizeBytes)))
	return int(sizeBytes)
}

// unacknowledged reports whether some of what was written has yet to reach the peer.
func (s *socket) unacknowledged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return withDescriptor(s, func(fd uintptr) bool { return queueBytes(fd, unix.SIOCOUTQ) > 0 })
}

// sinceLastArrival returns how long ago the kernel last received data from the peer, or zero if it cannot tell.
func (s *socket) sinceLastArrival() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return withDescriptor(s, func(fd uintptr) time.Duration {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return 0
		}
		return time.Duration(info.Last_data_recv) * time.Millisecond
	})
}

// withDescriptor returns zero for a socket that is closed, or has no descriptor. The caller holds the socket's lock.
func withDescriptor[T any](s *socket, ask func(fd uintptr) T) T {
	if s.direct != nil { // Then Conn is closed.
		return ask(uintptr(s.direct.number()))
	}
	var answer T
	if conn, ok := s.Conn.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { answer = ask(fd) })
		}
	}
	return answer
}
