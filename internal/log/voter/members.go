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

// seating holds the rosters that decide what Raft is told of the members.
type seating struct {
	// committed is the members, or else those of a snapshot that is on its way to the disk.
	committed roster
	// proposed is the last roster in the log, on disk or not, unless that was applied before this run.
	proposed roster
	// counted is the one that Raft has.
	counted roster
}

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
	held, err := rostersIn(w.Entries)
	switch {
	case len(held) > 0:
		c.proposed = held[len(held)-1]
	case overwrites(w, c.proposed):
		c.proposed = roster{}
	default:
		return err
	}
	if c.raft != nil {
		c.reconfigure()
	}
	return err
}

func overwrites(w raftlog.Write, r roster) bool {
	reaches := len(w.Entries) > 0 && r.Index >= w.Entries[0].GetIndex()
	return w.Replace || reaches
}

// confState returns the group as Raft sees it on one voter. Raft takes no snapshot in which it does not
// appear, so a voter that has not yet joined, or has left, sees itself as a learner.
func confState(r roster, self uint64) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, s := range r.Seats {
		if !s.Voting() {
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

// reconfigure tells Raft by whom it must now count.
func (c *core) reconfigure() {
	previous, next := c.counted, c.committed.Deciding(c.proposed, c.id)
	c.counted = next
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
	if !s.Voting() {
		c.changeRaft(raftpb.ConfChangeAddLearnerNode, s.ID())
	} else {
		c.changeRaft(raftpb.ConfChangeAddNode, s.ID())
	}
}

func (c *core) changeRaft(kind raftpb.ConfChangeType, id uint64) {
	c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
}
