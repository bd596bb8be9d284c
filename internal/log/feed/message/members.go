package message

// MembersRequest asks a voter who the voters are now, for a node that may have been away while all that it knows
// were replaced. The voter need not have the asker's history, since that may have gone on to another epoch.
// Other nodes are never asked: one may follow a copy of the log, which would pass for such an epoch.
//
// The answer is only a lead. It must be from the asker's cluster, and of a later change of members than the asker has
// heard of, so it does not lead back to voters that have left. The node then takes the members only from a voter that
// confirms its history, as after any probe.
type MembersRequest struct {
	// Cluster is zero until the node has reached the log.
	Cluster [8]byte
	// MembershipIndex is the voter.Status.MembershipIndex of the members that it knows.
	MembershipIndex uint64 `cbor:"SeatedAt"`
	// Several is set if those are more than one. A lone voter that has never heard of them then has an old disk.
	Several bool `cbor:",omitempty"`
}

// IsUrgent implements mesh.Urgent, so that the question needs no other connection than the probes beside it.
func (MembersRequest) IsUrgent() {}
