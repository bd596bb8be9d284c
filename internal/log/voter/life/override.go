package life

import (
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// acceptedLoss is a break that the log owes nodes. Any sitting leader's batch ends the debt, since a later break would
// only stop nodes that have followed on already.
type acceptedLoss struct {
	// term is the one after which the break must come.
	term uint64
	// sureThrough is the last revision that any voter had applied when the loss was accepted.
	sureThrough tuple.Revision
}

// happen has a suspect take the word of whichever majority is present. If too few of them have their data
// for that to be safe, even supposing that no disk is old, the operator must have accepted the loss.
func (e Override) happen(m *Machine) {
	name, moved := m.config.Self.Name, m.displacedVoters()
	switch s := m.gather(m.membership); {
	case m.view.Leader != 0:
		// Such a leader would go on with the empty voters as if nothing had been lost.
		if m.Sound() && s.risksLoss() {
			m.refuse("voter %s still takes %s for the leader, though it hears only %d of %d voters with their data: "+
				"wait a few seconds, and run this again if the log has stopped", name, m.NameOf(m.view.Leader), s.Intact(), s.Voters)
		}
	case len(moved) > 0:
		m.refuse("a disk is at a new address for %s. %s", strings.Join(moved, ", "), MoveAdvice)
	case s.Present() < s.Quorum():
		m.refuse("voter %s reaches %d of %d voters, and the log needs %d: start voters with empty disks "+
			"under the names of lost ones, and run this again", name, s.Present(), s.Voters, s.Quorum())
	case s.unfounded() && !e.NewCluster:
		m.refuse("%s", NewClusterAdvice)
	case !m.overrideRisksLoss(s):
		m.overridden, m.mayFound = !m.Sound(), e.NewCluster
		m.copyAccepted = m.copyAccepted || m.amongCopies()
	case e.AcceptLoss:
		m.acceptLoss(s)
		m.overridden = !m.Sound()
	default:
		m.refuse("only %d of %d voters have their data, so the newest acknowledged writes may be "+
			"on the others alone: bring one of those back, or add --accept-loss", s.Intact(), s.Voters)
	}
}

func (m *Machine) refuse(format string, args ...any) {
	m.do(Refuse{fault.New(codes.FailedPrecondition, "", format, args...)})
}

// risksLoss reports whether an acknowledged write may be on none of the surveyed disks, even if none of them is old.
func (s findings) risksLoss() bool {
	return s.Intact() < s.Quorum() && !s.unfounded()
}

// unfounded reports whether none of the surveyed disks has a record.
func (s findings) unfounded() bool { return !recovery.Founding.Before(s.floor) }

// overrideRisksLoss allows for an even number, of which half are enough.
func (m *Machine) overrideRisksLoss(s findings) bool { return s.risksLoss() && !m.witnessed(s) }

func (m *Machine) acceptLoss(s findings) {
	sureThrough := m.view.History.Last.Revision
	for _, p := range m.witnesses(m.membership) {
		if m.believes(p) {
			sureThrough = max(sureThrough, p.said.Applied.Revision)
		}
	}
	if m.loss != nil {
		sureThrough = m.loss.sureThrough
	}
	m.loss = &acceptedLoss{s.term, sureThrough}
}

// OwesBreak reports whether a leader's first batch must mark an accepted loss.
func (m *Machine) OwesBreak() bool { return m.loss != nil }

// DoubtedRecords counts those that nobody knew to be committed when a loss was accepted. They are kept, since they may
// have been acknowledged. But the lost voters may as well have replaced them, and given out tokens for their revisions.
func (m *Machine) DoubtedRecords() uint32 {
	if m.loss == nil {
		return 0
	}
	applied := m.view.History.Last.Revision
	return uint32(applied - min(m.loss.sureThrough, applied)) // A leader has far fewer in flight.
}
