package rawconn

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Wrap returns the connection with raw reads and writes.
func Wrap(conn *net.TCPConn) net.Conn {
	raw, _ := conn.SyscallConn() // It fails only for a zero TCPConn.
	c := &rawConn{Conn: conn, raw: raw}
	c.in.init(unix.SYS_RECVFROM, "read", raw.Read)
	c.out.init(unix.SYS_SENDTO, "write", raw.Write)
	return c
}

// TryWrite writes as much as a socket takes at once. The socket must be one that never blocks.
func TryWrite(fd uintptr, p []byte) (int, error) {
	moved, errno := move(unix.SYS_SENDTO, fd, p)
	if errno != 0 {
		return 0, errno
	}
	return int(moved), nil
}

// move sends or receives once.
func move(call, fd uintptr, p []byte) (moved uintptr, errno unix.Errno) {
	for errno = unix.EINTR; errno == unix.EINTR; {
		moved, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	}
	return moved, errno
}

type rawConn struct {
	net.Conn
	raw     syscall.RawConn
	in, out direction
}

// direction makes one kind of system call, each time once the socket is ready for it.
type direction struct {
	name      string
	whenReady func(attempt func(fd uintptr) bool) error
	// attempt is made once, since a closure would be allocated for each call.
	attempt func(fd uintptr) bool

	mu     sync.Mutex // guards the fields below
	buffer []byte
	moved  uintptr
	errno  unix.Errno
}

func (d *direction) init(call uintptr, name string, whenReady func(func(uintptr) bool) error) {
	d.name, d.whenReady = name, whenReady
	d.attempt = func(fd uintptr) bool {
		d.moved, d.errno = move(call, fd, d.buffer)
		return d.errno != unix.EAGAIN
	}
}

func (d *direction) transfer(p []byte) (int, error) {
	d.buffer = p
	err := d.whenReady(d.attempt)
	d.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, os.NewSyscallError(d.name, d.errno)
	}
	return int(d.moved), nil
}

func (c *rawConn) Read(p []byte) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.in.transfer(p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *rawConn) Write(p []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.out.transfer(p[written:])
		written += n
	}
	return written, err
}
