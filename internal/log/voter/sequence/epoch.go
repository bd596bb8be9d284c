package sequence

import (
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

// BeginEpoch adds a record that begins an epoch: the placement again. Below format.Level3, the one that raises the format will.
func (s *Sequencer) BeginEpoch(id token.EpochID) {
	s.owedEpoch = id
	if s.state.Format() >= format.Level3 {
		s.add(Prepare(&change.Proposal{Body: change.Body{Kind: change.Placement, Data: s.state.Placement}}))
	}
}

func (s *Sequencer) markEpochs(placement *change.Record) {
	epochs := s.state.Epochs()
	if s.owedEpoch != 0 && placement.Format() >= format.Level3 {
		epochs, s.owedEpoch = epochs.Then(token.Epoch{First: placement.Revision, ID: s.owedEpoch}), 0
	}
	placement.Data = change.MarkPlacement(placement.Data, epochs)
}
