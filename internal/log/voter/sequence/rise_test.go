package sequence

import (
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// A node that is too old stops at the record that raises the format, so its snapshot is always from before that.
func TestAWriteThatWasPassedOnAsTheFormatRoseIsRejected(t *testing.T) {
	l := newPipeline(t)
	place := func(id byte, level format.Level) *change.Proposal {
		return &change.Proposal{ID: change.RequestID{id}, ReadAt: l.sequencer.Revision(), Body: change.Body{Kind: change.Placement, Data: []byte{byte(level)}}}
	}
	l.propose(place(1, format.Level4))
	l.applyAllBut(0)
	late := change.Proposal{ID: change.RequestID{2}, ReadAt: l.sequencer.Revision(), Body: change.Body{Kind: change.Write}}
	mustReject := func(when string, b *Batch) {
		if len(b.Verdicts) != 1 || b.Verdicts[0].ID != late.ID || b.Verdicts[0].Refusal != change.ErrConflict {
			t.Errorf("%s, the verdicts are %+v", when, b.Verdicts)
		}
	}
	mustReject("in the batch of the rise", l.propose(place(3, format.Level5), &late))
	l.applyAllBut(0)
	l.sequencer = NewSequencer(l.machine)
	mustReject("under the next leader", l.propose(&late))
}
