package voter

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// jumpTime is the least gain of the wall clock on the monotonic one that counts as a jump.
	jumpTime = 100 * time.Millisecond
	// batchDrift is more than a sound monotonic clock gains between two batches.
	batchDrift = time.Millisecond
	// unknownLag is the lag of a log that this voter has not given a time which it can vouch for.
	unknownLag = time.Hour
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
}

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
		c.jumpedAt = time.Now()
	}
	c.wallAtStart = atStart
	return now
}

// logTime returns the median of the voters' clocks, which one wrong clock among three or more cannot move.
// Between the two middle ones of an even number, the log's time runs on as it was.
// Without a majority of clocks it returns false, and nothing may be appended.
func (c *core) logTime() (tuple.Time, bool) {
	own := c.readClock()
	clocks := []tuple.Time{own}
	for _, p := range c.healthyVoters() {
		if clock, known := c.clockOf(p, own); known {
			clocks = append(clocks, clock)
		}
	}
	if len(clocks) < c.roster.quorum() {
		return 0, false
	}
	slices.Sort(clocks)
	lower, upper := clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
	return min(max(c.logAtStart+micros(c.uptime()), lower), upper), true
}

// clockOf returns what a peer's clock shows now. A report may lie in a socket for as long as this voter is paused, so
// its age is known only from its ping. If the peer's clock may agree with this voter's, it is taken to.
func (c *core) clockOf(p *peer, own tuple.Time) (tuple.Time, bool) {
	askedAt := c.started.Add(p.report.Ping.Uptime)
	if time.Since(askedAt) >= healthyTime || askedAt.Before(c.jumpedAt) {
		return 0, false
	}
	likely := p.report.Clock + micros(c.uptime()-p.heardAt+p.roundTrip()/2)
	if latest := p.report.Clock + micros(time.Since(askedAt)); likely < own && own <= latest {
		return own, true
	}
	return likely, true
}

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
