package life

import (
	"quillhouse.example/pemba/internal/log/voter/recovery"
)

// Note is what a voter must still know after a restart, besides its log.
type Note struct {
	// Lossy is set until a voter that has lost entries has caught up, since a log that is part refilled looks whole.
	Lossy bool
	// Whole is set while this note's disk, if it is the latest, holds all that the voter has promised. See resumption.go.
	Whole    bool `cbor:",omitempty"`
	Claims   Claims
	Hearsay  hearsay `cbor:",omitempty"`
	Binding  binding
	Locksets locksets `cbor:"Seats,omitempty"`
	Pledge   pledge   `cbor:",omitzero"`
	Declaration
}

func (e Started) happen(m *Machine) {
	m.config, m.id, m.started, m.note = e.Config, e.Config.Self.ID(), e.Clock, e.Note
	m.random.Seed(e.Seed, 0)
	m.expected = MembershipOf(m.config.Listed)
	m.amended = m.expected
	m.enter(Surveying)
	empty := m.view.Last.Index == 0
	m.setLossy(m.note.Lossy || empty)
	if empty || m.config.Private { // Such a disk belongs wherever it is.
		m.note.Binding.Addr = m.config.Self.Addr
	}
	m.config.Copied = m.config.Copied && !empty
	// No other voter can have gone on, so a private one need not wait. Its clients may have, so it forks.
	m.copyAccepted = m.config.Copied && m.config.Private
	m.note.Binding = m.note.Binding.completed(m.config.Self, m.view.Members)
	if e.DiskIsLatest && m.note.Whole && !m.Copied() && !m.displaced() {
		m.resume()
	} else {
		m.claimAbove(m.Claim())
	}
	m.adoptMembership(m.view.Members)
	m.adoptMembership(MembershipOf(m.config.Listed))
	for _, listed := range m.config.Listed {
		m.meet(listed)
	}
}

func (m *Machine) setLossy(lossy bool) {
	m.note.Lossy, m.note.Whole, m.noteChanged = lossy, m.note.Whole && !lossy, true
}

func (e Tick) happen(m *Machine) {
	if m.phase.InRaft() {
		m.dropNonMembers()
	}
	m.trustRollback()
	m.followMemberships()
	if m.outdated() {
		m.enter(Withdrawing)
	}
	switch m.phase {
	case Deferring:
		// Once no voter has heard from the later disk for a while, this one is just an old copy.
		if m.view.Now-max(m.laterDiskAt, m.rivalAt) > laterDiskWait {
			m.claimAbove(m.laterDisk)
		}
	case Surveying:
		if !e.DiskBusy {
			m.rejoinIfVouched()
			m.pledgeToStranger()
		}
	case CatchingUp:
		// The entry at the floor may never have been committed, and may be gone with its only holder.
		if s, vouched := m.conclude(); vouched && s.floor.Before(m.floor) {
			m.floor = s.floor
		}
		m.checkCaughtUp()
	case Recovered:
		m.finishMove()
		if e.MayDemote {
			m.tendMembers(e)
		}
	case Withdrawing:
		if !m.outdated() {
			m.enter(CatchingUp)
		} else if e.Idle {
			m.enter(Surveying)
			m.do(StopRaft{})
		}
	}
	m.checkMembership(e.Idle)
}

func (m *Machine) rejoinIfVouched() {
	s, vouched := m.conclude()
	if !vouched {
		return
	}
	// A voter may still take itself for the leader, though most have restarted. It may have been frozen while they went
	// on and were put back. Only a leader's first batch begins an epoch, so its term must end.
	if s.Witnesses(recovery.Sound) < s.Needed() && m.countWitnesses(func(t *Testimony) bool { return !t.NotLeading }) > 0 {
		s.term++
	}
	m.floor = s.floor
	m.keepPledge()
	m.do(StartRaft{Term: s.term, Founding: s.IsVoter && !recovery.Founding.Before(s.floor) && m.view.AppliedIndex == 0})
}

func (RaftStarted) happen(m *Machine) {
	m.adoptMembership(m.view.Members)
	m.surveyed, m.lapsed = m.membership.Index, false
	m.enter(CatchingUp)
	m.checkCaughtUp()
}

func (Synced) happen(m *Machine) {
	m.adoptMembership(m.view.Members)
	m.checkCaughtUp()
}

func (m *Machine) checkCaughtUp() {
	if m.phase == CatchingUp && !m.view.Last.Before(m.floor) && !m.outgrown() && !m.outdated() {
		m.enter(Recovered)
		m.setLossy(false)
		m.do(Serve{})
	}
}

// outdated reports whether those that vouched for this run have turned out not to be the members, before a leader has
// brought it up to date. Then they may not have met every quorum that it was in.
func (m *Machine) outdated() bool {
	return m.phase.InRaft() && !m.warm && m.membership.Index > max(m.surveyed, m.view.Members.Index)
}

// outgrown reports whether Raft would let this voter lead alone, although the members are known to have changed since.
func (m *Machine) outgrown() bool {
	return m.view.Members.OnlyVoter(m.id) && m.membership.Index > m.view.Members.Index
}

// checkMembership acts on a change of members that another voter has applied, and this one has not.
func (m *Machine) checkMembership(idle bool) {
	switch ledAlone := m.view.Leader == m.id || m.view.AppliedIndex >= m.membership.Index; {
	case !m.phase.InRaft() || m.membership.Index <= m.view.Members.Index:
	case m.outgrown() && ledAlone:
		m.stop("voter %s has led alone from an old copy of its disk, but the log has had other voters since. "+
			"What it acknowledged meanwhile is not in the log: list all the voters, and start it with an empty disk", m.config.Self.Name)
	case m.view.Leader == 0 && idle:
		m.do(CommitMembership{})
	}
}

// Admits reports whether Raft may have a peer's messages. Until a leader has brought this voter up to date, it must
// first have heard which members the peer knows.
func (m *Machine) Admits(from uint64) bool {
	informed := m.warm || m.peer(from).said != nil
	return m.phase.InRaft() && !m.outdated() && informed
}

// MayVoteFor reports whether this voter's past, which it may have forgotten, lets it consider a candidate's log.
func (m *Machine) MayVoteFor(candidate uint64, last recovery.Position) bool {
	if m.Sound() {
		return true
	}
	// A candidate that knows nothing of an accepted loss would go on as if there had been none.
	said := m.peer(candidate).said
	ignoresLoss := m.loss != nil && said != nil && !said.LossAccepted
	return !last.Before(m.floor) && !ignoresLoss
}

// MayStand reports whether this voter may ask for votes. After an accepted loss, the entry that demoted it may be gone.
func (m *Machine) MayStand() bool {
	if m.loss != nil {
		return m.Sound() && m.membership.Restored().Votes(m.id)
	}
	return m.Sound() && m.membership.Votes(m.id)
}
