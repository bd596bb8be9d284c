//go:build linux || darwin

package voter

import (
	"time"

	"golang.org/x/sys/unix"
)

// suspendedTime returns how long the machine has been suspended since it booted.
func suspendedTime() time.Duration {
	var awake, all unix.Timespec
	if unix.ClockGettime(awakeClock, &awake) != nil || unix.ClockGettime(bootClock, &all) != nil {
		return 0
	}
	return time.Duration(all.Nano() - awake.Nano())
}

func machineBoot() Boot {
	var age unix.Timespec
	if unix.ClockGettime(bootClock, &age) != nil {
		return Boot{}
	}
	return Boot{bootID(), time.Duration(age.Nano()), isSynchronized()}
}
