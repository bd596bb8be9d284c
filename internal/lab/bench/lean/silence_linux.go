package lean

import (
	"time"

	"golang.org/x/sys/unix"
)

// limitSilence has the kernel break a connection whose peer leaves data unacknowledged for so long.
func limitSilence(fd uintptr, limit time.Duration) error {
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}
