package voter

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/mesh"
)

// The calls that an operator's commands make on a voter.
const (
	statusMethod   = "voter.status"
	reseatMethod   = "voter.reseat"
	overrideMethod = "voter.override"
)

// Reseat is a change of members. With both fields set it is a swap: Remove leaves only once Add has caught up and votes.
type Reseat struct {
	Add    *Member
	Remove string
}

func (v *Voter) handleAdmin(e *mesh.Endpoint) {
	run := func(ctx context.Context, step func(*core) error) (Status, error) {
		_, err := v.await(ctx, func(c *core, w waiter) { w.answer(0, step(c)) })
		return v.Status(), err
	}
	mesh.Handle(e, statusMethod, func(context.Context, struct{}) (Status, error) { return v.Status(), nil })
	mesh.Handle(e, reseatMethod, func(ctx context.Context, r Reseat) (Status, error) {
		return run(ctx, func(c *core) error { return c.reseat(r) })
	})
	mesh.Handle(e, overrideMethod, func(ctx context.Context, _ struct{}) (Status, error) {
		return run(ctx, func(c *core) error {
			c.overridden = true
			return nil
		})
	})
}

// reseat proposes the first step of a change of members, unless it has been made. Raft drops the proposal if
// another is under way, so the caller repeats the call until it sees the change.
func (c *core) reseat(r Reseat) error {
	if c.sequencer == nil || !c.leads() {
		return fault.Unavailable("voter %s is not the leader", c.self.Name)
	}
	leaver, leaving := c.members.seat(Member{Name: r.Remove}.id())
	if r.Add != nil {
		switch s, seated := c.members.seat(r.Add.id()); {
		case !seated:
			c.proposeSeats(append(slices.Clone(c.members.Seats), seat{Member: *r.Add, Learner: true, Replaces: r.Remove}))
		case leaving && s.Replaces != r.Remove:
			return fault.New(codes.AlreadyExists, "", "voter %s is a member already; give the new voter a new name", r.Add.Name)
		}
		return nil
	}
	if !leaving {
		return nil
	}
	left := len(c.healthyVoters()) + 1
	if p := c.peers[leaver.id()]; p == nil || c.healthy(p) {
		left--
	}
	if !leaver.Learner && left <= (c.members.voters()-1)/2 {
		return fault.New(codes.FailedPrecondition, "", "without voter %s only %d of %d voters would be up, which is no majority", r.Remove, left, c.members.voters()-1)
	}
	c.unseat(r.Remove)
	return nil
}

// completeSwap takes the next step of a change of members: a learner that has caught up votes, and then the
// member that it replaces leaves. Each step changes one seat, so that any two quorums overlap.
func (c *core) completeSwap() {
	if c.ticks%pingTicks != 0 {
		return
	}
	for i, s := range c.members.Seats {
		p := c.peers[s.id()]
		if s.Learner && p != nil && c.healthy(p) && c.keepsUp(p.id) {
			seats := slices.Clone(c.members.Seats)
			seats[i].Learner = false
			c.proposeSeats(seats)
			return
		}
		if p != nil && c.members.replacing(p.id) {
			c.unseat(s.Name)
			return
		}
	}
}

func (c *core) unseat(name string) {
	seats := slices.DeleteFunc(slices.Clone(c.members.Seats), func(s seat) bool { return s.Name == name })
	for i := range seats {
		if seats[i].Replaces == name {
			seats[i].Replaces = ""
		}
	}
	c.proposeSeats(seats)
}

func (c *core) proposeSeats(seats []seat) {
	if err := c.raft.ProposeConfChange(&raftpb.ConfChange{Context: encode(seats)}); err != nil {
		c.config.Logger.Debug("a change of members must wait", "cause", err)
	}
}
