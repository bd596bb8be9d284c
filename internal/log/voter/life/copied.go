package life

import "quillhouse.example/pemba/internal/log/voter/recovery"

// Copies of most of a membership's disks may be from before the voters changed, and the present voters may be out of reach.
// Only the operator knows whether those have gone on. A restart or a power cut makes no copy, so neither needs that word.

// AcceptCopy is the operator's word that the log is to go on from this voter's disk, though it is a copy.
type AcceptCopy struct{}

func (AcceptCopy) happen(m *Machine) { m.config.Copied, m.copyAccepted = false, true }

// Copied reports whether the disk is a copy that neither a leader nor the operator has accepted.
func (m *Machine) Copied() bool { return m.config.Copied && !m.warm }

// amongCopies reports whether a survey has such a disk, and under half of the voters have their own in it. Any one of
// those may have been down while it was replaced, so it must not take a copy's word either.
func (m *Machine) amongCopies() bool {
	if m.phase.InRaft() || m.config.Private || (!m.Copied() && m.countWitnesses(func(t *Testimony) bool { return t.Copied }) == 0) {
		return false
	}
	originals := m.countWitnesses(func(t *Testimony) bool { return !t.Copied && t.Standing != recovery.Lossy })
	if !m.Copied() && !m.note.Lossy && m.membership.Votes(m.id) {
		originals++
	}
	return 2*originals < m.membership.Voters()
}

// doubtsCopies reports whether enough voters answer, but for that.
func (m *Machine) doubtsCopies() bool { return m.amongCopies() && m.witnessed(m.gather(m.membership)) }
