package voter

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// MemberChange is a change of members. With both fields set it is a swap: Remove leaves only once Add has caught up and votes.
type MemberChange struct {
	Add    *Member
	Remove string
	// AsOf is the MembershipIndex that the caller last saw, or zero. Nobody is added if the members have changed since.
	AsOf uint64 `cbor:",omitempty"`
}

// changeMembers proposes the first step of a change of members, unless it has been made. It is dropped if
// another is under way, so the caller repeats the call until it sees the change. Aborted says why a removal must wait.
func (c *core) changeMembers(r MemberChange) error {
	if c.sequencer == nil || !c.leads() {
		return fault.Unavailable("voter %s is not the leader", c.self.Name)
	}
	leaver, leaving := c.members.Find(Member{Name: r.Remove}.ID())
	switch {
	case r.Add != nil && r.AsOf != 0 && r.AsOf < c.members.Index:
		return nil
	case r.Add != nil:
		return c.addLearner(*r.Add, r.Remove, leaving)
	case !leaving:
		return nil
	}
	if err := c.checkMajorityWithout(leaver); err != nil {
		return err
	}
	if obstacle := c.removalObstacle(r.Remove); obstacle != "" {
		return fault.New(codes.Aborted, "", "%s", obstacle)
	}
	c.removeMember(r.Remove)
	return nil
}

// checkMajorityWithout fails if the log would work worse without a member. A removal counts as soon as it is proposed, and
// cannot be taken back. The code is Aborted if the cause may pass by itself.
func (c *core) checkMajorityWithout(leaver memberState) error {
	if !leaver.Voting() {
		return nil
	}
	rest := c.members.Restored().Without(leaver.Name)
	if rest.Voters() == 0 {
		return fault.New(codes.FailedPrecondition, "", "voter %s is the only one", leaver.Name)
	}
	// A swap ends with one of its two voters, so the majority that both make is no measure.
	otherwise := c.members
	switch old, successor, _ := c.members.Swap(); leaver.Name {
	case old.Name:
		otherwise = otherwise.Without(successor.Name)
	case successor.Name:
		otherwise = otherwise.Without(old.Name)
	}
	_, before := c.weakestNeeded(otherwise)
	name, after := c.weakestNeeded(rest)
	if after <= min(before, Slow) {
		return nil
	}
	code := codes.FailedPrecondition
	if after == Slow || after == Unvouched {
		code = codes.Aborted
	}
	return fault.New(code, "", "without voter %s there would be no majority but with %s, which %s", leaver.Name, name, after)
}

func (c *core) addLearner(m Member, replaces string, replacesMember bool) error {
	refuse := func(format string, args ...any) error {
		return fault.New(codes.FailedPrecondition, "", format, args...)
	}
	if s, isMember := c.members.Find(m.ID()); isMember {
		if replacesMember && s.Replaces != replaces {
			return refuse("voter %s is a member already, so it cannot take the place of %s: to do without that one, run `pemba voter remove %[2]s`", m.Name, replaces)
		}
		return nil
	}
	next, err := c.members.WithLearner(m, replaces)
	if err != nil {
		return refuse("%v", err)
	}
	learner, _ := next.Find(m.ID())
	if down := c.votersFailing(func(p *peer) bool { return c.isUp(p.id) }); c.members.GrowsWith(learner) && down != "" {
		return refuse("the log grows only while all of its voters are up, and it does not hear from %s, or a disk hangs there: "+
			"start, replace or remove each voter that is down, and run this again", down)
	}
	c.proposeMembers(next.List)
	return nil
}

// completeSwap takes the next step of a change of members: a learner that has caught up and has its copies votes, and then
// the member that it replaces leaves. Each step changes one member, so that any two quorums overlap.
//
// In between, a region may have two votes. So a learner votes only once the other can leave at once, and no other vote
// changes until that has.
func (c *core) completeSwap() {
	if leaver, _, swapping := c.members.Swap(); swapping {
		if leaver.ID() != c.id && c.checkMajorityWithout(leaver) == nil { // A leader hands over first.
			c.removeMember(leaver.Name)
		}
		return
	}
	if c.ticks%pingTicks != 0 {
		return
	}
	for _, s := range c.members.List {
		if s.Learner && c.followersImpairment(s.ID()) == Able && !c.peers[s.ID()].report.LacksKeys && c.promotionObstacle(s) == "" {
			c.proposeMembers(c.members.WithVoter(s).List)
			return
		}
	}
}

// promotionObstacle says what keeps a learner from voting even once it has caught up, or returns "".
func (c *core) promotionObstacle(learner memberState) string {
	grows := c.members.GrowsWith(learner)
	if unaware := c.votersFailing(c.storedMembers); grows && unaware != "" {
		return fmt.Sprintf("voter %s gets no vote until its name is on the disk of %s. Start, replace or remove any voter that is down",
			learner.Name, unaware)
	}
	// The log is a voter short until a dead one is replaced, so that does not wait for the trail.
	urgent := !grows && !c.isUp(Member{Name: learner.Replaces}.ID())
	switch impairment := c.impairment(learner.ID()); {
	case impairment == Absent:
		return ""
	case c.peers[learner.ID()].report.LacksTrail && !urgent:
		return fmt.Sprintf("voter %s gets no vote until it has copied the audit trail", learner.Name)
	case impairment == Full || impairment == Hung:
		return fmt.Sprintf("voter %s gets no vote while it %s", learner.Name, impairment)
	}
	obstacle := c.clockObstacle(c.members.WithVoter(learner).Without(learner.Replaces), learner.Name)
	if obstacle == "" && learner.Replaces != "" {
		return c.copyObstacle(learner.Replaces, learner.ID())
	}
	return obstacle
}

// isUp reports whether a member runs, and has a disk that answers.
func (c *core) isUp(id uint64) bool { return c.impairment(id) < Hung }

// removalObstacle says what a member must wait for before it leaves, or returns "".
func (c *core) removalObstacle(name string) string {
	leaver, successor, swapping := c.members.Swap()
	if !c.members.MayLeave(name) {
		return fmt.Sprintf("voter %s stays until %s, which %s has replaced, has left", name, leaver.Name, successor.Name)
	}
	// A swap's clocks were judged as its vote was given. It must end even if both of its voters are lost, with their clocks.
	if !swapping && c.members.Restored().Votes(Member{Name: name}.ID()) {
		if obstacle := c.clockObstacle(c.members.Without(name), ""); obstacle != "" {
			return obstacle
		}
	}
	return c.copyObstacle(name, raft.None)
}

// copyObstacle says which copy keeps a member from leaving, even once a learner has got its vote, or returns "".
func (c *core) copyObstacle(name string, learner uint64) string {
	switch id := (Member{Name: name}).ID(); {
	case c.mayNeedKeysOf(id, learner):
		return fmt.Sprintf("voter %s stays until the others are known to have the idempotency keys", name)
	case c.mayNeedTrailOf(id, learner):
		return fmt.Sprintf("voter %s stays until the others have copied the audit trail", name)
	}
	return ""
}

// changeObstacle says what a change of members that has begun is waiting for, or returns "". Only the leader knows.
func (c *core) changeObstacle() string {
	if leaver, _, swapping := c.members.Swap(); swapping {
		if err := c.checkMajorityWithout(leaver); err != nil {
			return fault.From(err).Message
		}
		return c.removalObstacle(leaver.Name)
	}
	var obstacles []string
	for _, s := range c.members.List {
		if s.Learner {
			obstacles = append(obstacles, c.promotionObstacle(s))
		}
	}
	return strings.Join(slices.DeleteFunc(obstacles, func(obstacle string) bool { return obstacle == "" }), "; ")
}

func (c *core) removeMember(name string) {
	if c.removalObstacle(name) == "" {
		c.proposeMembers(c.members.Without(name).List)
	}
}

func (c *core) changingMembers() bool { return c.proposed.Index > c.members.Index }

// proposeMembers does nothing while another change is under way. A change counts at once and cannot be taken back, so it
// also waits until it is known who is up.
func (c *core) proposeMembers(members []memberState) {
	if c.changingMembers() || c.justWoke() {
		return
	}
	if err := c.raft.ProposeConfChange(&raftpb.ConfChange{Context: encode(c.readdressed(c.members.Toward(members)))}); err != nil {
		c.config.Logger.Debug("a change of members must wait", "cause", err)
		return
	}
	c.handle(c.raft.Ready()) // The next batch must find the entry in proposed.
}
