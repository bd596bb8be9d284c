package voter

import (
	"slices"
	"time"
)

// Heartbeats need no disk, so Raft alone would let a voter whose disk hangs lead for ever, and commit nothing.

const (
	// A disk is slow if a sync takes over slowDiskTime, and a second more for each slowDiskBytes written.
	slowDiskTime  = 1500 * time.Millisecond
	slowDiskBytes = 32 << 20
	// maxVoteTime bounds what slow disks add to the time that an election is given.
	maxVoteTime = 10 * time.Second
	// That doubles up to maxVoteDoublings times while elections fail, and no majority is quicker.
	maxVoteDoublings = 4
)

// busyTime is how long the disk has been at its present group, beyond what the group's size excuses. It is counted
// in ticks, so that a pause of the whole process is not blamed on the disk.
func (c *core) busyTime() time.Duration {
	if !c.diskBusy {
		return 0
	}
	return max(time.Duration(c.ticks-c.busySince)*tickInterval-time.Duration(c.busyBytes)*time.Second/slowDiskBytes, 0)
}

// syncTime is how long a sync is likely to take here.
func (c *core) syncTime() time.Duration { return max(c.busyTime(), c.lastSyncTime) }

// stalled reports whether the disk has owed an answer for too long.
func (c *core) stalled() bool { return c.busyTime() > slowDiskTime }

// majoritysSyncTime returns how long the quickest majority takes to sync, or false if too few voters are known.
func (c *core) majoritysSyncTime() (time.Duration, bool) {
	times := []time.Duration{c.syncTime()}
	for _, p := range c.soundVoters() {
		if !p.doubted {
			times = append(times, p.report.SyncTime)
		}
	}
	if len(times) < c.life.Membership().Quorum() {
		return 0, false
	}
	slices.Sort(times)
	return times[c.life.Membership().Quorum()-1], true
}

// awaitsSlowVote reports whether an election needs more than maxVoteTime. A disk that hangs reports ever longer syncs,
// so this is judged anew each time, and ends as soon as a quicker majority is heard.
func (c *core) awaitsSlowVote() bool {
	if c.election.terms <= 2 {
		return false
	}
	syncTime, _ := c.majoritysSyncTime()
	needed := min(2*syncTime, maxVoteTime<<min(c.election.terms-2, maxVoteDoublings))
	return needed > maxVoteTime && time.Duration(c.ticks-c.election.beganAt)*tickInterval < needed
}

// outpaced reports whether this voter's disk has stalled, and a majority would do much better without it.
func (c *core) outpaced() bool { return c.stalled() && c.dispensable() }

// abstains reports whether this voter withholds its pre-votes, since its vote may never reach its disk. Otherwise a
// candidate that needs that vote could begin term after term, and the one that can win without it would never get its turn.
func (c *core) abstains() bool { return c.busyTime() > slowElectionSync && c.dispensable() }

// dispensable reports whether a majority syncs in under half the time for which this voter's disk has been busy.
func (c *core) dispensable() bool {
	others, known := c.majoritysSyncTime()
	return known && 2*others < c.busyTime()
}

// hasMajority reports whether this voter and the others that pass a test are one.
func (c *core) hasMajority(test func(*peer) bool) bool {
	return 1+len(c.otherVoters(test)) >= c.life.Membership().Quorum()
}

// shortHanded reports whether this voter reaches no majority whose disks answer, so that it could commit nothing.
func (c *core) shortHanded() bool { return !c.hasMajority(func(p *peer) bool { return c.isUp(p.id) }) }

// syncsQuickly reports whether no disk that is nearly slow would hold this voter up if it led.
func (c *core) syncsQuickly() bool {
	majority, known := c.majoritysSyncTime()
	return known && 2*max(majority, c.syncTime()) < slowDiskTime
}

// leaveSlowMajority hands over the lead if every majority that this voter reaches has a slow disk, and another voter's has none.
func (c *core) leaveSlowMajority() {
	if majority, _ := c.majoritysSyncTime(); majority <= slowDiskTime {
		c.slowMajorityTicks = 0
		return
	}
	if c.slowMajorityTicks++; c.slowMajorityTicks < 2*forgetTicks { // Another may be the first to hear that a common stall has ended.
		return
	}
	quick := c.otherVoters(func(p *peer) bool { return c.sound(p) && c.inTouch(p) && p.report.SyncsQuickly })
	if best := c.successorAmong(quick); best != nil && !c.transferring() {
		c.config.Logger.Warn("handing over the lead, as this voter's majority needs a slow disk", "to", best.Name)
		c.raft.TransferLeader(best.id)
	}
}

// giveWay hands over the lead if this voter is outpaced, or if only a hung voter's answers keep it in office.
// Unlike handOver, it cannot wait for its batches to be applied here.
func (c *core) giveWay() {
	outpaced, needsHung := c.outpaced(), c.shortHanded() && c.hasMajority(c.healthy)
	if !outpaced && !needsHung {
		c.leaveSlowMajority()
		return
	}
	switch best := c.successor(); {
	case best == nil || c.transferring():
	case outpaced:
		c.config.Logger.Warn("handing over the lead, as this voter's disk does not answer", "to", best.Name)
		c.raft.TransferLeader(best.id)
	case !best.report.ShortHanded:
		c.config.Logger.Warn("handing over the lead, as this voter's majority needs a disk that does not answer", "to", best.Name)
		c.raft.TransferLeader(best.id)
	}
}
