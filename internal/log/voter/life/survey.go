package life

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/recovery"
)

const (
	// greetingTime is how long a voter in a cold start listens for others, which call at least twice a second.
	// A call takes four round trips, which may be long ones. Much more, and a short outage would outlast the nodes' proofs.
	greetingTime = 1500 * time.Millisecond
	// calledGreetingTime takes its place while a call is arriving, which shows after two of those trips.
	// A bare majority must resume within 5 s of a voter's start. A lone voter has no election to fit into that.
	calledGreetingTime, loneCalledGreetingTime = 2500 * time.Millisecond, 3500 * time.Millisecond
)

// findings are a survey, and the highest term and position in it.
type findings struct {
	recovery.Survey
	term  uint64
	floor recovery.Position
}

func (m *Machine) standing() recovery.Standing {
	switch {
	case m.Sound():
		return recovery.Sound
	case m.note.Lossy:
		return recovery.Lossy
	}
	return recovery.Suspect
}

func (m *Machine) ownReport() recovery.Report {
	r := recovery.Report{Term: m.view.Term, Last: m.view.Last, Standing: m.standing(), Resumed: m.Resumed()}
	if m.displaced() {
		r.Standing = recovery.Lossy
	}
	return r
}

// believes reports whether a peer that has answered is of this voter's cluster and history, as far as is known.
func (m *Machine) believes(p *peer) bool { return !p.said.Diverged && !m.disbelieves(p.said.cluster) }

// gather collects what a membership's voters have said lately.
func (m *Machine) gather(r Membership) findings {
	s := recovery.Survey{Self: m.ownReport(), Voters: r.Voters(), IsVoter: r.Votes(m.id)}
	_, s.OneDemoted = r.demoted()
	for _, p := range ofOneHistory(slices.DeleteFunc(m.witnesses(r), func(p *peer) bool { return !m.believes(p) })) {
		known := p.said.Membership
		if m.disbelieves(known.Cluster) {
			known.Index = 0 // It is worth no more than a config's list.
		}
		// One that has yet to hear of this membership cannot say whether it is sound by it, or whom else it waits for.
		unaware := p.said.Cold && known.Index < m.membership.Index
		// Voters that were configured with different lists must not found a group between them.
		unfounded := known.Index == 0 && m.membership.Index == 0
		mustAgree := unaware || unfounded
		otherGroup := mustAgree && !known.sameNames(m.membership)
		witness := p.said.Report
		if unaware {
			witness.Standing, witness.Resumed = min(witness.Standing, recovery.Suspect), false
		}
		if !otherGroup {
			s.Others = append(s.Others, witness)
		}
	}
	// The demoted voter may then have the only data. Empty ones must neither found a cluster beside it, nor pass it over.
	if s.OneDemoted && s.Intact() == 0 {
		return m.gather(r.Restored())
	}
	term, floor := s.Floor()
	return findings{s, term, floor}
}

// Survey returns what this voter and the others of its Membership say of themselves.
func (m *Machine) Survey() recovery.Survey { return m.gather(m.membership).Survey }

// conclude reports whether this voter can go by the floor that it finds. It uses up any override.
func (m *Machine) conclude() (_ findings, vouched bool) {
	s := m.gather(m.membership)
	overridden := m.overridden && s.Present() >= s.Quorum() && (m.loss != nil || !m.overrideRisksLoss(s))
	overridden = overridden && (m.mayFound || !s.unfounded())
	m.overridden, m.mayFound = false, false
	if overridden {
		m.overruledNodes = true
		return s, true
	}
	tooSoon := m.Listening() || (m.view.OthersListen && m.startsCold())
	return s, m.vouched(s) && !tooSoon
}

func (m *Machine) vouched(s findings) bool {
	if !m.witnessed(s) || len(m.unheard()) > 0 || m.outgrownByNodesWord() || m.amongCopies() {
		return false
	}
	_, doubted := m.doubtfulRelocation()
	return !doubted
}

// witnessed reports whether enough voters answer, by every membership that is known.
func (m *Machine) witnessed(s findings) bool {
	_, unvouched := m.unvouchedBy()
	return s.Verdict() != recovery.Wait && !unvouched
}

// unvouchedBy returns a membership that may be in force, by which this voter has too few witnesses.
//
// A change of members that a voter holds and has not applied may be committed all the same. Quorums of the new members
// may then have acknowledged writes, and after a removal they can be smaller.
func (m *Machine) unvouchedBy() (_ Membership, found bool) {
	lacksWitnesses := func(r Membership) bool { return r.Votes(m.id) && m.gather(r).Verdict() == recovery.Wait }
	for _, r := range append(m.unappliedAnywhere(), m.membership) {
		if r.Index > m.membership.Index && lacksWitnesses(r) {
			return r, true
		}
		if bystanders, found := r.Bystanders(); found && lacksWitnesses(bystanders) {
			return bystanders, true
		}
	}
	return Membership{}, false
}

// unappliedAnywhere returns the changes of members that this voter or a witness holds, and that none is known to have applied.
func (m *Machine) unappliedAnywhere() []Membership {
	held := slices.Clone(m.view.Unapplied)
	for _, p := range m.witnesses(m.membership) {
		if m.believes(p) {
			held = append(held, p.said.Unapplied...)
		}
	}
	return slices.DeleteFunc(held, func(r Membership) bool { return r.Index <= m.membership.Index })
}

// startsCold reports whether this voter is starting, and hears from no leader that could show that the membership is current.
// It may have changed since: each of the others may have an old disk, or have been out of reach meanwhile.
func (m *Machine) startsCold() bool {
	if m.phase.InRaft() || !m.membership.Votes(m.id) {
		return false
	}
	// A leader that has been frozen believes in itself for a while, so its word needs that of enough voters that stayed up.
	// One of those was in any quorum that changed the members. A suspect's term may be that of an election that nobody heard of.
	s := m.gather(m.membership)
	var term uint64
	for _, r := range s.Others {
		if r.Standing == recovery.Sound {
			term = max(term, r.Term)
		}
	}
	leaders := m.countWitnesses(func(t *Testimony) bool { return !t.NotLeading && t.Term == term })
	return s.Witnesses(recovery.Sound) < s.Needed() || leaders == 0
}

// unheard names those that a cold start must hear from besides its survey's witnesses, since only they can tell that it
// has changed. Another voter may have a newer list of them than this one.
func (m *Machine) unheard() []string {
	if !m.startsCold() {
		return nil
	}
	names := m.awaited()
	for _, p := range m.witnesses(m.membership) {
		names = append(names, p.said.Awaits...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// awaited is this voter's own part of unheard: those that its config lists, that were being added, or that have called lately.
func (m *Machine) awaited() (names []string) {
	if !m.startsCold() {
		return nil
	}
	voters := m.membership.Restored() // The survey itself allows for a demoted voter.
	mayHaveShrunk := m.listsFewerThan(voters)
	for _, p := range m.peers {
		mayVoteNow := m.expected.Has(p.id) || m.membership.Has(p.id) || m.view.Now-p.activeAt < nonMemberTime
		mayBeNeeded := !voters.Votes(p.id) || (mayHaveShrunk && m.expected.Has(p.id))
		if p.said == nil && mayVoteNow && mayBeNeeded {
			names = append(names, p.Name)
		}
	}
	return names
}

// Listening reports whether a cold start is still giving others the time to call.
func (m *Machine) Listening() bool {
	enough := greetingTime
	if m.view.Called {
		if enough = calledGreetingTime; m.membership.OnlyVoter(m.id) {
			enough = loneCalledGreetingTime
		}
	}
	return m.config.Reachable && m.view.Members.Index > 0 && (m.view.Listened < enough || m.view.AnswerIsDue) && m.startsCold()
}
