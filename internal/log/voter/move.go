package voter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// moveMethod declares a move to one voter. Its request lists the addresses that the displaced disks have for the voters.
const moveMethod = "voter.move"

// Move declares that the voters which answer belong at their present addresses. It returns the names of those that were displaced.
func (a Admin) Move(ctx context.Context) (moved []string, err error) {
	voters := a.Survey(ctx)
	if len(voters) == 0 {
		return nil, a.errNoVoter()
	}
	var former []string
	for _, s := range voters {
		if s.Displaced {
			moved, former = append(moved, s.Name), append(former, s.FormerAddrs...)
		}
	}
	if len(moved) == 0 {
		return nil, nil
	}
	if i := slices.IndexFunc(voters, func(s Status) bool { return s.Leader != "" }); i >= 0 {
		return nil, fmt.Errorf("voter %s at %s belongs to a log that is running, which a moved voter rejoins with no command. "+
			"If you are starting a copy, take that address out of its config file", voters[i].Name, voters[i].Addr)
	}
	// A displaced voter refuses if it is a copy beside real ones, so those are told last.
	slices.SortStableFunc(voters, func(a, b Status) int { return cmp.Compare(len(b.FormerAddrs), len(a.FormerAddrs)) })
	for _, s := range voters {
		if _, err := adminCall[struct{}](ctx, a, s.Addr, moveMethod, former); err != nil {
			return nil, err
		}
	}
	if _, err := a.awaitLeader(ctx); err != nil {
		return moved, fmt.Errorf("the move of %s is recorded, but %w", strings.Join(moved, ", "), err)
	}
	return moved, nil
}

// commitAddresses has the leader propose the same members again, if any is no longer where the log says.
func (c *core) commitAddresses() {
	if c.ticks%pingTicks == 0 && !slices.Equal(c.readdressed(c.members.List), c.members.List) {
		c.proposeMembers(c.members.List)
	}
}

// readdressed returns members with the address of each member that follows this leader, and with none that a move has left.
func (c *core) readdressed(members []memberState) []memberState {
	members = slices.Clone(members)
	for i, s := range members {
		switch p := c.peers[s.ID()]; {
		case s.ID() == c.id:
			members[i].Addr = c.self.Addr
		case p == nil:
		case c.healthy(p) && !p.report.Cold, c.life.Note().Binding.HasLeft(s.Addr):
			members[i].Addr = p.Addr
		}
	}
	return members
}
