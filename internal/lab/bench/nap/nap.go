// Package nap sleeps for less than a millisecond. An idle Go program's own timers fire only on whole ones.
package nap

import (
	"time"

	"golang.org/x/sys/unix"
)

// InKernel sleeps in a system call. While many goroutines do, the runtime's monitor thread wakes every 20 µs to take their processors.
func InKernel(d time.Duration) {
	if d > 0 {
		timeout := unix.NsecToTimeval(d.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interruption only ends the nap early.
	}
}
