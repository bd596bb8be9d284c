package voter

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// jumpTime is the least gain of the wall clock on the monotonic one that counts as a jump.
	jumpTime = 100 * time.Millisecond
	// stepGap is the least time between two jumps that count, unless the system says that it was suspended. A leader
	// can do nothing for a trip after each, so a clock that kept jumping would stop the log.
	stepGap = 5 * time.Second
	// unknownLag is the lag of a log that this voter has not given a time which it can vouch for.
	unknownLag = time.Hour
)

// timing relates the wall clock and the log's time to the voter's monotonic clock.
type timing struct {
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
	anchoring
	// clockError is how far the wall clock is ahead of the time that the voters vouch for, or zero if they do not.
	clockError Offset
	// suspendedTime returns how long the machine has been suspended in all, and suspended is its last reading.
	suspendedTime func() time.Duration
	suspended     time.Duration
}

func newTiming() timing { return timing{suspendedTime: suspendedTime, suspended: suspendedTime()} }

// stamp says that the leader read the time of the records through a revision no earlier than at.
type stamp struct {
	last tuple.Revision
	at   time.Time
	// doubted is set if that time's Offset was too large.
	doubted bool
}

func micros(d time.Duration) tuple.Time { return tuple.Time(d.Microseconds()) }

// readClock returns the wall clock, and notes whether it has jumped.
func (c *core) readClock() tuple.Time {
	c.clockReadAt = c.uptime() // First, so that a pause between the two cannot set the kept time back.
	now := tuple.Time(c.config.Clock().UnixMicro())
	atStart := now - micros(c.clockReadAt)
	if atStart-c.wallAtStart > micros(jumpTime) {
		suspended := c.suspendedTime()
		c.logAtStart += micros(suspended - c.suspended)
		if suspended-c.suspended > jumpTime/2 || c.wallAtStart == 0 {
			c.jumpedAt = time.Now()
		} else if time.Since(c.steppedAt) > stepGap {
			c.jumpedAt, c.steppedAt = time.Now(), time.Now()
		}
		c.suspended = suspended
	}
	c.wallAtStart = atStart
	return now
}

// logTime returns the time for a new record, unless the last one's is later, and how far the log's time is then off.
// Without a majority of clocks it returns false, and nothing may be appended.
func (c *core) logTime() (now tuple.Time, off Offset, known bool) {
	witnesses, majority := c.timeWitnesses()
	c.clockError = 0
	switch {
	case len(witnesses) < majority, majority == 1 && c.leader != c.id:
		return 0, 0, false
	case majority == 1:
		now, off = c.loneTime(witnesses[0].clock.likely)
		return now, off, true
	}
	now, trusted := c.reckoning.correct(c.steadyTime(), witnesses, majority)
	c.setTime(now)
	if !trusted {
		return now, Disputed, true
	}
	c.clockError, c.inherited = Offset(c.wallAtStart-c.logAtStart), nil
	c.renewAnchor()
	if off = Offset(max(c.machine.Time-now, 0)); !off.TooLarge() {
		off -= Offset(c.reckoning.slack)
	}
	return now, off, true
}

// acceptClock has the log's time follow the step that a lone voter's clock has made, and returns the step, or zero if
// there is none.
func (c *core) acceptClock() (step Offset, _ error) {
	now, off, known := c.logTime()
	switch {
	case c.leader != c.id || !known:
		return 0, fault.Unavailable("voter %s does not give the log its time now: run this again", c.self.Name)
	case !off.TooLarge():
		return 0, nil
	case off == Disputed:
		return 0, fault.New(codes.FailedPrecondition, "", "%s", off.Problem())
	case off > 0 && off != SetBack:
		return 0, fault.New(codes.FailedPrecondition, "", "the log's time cannot go back: %s", off.Problem())
	}
	step = Offset(c.wallAtStart - c.logAtStart)
	c.config.Logger.Warn("at the operator's command, the log's time follows the clock", "from", now.UTC(), "by", step.String())
	c.logAtStart, c.jumpedAt, c.lone.stepped = c.wallAtStart, time.Now(), 0
	return step, nil
}

// AcceptClock takes the operator's word that the clock of this voter, which must lead, is right. It returns the step
// that the clock had made.
func (v *Voter) AcceptClock(ctx context.Context) (Offset, error) {
	var step Offset
	_, err := v.await(ctx, func(c *core, w waiter) {
		var err error
		step, err = c.acceptClock()
		w.answer(0, err)
	})
	if err != nil {
		return 0, err
	}
	return step, nil
}

// timeWitnesses returns what the voters that are heard say of the time now, and how many are a majority of them all.
// A demoted voter's clock is as good as any.
func (c *core) timeWitnesses() (heard []witness, majority int) {
	own, all := c.readClock(), 0
	for _, member := range c.life.Membership().List {
		if member.Learner {
			continue
		}
		all++
		if id := member.ID(); id == c.id {
			remembered := c.rememberedTime()
			heard = append(heard, witness{clock: estimate{own, own}, isNew: !c.reckoning.settled, remembered: estimate{remembered, remembered}})
		} else if w, known := c.witnessOf(c.peers[id], own); known {
			heard = append(heard, w)
		}
	}
	return heard, all/2 + 1
}

// witnessOf brings a peer's report up to the last reading of this voter's clock. A report may lie in a socket for as
// long as this voter is paused, so its age is known only from its ping.
func (c *core) witnessOf(p *peer, own tuple.Time) (w witness, known bool) {
	if !c.healthy(p) {
		return w, false
	}
	oldest := c.clockReadAt - p.report.Ping.Uptime
	if oldest >= healthyTime || c.started.Add(p.report.Ping.Uptime).Before(c.jumpedAt) {
		return w, false
	}
	age := min(c.clockReadAt-c.reportedAt(p)+p.roundTrip()/2, oldest)
	since := func(told tuple.Time) estimate { return estimate{told + micros(age), told + micros(oldest)} }
	if w.clock = since(p.report.Clock); w.clock.distance(own) == 0 {
		w.clock.likely = own // If the two clocks may agree, they are taken to.
	}
	if w.isNew = p.report.SettledTime == 0; p.report.RememberedTime != 0 {
		w.remembered = since(p.report.RememberedTime)
	}
	if p.report.SettledTime != 0 && !c.life.Diverged(p.id) {
		w.reckoned, w.slack, w.contested = since(p.report.SettledTime), p.report.TimeSlack, p.report.TimeContested
	}
	return w, true
}

// tickClock has every voter keep the time, so that any can lead.
func (c *core) tickClock() { c.logTime() }

// settledTime returns the time that the voter keeps, for a report, or zero if it is not settled.
func (c *core) settledTime() tuple.Time {
	if !c.reckoning.settled {
		return 0
	}
	return c.steadyTime()
}

// steadyTime is the time that the voter keeps by its monotonic clock, as of the last reading of its wall clock.
func (c *core) steadyTime() tuple.Time { return c.logAtStart + micros(c.clockReadAt) }

// setTime corrects steadyTime.
func (c *core) setTime(now tuple.Time) {
	if from := max(c.steadyTime(), c.machine.Time); c.life.Warm() && Offset(max(now-from, 0)).TooLarge() {
		c.config.Logger.Warn("the log's time has followed the voters' clocks ahead, and can never go back", "from", from.UTC(), "to", now.UTC())
	}
	c.logAtStart = now - micros(c.clockReadAt)
}

// followLogTime notes the time of a batch that is being applied, which may have been made long ago. A voter that knows
// no better goes on from there.
func (c *core) followLogTime(made tuple.Time) {
	if !c.reckoning.settled {
		c.logAtStart = max(made-micros(c.uptime()), c.logAtStart)
	}
}

// forgetStamps drops those before the last that is applied.
func (c *core) forgetStamps() {
	for len(c.stamps) > 1 && c.stamps[1].last <= c.machine.Revision {
		c.stamps = c.stamps[1:]
	}
}

// timingNow returns what the leader knows of the time of the last committed record.
func (c *core) timingNow() Timing {
	now, off, known := c.logTime()
	t := Timing{Lag: unknownLag, Now: now, Offset: off}
	c.forgetStamps()
	if !c.leads() || len(c.stamps) == 0 || c.stamps[0].last > c.machine.Revision || c.stamps[0].at.Before(c.jumpedAt) {
		return t
	}
	if c.stamps[0].doubted && !known { // No offset would warn the node.
		return t
	}
	t.Lag = time.Since(c.stamps[0].at)
	if behind := now - c.machine.Time; behind > micros(t.Lag+jumpTime) { // The time has been corrected since.
		t.Lag = time.Duration(min(behind, micros(unknownLag))) * time.Microsecond
	}
	return t
}
