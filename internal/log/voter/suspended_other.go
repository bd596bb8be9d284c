//go:build !linux && !darwin

package voter

import "time"

// suspendedTime is unknown here, so a suspension looks like a step of the wall clock.
func suspendedTime() time.Duration { return 0 }

func machineBoot() Boot { return Boot{} }
