package voter

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

const (
	// jumpTime is the least gain of the wall clock on the monotonic one that counts as a jump.
	jumpTime = 100 * time.Millisecond
	// stepGap is the least time between two jumps that count, unless the system says that it was suspended. A leader
	// can do nothing for a trip after each, so a clock that kept jumping would stop the log.
	stepGap = 5 * time.Second
)

// timekeeper relates the wall clock and the log's time to the voter's monotonic clock. It knows nothing of Raft or of peers.
type timekeeper struct {
	config *Config
	// hardware is nil until the voter starts, and if the machine has no such clock.
	hardware *hardwareclock.Clock
	started  time.Time

	// wallAtStart is the wall clock less the uptime, as last read, and clockReadAt is that uptime.
	wallAtStart tuple.Time
	clockReadAt time.Duration
	// jumpedAt is when the wall clock last jumped ahead. The machine may have been suspended, which stops the
	// monotonic clock, so the age of all that came before is unknown.
	jumpedAt time.Time
	// steppedAt is the last jumpedAt for which the system told of no suspension. It tells of none in a virtual machine.
	steppedAt time.Time
	// logAtStart is the time that the voter keeps for the log, less the uptime.
	logAtStart tuple.Time
	reckoning  reckoning
	lone       loneClock
	pauses     pauses
	anchoring
	// clockError is how far the wall clock is ahead of the time that the voters vouch for, or zero if they do not.
	clockError Offset
	// suspendedTime returns how long the machine has been suspended in all, and suspended is its last reading.
	suspendedTime func() time.Duration
	suspended     time.Duration
}

// appliedLog is what the timekeeper must know of the records that the voter has applied.
type appliedLog struct {
	// time is the last one's.
	time tuple.Time
	// warm is set once one has come from a sitting leader.
	warm bool
}

func newTimekeeper(config *Config, started time.Time) timekeeper {
	k := timekeeper{config: config, started: started, suspendedTime: suspendedTime, suspended: suspendedTime()}
	k.recallAnchor()
	return k
}

func (k *timekeeper) uptime() time.Duration { return time.Since(k.started) }

// sharedTime is core.logTime for a voter that has heard a majority of clocks, of more than one.
func (k *timekeeper) sharedTime(log appliedLog, witnesses []witness, majority int) (now tuple.Time, off Offset) {
	running := slices.DeleteFunc(slices.Clone(witnesses), func(w witness) bool { return w.stopped })
	if len(running) >= majority {
		witnesses = running
	}
	now, trusted := k.reckoning.correct(k.steadyTime(), witnesses, majority)
	k.setTime(log, now)
	if !trusted {
		return now, Disputed
	}
	if len(running) < majority {
		k.renewAnchor()
		return now, Stopped
	}
	k.clockError, k.inherited, k.clockUnset = Offset(k.wallAtStart-k.logAtStart), nil, false
	k.setStopped(false)
	k.renewAnchor()
	if off = Offset(max(log.time-now, 0)); !off.TooLarge() {
		off -= Offset(k.reckoning.slack)
	}
	return now, off
}

// readClock returns the wall clock, and notes whether it has jumped.
func (k *timekeeper) readClock() tuple.Time {
	k.clockReadAt = k.uptime() // First, so that a pause between the two cannot set the kept time back.
	now := tuple.Time(k.config.Clock().UnixMicro())
	atStart := now - micros(k.clockReadAt)
	if atStart-k.wallAtStart > micros(jumpTime) {
		suspended := k.suspendedTime()
		if slept := suspended - k.suspended; slept > jumpTime/2 { // Less may be noise between two clocks' readings.
			k.logAtStart, k.jumpedAt = k.logAtStart+micros(slept), time.Now()
		} else if k.wallAtStart == 0 {
			k.jumpedAt = time.Now()
		} else {
			k.noteStep()
		}
		k.suspended = suspended
	}
	k.wallAtStart = atStart
	return now
}

func (k *timekeeper) noteStep() {
	if time.Since(k.steppedAt) > stepGap {
		k.jumpedAt, k.steppedAt = time.Now(), time.Now()
	}
}

// followClock has a lone voter take the last reading of its wall clock for the true time.
func (k *timekeeper) followClock() {
	k.logAtStart, k.jumpedAt, k.lone.stepped, k.clockUnset = k.wallAtStart, time.Now(), 0, false
	k.setStopped(false)
}

// settledTime returns the time that the voter keeps, for a report, or zero if it is not settled.
func (k *timekeeper) settledTime() tuple.Time {
	if !k.reckoning.settled {
		return 0
	}
	return k.steadyTime()
}

// steadyTime is the time that the voter keeps by its monotonic clock, as of the last reading of its wall clock.
func (k *timekeeper) steadyTime() tuple.Time { return k.logAtStart + micros(k.clockReadAt) }

// setTime corrects steadyTime.
func (k *timekeeper) setTime(log appliedLog, now tuple.Time) {
	if from := max(k.steadyTime(), log.time); log.warm && Offset(max(now-from, 0)).TooLarge() {
		k.config.Logger.Warn("the log's time has followed the voters' clocks ahead, and can never go back", "from", from.UTC(), "to", now.UTC())
	}
	k.logAtStart = now - micros(k.clockReadAt)
}

// followLogTime notes the time of a batch that is being applied, which may have been made long ago. A voter that knows
// no better goes on from there.
func (k *timekeeper) followLogTime(made tuple.Time) {
	if !k.reckoning.settled {
		k.logAtStart = max(made-micros(k.uptime()), k.logAtStart)
	}
}
