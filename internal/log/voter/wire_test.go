package voter

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// FuzzFrames checks that whatever a voter can decode from a peer, it can encode and decode again unchanged.
func FuzzFrames(f *testing.F) {
	heartbeat, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(3))})
	if err != nil {
		f.Fatal(err)
	}
	members := life.MembershipOf([]Member{{Name: "a", Region: "east", Addr: "a:1"}})
	f.Add(encode(envelope{
		Runs: []incarnation{{Voter: 1, Run: 2}}, Raft: [][]byte{heartbeat}, Requests: []request{{Trim: &trim{Through: 7}}},
		Ping: &ping{Incarnation: 2}, Report: &report{Testimony: life.Testimony{Membership: members}},
	}))
	f.Add(encode(envelope{Proposals: tuple.AppendString(nil, change.AppendProposal(nil, &change.Proposal{Body: change.Body{Kind: change.Write}}))}))
	f.Add(encode(snapshot{Version: format.Newest, Members: members}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if e, err := decodeEnvelope(frame); err == nil {
			if again, err := decodeEnvelope(encode(e)); err != nil || !bytes.Equal(encode(again), encode(e)) {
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
