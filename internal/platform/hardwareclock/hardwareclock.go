// Package hardwareclock reads the machine's battery clock.
//
// The system's clocks may stop with a virtual machine, or be put back with its memory, and most hypervisors keep its
// hardware clock at the present. That clock may be wrong or in any time zone, so only its gaps mean anything.
package hardwareclock

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

// Interval separates two readings.
const Interval = 50 * time.Millisecond

// Read returns the clock's seconds, or zero if the system does not show them.
func Read() int64 {
	text, _ := os.ReadFile("/sys/class/rtc/rtc0/since_epoch")
	seconds, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return seconds
}

// Reading says what the clock showed at some moment after Asked.
type Reading struct {
	Seconds int64
	Asked   time.Time
}

// Watch starts to pass on readings until ctx ends, unless the first shows no clock. Nothing can wait for its end, since
// a device may never answer.
func Watch(ctx context.Context, read func() int64, note func(Reading)) {
	go func() {
		for first := true; first || pause.For(ctx, Interval); first = false {
			asked := time.Now()
			if seconds := read(); seconds != 0 {
				note(Reading{seconds, asked})
			} else if first {
				return
			}
		}
	}()
}
