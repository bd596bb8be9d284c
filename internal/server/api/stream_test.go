package api_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

func TestRepliesShareAMessageButDoNotWaitForAFarCheck(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		desc := &grpc.StreamDesc{StreamName: checkstream.Stream, ClientStreams: true, ServerStreams: true}
		stream := must.Get(c.Conn.NewStream(t.Context(), desc, checkstream.Method))
		var message wrapperspb.BytesValue
		receive := func() []byte {
			if err := stream.RecvMsg(&message); err != nil {
				t.Fatal(err)
			}
			return message.GetValue()[1:]
		}
		receive() // The directory.

		const near = 100
		var batch []byte
		for i, text := range numbered("doc:%d#viewer@user:ana", near+1) {
			batch = checkstream.AppendQuery(batch, &checkstream.Query{ID: uint64(i), Key: tuple.MustParse(text).Key, FullyConsistent: i == 0})
		}
		if err := stream.SendMsg(wrapperspb.Bytes(batch)); err != nil {
			t.Fatal(err)
		}
		for _, want := range []int{near, 1} {
			denied := 0
			err := checkstream.ReadReplies(receive(), func(r *checkstream.Reply) {
				if r.Outcome == checkstream.Denied {
					denied++
				}
			})
			if err != nil || denied != want {
				t.Fatalf("a message has %d denials, want %d: %v", denied, want, err)
			}
		}
	})
}

func TestTheDirectoryHasTheFormatThatReleasedClientsRead(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
		var message wrapperspb.BytesValue
		if err := stream.RecvMsg(&message); err != nil {
			t.Fatal(err)
		}
		if first := must.Get(checkstream.ReadDirectory(message.GetValue()[1:])).Placement[0]; first != 1 {
			t.Errorf("its placement has format %d", first)
		}
	})
}
