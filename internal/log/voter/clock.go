package voter

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// unknownLag is the lag of a log that this voter has not given a time which it can vouch for.
	unknownLag = time.Hour
	// hearingTime is how long the farther voters' clocks are awaited after a pause, since they may end the doubt.
	hearingTime = time.Second
)

// stamp says that the leader read the time of the records through a revision no earlier than at.
type stamp struct {
	last tuple.Revision
	at   time.Time
	// doubted is set if that time's Offset was too large.
	doubted bool
}

func micros(d time.Duration) tuple.Time { return tuple.Time(d.Microseconds()) }

// logTime returns the time for a new record, unless the last one's is later, and how far the log's time is then off.
// Without a majority of clocks it returns false, and nothing may be appended.
func (c *core) logTime() (now tuple.Time, off Offset, known bool) {
	c.clock.noteHardwareClock()
	witnesses, majority := c.timeWitnesses()
	c.clock.clockError = 0
	switch log := (appliedLog{c.machine.Time, c.life.Warm()}); {
	case len(witnesses) < majority, majority == 1 && c.leader != c.id:
		return 0, 0, false
	case majority == 1:
		now, off = c.clock.loneTime(log)
	default:
		now, off = c.clock.sharedTime(log, witnesses, majority)
	}
	if off == Stopped && majority > 1 && time.Since(c.clock.jumpedAt) < hearingTime {
		return 0, 0, false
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
	case off > 0 && off != SetBack && !off.isFarBehind():
		return 0, fault.New(codes.FailedPrecondition, "", "the log's time cannot go back: %s", off.Problem())
	}
	step = Offset(c.clock.wallAtStart - c.clock.logAtStart)
	c.config.Logger.Warn("at the operator's command, the log's time follows the clock", "from", now.UTC(), "by", step.String())
	c.clock.followClock()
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
	own, all := c.clock.readClock(), 0
	for _, member := range c.life.Membership().List {
		if member.Learner {
			continue
		}
		all++
		if id := member.ID(); id == c.id {
			remembered := c.clock.rememberedTime()
			heard = append(heard, witness{
				clock: estimate{own, own}, isNew: !c.clock.reckoning.settled, remembered: estimate{remembered, remembered}, stopped: c.clock.isStopped(),
			})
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
	oldest := c.clock.clockReadAt - p.report.Ping.Uptime
	if oldest >= healthyTime || c.started.Add(p.report.Ping.Uptime).Before(c.clock.jumpedAt) {
		return w, false
	}
	age := min(c.clock.clockReadAt-c.reportedAt(p)+p.roundTrip()/2, oldest)
	since := func(told tuple.Time) estimate { return estimate{told + micros(age), told + micros(oldest)} }
	if w.clock = since(p.report.Clock); w.clock.distance(own) == 0 {
		w.clock.likely = own // If the two clocks may agree, they are taken to.
	}
	w.stopped = p.report.ClockStopped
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

// forgetStamps drops those before the last that is applied.
func (c *core) forgetStamps() {
	for len(c.stamps) > 1 && c.stamps[1].last <= c.machine.Revision {
		c.stamps = c.stamps[1:]
	}
}

// timingNow returns what the leader knows of the time of the last committed record.
func (c *core) timingNow() Timing {
	if c.members.Restored().Voters() == 1 { // The probe may have waited through a pause, which no other voter would show.
		c.hardware.Refresh()
	}
	now, off, known := c.logTime()
	t := Timing{Lag: unknownLag, Now: now, Offset: off}
	c.forgetStamps()
	if !c.leads() || len(c.stamps) == 0 || c.stamps[0].last > c.machine.Revision || c.stamps[0].at.Before(c.clock.jumpedAt) {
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
