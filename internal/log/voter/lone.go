package voter

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	// maxStep is the furthest that a lone voter's clock is believed to have stepped, either way. Only the operator can
	// say that more is right. See acceptClock. Until then the log's time does not follow ahead, since it can never return.
	maxStep = maxOffset
	// Steps add up, less a microsecond in each driftTime, which is ten times what an ordinary clock needs for its corrections.
	driftTime = time.Millisecond
	// anchorFile is in the voter's folder. It is not synced, since it is of no use once the machine has restarted.
	anchorFile = "clock"
)

// Boot is a reading of a clock that nobody can set, and that outlasts a process.
type Boot struct {
	// ID names one start of the machine, or is empty if that is unknown.
	ID string
	// Age is how long ago that was, with the time for which the machine has been suspended.
	Age time.Duration
}

// anchor ties the log's time to a Boot, so that a voter which restarts can tell a step from the time for which it was down.
type anchor struct {
	Boot
	Time, Stepped tuple.Time
}

// loneClock is what a voter keeps that has no other clock to compare its own with.
type loneClock struct {
	// stepped is the sum of the recent steps that the log's time has followed, as of the uptime reckonedAt.
	stepped    tuple.Time
	reckonedAt time.Duration
	// isAnchored is set if the time has been kept since before this run.
	isAnchored bool
	// inherited is the anchor of an earlier run on this boot, as of this one's start, until it is used.
	inherited *anchor
	// anchoredAt is the logAtStart of the last anchor that was given to anchors.
	anchoredAt tuple.Time
	anchors    chan anchor
}

// loneTime is logTime for such a voter.
func (c *core) loneTime(clock tuple.Time) (now tuple.Time, off Offset) {
	l := &c.lone
	if a := l.inherited; a != nil && !c.life.Warm() {
		c.logAtStart, l.stepped, l.isAnchored = a.Time, a.Stepped, true
	}
	elapsed := (c.clockReadAt - l.reckonedAt).Truncate(driftTime)
	drift := tuple.Time(elapsed / driftTime)
	l.inherited, l.stepped, l.reckonedAt = nil, l.stepped-min(max(l.stepped, -drift), drift), l.reckonedAt+elapsed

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

func (c *core) renewAnchor() {
	l := &c.lone
	if moved := c.logAtStart - l.anchoredAt; max(moved, -moved) <= micros(jumpTime) {
		return
	}
	l.anchoredAt = c.logAtStart
	select {
	case <-l.anchors:
	default:
	}
	if boot := c.config.Boot(); boot.ID != "" {
		l.anchors <- anchor{boot, c.logAtStart + micros(c.uptime()), l.stepped}
	}
}

// recallAnchor takes an anchor that is missing or damaged for one from before the machine restarted.
func (c *core) recallAnchor() {
	c.lone.anchors = make(chan anchor, 1)
	var a anchor
	data, err := disk.ReadChecked(c.config.FS, c.config.FS.PathJoin(c.config.Dir, anchorFile))
	if now := c.config.Boot(); err == nil && decode(data, &a) == nil && a.ID == now.ID && a.Age <= now.Age {
		a.Time += micros(now.Age - a.Age - c.uptime())
		c.lone.inherited = &a
	}
}

func (v *Voter) saveAnchors(anchors <-chan anchor) {
	for {
		select {
		case a := <-anchors:
			if err := saveAnchor(v.config.FS, v.config.FS.PathJoin(v.config.Dir, anchorFile), a); err != nil {
				v.config.Logger.Warn("the clock's reading could not be saved, so the next start may misjudge it", "cause", err)
			}
		case <-v.running.Done():
			return
		}
	}
}

func saveAnchor(fs vfs.FS, path string, a anchor) error {
	file, err := disk.CreateChecked(fs, path+".new", encode(a))
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return errors.Join(err, fs.Remove(path+".new"))
	}
	return fs.Rename(path+".new", path)
}
