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
	var clock unix.Timex
	state, err := unix.Adjtimex(&clock)
	return err == nil && hasBeenSet(state, clock)
}

// hasBeenSet sees through the many versions of ntpd that call the clock synchronized as they start, before they have asked
// any server. They then give its error as 16, which they mean as seconds, and the kernel takes for microseconds.
// Nor has a clock been set whose service admits an error that is too large for expiry.
func hasBeenSet(state int, clock unix.Timex) bool {
	const ntpdsFirstError = 16
	ntpdIsStarting := clock.Esterror == ntpdsFirstError && clock.Offset == 0 && clock.Status&unix.STA_PLL != 0
	return state != unix.TIME_ERROR && !ntpdIsStarting && !Offset(clock.Maxerror).TooLarge()
}
