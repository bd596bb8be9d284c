package change

import (
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Lease says that a proposal's caller was still waiting, and until when the leader may rely on
// that. It is the limit of a proposal that is too dear to make again whenever its way is slow. Such
// a proposal may be long on its way, so the node sends later leases past it. Zero is none.
type Lease struct {
	// From was the node's newest snapshot. The leader counts from that if its time stands still.
	From  tuple.Revision
	Until tuple.Time
}

// Renewal returns an inquiry that gives the proposal with an id a later lease.
func Renewal(id RequestID, later Lease) Proposal {
	return Proposal{ReadAt: later.From, Lease: later, Renews: id, Body: Body{Kind: Tick}}
}

// IsRenewal reports whether the proposal is one that Renewal returns.
func (p *Proposal) IsRenewal() bool { return p.Renews != RequestID{} }

// ReplaceLease gives another lease to an encoded proposal that has one.
func ReplaceLease(encoded []byte, later Lease) { appendLease(encoded[:0], later) }

// appendLease always appends as many bytes.
func appendLease(b []byte, l Lease) []byte {
	return appendTime(binary.BigEndian.AppendUint64(append(b, leaseVersion), uint64(l.From)), l.Until)
}
