package feed

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func (c *Client) knownMembers() message.MembersRequest {
	c.voters.mu.Lock()
	defer c.voters.mu.Unlock()
	return message.MembersRequest{Cluster: c.following.current.Load().cluster, MembershipIndex: c.voters.membershipIndex, Several: len(c.voters.ranked) > 1}
}

// isPassedOver reports whether a voter is nearer than the chosen one, and confirms nothing. It may have an old disk, and
// must then hear which members this node knows.
func (v *voters) isPassedOver(addr string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	i := v.index(addr)
	return i >= 0 && i < v.index(v.chosen.addr) && v.ranked[i].standing(time.Now()) != healthy
}

// askForMembers probes those of the voters that one names which this node does not know.
func (c *Client) askForMembers(addr string) {
	ctx, cancel := context.WithTimeout(c.ctx, fresh.ProbeTimeout)
	defer cancel()
	named, _ := mesh.Call[message.MembersRequest, []string](ctx, c.endpoint, addr, message.MembersMethod, c.knownMembers()) // A call that fails names none.
	known := c.Voters()
	for _, lead := range named {
		if !slices.Contains(known, lead) {
			c.running.Go(func() { c.prove(lead) })
		}
	}
}
