package voter

import (
	"bytes"
	"crypto/rand"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/fitness"
	"quillhouse.example/pemba/internal/log/voter/recovery"
)

// This file tells package fitness what the voter sees, and does what that decides.

// dismissalContext marks the message that ends a slow leader's term.
var dismissalContext = []byte("dismissal")

// judging is the voter's part in replacing a slow leader.
type judging struct {
	fitness fitness.Judge
	calm    calm
	// vacantTerm is the last that a dismissal or a cold start began. It has no candidate, so nobody waits for its election.
	vacantTerm uint64
}

func (c *core) tickFitness() {
	if !c.life.MayStand() {
		return
	}
	act := c.fitness.Step(c.fitnessView())
	c.tickCalm()
	if act.Trial != nil {
		c.sendTrial(act.Trial)
	}
	if act.Dismiss {
		c.dismissLeader()
	} else if c.fitness.Objection() != 0 && c.fitness.Late() { // The others' objections come in their reports.
		c.pingVoters()
	}
}

func (c *core) fitnessView() fitness.View {
	v := fitness.View{Now: c.uptime(), Term: c.term, Self: c.id, Leader: c.leader, Voters: c.life.Membership().Voters(), SyncTime: c.syncTime()}
	for _, s := range c.life.Membership().List {
		p := c.peers[s.ID()]
		if p == nil || !s.Voting() || p.doubted || p.report == nil || p.report.Standing != recovery.Sound {
			continue
		}
		// A ping that is still unanswered was sent within pingTicks of the last that was answered.
		trip := max(c.reportedAt(p), v.Now-pingTicks*tickInterval) - p.report.Ping.Uptime
		v.Peers = append(v.Peers, fitness.Peer{
			ID: p.id, Delay: trip + p.report.SyncTime, Pace: p.report.Pace, ReceivedBytes: p.receivedBytes.Load(), Objects: c.inTouch(p) && p.report.Objection == c.term,
		})
		if p.id == c.fitness.Leader() {
			v.SendingLarge = p.report.SendingLarge
		}
	}
	return v
}

// sendTrial pings on the links that would carry entries. Every release echoes a ping's Incarnation, and ignores padding,
// so a trial is told from other pings by how far that field is from the voter's own.
func (c *core) sendTrial(t *fitness.Trial) {
	padding := make([]byte, t.PaddingBytes)
	rand.Read(padding)
	for _, id := range t.Peers {
		p := c.peers[id]
		e := c.envelopeFor(p, p.bulk, len(padding))
		e.Ping, e.Padding = &ping{Incarnation: c.life.Claim().Run + t.Number, Applied: historyOf(&c.machine.Checkpoint).Last}, padding
	}
}

func (c *core) hearTrial(answered ping) {
	c.fitness.Answered(answered.Incarnation-c.life.Claim().Run, c.uptime())
}

// dismissLeader moves every voter to the next term, with the message by which Raft tells a stale leader of a later one.
// They then take no more of the leader's entries. A plain campaign would fail: voters that hear a leader back nobody,
// and their logs outgrow the candidate's while its request travels.
func (c *core) dismissLeader() {
	c.config.Logger.Warn("ending the leader's term, as its commits are late and a majority would do better", "leader", c.life.NameOf(c.leader))
	dismissal := func(from, to uint64) *raftpb.Message {
		return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from, To: &to, Term: new(c.term + 1), Context: dismissalContext}
	}
	for _, s := range c.life.Membership().List {
		c.sendRaft(dismissal(c.id, s.ID()))
	}
	own := dismissal(c.leader, c.id)
	c.noteDismissal(own)
	c.step(own)
}

// noteDismissal is shown each message before Raft is.
func (c *core) noteDismissal(m *raftpb.Message) {
	if m.GetTerm() != c.term+1 || !bytes.Equal(m.GetContext(), dismissalContext) {
		return
	}
	if p := c.peers[c.fitness.Leader()]; p != nil {
		c.vacantTerm = m.GetTerm()
		c.fitness.Dismissed(p.id, c.uptime())
	}
}

// noteLostLead is called as the leader changes. It begins a probation unless this voter has handed over by choice.
func (c *core) noteLostLead() {
	if c.leader == c.id && !c.handedOver {
		c.fitness.LostLead(c.uptime())
	}
}

// costOf is a peer's cost as a successor. One that is slow may not know it, or its word of that may be late.
func (c *core) costOf(p *peer) time.Duration {
	if c.fitness.PassesOver(p.id, c.uptime()) || c.fitness.Sluggish(p.id) {
		return p.report.Cost + time.Duration(c.life.Membership().Voters())*unreachableCost
	}
	return p.report.Cost
}
