//go:build !linux

package rawconn

import (
	"net"
	"syscall"
)

// Wrap returns the connection as it is, since only Linux has raw system calls that stay stable.
func Wrap(conn *net.TCPConn) net.Conn { return conn }

// TryWrite writes as much as a socket takes at once. The socket must be one that never blocks.
func TryWrite(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }

// WidenWindow does nothing.
func WidenWindow(net.Conn, int) error { return nil }
