package voter

import "golang.org/x/sys/unix"

// awakeClock is mach_absolute_time, which is Go's monotonic clock and stops while the machine sleeps.
// bootClock is mach_continuous_time, which runs on.
const awakeClock, bootClock = unix.CLOCK_UPTIME_RAW, unix.CLOCK_MONOTONIC_RAW

// bootID is "" if it cannot be read.
func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}

// isSynchronized is unknown here.
func isSynchronized() bool { return false }
