package life

import "quillhouse.example/pemba/internal/log/voter/recovery"

// Copies of most of a membership's disks may be from before the voters changed, and the present voters may be out of reach.
// Only the operator knows whether those have gone on. A restart or a power cut makes no copy, so neither needs that word.

// AcceptCopy is the operator's word that the log is to go on from this voter's disk, though it is a copy.
type AcceptCopy struct{}

func (AcceptCopy) happen(m *Machine) { m.config.Copied = false }

// Copied reports whether the disk is a copy that neither a leader nor the operator has accepted.
func (m *Machine) Copied() bool { return m.config.Copied && !m.warm }

// amongCopies reports whether that holds of this voter's disk, and under half of the voters answer with their own.
// Any one of those may have been down while it was replaced.
func (m *Machine) amongCopies() bool {
	original := func(t *Testimony) bool { return !t.Copied && t.Standing != recovery.Lossy }
	return m.Copied() && !m.phase.InRaft() && 2*m.countWitnesses(original) < m.membership.Voters()
}
