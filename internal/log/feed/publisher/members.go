package publisher

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
)

// members tells nothing while the voter waits to recover: it may then have taken its members from a copy of the log.
// A node with no cluster yet could be led to any, so it is told only by a voter that has left.
func (s *Server) members(ctx context.Context, req message.MembersRequest) ([]string, error) {
	if req.Several {
		s.log.HearOfMembers(ctx, req.Cluster, req.MembershipIndex)
	}
	status := s.log.Status()
	tell := req.Cluster == status.Cluster && req.MembershipIndex < status.MembershipIndex
	if req.Cluster == [8]byte{} {
		tell = !slices.ContainsFunc(status.Peers, func(p voter.Peer) bool { return p.Name == status.Name })
	}
	if !tell || status.Recovering || status.Cluster == [8]byte{} {
		return nil, nil
	}
	addrs := make([]string, len(status.Peers))
	for i, p := range status.Peers {
		addrs[i] = p.Addr
	}
	return addrs, nil
}
