package life

import "slices"

// An address is not an identity: a host name may lead to a replacement from one side of a cut, and to the process that it
// replaced from the other. So each run also says what it holds that no second process can. If it holds the same as the
// run before it, that one has ended. Otherwise it is a *stranger*, which counts as a relocation, and which takes no
// declaration of a rollback on trust.
//
// Every voter notes the lockset of each name, its own included, so one lost disk does not hide a stranger.

// Lockset identifies the two exclusive locks that a voter's process holds while it runs: its data folder and its
// listening socket. A part that is not known is zero.
//
// Neither part outlasts a boot, since nothing on a disk tells its machine's reboot from a clone that runs beside it.
type Lockset struct {
	_ struct{} `cbor:",toarray"`
	// Folder stands for the folder that it has locked, and Socket for the one at which it listens.
	Folder, Socket uint64
}

// follows reports whether a run shows that an earlier one has ended. If either names no lockset, their addresses must do.
func (s Lockset) follows(earlier Lockset) bool {
	unknown := s == Lockset{} || earlier == Lockset{}
	return unknown || (s.Folder != 0 && s.Folder == earlier.Folder) || (s.Socket != 0 && s.Socket == earlier.Socket)
}

// lastLockset is where a name's last run to take part in Raft has done so.
type lastLockset struct {
	_       struct{} `cbor:",toarray"`
	Voter   uint64
	Lockset Lockset
	// Contested is set once a stranger has claimed the name since.
	Contested bool
}

// locksets is replaced, never changed.
type locksets []lastLockset

func (all locksets) of(voter uint64) lastLockset {
	if i := slices.IndexFunc(all, func(s lastLockset) bool { return s.Voter == voter }); i >= 0 {
		return all[i]
	}
	return lastLockset{Voter: voter}
}

// strange reports whether a run under a name is a stranger to this voter's disk.
func (m *Machine) strange(voter uint64, lockset Lockset) bool {
	return !lockset.follows(m.note.Locksets.of(voter).Lockset)
}

// hearLockset notes where a peer's run has claimed its name.
func (m *Machine) hearLockset(p *peer, lockset Lockset) {
	if p.lockset = lockset; m.strange(p.id, lockset) {
		m.setLockset(lastLockset{Voter: p.id, Lockset: m.note.Locksets.of(p.id).Lockset, Contested: true})
	}
}

func (m *Machine) setLockset(latest lastLockset) {
	if latest.Lockset != (Lockset{}) && latest != m.note.Locksets.of(latest.Voter) {
		others := slices.DeleteFunc(slices.Clone(m.note.Locksets), func(s lastLockset) bool { return s.Voter == latest.Voter })
		m.note.Locksets, m.noteChanged = append(others, latest), true
	}
}

// doubts reports whether another process under a peer's name may live on. A stranger that has only claimed the name may
// have gone on with other voters, unless this one is the only other.
func (m *Machine) doubts(p *peer) bool {
	return m.strange(p.id, p.lockset) || (m.note.Locksets.of(p.id).Contested && m.membership.Voters() > 2)
}

// takenLockset returns this run's lockset once it takes part in Raft. Whatever ran before it has then been dealt with.
func (m *Machine) takenLockset() Lockset {
	if !m.phase.InRaft() {
		return Lockset{}
	}
	return m.config.Lockset
}

// stranger reports whether this voter's disk, or a witness, knows of a run under its name that may live on.
func (m *Machine) stranger(r Membership) bool {
	doubts := func(p *peer) bool { return p.said.Stranger && m.believes(p) }
	return m.strange(m.id, m.config.Lockset) || slices.ContainsFunc(m.witnesses(r), doubts)
}

// Two voters that are both strangers, as after a power cut, need not wait. If the predecessor of one lives on, it last knew
// the other with a lockset that has been left, so it takes every later run of that one for a stranger, and those wait.
//
// Either disk may be old, and call a run a stranger that the predecessor has known. So both must say so of both.
// Each first pledges itself to the other's lockset on its disk, and joins once the other has too. So either may restart in between.

// pledge binds a stranger with one lockset to a stranger with another, until it joins Raft.
type pledge struct {
	_          struct{} `cbor:",toarray"`
	Own, Other Lockset
}

// bothStrangers reports whether this voter's disk says that of itself and a peer.
func (m *Machine) bothStrangers(p *peer) bool {
	return m.strange(m.id, m.config.Lockset) && m.strange(p.id, p.lockset)
}

func (m *Machine) hasPledged() bool {
	return m.note.Pledge != pledge{} && m.config.Lockset.follows(m.note.Pledge.Own)
}

func (m *Machine) pledgedTo(p *peer) bool {
	return m.hasPledged() && p.lockset != Lockset{} && p.lockset.follows(m.note.Pledge.Other)
}

// boundTo reports whether this voter is pledged to a peer, or has taken part in Raft beside it with their present locksets.
func (m *Machine) boundTo(p *peer) bool {
	known := m.note.Locksets.of(m.id).Lockset != Lockset{} && m.note.Locksets.of(p.id).Lockset != Lockset{}
	return m.pledgedTo(p) || (known && !m.strange(m.id, m.config.Lockset) && !m.strange(p.id, p.lockset))
}

// onlyOther returns the other of two voters, if it has answered, or else nil.
func (m *Machine) onlyOther(r Membership) *peer {
	if others := m.witnesses(r); r.Voters() == 2 && r.Votes(m.id) && len(others) == 1 && m.believes(others[0]) {
		return others[0]
	}
	return nil
}

func (m *Machine) pledgeToStranger() {
	if p := m.onlyOther(m.membership); p != nil && p.said.BothStrangers && m.bothStrangers(p) && !m.hasPledged() {
		m.note.Pledge, m.noteChanged = pledge{Own: m.config.Lockset, Other: p.lockset}, true
	}
}

// fellowStranger returns the other of two voters if each is bound to the other, or else nil.
func (m *Machine) fellowStranger(r Membership) *peer {
	if p := m.onlyOther(r); p != nil && m.pledgedTo(p) && p.said.Bound {
		return p
	}
	return nil
}

// keepPledge is called as the voter joins Raft.
func (m *Machine) keepPledge() {
	if p := m.fellowStranger(m.membership); p != nil {
		m.setLockset(lastLockset{Voter: p.id, Lockset: p.lockset})
		m.setLockset(lastLockset{Voter: m.id, Lockset: m.config.Lockset})
	}
	m.note.Pledge, m.noteChanged = pledge{}, true
}
