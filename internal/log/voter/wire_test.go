package voter

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestEachEnvelopeOfAStreamKeepsItsOwnRunsInTheReleasedForm(t *testing.T) {
	type released struct {
		Runs []incarnation `cbor:"1,keyasint,omitempty"`
	}
	first, restarted := []incarnation{{Voter: 1, Run: 2}, {Voter: 2, Run: 5}}, []incarnation{{Voter: 1, Run: 3}, {Voter: 2, Run: 5}}
	sent := [][]incarnation{nil, first, first, restarted, nil, restarted, first[:1], first}
	var encoder envelopeEncoder
	var last lastRuns
	var received [][]incarnation
	for _, runs := range sent {
		frame, err := encoder.encode(&envelope{runs: runs})
		if err != nil || !bytes.Equal(frame, encode(released{runs})) {
			t.Fatalf("%v became %x, %v", runs, frame, err)
		}
		e, err := decodeEnvelope(frame, &last)
		if err != nil {
			t.Fatal(err)
		}
		received = append(received, e.runs)
	}
	if !slices.EqualFunc(sent, received, slices.Equal) {
		t.Errorf("%v came as %v", sent, received)
	}
}

// FuzzFrames checks that whatever a voter can decode from a peer, it can encode and decode again unchanged.
func FuzzFrames(f *testing.F) {
	heartbeat, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(3))})
	if err != nil {
		f.Fatal(err)
	}
	members := life.RosterOf([]Member{{Name: "a", Region: "east", Addr: "a:1"}})
	f.Add(encode(envelope{
		Runs: encode([]incarnation{{Voter: 1, Run: 2}}), Raft: [][]byte{heartbeat}, Requests: []request{{Trim: &trim{Through: 7}}},
		Ping: &ping{Incarnation: 2}, Report: &report{Testimony: life.Testimony{Roster: members}},
	}))
	f.Add(encode(envelope{Proposals: tuple.AppendString(nil, change.AppendProposal(nil, &change.Proposal{Body: change.Body{Kind: change.Write}}))}))
	f.Add(encode(snapshot{Version: format.Newest, Members: members}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if e, err := decodeEnvelope(frame, new(lastRuns)); err == nil {
			if again, err := decodeEnvelope(encode(e), new(lastRuns)); err != nil || !bytes.Equal(encode(again), encode(e)) {
				t.Errorf("the envelope %+v came back as %+v, %v", e, again, err)
			}
		}
		if s, err := decodeSnapshot(frame); err == nil {
			if again, err := decodeSnapshot(encode(s)); err != nil || !bytes.Equal(encode(again), encode(s)) {
				t.Errorf("the snapshot %+v came back as %+v, %v", s, again, err)
			}
		}
	})
}
