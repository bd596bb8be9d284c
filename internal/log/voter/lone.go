package voter

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// maxStep is the furthest that a lone voter's clock is believed to have stepped, either way. Only the operator can
	// say that more is right. See acceptClock. Until then the log's time does not follow ahead, since it can never return.
	maxStep = maxOffset
	// Steps add up, less a microsecond in each driftTime, which is ten times what an ordinary clock needs for its corrections.
	driftTime = time.Millisecond
)

// loneClock is what a voter keeps that has no other clock to compare its own with.
type loneClock struct {
	// stepped is the sum of the recent steps that the log's time has followed, as of the uptime reckonedAt.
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

// loneTime is logTime for such a voter.
func (c *core) loneTime(clock tuple.Time) (now tuple.Time, off Offset) {
	l := &c.lone
	if a := c.inherited; a != nil && !c.life.Warm() {
		c.logAtStart, l.stepped, l.isAnchored = a.Time, a.Stepped, true
	}
	elapsed := (c.clockReadAt - l.reckonedAt).Truncate(driftTime)
	c.inherited, l.stepped, l.reckonedAt = nil, faded(l.stepped, elapsed), l.reckonedAt+elapsed

	steady := c.steadyTime()
	now, off = clock, Offset(max(c.machine.Time-clock, 0))
	switch stepped := l.stepped + clock - max(steady, c.machine.Time); {
	case !c.life.Warm() && !l.isAnchored: // Nothing tells a step from the time for which the voter was down.
		c.setTime(clock)
	case stepped > micros(maxStep) && clock > steady:
		now, off = steady, Offset(-stepped)
	case l.stepped+clock-steady < -micros(maxStep): // The time is kept as it was, so that to undo the step is none ahead.
		if !off.TooLarge() {
			off = SetBack
		}
	case clock < c.machine.Time:
		c.setTime(max(clock, steady))
	default:
		l.stepped = stepped
		c.setTime(clock)
	}
	c.reckoning = reckoning{settled: c.life.Warm() && !off.TooLarge()}
	c.renewAnchor()
	return now, off
}
