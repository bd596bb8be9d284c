package voter

import (
	"cmp"
	"context"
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

// election decides when this voter stands, and whom it heeds.
type election struct {
	core *core
	// silentTicks counts the ticks since there was reason to believe in a leader.
	silentTicks int
	// terms counts the terms that have begun since there was a leader.
	terms int
	// beganAt is the tick at which the last of those began.
	beganAt   int
	candidacy candidacy
	// yieldsUntil is the tick until which this voter leaves the field to a rival, or zero if it has not since the leader changed.
	yieldsUntil int
	// rivalUntil is the tick by which the last rival to which it would yield asks again.
	rivalUntil int
	resigned   bool
}

func (e *election) tick() {
	if e.core.leader == e.core.id {
		e.silentTicks = 0
		e.core.raft.Tick()
		return
	}
	if !e.core.excusesSilence() || e.core.ticks%2 == 0 {
		e.silentTicks++
	}
	if e.isLost() {
		e.silentTicks = max(e.silentTicks, vacantTicks)
	}
	if e.leaderIsLate() { // The line must be settled by the time that it is needed.
		e.core.pingVoters()
	}
	if e.silentTicks >= forgetTicks && e.core.leader != raft.None {
		_ = e.core.raft.ForgetLeader() // It cannot fail.
	}
	if overdue := e.silentTicks - campaignTicks; overdue >= 0 && overdue%staggerTicks == 0 && overdue/staggerTicks >= e.placeInLine() && !e.core.awaitsSlowVote() {
		if overdue/staggerTicks == e.placeInLine() {
			e.core.config.Logger.Info("no leader has been heard, so this voter asks for votes")
		}
		e.campaign()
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

// await sets the time until this voter stands, as a term begins that has no leader yet.
func (e *election) await(term uint64) {
	if term == e.core.vacantTerm {
		e.silentTicks = vacantTicks
		return
	}
	e.terms, e.beganAt = e.terms+1, e.core.ticks
	e.silentTicks = -e.allowedTicks()
}

// candidacy is the longest log for which votes have been asked in a term.
type candidacy struct {
	term uint64
	last recovery.Position
}

// noteCandidacy is shown each message that is sent or received.
func (e *election) noteCandidacy(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgVote || m.GetTerm() < e.candidacy.term {
		return
	}
	if last := positionIn(m); m.GetTerm() > e.candidacy.term || e.candidacy.last.Before(last) {
		e.candidacy = candidacy{m.GetTerm(), last}
	}
}

func positionIn(request *raftpb.Message) recovery.Position {
	return recovery.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

// isLost reports whether this term's election is not worth waiting for. That happens when a stalled leader's
// entries reach the others between their pre-votes and their votes.
func (e *election) isLost() bool {
	return e.candidacy.term == e.core.term && e.core.requests.sentInTerm != e.core.term && e.core.unelectable(e.candidacy.last)
}

// doubt shortens the wait for a leader whose stream has ended, as it does at once when its process is killed.
// If the leader lives, the next heartbeat undoes this, and one doubter cannot depose it.
func (e *election) doubt(p *peer) {
	if p.doubted = true; p.id == e.core.leader {
		e.silentTicks = max(e.silentTicks, vacantTicks)
	}
}

// allowedTicks is the extra time that an election which has just begun is given. A vote counts only once it is synced,
// and only in its term, so a voter that stood again too soon would spoil every election. The first may fail by chance.
func (e *election) allowedTicks() int {
	syncTime, _ := e.core.majoritysSyncTime()
	return leastElectionTicks<<min(max(e.terms-2, 0), maxDoublings) + int(min(2*syncTime, maxVoteTime)/tickInterval)
}

func (e *election) campaign() {
	if e.core.life.MayStand() && !e.core.stalled() && e.core.ticks >= e.yieldsUntil {
		_ = e.core.raft.Campaign() // It cannot fail.
	}
}

// heeds is shown each message before Raft is, and reports whether Raft should have it. A failed election costs over
// a second, so it heads off the two ways in which one fails when the old leader or the line is in doubt.
func (e *election) heeds(from *peer, m *raftpb.Message) bool {
	if e.core.raft == nil || !e.core.life.Membership().Votes(m.GetFrom()) || m.GetTerm() <= e.core.term {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgAppResp: // A voter that starts cold ends the leader's term, and has no candidate for the next.
		if e.core.leads() && m.GetTerm() == e.core.term+1 && from.report != nil && from.report.Cold {
			e.core.vacantTerm = m.GetTerm()
		}
	case raftpb.MsgVote: // A majority has given up on the leader, so it does not matter that this voter has just heard it.
		_ = e.core.raft.ForgetLeader() // It cannot fail.
	case raftpb.MsgPreVote: // It yields only once, in case the rival can never win.
		if e.core.leader == raft.None && e.yieldsTo(m) {
			e.rivalUntil = e.core.ticks + staggerTicks
			e.yieldsUntil = cmp.Or(e.yieldsUntil, e.rivalUntil)
		}
	case raftpb.MsgPreVoteResp:
		if from.restarted && e.core.ticks <= e.rivalUntil { // The rival may have lacked only this voter, so it gets another turn.
			e.yieldsUntil = e.core.ticks + staggerTicks
		}
		from.restarted = false
		return m.GetReject() || e.core.ticks >= e.yieldsUntil
	}
	return true
}

// yieldsTo reports whether a rival's request for pre-votes comes before this voter's own, so that they do not split the vote.
func (e *election) yieldsTo(request *raftpb.Message) bool {
	own, rivals := e.core.lastPosition(), positionIn(request)
	if own != rivals {
		return own.Before(rivals)
	}
	return e.core.raft.BasicStatus().RaftState != raft.StatePreCandidate || request.GetFrom() < e.core.id
}

// Resign prepares a stop that costs no election: this voter hands over if it leads, and is not chosen again.
// It waits until another voter leads, for a second at most.
func (v *Voter) Resign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var successor atomic.Pointer[peer]
	_, err := v.await(ctx, func(c *core, w waiter) {
		c.election.resigned = true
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
func (e *election) placeInLine() (place int) {
	own := e.core.cost()
	for _, p := range e.core.soundVoters() {
		better := cmp.Or(cmp.Compare(e.core.costOf(p), own), cmp.Compare(p.id, e.core.id)) < 0
		if better && e.core.inTouch(p) && !e.core.fitness.PassesOver(p.id, e.core.uptime()) {
			place++
		}
	}
	return place
}

// leaderIsLate reports whether heartbeats have been missed, so that the voters' logs have stopped growing.
func (e *election) leaderIsLate() bool { return e.silentTicks >= pingTicks }

// outrun reports whether the leader is late, and so many of the others have longer logs that they would not elect this voter.
func (c *core) outrun() bool { return c.election.leaderIsLate() && c.unelectable(c.lastPosition()) }

// unelectable reports whether so many logs go beyond a position that no majority would vote for one that ends there.
// If any follower's does, so does the last leader's.
func (c *core) unelectable(last recovery.Position) bool {
	followers := 0
	count := func(id uint64, theirs recovery.Position) {
		fromWinner := theirs.Term >= c.term && theirs.Term > c.requests.sentInTerm // This voter has yet to hear of that leader.
		if id != c.requests.sentTo && last.Before(theirs) && !fromWinner {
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
