package life

import (
	"math"
	"slices"
)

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

// unsettledSeat is followed by no run. It is noted for a stranger beside which this voter has joined Raft, until that one
// says that it has joined too. It may have done so unheard, or it may join another run of this voter's name.
var unsettledSeat = Seat{Folder: math.MaxUint64}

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

// bothStrangers reports whether this voter's disk says that of itself and a peer, or did when it joined that peer's present run.
func (m *Machine) bothStrangers(p *peer) bool {
	if m.phase.InRaft() {
		return m.fellow == Incarnation{Voter: p.id, Run: m.note.Claims.Of(p.id).Run}
	}
	return m.strange(m.id, m.config.Seat) && m.strange(p.id, p.seat)
}

// fellowStranger returns the other of two voters, if both are strangers. One that is in Raft has made sure of that already.
func (m *Machine) fellowStranger(r Membership) (_ Incarnation, found bool) {
	others := m.witnesses(r)
	if r.Voters() != 2 || len(others) != 1 {
		return Incarnation{}, false
	}
	p := others[0]
	agreed := p.said.BothStrangers && (p.said.InRaft || m.bothStrangers(p))
	return Incarnation{Voter: p.id, Run: m.note.Claims.Of(p.id).Run}, agreed && m.believes(p)
}
