package voter

import (
	"time"

	"quillhouse.example/pemba/internal/log/voter/lapse"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

// A virtual machine may be paused with its wall clock and its monotonic clock, and nothing need
// ever step the first. A lone voter, or most voters if they were paused together, would then judge
// expiry by a time that is as old as the pause. The hardware clock shows such a pause, but it may
// also have jumped by mistake. So the log's time does not follow it. The voter's clock just stops
// counting, and the time is in doubt unless a majority of the clocks is left.

// wholeSecond is the most by which a reading of the hardware clock is early.
const wholeSecond = time.Second

// pauses holds the hardware clock's last mark, and for how long the machine had then been suspended in all.
type pauses struct {
	mark      hardwareclock.Mark
	suspended time.Duration
	// long counts those after which the voter lapses, and longAt is when it last saw one as long.
	long   int
	longAt time.Time
}

// noteHardwareClock looks for a pause.
func (k *timekeeper) noteHardwareClock() {
	last, mark := k.pauses, k.hardware.Mark()
	if mark == last.mark {
		return
	}
	k.pauses.mark, k.pauses.suspended = mark, k.suspendedTime()
	if last.mark == (hardwareclock.Mark{}) {
		return
	}
	missed := mark.Gain(last.mark) - (k.pauses.suspended - last.suspended)
	if missed >= lapse.Time-wholeSecond {
		if time.Since(last.longAt) >= lapse.Time { // A clock that keeps jumping must not keep the voter out.
			k.pauses.long++
		}
		k.pauses.longAt = time.Now()
	}
	// The kernel corrects the hardware clock from the wall clock. If both have stepped, that step is judged like any other.
	agrees := time.Unix(k.hardware.Seconds(), 0).Sub(k.config.Clock()).Abs() <= 2*wholeSecond
	if missed > maxOffset-wholeSecond && !agrees {
		if !k.clockStopped {
			k.setRightAt = k.wallAtStart - micros(2*wholeSecond)
			k.noteStep() // The other voters' reports may be from before the pause.
		}
		if k.setRightAt != 0 {
			k.setRightAt += micros(missed)
		}
		k.setStopped(true)
	}
}

// isStopped reports whether this voter's clock, as one of several, may still lack the time of a pause.
func (k *timekeeper) isStopped() bool {
	if k.setRightAt != 0 && k.wallAtStart >= k.setRightAt {
		k.setStopped(false)
	}
	return k.clockStopped
}

// vouchFor returns what a node may be told of the leader's timing. If this voter has just been paused,
// the leader may have been too, and have yet to notice.
func (c *core) vouchFor(t Timing) Timing {
	if !c.clock.clockStopped || t.Offset.TooLarge() {
		return t
	}
	switch _, off, known := c.logTime(); {
	case !known:
		t.Lag = unknownLag
	case off == Stopped:
		t.Offset = Stopped
	}
	return t
}

// setStopped also has the next anchor saved, so that a restart changes nothing.
func (k *timekeeper) setStopped(stopped bool) {
	if stopped != k.clockStopped {
		k.clockStopped, k.anchoredAt = stopped, 0
	}
}
