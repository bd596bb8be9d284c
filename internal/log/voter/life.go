package voter

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/fault"
)

// complainTicks is how often a voter that cannot recover says so.
const complainTicks = 100

// What operators are told while voters wait. See package life.
const (
	StartingTime   = life.StartingTime
	OverrideAdvice = life.OverrideAdvice
	MoveAdvice     = life.MoveAdvice
	CopyAdvice     = life.CopyAdvice
)

// ask gives package life an event, and does what that decides. It returns the refusal, if there is one.
func (c *core) ask(e life.Event) (refusal error) {
	view := life.View{
		Now: c.uptime(), Listened: time.Duration(c.ticksAwake) * tickInterval, Called: c.ticks < c.calledUntil,
		AnswerIsDue: c.answerIsDue(), OthersListen: c.othersListen(),
		Term: max(c.term, c.log.HardState().GetTerm()), Leader: c.leader, Last: c.lastPosition(),
		History: historyOf(&c.machine.Checkpoint), AppliedIndex: c.appliedIndex, Members: c.members, Unapplied: c.unapplied,
	}
	for _, action := range c.life.Step(view, e) {
		switch a := action.(type) {
		case life.SaveNote:
			c.takeNote()
		case life.Connect:
			c.connect(a.Member)
		case life.Disconnect:
			c.peers[a.Voter].disconnect()
			c.peers[a.Voter].epoch++
			delete(c.peers, a.Voter)
		case life.Reclaim:
			for _, p := range c.peers {
				p.report = nil
				c.openLinks(p)
			}
		case life.Discount:
			c.discount(a.Voter)
		case life.DoubtReads:
			c.reads.doubt(a.Run)
		case life.StartRaft:
			c.rejoin(a.Term, a.Founding)
		case life.StopRaft:
			c.raft = nil
			c.changeLeader(c.term, raft.None)
		case life.Serve:
			c.serve()
		case life.CommitMembership:
			c.commitMembership(c.life.Membership())
		case life.Propose:
			c.proposeMembers(a.List)
		case life.Refuse:
			refusal = a.Err
		case life.Stop:
			c.stop(a.Err)
		case life.Say:
			c.config.Logger.Log(c.running, a.Level, a.Message, a.Args...)
		}
	}
	return refusal
}

// tell is ask for an event that cannot be refused.
func (c *core) tell(e life.Event) { _ = c.ask(e) }

// HearOfMembers takes a node's word that its cluster's log has had several voters since the entry at an index.
func (v *Voter) HearOfMembers(ctx context.Context, cluster [8]byte, index uint64) {
	if s := v.Status(); cluster == s.Cluster && index > s.MembershipIndex {
		v.post(ctx, func(c *core) { c.tell(life.LaterMembers{Index: index}) })
	}
}

func (c *core) tickLife() {
	if c.ungreeted.Load() > 0 || (c.config.Endpoint != nil && c.config.Endpoint.Arriving()) {
		c.calledUntil = c.ticks + 2
	}
	tick := life.Tick{DiskBusy: c.diskBusy || c.owedMemory != nil || slices.ContainsFunc(c.unwritten, diskWrite.isRafts)}
	tick.Idle = c.raft != nil && !c.diskBusy && len(c.unwritten) == 0 && !c.raft.HasReady()
	tick.MayDemote = c.sequencer != nil && c.leads() && !c.changingMembers() && !c.justWoke()
	tick.Stalled = c.uptime()-c.batchAppliedAt > 2*idleInterval
	for _, s := range c.members.List {
		switch id := s.ID(); {
		case !tick.MayDemote:
		case s.Demoted:
			tick.DemotedKeepsUp = c.keepsUp(id) && c.isUp(id)
		case id != c.id && c.impairment(id) == Hung && c.peers[id].report.SyncTime >= life.DemotionTime:
			tick.LongHung = append(tick.LongHung, id)
		case c.heardByOthers(c.peers[id]):
			tick.HeardByOthers = append(tick.HeardByOthers, id)
		}
	}
	c.tell(tick)
	c.tickMembers()
	c.renewBirth()
	if !c.life.Sound() && c.ticks%complainTicks == complainTicks-1 {
		c.config.Logger.Warn(c.life.Complaint())
	}
}

func (c *core) serve() {
	c.config.Logger.Info("the voter has recovered", "term", c.term, "revision", c.machine.Revision)
	if c.life.Membership().Voters() == 1 {
		c.election.campaign()
	}
	c.publishStatus()
}

func (c *core) commitMembership(r membership) {
	status := c.raft.BasicStatus()
	if term, err := c.log.Term(r.Index); err == nil && term == r.Term && status.GetCommit() < r.Index {
		c.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(c.id), Term: new(status.GetTerm()), Commit: new(r.Index)})
	}
}

// lastPosition covers every entry that this run has acknowledged.
func (c *core) lastPosition() recovery.Position {
	term, index := c.log.Last()
	return recovery.Position{Term: term, Index: index}
}

// rejoin starts Raft, in a term in which this voter will not vote, since it may have done so already.
func (c *core) rejoin(term uint64, founding bool) {
	hard := c.log.HardState()
	// This write overtakes those that are queued, which may have this run's first note.
	w := raftlog.Write{Sync: true, Note: c.noted, HardState: &raftpb.HardState{Term: new(max(term, recovery.Founding.Term)), Vote: new(c.id), Commit: new(hard.GetCommit())}}
	if hard.GetTerm() == term && hard.GetVote() != raft.None {
		w.HardState.Vote = hard.Vote
	}
	if founding {
		first := raftlog.Mark{Index: recovery.Founding.Index, Term: recovery.Founding.Term}
		c.restore(first, &snapshot{Members: membership{Index: first.Index, List: c.life.Membership().List}})
		w.Replace, w.Mark, w.HardState.Commit = true, c.mark(), &first.Index
	}
	err := c.log.Commit(w)
	if err == nil {
		c.log.Committed(w)
		c.raft, err = raft.NewRawNode(c.raftConfig())
	}
	if err != nil {
		c.stop(err)
		return
	}
	// The first campaign waits a moment, for the voters to agree on their order.
	c.term, c.election.silentTicks = w.HardState.GetTerm(), campaignTicks-staggerTicks
	c.committed, c.counted = c.members, c.members
	c.reconfigure()
	c.tell(life.RaftStarted{})
}

func (c *core) raftConfig() *raft.Config {
	return &raft.Config{
		ID: c.id, Storage: storage{c.log, confState(c.members, c.id)}, Applied: c.appliedIndex, Logger: raftLogger(c.config.Logger),
		ElectionTick: quorumTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: 4 * maxMessageBytes, MaxInflightMsgs: 1024, MaxInflightBytes: 16 << 20,
	}
}

// storage is the log with the membership that Raft starts from.
type storage struct {
	*raftlog.Log
	members *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.HardState(), s.members, nil
}

// refusal turns a caller away while this voter cannot serve, so that it tries another.
func (c *core) refusal() error {
	if c.life.Membership().Has(c.id) && c.life.Sound() {
		return nil
	}
	return fault.Unavailable("%s", c.life.Problem())
}

// admit gives Raft a peer's message, unless this voter's past, which it may have forgotten, forbids that.
func (c *core) admit(from *peer, m *raftpb.Message) error {
	if !c.life.Admits(from.id) {
		return nil
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !c.life.MayVoteFor(from.id, positionIn(m)) {
			return nil
		}
	case raftpb.MsgTimeoutNow:
		if !c.life.Sound() {
			return nil
		}
	case raftpb.MsgHeartbeat:
		// This commit index rests on what the leader believes that we hold. Appends carry one that is checked.
		m.Commit = nil
	case raftpb.MsgApp:
		if err := c.checkAppend(m); err != nil {
			return err
		}
	case raftpb.MsgSnap:
		s, err := decodeSnapshot(m.GetSnapshot().GetData())
		if err != nil {
			return err
		}
		m.Snapshot.Metadata.ConfState = confState(s.Members, c.id)
	}
	fromLeader := m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgApp
	if fromLeader && m.GetTerm() >= c.term {
		c.election.silentTicks = 0
	}
	c.step(m)
	return nil
}

// discount withdraws whatever a voter promised before it restarted, as far as no quorum has rested on it yet.
func (c *core) discount(id uint64) {
	c.peers[id].epoch++
	c.peers[id].report, c.peers[id].restarted = nil, true
	s, isMember := c.counted.Find(id)
	if c.raft == nil || !isMember {
		return
	}
	switch status := c.raft.BasicStatus(); status.RaftState {
	case raft.StateCandidate:
		// Raft cannot drop one vote, but a message from a later term ends the candidacy.
		c.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, To: new(c.id), Term: new(status.GetTerm() + 1)})
	case raft.StateLeader:
		// Raft never lowers what it believes a follower holds, so the follower is removed and added again, on this
		// voter only. A phantom that acknowledges nothing keeps the quorum from shrinking in between.
		c.changeRaft(raftpb.ConfChangeAddNode, life.PhantomID)
		c.changeRaft(raftpb.ConfChangeRemoveNode, id)
		c.addToRaft(s)
		c.changeRaft(raftpb.ConfChangeRemoveNode, life.PhantomID)
	}
}

// checkAppend fails if the leader's log contradicts what this voter has applied. Raft takes that for impossible, and
// would let both go on, but it follows from an accepted loss, or from more old disks than the log can survive.
func (c *core) checkAppend(m *raftpb.Message) error {
	differs := func(index, term uint64) bool {
		if index > c.appliedIndex {
			return false
		}
		own, err := c.log.Term(index)
		return err == nil && own != term
	}
	contradicts := differs(m.GetIndex(), m.GetLogTerm()) ||
		slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) })
	if !contradicts || m.GetTerm() < c.raft.BasicStatus().GetTerm() {
		return nil
	}
	return life.ErrDiverged(c.self.Name)
}
