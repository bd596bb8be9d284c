//go:build linux || darwin

package voter

import (
	"time"

	"golang.org/x/sys/unix"
)

// suspendedTime returns how long the machine has been suspended since it booted.
func suspendedTime() time.Duration {
	return gapBetween(systemClock(awakeClock), systemClock(bootClock))
}

// gapBetween returns how far a clock is ahead of the awake one. It reads both again if the process was held up meanwhile,
// since that time would pass for part of the gap.
func gapBetween(awake, ahead func() time.Duration) time.Duration {
	for {
		before, reading, after := awake(), ahead(), awake()
		if after-before <= time.Millisecond {
			return reading - after
		}
	}
}

func systemClock(id int32) func() time.Duration {
	return func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(id, &now) // It fails only for a clock that the system lacks, which then stands still.
		return time.Duration(now.Nano())
	}
}

func machineBoot() Boot {
	var age unix.Timespec
	if unix.ClockGettime(bootClock, &age) != nil {
		return Boot{}
	}
	return Boot{bootID(), time.Duration(age.Nano()), isSynchronized()}
}
