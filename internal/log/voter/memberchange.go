package voter

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// MemberChange is a change of members. With both fields set it is a swap: Remove leaves only once Add has caught up and votes.
type MemberChange struct {
	Add    *Member
	Remove string
}

// changeMembers proposes the first step of a change of members, unless it has been made. It is dropped if
// another is under way, so the caller repeats the call until it sees the change. Aborted says why a removal must wait.
func (c *core) changeMembers(r MemberChange) error {
	if c.sequencer == nil || !c.leads() {
		return fault.Unavailable("voter %s is not the leader", c.self.Name)
	}
	leaver, leaving := c.members.Find(Member{Name: r.Remove}.ID())
	switch {
	case r.Add != nil:
		return c.addLearner(*r.Add, r.Remove, leaving)
	case !leaving:
		return nil
	}
	left := len(c.healthyVoters()) + 1
	if p := c.peers[leaver.ID()]; p == nil || c.healthy(p) {
		left--
	}
	if others := c.members.Restored().Voters() - 1; leaver.Voting() && left <= others/2 {
		return fault.New(codes.FailedPrecondition, "", "without voter %s only %d of %d voters would be up, which is no majority", r.Remove, left, others)
	}
	if obstacle := c.removalObstacle(r.Remove); obstacle != "" {
		return fault.New(codes.Aborted, "", "%s", obstacle)
	}
	c.removeMember(r.Remove)
	return nil
}

func (c *core) addLearner(m Member, replaces string, replacesMember bool) error {
	refuse := func(format string, args ...any) error {
		return fault.New(codes.FailedPrecondition, "", format, args...)
	}
	if s, isMember := c.members.Find(m.ID()); isMember {
		if replacesMember && s.Replaces != replaces {
			return refuse("voter %s is a member already; a voter that keeps its name only needs to be started, even with an empty disk", m.Name)
		}
		return nil
	}
	if replaces != "" && !replacesMember {
		return refuse("there is no voter named %s to replace", replaces)
	}
	for _, s := range c.members.List {
		if s.Region == m.Region && s.Name != replaces {
			return refuse("region %s has voter %s already, and a majority of voters must be a majority of regions; replace it instead", m.Region, s.Name)
		}
	}
	learner := memberState{Member: m, Learner: true, Replaces: replaces}
	if down := c.votersFailing(c.healthy); c.members.GrowsWith(learner) && down != "" {
		return refuse("the log grows only while all of its voters are up, and it does not hear from %s: "+
			"start, replace or remove each voter that is down, and run this again", down)
	}
	c.proposeMembers(append(slices.Clone(c.members.List), learner))
	return nil
}

// completeSwap takes the next step of a change of members: a learner that has caught up and has the keys votes, and then the
// member that it replaces leaves. While that member is up, the learner first copies the audit trail too.
// Each step changes one member, so that any two quorums overlap. One swap ends before the
// next votes, since two regions of five would be a quorum if each had two voters.
func (c *core) completeSwap() {
	if c.ticks%pingTicks != 0 {
		return
	}
	if i := slices.IndexFunc(c.members.List, func(s memberState) bool { return c.members.Replacing(s.ID()) }); i >= 0 {
		if old := c.members.List[i]; old.ID() != c.id { // A leader hands over first.
			c.removeMember(old.Name)
		}
		return
	}
	for i, s := range c.members.List {
		p := c.peers[s.ID()]
		if s.Learner && c.sound(p) && !p.report.LacksKeys && c.keepsUp(p.id) {
			if c.promotionObstacle(s) != "" {
				continue
			}
			members := slices.Clone(c.members.List)
			members[i].Learner = false
			c.proposeMembers(members)
			return
		}
	}
}

// promotionObstacle says what keeps a learner from voting even once it has caught up, or returns "".
func (c *core) promotionObstacle(learner memberState) string {
	if unaware := c.votersFailing(c.storedMembers); c.members.GrowsWith(learner) && unaware != "" {
		return fmt.Sprintf("voter %s gets no vote until its name is on the disk of %s. Start, replace or remove any voter that is down",
			learner.Name, unaware)
	}
	if p := c.peers[learner.ID()]; c.healthy(p) && p.report.LacksTrail && c.isUp(learner.Replaces) {
		return fmt.Sprintf("voter %s gets no vote until it has copied the audit trail", learner.Name)
	}
	return ""
}

// isUp reports whether a member is this voter, or has reported lately.
func (c *core) isUp(name string) bool {
	id := Member{Name: name}.ID()
	if p := c.peers[id]; p != nil {
		return c.healthy(p)
	}
	return name != "" && id == c.id
}

// removalObstacle says what keeps a member from leaving, or returns "".
func (c *core) removalObstacle(name string) string {
	switch id := (Member{Name: name}).ID(); {
	case c.mayNeedKeysOf(id):
		return fmt.Sprintf("voter %s stays until the others are known to have the idempotency keys", name)
	case c.mayNeedTrailOf(id):
		return fmt.Sprintf("voter %s stays until the others have copied the audit trail", name)
	}
	return ""
}

// changeObstacle says what a change of members that has begun is waiting for, or returns "". Only the leader knows.
func (c *core) changeObstacle() (obstacle string) {
	for _, s := range c.members.List {
		if s.Learner {
			obstacle = cmp.Or(obstacle, c.promotionObstacle(s))
		} else if c.members.Replacing(s.ID()) {
			obstacle = cmp.Or(obstacle, c.removalObstacle(s.Name))
		}
	}
	return obstacle
}

func (c *core) removeMember(name string) {
	if c.removalObstacle(name) != "" {
		return
	}
	members := slices.DeleteFunc(slices.Clone(c.members.List), func(s memberState) bool { return s.Name == name })
	for i := range members {
		if members[i].Replaces == name {
			members[i].Replaces = ""
		}
	}
	c.proposeMembers(members)
}

func (c *core) changingMembers() bool { return c.proposed.Index > c.members.Index }

// proposeMembers does nothing while another change is under way.
func (c *core) proposeMembers(members []memberState) {
	if c.changingMembers() {
		return
	}
	if err := c.raft.ProposeConfChange(&raftpb.ConfChange{Context: encode(c.readdressed(c.members.Toward(members)))}); err != nil {
		c.config.Logger.Debug("a change of members must wait", "cause", err)
		return
	}
	c.handle(c.raft.Ready()) // The next batch must find the entry in proposed.
}
