package voter

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Only a leader ticks Raft. Followers time their own campaigns, best-connected first, because Raft's random
// timeouts would pick any region, split votes across long links, and let a suspect stand.
const (
	heartbeatTicks = 2
	// quorumTicks is how long a leader goes on without hearing from a majority.
	quorumTicks = 30
	// forgetTicks of silence make a follower willing to vote, and campaignTicks make the first in line stand.
	forgetTicks   = 10
	campaignTicks = 12
	// A leader that is known to be gone counts as vacantTicks of silence, which leaves time to settle the line.
	vacantTicks = campaignTicks - 2*heartbeatTicks
	// staggerTicks separates the voters in line. It is longer than a round trip between regions.
	staggerTicks = 6
	// An election under way is given leastElectionTicks more. That doubles up to maxDoublings times while they fail.
	leastElectionTicks = 10
	maxDoublings       = 3

	// A leader yields to a voter whose cost has been lower by yieldMargin for yieldTicks.
	yieldMargin = 20 * time.Millisecond
	yieldTicks  = 60
	// A voter whose latest round trips all exceed its distance by slowedTrip is no better a leader.
	slowedTrip = 100 * time.Millisecond
	// Once a majority takes slowElectionSync to sync, an election costs seconds, and a shorter trip is not worth one.
	slowElectionSync = 500 * time.Millisecond
	// unreachableCost is added to a voter's cost for each other voter that it cannot reach.
	unreachableCost = time.Second
)

func (c *core) tickElection() {
	if c.leader == c.id {
		c.silentTicks = 0
		c.raft.Tick()
		return
	}
	if !c.excusesSilence() || c.ticks%2 == 0 {
		c.silentTicks++
	}
	if c.electionIsLost() {
		c.silentTicks = max(c.silentTicks, vacantTicks)
	}
	if c.leaderIsLate() { // The line must be settled by the time that it is needed.
		c.pingVoters()
	}
	if c.silentTicks >= forgetTicks && c.leader != raft.None {
		_ = c.raft.ForgetLeader() // It cannot fail.
	}
	if overdue := c.silentTicks - campaignTicks; overdue >= 0 && overdue%staggerTicks == 0 && overdue/staggerTicks >= c.placeInLine() && !c.awaitsSlowVote() {
		if overdue/staggerTicks == c.placeInLine() {
			c.config.Logger.Info("no leader has been heard, so this voter asks for votes")
		}
		c.campaign()
	}
}

// excusesSilence reports whether the leader's silence counts half. A large record may be holding up its loop or its
// links, or so may a load for which this voter's links are no better.
func (c *core) excusesSilence() bool {
	p := c.peers[c.leader]
	if p == nil || p.report == nil || p.doubted {
		return false
	}
	return p.report.SendingLarge || c.fitness.Overloaded()
}

func (c *core) pingVoters() {
	for _, p := range c.healthyVoters() {
		c.ping(p)
	}
}

// awaitElection sets the time until this voter stands, as a term begins that has no leader yet.
func (c *core) awaitElection(term uint64) {
	if term == c.vacantTerm {
		c.silentTicks = vacantTicks
		return
	}
	c.elections, c.electionAt = c.elections+1, c.ticks
	c.silentTicks = -c.electionTicks()
}

// candidacy is the longest log for which votes have been asked in a term.
type candidacy struct {
	term uint64
	last recovery.Position
}

// noteCandidacy is shown each message that is sent or received.
func (c *core) noteCandidacy(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgVote || m.GetTerm() < c.candidacy.term {
		return
	}
	if last := positionIn(m); m.GetTerm() > c.candidacy.term || c.candidacy.last.Before(last) {
		c.candidacy = candidacy{m.GetTerm(), last}
	}
}

func positionIn(request *raftpb.Message) recovery.Position {
	return recovery.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

// electionIsLost reports whether this term's election is not worth waiting for. That happens when a stalled leader's
// entries reach the others between their pre-votes and their votes.
func (c *core) electionIsLost() bool {
	return c.candidacy.term == c.term && c.sentInTerm != c.term && c.unelectable(c.candidacy.last)
}

// doubt shortens the wait for a leader whose stream has ended, as it does at once when its process is killed.
// If the leader lives, the next heartbeat undoes this, and one doubter cannot depose it.
func (c *core) doubt(p *peer) {
	if p.doubted = true; p.id == c.leader {
		c.silentTicks = max(c.silentTicks, vacantTicks)
	}
}

// electionTicks is the extra time that an election which has just begun is given. A vote counts only once it is synced,
// and only in its term, so a voter that stood again too soon would spoil every election. The first may fail by chance.
func (c *core) electionTicks() int {
	syncTime, _ := c.majoritysSyncTime()
	return leastElectionTicks<<min(max(c.elections-2, 0), maxDoublings) + int(min(2*syncTime, maxVoteTime)/tickInterval)
}

func (c *core) campaign() {
	if c.life.MayStand() && !c.stalled() && c.ticks >= c.yieldsUntil {
		_ = c.raft.Campaign() // It cannot fail.
	}
}

// heeds is shown each message before Raft is, and reports whether Raft should have it. A failed election costs over
// a second, so it heads off the two ways in which one fails when the old leader or the line is in doubt.
func (c *core) heeds(from *peer, m *raftpb.Message) bool {
	if c.raft == nil || !c.life.Membership().Votes(m.GetFrom()) || m.GetTerm() <= c.term {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgVote: // A majority has given up on the leader, so it does not matter that this voter has just heard it.
		_ = c.raft.ForgetLeader() // It cannot fail.
	case raftpb.MsgPreVote: // It yields only once, in case the rival can never win.
		if c.leader == raft.None && c.yieldsTo(m) {
			c.rivalUntil = c.ticks + staggerTicks
			c.yieldsUntil = cmp.Or(c.yieldsUntil, c.rivalUntil)
		}
	case raftpb.MsgPreVoteResp:
		if from.restarted && c.ticks <= c.rivalUntil { // The rival may have lacked only this voter, so it gets another turn.
			c.yieldsUntil = c.ticks + staggerTicks
		}
		from.restarted = false
		return m.GetReject() || c.ticks >= c.yieldsUntil
	}
	return true
}

// yieldsTo reports whether a rival's request for pre-votes comes before this voter's own, so that they do not split the vote.
func (c *core) yieldsTo(request *raftpb.Message) bool {
	own, rivals := c.lastPosition(), positionIn(request)
	if own != rivals {
		return own.Before(rivals)
	}
	return c.raft.BasicStatus().RaftState != raft.StatePreCandidate || request.GetFrom() < c.id
}

// Resign prepares a stop that costs no election: this voter hands over if it leads, and is not chosen again.
// It waits until another voter leads, for a second at most.
func (v *Voter) Resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var successor atomic.Pointer[peer]
	_, err := v.await(ctx, func(c *core, w waiter) {
		c.resigned = true
		if best := c.successor(); best != nil {
			successor.Store(best)
			c.transferee = best.id
		}
		w.answer(0, nil)
	})
	for waiting := err == nil && successor.Load() != nil; waiting && pause.For(ctx, tickInterval); {
		leader := v.Status().Leader
		waiting = leader == "" || leader == v.config.Name
	}
}

// placeInLine counts the live voters that would make a better leader.
func (c *core) placeInLine() (place int) {
	own := c.cost()
	for _, p := range c.soundVoters() {
		better := cmp.Or(cmp.Compare(c.costOf(p), own), cmp.Compare(p.id, c.id)) < 0
		if better && c.inTouch(p) && !c.fitness.PassesOver(p.id, c.uptime()) {
			place++
		}
	}
	return place
}

// cost is what a write from the farthest region would take if this voter led: the trip to it, and its trip
// to a majority. It is rounded so that noise does not reorder voters.
func (c *core) cost() time.Duration {
	trips := []time.Duration{0}
	for _, p := range c.healthyVoters() {
		trips = append(trips, p.distance.get())
	}
	slices.Sort(trips)
	missing := max(c.life.Membership().Voters()-len(trips), 0)
	if c.unfitToLead() {
		missing = c.life.Membership().Voters()
	}
	cost := trips[len(trips)-1] + trips[min(c.life.Membership().Quorum(), len(trips))-1] + time.Duration(missing)*unreachableCost
	return cost.Round(yieldMargin / 2)
}

func (c *core) unfitToLead() bool {
	return c.resigned || c.outrun() || c.syncTime() > slowDiskTime || c.fitness.OnProbation()
}

// leaderIsLate reports whether heartbeats have been missed, so that the voters' logs have stopped growing.
func (c *core) leaderIsLate() bool { return c.silentTicks >= pingTicks }

// outrun reports whether the leader is late, and so many of the others have longer logs that they would not elect this voter.
func (c *core) outrun() bool { return c.leaderIsLate() && c.unelectable(c.lastPosition()) }

// unelectable reports whether so many logs go beyond a position that no majority would vote for one that ends there.
// If any follower's does, so does the last leader's.
func (c *core) unelectable(last recovery.Position) bool {
	followers := 0
	count := func(id uint64, theirs recovery.Position) {
		fromWinner := theirs.Term >= c.term && theirs.Term > c.sentInTerm // This voter has yet to hear of that leader.
		if id != c.sentTo && last.Before(theirs) && !fromWinner {
			followers++
		}
	}
	count(c.id, c.lastPosition())
	for _, p := range c.healthyVoters() {
		if c.inTouch(p) {
			count(p.id, p.report.Last)
		}
	}
	return followers > 0 && c.life.Membership().Voters()-followers-1 < c.life.Membership().Quorum()
}

// inTouch reports whether a healthy voter has been heard from as lately as a leader must be.
func (c *core) inTouch(p *peer) bool {
	return !p.doubted && c.uptime()-c.reportedAt(p) < forgetTicks*tickInterval
}

// hearsMajority reports whether a majority has sent anything as lately as a leader must.
func (c *core) hearsMajority() bool {
	heard := c.otherVoters(func(p *peer) bool {
		activeAt, _ := c.life.Heard(p.id)
		return c.uptime()-activeAt < campaignTicks*tickInterval
	})
	return 1+len(heard) >= c.life.Membership().Quorum()
}

// successor returns the best voter that this one could hand over to, or nil if there is none or it does not lead.
func (c *core) successor() *peer { return c.successorAmong(c.soundVoters()) }

func (c *core) successorAmong(sound []*peer) (best *peer) {
	if !c.leads() {
		return nil
	}
	for _, p := range sound {
		better := best == nil || c.costOf(p) < c.costOf(best)
		if best != nil && p.report.ShortHanded != best.report.ShortHanded {
			better = best.report.ShortHanded
		}
		if c.keepsUp(p.id) && c.isUp(p.id) && !c.members.Replacing(p.id) && better {
			best = p
		}
	}
	return best
}

// yieldLeadership hands over to a clearly better voter, or to any if this one is about to be replaced.
func (c *core) yieldLeadership() {
	best := c.successor()
	leaving := c.members.Replacing(c.id)
	margin := yieldMargin
	if syncTime, _ := c.majoritysSyncTime(); syncTime > slowElectionSync {
		margin = unreachableCost / 2
	}
	deserves := func(p *peer) bool { return leaving || c.outshoneBy(p, margin) }
	if best == nil || !deserves(best) {
		c.outshoneTicks = 0
	} else if c.outshoneTicks++; c.outshoneTicks >= yieldTicks || (leaving && !c.handedOver && c.transferee == raft.None) {
		c.config.Logger.Info("handing over the lead", "to", best.Name, "its write", best.report.Cost, "this voter's", c.cost())
		c.outshoneTicks, c.transferee = 0, best.id
	}
}

// outshoneBy goes by costs, which hold the distances of the last minutes. So a sound leader also looks at the present trip.
func (c *core) outshoneBy(p *peer, margin time.Duration) bool {
	// A load that makes commits late also delays reports to whoever leads. Only the followers' trials can show that another would do better.
	if (c.fitness.Late() && !c.unfitToLead()) || p.report.ShortHanded {
		return false
	}
	if sound := c.cost() < unreachableCost; sound && p.roundTrip() > p.distance.get()+slowedTrip {
		return false
	}
	return c.costOf(p)+margin <= c.cost()
}

// handOver passes the lead to the transferee once every batch is committed and the followers have been told. News
// of a commit that reached them in the next term would be ignored, and its tokens unusable until the election ended.
func (c *core) handOver() {
	if c.transferee != raft.None && c.inFlightBytes == 0 {
		c.raft.TransferLeader(c.transferee)
		c.transferee, c.handedOver = raft.None, true
	}
}

// transferring reports whether Raft is passing on the lead, and so takes no entries.
func (c *core) transferring() bool { return c.raft.BasicStatus().LeadTransferee != raft.None }

// momentTicks is how far a follower that keeps up may trail.
const momentTicks = int(time.Second / 2 / tickInterval)

// keepsUp reports whether a follower has all but the entries of the last moment. In haste those can be very many.
func (c *core) keepsUp(id uint64) bool {
	const slackEntries = uint64(time.Second / 2 / shortestCadence)
	progress := c.progressOf(id)
	momentAgo := c.appliedAtTick[(c.ticks+1)%momentTicks]
	return progress.State == tracker.StateReplicate && (progress.Match+slackEntries >= c.appliedIndex || progress.Match > momentAgo)
}

func (c *core) progressOf(id uint64) (found tracker.Progress) {
	c.raft.WithProgress(func(follower uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower == id {
			found = progress
		}
	})
	return found
}
