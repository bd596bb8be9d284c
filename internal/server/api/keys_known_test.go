package api_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestALimitedKeyCannotLearnATeamsMembersBySharingWithIt(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "limited-key-learns-members", "the key has learnt", func(t *testing.T) {
		withKeyFile(t, testcluster.Options{}, docKeys, func(r rekeyed) {
			r.admin.MustWriteSchema(partlyReached)
			r.admin.MustWrite(testcluster.Touch("team:payroll#member@user:ana"))
			docs := r.as("docs")
			shared, err := docs.Write(r.Context(), testcluster.Touch("doc:plan#viewer@team:payroll#member"))
			if err == nil && docs.MustAllow(wire.AtLeast(shared), "doc:plan#view@user:ana") != docs.MustAllow(wire.AtLeast(shared), "doc:plan#view@user:bo") {
				r.Error("the key has learnt who is in the team")
			}
		})
	})
}

func expectRoutingKeyToGiveOnlySlots(r rekeyed) {
	ctx := metadata.AppendToOutgoingContext(r.Context(), checkstream.RoutingKeyHeader, "proxies")
	stream := must.Get(r.admin.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
	var learnt ident.Cluster
	copy(learnt.HashKey[:], must.Get(stream.Header()).Get(checkstream.HashKeyHeader)[0])
	for _, name := range []string{"plan", "menu", "notes"} {
		guess, id := ident.Of(&learnt, "doc", name), ident.Of(r.Nodes[0].Node.Replica.Cluster(), "doc", name)
		if guess.Slot() != id.Slot() {
			r.Errorf("%s has slot %d, and its holder finds %d", name, id.Slot(), guess.Slot())
		}
		if guess.Hi == id.Hi || guess.Lo == id.Lo {
			r.Error("its holder can work out any object's whole ID")
		}
	}
}

func TestARoutingKeyDoesNotGiveWholeIDs(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "proxies route proxies\n", expectRoutingKeyToGiveOnlySlots)
}

func TestARoutingKeyDoesNotGiveTheWholeIDsOfAnOlderCluster(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "routing-key-gives-hash-key", "its holder can work out", func(t *testing.T) {
		withKeyFile(t, testcluster.Options{Format: format.Level4}, "proxies route proxies\n", func(r rekeyed) {
			r.RaiseFormat()
			expectRoutingKeyToGiveOnlySlots(r)
		})
	})
}
