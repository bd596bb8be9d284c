package voter

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxStep is the furthest that a lone voter's clock is believed to have stepped ahead. Only the operator can
	// say that more is right. See acceptClock. Until then the log's time does not follow ahead, since it can never return.
	maxStep = maxOffset
	// maxStepBack is less, since nodes shorten their proofs by it, and one must still last until the next.
	maxStepBack = 3500 * time.Millisecond
	// Steps add up, less a microsecond in each driftTime, which is ten times what an ordinary clock needs for its corrections.
	driftTime = time.Millisecond
)

// loneClock is what a voter keeps that has no other clock to compare its own with.
type loneClock struct {
	// stepped is the sum of the recent steps that the voter has believed, as of the uptime reckonedAt. Each is counted
	// from the clock's last such reading, which is steadyTime, so one that is undone leaves nothing.
	stepped    tuple.Time
	reckonedAt time.Duration
	// isAnchored is set if the time has been kept since before this run.
	isAnchored bool
}

// faded returns what still counts of a sum of steps after some time.
func faded(stepped tuple.Time, elapsed time.Duration) tuple.Time {
	drift := tuple.Time(max(elapsed, 0) / driftTime)
	return stepped - min(max(stepped, -drift), drift)
}

// loneTime is core.logTime for such a voter. It gives the time of a clock that it believes, so a right clock gives the right
// time. The clock may also have been right before its recent steps, so the offset admits those that went back.
func (k *timekeeper) loneTime(log appliedLog) (now tuple.Time, off Offset) {
	if k.clockUnset {
		if !k.config.Boot().Synchronized { // The log's time runs on from where it stopped, which cannot be too late.
			k.logAtStart = max(k.logAtStart, log.time-micros(k.uptime()))
			return k.steadyTime(), Unset
		}
		k.readClock() // The last reading may be from before it was set.
		k.followClock()
	}
	l, clock := &k.lone, k.wallAtStart+micros(k.clockReadAt)
	if log.warm {
		k.inherited = nil
	} else if a := k.inherited; a != nil { // Each time, since the records that are being replayed move steadyTime.
		k.logAtStart, *l = a.Time, loneClock{stepped: a.Stepped, isAnchored: true}
	}
	elapsed := (k.clockReadAt - l.reckonedAt).Truncate(driftTime)
	l.stepped, l.reckonedAt = faded(l.stepped, elapsed), l.reckonedAt+elapsed

	unstepped := k.steadyTime() - l.stepped
	stepped := clock - unstepped
	if log.time-unstepped > micros(maxStep) { // The machine booted far behind the log, and may catch up with that.
		stepped = min(stepped, max(clock-log.time, 0))
	}
	now, off = clock, Offset(max(log.time-clock, 0))
	switch {
	case !log.warm && !l.isAnchored: // Nothing tells a step from the time for which the voter was down.
		k.setTime(log, clock)
	case stepped > micros(maxStep):
		now, off = k.steadyTime(), Offset(-stepped)
	case stepped < -micros(maxStepBack): // The time is kept as it was, so that to undo the step is none ahead.
		if !off.TooLarge() {
			off = SetBack
		}
	default:
		l.stepped = stepped
		k.setTime(log, clock)
		if behind := -Offset(stepped) - off; behind > Offset(micros(driftTime)) { // Less is noise between two clocks' readings.
			off = -behind
		}
	}
	if k.clockStopped && !off.TooLarge() {
		off = Stopped
	}
	k.reckoning = reckoning{settled: log.warm && !off.TooLarge()}
	k.renewAnchor()
	return now, off
}
