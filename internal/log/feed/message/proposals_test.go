package message

import (
	"reflect"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
)

func FuzzProposalFrames(f *testing.F) {
	f.Add(AppendProposal(AppendProposal(AppendProposer(nil, Proposer{ClusterName{1}, format.Newest, 5}), []byte("one"), 0), make([]byte, 200), 0))
	f.Add(AppendAnswers(nil, Answers{ClusterName{1}, token.Terms{{First: 3, Number: 2}}, time.Millisecond, []voter.Outcome{
		{Number: 1, Receipt: change.Receipt{Revision: 300, Result: 2}}, {Number: 2, Err: change.ConflictError{Revision: 9}},
		{Number: 3, Err: change.ErrBusy}, {Number: 4, Err: Outdated()},
	}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if _, proposals, err := ParseProposals(frame, nil); err == nil && 2*len(proposals) > len(frame) {
			t.Fatalf("the proposals are %v", proposals)
		}
		if a, err := ParseAnswers(frame, nil); err == nil {
			if again, err := ParseAnswers(AppendAnswers(nil, a), nil); err != nil || !reflect.DeepEqual(again, a) {
				t.Fatalf("%+v became %+v, %v", a, again, err)
			}
		}
	})
}
