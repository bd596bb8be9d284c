package voter

import (
	"os"

	"golang.org/x/sys/unix"
)

// awakeClock stops while the machine is suspended, as Go's monotonic clock does, and bootClock runs on.
const awakeClock, bootClock = unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME

// bootID is "" without /proc.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// isSynchronized only reads the clock's state. A sandbox may forbid that too.
func isSynchronized() bool {
	state, err := unix.Adjtimex(&unix.Timex{})
	return err == nil && state != unix.TIME_ERROR
}
