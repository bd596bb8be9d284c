package voter

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// jumpTime is the least gain of the wall clock on the monotonic one that counts as a jump.
	jumpTime = 100 * time.Millisecond
	// batchDrift is more than a sound monotonic clock gains between two batches.
	batchDrift = time.Millisecond
	// unknownLag is the lag of a log that this voter has not given a time which it can vouch for.
	unknownLag = time.Hour
	// maxStep is the longest step ahead of a lone voter's clock that the log's time follows, since it can never return.
	// Only the operator can say that a longer one is right. See acceptClock.
	maxStep = maxOffset
)

// timing relates the wall clock and the log's time to the voter's monotonic clock.
type timing struct {
	// wallAtStart is the wall clock less the uptime, as last read.
	wallAtStart tuple.Time
	// jumpedAt is when the wall clock last jumped ahead. The machine may have been suspended, which stops the
	// monotonic clock, so the age of all that came before is unknown.
	jumpedAt time.Time
	// logAtStart is the log's time less the uptime, as of the last batch.
	logAtStart tuple.Time
	// timeIsSettled is set once the clocks have agreed on the time in this run, or in that of a voter that has told it.
	// Until then, nobody knows for how long the log stood still.
	timeIsSettled bool
	// suspendedTime returns how long the machine has been suspended in all, and suspended is its last reading.
	suspendedTime func() time.Duration
	suspended     time.Duration
}

func newTiming() timing { return timing{suspendedTime: suspendedTime, suspended: suspendedTime()} }

// stamp says that the leader read the time of the records through a revision no earlier than at.
type stamp struct {
	last tuple.Revision
	at   time.Time
}

func micros(d time.Duration) tuple.Time { return tuple.Time(d.Microseconds()) }

// readClock returns the wall clock, and notes whether it has jumped.
func (c *core) readClock() tuple.Time {
	now := tuple.Time(c.config.Clock().UnixMicro())
	atStart := now - micros(c.uptime())
	if atStart-c.wallAtStart > micros(jumpTime) {
		suspended := c.suspendedTime()
		c.logAtStart += micros(suspended - c.suspended)
		c.jumpedAt, c.suspended = time.Now(), suspended
	}
	c.wallAtStart = atStart
	return now
}

// logTime returns the time for a new record, unless the last one's is later, and how far the log's time is then off.
// Without a majority of clocks it returns false, and nothing may be appended.
func (c *core) logTime() (now tuple.Time, off Offset, known bool) {
	lower, upper, known := c.middleClocks()
	if !known {
		return 0, 0, false
	}
	median := min(max(c.steadyTime(), lower), upper) // Between the two, the log's time runs on as it was.
	if c.timeIsDisputed(lower, upper) {
		return median, Offset(lower - upper), true
	}
	now = median
	// Until it is warm, a voter cannot tell a step from the time for which it was down.
	if steady := c.steadyTime(); c.life.Warm() && c.life.Membership().Voters() == 1 && median-max(steady, c.machine.Time) > micros(maxStep) {
		now = steady
	}
	return now, Offset(max(now, c.machine.Time) - median), true
}

// acceptClock has the log's time follow the step that a lone voter's clock has made, and returns the step, or zero if
// there is none.
func (c *core) acceptClock() (step Offset, _ error) {
	now, off, known := c.logTime()
	switch lower, upper, _ := c.middleClocks(); {
	case c.leader != c.id || !known:
		return 0, fault.Unavailable("voter %s does not give the log its time now: run this again", c.self.Name)
	case !off.TooLarge():
		return 0, nil
	case c.timeIsDisputed(lower, upper):
		return 0, fault.New(codes.FailedPrecondition, "", "the voters' clocks are %s apart: correct the one that is wrong, or start another voter", off)
	case off > 0:
		return 0, fault.New(codes.FailedPrecondition, "", "the log's time cannot go back: %s", off.Problem())
	}
	c.config.Logger.Warn("at the operator's command, the log's time follows the clock ahead", "from", now.UTC(), "by", off.String())
	c.logAtStart, c.jumpedAt = c.wallAtStart, time.Now()
	return -off, nil
}

// AcceptClock takes the operator's word that the clock of this voter, which must lead, is right. It returns how far
// the log's time moves ahead for that.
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

// middleClocks returns the two middle ones of the voters' clocks, which one wrong clock among three or more cannot move.
// Of an odd number, they are the same.
func (c *core) middleClocks() (lower, upper tuple.Time, known bool) {
	own := c.readClock()
	clocks := []tuple.Time{own}
	for _, p := range c.healthyVoters() {
		if clock, known := c.clockOf(p, own); known {
			clocks = append(clocks, clock)
		}
	}
	if len(clocks) < c.life.Membership().Quorum() {
		return 0, 0, false
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2], true
}

// timeIsDisputed reports whether the middle clocks disagree, and nothing shows which is right.
func (c *core) timeIsDisputed(lower, upper tuple.Time) bool {
	return !c.timeIsSettled && Offset(upper-lower).TooLarge() && c.machine.Format() >= format.Level4
}

func (c *core) tickClock() {
	c.readClock()
	if !c.timeIsSettled && c.life.Warm() {
		lower, upper, known := c.middleClocks()
		c.timeIsSettled = known && !Offset(c.steadyTime()-lower).TooLarge() && !Offset(c.steadyTime()-upper).TooLarge()
	}
}

// settledTime returns the log's time for a report, or zero if it is not settled.
func (c *core) settledTime() tuple.Time {
	if !c.timeIsSettled || c.machine.Format() < format.Level4 {
		return 0
	}
	return c.steadyTime()
}

// hearTime takes the log's time from a peer's report, if that cannot have lain in a socket for long.
func (c *core) hearTime(p *peer) {
	prompt := c.reportedAt(p)-p.report.Ping.Uptime < healthyTime
	if !c.timeIsSettled && p.report.SettledTime != 0 && prompt && !c.life.Diverged(p.id) {
		c.followLogTime(p.report.SettledTime)
		c.timeIsSettled = true
	}
}

// clockOf returns what a peer's clock shows now. A report may lie in a socket for as long as this voter is paused, so
// its age is known only from its ping. If the peer's clock may agree with this voter's, it is taken to.
func (c *core) clockOf(p *peer, own tuple.Time) (tuple.Time, bool) {
	askedAt := c.started.Add(p.report.Ping.Uptime)
	if time.Since(askedAt) >= healthyTime || askedAt.Before(c.jumpedAt) {
		return 0, false
	}
	likely := p.report.Clock + micros(c.uptime()-c.reportedAt(p)+p.roundTrip()/2)
	if latest := p.report.Clock + micros(time.Since(askedAt)); likely < own && own <= latest {
		return own, true
	}
	return likely, true
}

// giveLogTime notes the time of a batch that is being made.
func (c *core) giveLogTime(now tuple.Time) {
	if standsStill := now < c.machine.Time; standsStill && c.life.Warm() && c.life.Membership().Voters() == 1 {
		now = max(now, c.steadyTime()) // The clock has been set back, and to undo that is no step ahead.
	}
	if steady := c.steadyTime(); c.life.Warm() && now-steady > micros(maxOffset) {
		c.config.Logger.Warn("the log's time has followed the voters' clocks ahead, and can never go back", "from", steady.UTC(), "to", now.UTC())
	}
	c.logAtStart = now - micros(c.uptime())
}

// steadyTime is what the log's time would be if no wall clock had moved it since the last batch.
func (c *core) steadyTime() tuple.Time { return c.logAtStart + micros(c.uptime()) }

// followLogTime notes the time of a batch that is being applied. It may have been made long ago, so it sets
// the reckoning back by no more than the monotonic clock may have gained since the last.
func (c *core) followLogTime(made tuple.Time) {
	c.logAtStart = max(made-micros(c.uptime()), c.logAtStart-micros(batchDrift))
}

// forgetStamps drops those before the last that is applied.
func (c *core) forgetStamps() {
	for len(c.stamps) > 1 && c.stamps[1].last <= c.machine.Revision {
		c.stamps = c.stamps[1:]
	}
}

// lag returns how far the time of the last committed record is behind, at most. Only the leader knows.
func (c *core) lag() time.Duration {
	c.readClock()
	c.forgetStamps()
	if !c.leads() || len(c.stamps) == 0 || c.stamps[0].last > c.machine.Revision || c.stamps[0].at.Before(c.jumpedAt) {
		return unknownLag
	}
	return time.Since(c.stamps[0].at)
}
