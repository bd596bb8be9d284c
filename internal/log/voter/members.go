package voter

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
)

// Member names a voter and says where it is.
type Member = life.Member

type (
	membership  = life.Membership
	memberState = life.MemberState
)

// memberships holds the memberships that decide what Raft is told of the members.
type memberships struct {
	// committed is the members, or else those of a snapshot that is on its way to the disk.
	committed membership
	// proposed is the last membership in the log, on disk or not, unless that was applied before this run.
	proposed membership
	// counted is the one that Raft has.
	counted membership
	// former names the voters that have left by the last change that was applied. It is never modified.
	former []string
	// leftAt has the index at which each of those left, if that is known. It is never modified.
	leftAt map[string]uint64
	// standsIn and byBystanders say how deciding came to it.
	standsIn, byBystanders bool
}

// formerAfter returns the voters that have left, once a change of members has been applied.
func (c *core) formerAfter(next membership) []string {
	names := slices.Clone(c.former)
	for _, s := range c.members.List {
		names = append(names, s.Name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return next.Has(Member{Name: name}.ID()) })
}

// leftAtAfter is formerAfter for leftAt.
func (c *core) leftAtAfter(next membership) map[string]uint64 {
	left := map[string]uint64{}
	maps.Copy(left, c.leftAt)
	for _, s := range c.members.List {
		left[s.Name] = next.Index
	}
	for _, s := range next.List {
		delete(left, s.Name)
	}
	return left
}

// joining returns Status.Joining.
func (c *core) joining() (names []string) {
	for id, p := range c.peers {
		waits := p.report != nil && p.report.Membership.Index <= c.members.Index && !p.report.Diverged
		if waits && !c.members.Has(id) {
			names = append(names, p.Name)
		}
	}
	return names
}

func decodeMembership(e *raftpb.Entry) (membership, error) {
	var confChange raftpb.ConfChange
	if err := proto.Unmarshal(e.GetData(), &confChange); err != nil {
		return membership{}, err
	}
	r := membership{Index: e.GetIndex(), Term: e.GetTerm()}
	return r, decode(confChange.GetContext(), &r.List)
}

// loadUnapplied finds the changes of members on the disk that are past the commit index.
func (c *core) loadUnapplied() error {
	_, last := c.log.Last()
	for from := c.appliedIndex + 1; from <= last; {
		entries, err := c.log.Entries(from, last+1, maxMessageBytes)
		if err == nil {
			w := raftlog.Write{Entries: entries}
			err = errors.Join(c.noteUnapplied(w), c.noteProposed(w))
		}
		if err != nil {
			return err
		}
		from += uint64(len(entries))
	}
	return nil
}

// noteUnapplied follows a write that has reached the disk.
func (c *core) noteUnapplied(w raftlog.Write) error {
	c.unapplied = slices.DeleteFunc(c.unapplied, func(r membership) bool {
		// A restart applies it only if its commit has been synced.
		applied := r.Index <= c.members.Index && w.Sync && r.Index <= c.log.HardState().GetCommit()
		return applied || overwrites(w, r)
	})
	held, err := membershipsIn(w.Entries)
	c.unapplied = append(c.unapplied, held...)
	return err
}

func membershipsIn(entries []*raftpb.Entry) (all []membership, _ error) {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChange {
			r, err := decodeMembership(e)
			if err != nil {
				return nil, err
			}
			all = append(all, r)
		}
	}
	return all, nil
}

// noteProposed follows a write that is on its way to the disk.
func (c *core) noteProposed(w raftlog.Write) error {
	held, err := membershipsIn(w.Entries)
	switch {
	case len(held) > 0:
		c.proposed = held[len(held)-1]
	case overwrites(w, c.proposed):
		c.proposed = membership{}
	default:
		return err
	}
	if c.raft != nil {
		c.reconfigure()
	}
	return err
}

func overwrites(w raftlog.Write, r membership) bool {
	reaches := len(w.Entries) > 0 && r.Index >= w.Entries[0].GetIndex()
	return w.Replace || reaches
}

// confState returns the group as Raft sees it on one voter. Raft takes no snapshot in which it does not
// appear, so a voter that has not yet joined, or has left, sees itself as a learner.
func confState(r membership, self uint64) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, s := range r.List {
		if !s.Voting() {
			state.Learners = append(state.Learners, s.ID())
		} else {
			state.Voters = append(state.Voters, s.ID())
		}
	}
	if !r.Has(self) && len(r.List) > 0 {
		state.Learners = append(state.Learners, self)
	}
	return raftpb.EnsureConfState(state)
}

// mustStandIn reports whether this voter is demoted, and counts its own vote all the same. After an accepted loss it may
// have the only data, so it must be able to lead until it has committed its own promotion.
func (c *core) mustStandIn() bool {
	own, _ := c.committed.Find(c.id)
	return own.Demoted && (c.life.OwesBreak() || (c.standsIn && c.leader == c.id))
}

// deciding returns the membership by which Raft must count, and whether that leaves out both voters of a swap.
func (c *core) deciding() (_ membership, byBystanders bool) {
	if c.mustStandIn() {
		return c.committed.Restored(), false
	}
	r := c.committed.Deciding(c.proposed, c.id)
	if bystanders, found := r.Bystanders(); found && bystanders.Votes(c.id) {
		if leaver, successor, _ := r.Swap(); c.impairment(leaver.ID()) > Slow && c.impairment(successor.ID()) > Slow {
			return bystanders, true
		}
	}
	return r, false
}

// tickMembers follows what deciding takes from outside the log. It waits while Raft may have a snapshot's members.
func (c *core) tickMembers() {
	if c.raft == nil || (!c.leads() && c.raft.HasReady()) {
		return
	}
	if _, byBystanders := c.deciding(); byBystanders != c.byBystanders || c.standsIn != c.mustStandIn() {
		c.reconfigure()
	}
}

// reconfigure tells Raft by whom it must now count.
func (c *core) reconfigure() {
	previous := c.counted
	next, byBystanders := c.deciding()
	if byBystanders != c.byBystanders {
		// Two votes change, and Raft commits after each. A phantom that acknowledges nothing keeps every quorum between a true one.
		c.changeRaft(raftpb.ConfChangeAddNode, life.PhantomID)
		defer c.changeRaft(raftpb.ConfChangeRemoveNode, life.PhantomID)
	}
	c.counted, c.byBystanders, c.standsIn = next, byBystanders, c.mustStandIn()
	for _, voting := range []bool{true, false} { // Raft panics if it is left without a voter, even for a moment.
		for _, s := range next.List {
			if s.Voting() == voting {
				c.addToRaft(s)
			}
		}
	}
	for _, s := range previous.List {
		if next.Has(s.ID()) {
			continue
		}
		if s.ID() == c.id {
			c.changeRaft(raftpb.ConfChangeAddLearnerNode, c.id)
		} else {
			c.changeRaft(raftpb.ConfChangeRemoveNode, s.ID())
		}
	}
}

func (c *core) addToRaft(s memberState) {
	if !s.Voting() {
		c.changeRaft(raftpb.ConfChangeAddLearnerNode, s.ID())
	} else {
		c.changeRaft(raftpb.ConfChangeAddNode, s.ID())
	}
}

func (c *core) changeRaft(kind raftpb.ConfChangeType, id uint64) {
	c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
}
