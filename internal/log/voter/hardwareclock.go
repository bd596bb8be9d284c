package voter

import (
	"os"
	"strconv"
	"strings"

	"quillhouse.example/pemba/internal/platform/pause"
)

// The system's clocks are put back with a virtual machine's memory, and most hypervisors keep its hardware clock at the
// present. That clock may be in any time zone, so only its gaps are used. See endTermAtGap.

// readHardwareClock returns its seconds, or zero if the system does not show them.
func readHardwareClock() int64 {
	text, _ := os.ReadFile("/sys/class/rtc/rtc0/since_epoch")
	seconds, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return seconds
}

// watchHardwareClock reads it away from the core, since a device may be slow.
func (v *Voter) watchHardwareClock() {
	for {
		if seconds := v.config.HardwareClock(); seconds != 0 {
			v.hardwareSeconds.Store(seconds)
		}
		if v.hardwareSeconds.Load() == 0 || !pause.For(v.running, tickInterval) {
			return
		}
	}
}
