package feed

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func (c *Client) knownMembers() message.MembersRequest {
	c.voters.mu.Lock()
	defer c.voters.mu.Unlock()
	return message.MembersRequest{Cluster: c.following.current.Load().cluster, MembershipIndex: c.voters.membershipIndex}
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
