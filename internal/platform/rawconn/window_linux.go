package rawconn

import (
	"net"

	"golang.org/x/sys/unix"
)

// WidenWindow lets the receive window of a connection from Wrap grow to sizeBytes as fast as bytes arrive.
//
// Linux raises a connection's buffer only after it has been filled, some round trips late. SO_RCVBUF would
// fix the size for good, at 208 KiB on most machines. A low-water mark makes room for itself and fixes
// nothing, and the room stays when the mark is taken back. Memory is used only for bytes that wait.
func WidenWindow(conn net.Conn, sizeBytes int) error {
	c, ok := conn.(*rawConn)
	if !ok {
		return nil
	}
	var failed error
	err := c.raw.Control(func(fd uintptr) {
		if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes) == nil {
			failed = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		}
	})
	if err != nil {
		return err
	}
	return failed
}
