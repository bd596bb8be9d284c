package life

import "slices"

// An address is not an identity: a host name may lead to a replacement from one side of a cut, and to the process that it
// replaced from the other. So each run also says what it holds that no second process can. If it holds the same as the
// run before it, that one has ended. Otherwise it is a *stranger*, which counts as a relocation, and which takes no
// declaration of a rollback on trust.
//
// Every voter notes the seat of each name, its own included, so one lost disk does not hide a stranger.

// Seat is what a process holds alone for as long as it runs. A part that is not known is zero.
//
// Neither part outlasts a boot, since nothing on a disk tells its machine's reboot from a clone that runs beside it.
type Seat struct {
	_ struct{} `cbor:",toarray"`
	// Folder stands for the folder that it has locked, and Socket for the one at which it listens.
	Folder, Socket uint64
}

// follows reports whether a run shows that an earlier one has ended. If either names no seat, their addresses must do.
func (s Seat) follows(earlier Seat) bool {
	unknown := s == Seat{} || earlier == Seat{}
	return unknown || (s.Folder != 0 && s.Folder == earlier.Folder) || (s.Socket != 0 && s.Socket == earlier.Socket)
}

// seated is where a name's last run to take part in Raft has done so.
type seated struct {
	_     struct{} `cbor:",toarray"`
	Voter uint64
	Seat  Seat
	// Contested is set once a stranger has claimed the name since.
	Contested bool
}

// seats is replaced, never changed.
type seats []seated

func (all seats) of(voter uint64) seated {
	if i := slices.IndexFunc(all, func(s seated) bool { return s.Voter == voter }); i >= 0 {
		return all[i]
	}
	return seated{Voter: voter}
}

// strange reports whether a run under a name is a stranger to this voter's disk.
func (m *Machine) strange(voter uint64, seat Seat) bool {
	return !seat.follows(m.note.Seats.of(voter).Seat)
}

// hearSeat notes where a peer's run has claimed its name.
func (m *Machine) hearSeat(p *peer, seat Seat) {
	if p.seat = seat; m.strange(p.id, seat) {
		m.setSeat(seated{Voter: p.id, Seat: m.note.Seats.of(p.id).Seat, Contested: true})
	}
}

func (m *Machine) setSeat(latest seated) {
	if latest.Seat != (Seat{}) && latest != m.note.Seats.of(latest.Voter) {
		others := slices.DeleteFunc(slices.Clone(m.note.Seats), func(s seated) bool { return s.Voter == latest.Voter })
		m.note.Seats, m.noteChanged = append(others, latest), true
	}
}

// doubts reports whether another process under a peer's name may live on. A stranger that has only claimed the name may
// have gone on with other voters, unless this one is the only other.
func (m *Machine) doubts(p *peer) bool {
	return m.strange(p.id, p.seat) || (m.note.Seats.of(p.id).Contested && m.membership.Voters() > 2)
}

// takenSeat returns this run's seat once it takes part in Raft. Whatever ran before it has then been dealt with.
func (m *Machine) takenSeat() Seat {
	if !m.phase.InRaft() {
		return Seat{}
	}
	return m.config.Seat
}

// stranger reports whether this voter's disk, or a witness, knows of a run under its name that may live on.
func (m *Machine) stranger(r Membership) bool {
	doubts := func(p *peer) bool { return p.said.Stranger && m.believes(p) }
	return m.strange(m.id, m.config.Seat) || slices.ContainsFunc(m.witnesses(r), doubts)
}

// Two voters that are both strangers, as after a power cut, need not wait. If the predecessor of one lives on, it last knew
// the other in a seat that has been left, so it takes every later run of that one for a stranger, and those wait.
//
// Either disk may be old, and call a run a stranger that the predecessor has known. So both must say so of both.
// Each first pledges itself to the other's seat on its disk, and joins once the other has too. So either may restart in between.

// pledge binds a stranger in one seat to a stranger in another, until it joins Raft.
type pledge struct {
	_          struct{} `cbor:",toarray"`
	Own, Other Seat
}

// bothStrangers reports whether this voter's disk says that of itself and a peer.
func (m *Machine) bothStrangers(p *peer) bool {
	return m.strange(m.id, m.config.Seat) && m.strange(p.id, p.seat)
}

func (m *Machine) hasPledged() bool {
	return m.note.Pledge != pledge{} && m.config.Seat.follows(m.note.Pledge.Own)
}

func (m *Machine) pledgedTo(p *peer) bool {
	return m.hasPledged() && p.seat != Seat{} && p.seat.follows(m.note.Pledge.Other)
}

// boundTo reports whether this voter is pledged to a peer, or has taken part in Raft beside it in their present seats.
func (m *Machine) boundTo(p *peer) bool {
	known := m.note.Seats.of(m.id).Seat != Seat{} && m.note.Seats.of(p.id).Seat != Seat{}
	return m.pledgedTo(p) || (known && !m.strange(m.id, m.config.Seat) && !m.strange(p.id, p.seat))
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
		m.note.Pledge, m.noteChanged = pledge{Own: m.config.Seat, Other: p.seat}, true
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
		m.setSeat(seated{Voter: p.id, Seat: p.seat})
		m.setSeat(seated{Voter: m.id, Seat: m.config.Seat})
	}
	m.note.Pledge, m.noteChanged = pledge{}, true
}
