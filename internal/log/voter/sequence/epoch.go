package sequence

import (
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

// BeginEpoch adds a record that begins an epoch: the placement again, raised to the given format if its own is lower.
// If the epoch is a fork, earlier tokens of so many records before it are then refused. A log that has no placement with
// room for epochs begins the epoch with the first that does, and not as a fork.
func (s *Sequencer) BeginEpoch(id token.EpochID, forks bool, doubted uint32, least format.Level) {
	s.owedEpoch = id
	if placement := s.state.PlacementAtLeast(least); len(placement) > 0 && max(s.Format(), least) >= format.Level3 {
		s.forks, s.doubted = forks, doubted
		s.add(Prepare(&change.Proposal{Body: change.Body{Kind: change.Placement, Data: placement}}))
	}
}

// Format returns the level in force after the records that have been given out.
func (s *Sequencer) Format() format.Level { return s.state.Format() }

func (s *Sequencer) markEpochs(placement *change.Record) {
	epochs, next := s.state.Epochs(), token.Epoch{First: placement.Revision, ID: s.owedEpoch}
	switch {
	case s.owedEpoch == 0 || placement.Format() < format.Level3:
	case s.forks:
		epochs, s.owedEpoch = epochs.ThenFork(next, s.doubted), 0
	default:
		epochs, s.owedEpoch = epochs.Then(next), 0
	}
	placement.Data = change.MarkPlacement(placement.Data, epochs)
}

// BeginTerm adds the record that begins a leader's term in tokens. It must follow any BeginEpoch, and precede the
// leader's other records. It is put off until the log has a placement of format.Level4 or later.
func (s *Sequencer) BeginTerm(number uint32) {
	s.owedTerm = number
	s.beginOwedTerm()
}

// OweTerm has the next batch open with a further term of the same leader.
func (s *Sequencer) OweTerm(number uint32) { s.owedTerm = number }

func (s *Sequencer) beginOwedTerm() {
	if s.owedTerm == 0 || s.state.Format() < format.Level4 {
		return
	}
	next := token.Term{First: s.state.Revision + 1, Epoch: s.state.Epoch, Number: s.owedTerm, Lasting: s.state.Format() >= format.Level5}
	terms := s.state.AllTerms().Then(next)
	if next.Lasting { // The list grows with each election, so a record has only its end.
		terms = terms.Since(s.state.Terms.Last().First)
	}
	s.owedTerm = 0
	s.addWithTerms(Prepare(&change.Proposal{Body: change.Body{Kind: change.Tick}}), terms)
}
