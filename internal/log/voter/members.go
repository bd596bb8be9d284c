package voter

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
)

// Member names a voter and says where it is.
type Member = life.Member

type (
	roster = life.Roster
	seat   = life.Seat
)

func decodeRoster(e *raftpb.Entry) (roster, error) {
	var confChange raftpb.ConfChange
	if err := proto.Unmarshal(e.GetData(), &confChange); err != nil {
		return roster{}, err
	}
	r := roster{Index: e.GetIndex(), Term: e.GetTerm()}
	return r, decode(confChange.GetContext(), &r.Seats)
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
	c.unapplied = slices.DeleteFunc(c.unapplied, func(r roster) bool {
		// A restart applies it only if its commit has been synced.
		applied := r.Index <= c.members.Index && w.Sync && r.Index <= c.log.HardState().GetCommit()
		return applied || overwrites(w, r)
	})
	held, err := rostersIn(w.Entries)
	c.unapplied = append(c.unapplied, held...)
	return err
}

func rostersIn(entries []*raftpb.Entry) (all []roster, _ error) {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChange {
			r, err := decodeRoster(e)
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
	if overwrites(w, c.proposed) {
		c.proposed = roster{}
	}
	held, err := rostersIn(w.Entries)
	if len(held) > 0 {
		c.proposed = held[len(held)-1]
		c.countForProposed()
	}
	return err
}

func overwrites(w raftlog.Write, r roster) bool {
	reaches := len(w.Entries) > 0 && r.Index >= w.Entries[0].GetIndex()
	return w.Replace || reaches
}

// counted returns the roster that Raft has.
func (c *core) counted() roster {
	if c.deciding != nil {
		return roster{Seats: c.deciding}
	}
	return c.members
}

// countForProposed has a leader's Raft count by the voters that must hold the proposed roster before it is committed.
func (c *core) countForProposed() {
	if deciding := c.members.Deciding(c.proposed, c.id); c.leads() && !slices.Equal(deciding.Seats, c.counted().Seats) {
		c.reconfigure(c.counted(), deciding)
		c.deciding = deciding.Seats
	}
}

// countByMembers undoes countForProposed, once this voter no longer leads.
func (c *core) countByMembers() {
	if c.deciding != nil {
		c.reconfigure(c.counted(), c.members)
		c.deciding = nil
	}
}

// confState returns the group as Raft sees it on one voter. Raft takes no snapshot in which it does not
// appear, so a voter that has not yet joined, or has left, sees itself as a learner.
func confState(r roster, self uint64) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, s := range r.Seats {
		if s.Learner {
			state.Learners = append(state.Learners, s.ID())
		} else {
			state.Voters = append(state.Voters, s.ID())
		}
	}
	if !r.Has(self) && len(r.Seats) > 0 {
		state.Learners = append(state.Learners, self)
	}
	return raftpb.EnsureConfState(state)
}

// reconfigure tells Raft of a change of members.
func (c *core) reconfigure(previous, next roster) {
	for _, s := range next.Seats {
		c.seatInRaft(s)
	}
	for _, s := range previous.Seats {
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

func (c *core) seatInRaft(s seat) {
	if s.Learner {
		c.changeRaft(raftpb.ConfChangeAddLearnerNode, s.ID())
	} else {
		c.changeRaft(raftpb.ConfChangeAddNode, s.ID())
	}
}

func (c *core) changeRaft(kind raftpb.ConfChangeType, id uint64) {
	c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
}
