package sequence

import (
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

// BeginEpoch adds a record that begins an epoch: the placement again. Earlier tokens of so many records before it are
// then refused. Below format.Level3, the record that raises the format will begin it, and doubts none.
func (s *Sequencer) BeginEpoch(id token.EpochID, doubted uint32) {
	s.owedEpoch = id
	if s.state.Format() >= format.Level3 {
		s.doubted = doubted
		s.add(Prepare(&change.Proposal{Body: change.Body{Kind: change.Placement, Data: s.state.Placement}}))
	}
}

func (s *Sequencer) markEpochs(placement *change.Record) {
	epochs := s.state.Epochs()
	if s.owedEpoch != 0 && placement.Format() >= format.Level3 {
		epochs, s.owedEpoch = epochs.ThenDoubting(token.Epoch{First: placement.Revision, ID: s.owedEpoch}, s.doubted), 0
	}
	placement.Data = change.MarkPlacement(placement.Data, epochs)
}

// BeginTerm adds the record that begins a leader's term in tokens. It must follow any BeginEpoch, and precede the
// leader's other records. Below format.Level4, it is put off until the record that raises the format.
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
