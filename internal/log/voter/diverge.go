package voter

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/token"
)

// greetingTime is how long a voter in a cold start listens for others, which call many times a second.
const greetingTime = time.Second

// startsCold reports whether this voter is starting, and hears from no leader that could show that the roster is current.
// It may have changed since: each of the others may have an old disk, or have been out of reach meanwhile.
func (c *core) startsCold() bool {
	if c.raft != nil || !c.roster.votes(c.id) {
		return false
	}
	// A leader that has been frozen believes in itself for a while, so its word needs that of enough voters that stayed up.
	// One of those was in any quorum that changed the members. A suspect's term may be that of an election that nobody heard of.
	s := c.gather()
	var term uint64
	for _, r := range s.Others {
		if r.Standing == recovery.Sound {
			term = max(term, r.Term)
		}
	}
	leads := func(p *peer) bool { return !p.report.NotLeading && p.report.Term == term }
	return s.Witnesses(recovery.Sound) < s.Needed() || !slices.ContainsFunc(c.healthyVoters(), leads)
}

// unheard names those that a cold start must hear from besides the roster's voters, since only they can tell that it
// has changed. Another voter may have a newer list of them than this one.
func (c *core) unheard() []string {
	if !c.startsCold() {
		return nil
	}
	names := c.awaited()
	for _, p := range c.healthyVoters() {
		names = append(names, p.report.Awaits...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// awaited names the unheard that this voter knows of: those that are listed, that were being added, or that have called lately.
func (c *core) awaited() (names []string) {
	if !c.startsCold() {
		return nil
	}
	for _, p := range c.peers {
		_, seated := c.roster.seat(p.id)
		if p.report == nil && !c.roster.votes(p.id) && (c.lists(p.Name) || seated || c.uptime()-p.activeAt < unseatedTime) {
			names = append(names, p.Name)
		}
	}
	return names
}

// lists reports whether the config names a voter.
func (c *core) lists(name string) bool {
	return slices.ContainsFunc(c.config.Members, func(m Member) bool { return m.Name == name })
}

// listening reports whether a cold start is still giving others the time to call.
func (c *core) listening() bool {
	reachable := c.config.Endpoint != nil && !c.config.Private
	return reachable && c.members.Index > 0 && c.uptime() < greetingTime && c.startsCold()
}

// outgrown reports whether Raft would let this voter lead alone, although the members are known to have changed since.
func (c *core) outgrown() bool { return c.members.onlyVoter(c.id) && c.roster.Index > c.members.Index }

// checkRoster acts on a change of members that another voter has applied, and this one has not.
func (c *core) checkRoster() {
	switch {
	case c.roster.Index <= c.members.Index:
	case c.outgrown() && (c.leader == c.id || c.appliedIndex >= c.roster.Index):
		c.stop(fmt.Errorf("voter %s has led alone from an old copy of its disk, but the log has had other voters since. "+
			"What it acknowledged meanwhile is not in the log: list all the voters, and start it with an empty disk", c.self.Name))
	case c.leader == raft.None && !c.diskBusy && len(c.unwritten) == 0 && !c.raft.HasReady():
		c.commitRoster()
	}
}

// commitRoster commits the entry of the newest roster, if this voter holds it. A leader that has removed itself sends
// nothing more, and its followers might otherwise wait for ever for its vote, which its longer log makes it refuse.
func (c *core) commitRoster() {
	status := c.raft.BasicStatus()
	if term, err := c.log.Term(c.roster.Index); err == nil && term == c.roster.Term && status.GetCommit() < c.roster.Index {
		c.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(c.id), Term: new(status.GetTerm()), Commit: new(c.roster.Index)})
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
	return c.errDiverged()
}

func (c *core) lastApplied() token.Stamp { return c.machine.Epochs().Stamp(c.machine.Revision) }

// contradicts reports whether another voter's last record is not in this one's history. Only the one that is ahead can tell.
func (c *core) contradicts(theirs token.Stamp) bool {
	return theirs.Revision <= c.machine.Revision && !c.machine.Epochs().Has(theirs)
}

// abandoned reports whether a roster that this voter has not applied is of a history which most of its own voters have
// left, as when all were put back from a copy. With fewer gone, that history may still run, and must be heard of.
func (c *core) abandoned(r roster) bool {
	if r.Index <= c.members.Index {
		return false
	}
	theirs, gone := token.Epochs(r.Epochs), 0
	if r.votes(c.id) && !theirs.Has(c.lastApplied()) {
		gone++
	}
	for _, p := range c.peers {
		if r.votes(p.id) && p.report != nil && !theirs.Has(p.report.Applied) {
			gone++
		}
	}
	return gone >= r.quorum()
}

// diverged reports whether a peer is known to have another history, so that nothing it says in Raft may count.
func (p *peer) diverged() bool { return p.report != nil && p.report.Diverged }

// checkHistory stops this voter if a majority has another history. Terms may not show that, since both may have used one.
func (c *core) checkHistory() {
	against := slices.DeleteFunc(c.healthyVoters(), func(p *peer) bool { return !p.diverged() })
	if len(against) >= c.roster.quorum() {
		c.stop(c.errDiverged())
	}
}

func (c *core) errDiverged() error {
	return fmt.Errorf("voter %s has committed records that the log does not have: keep its disk if you need those, and start it with an empty one", c.self.Name)
}
