package api_test

import (
	"fmt"
	"slices"
	"strings"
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

func (r rekeyed) greetingFor(routingKey string) metadata.MD {
	ctx := metadata.AppendToOutgoingContext(r.Context(), checkstream.RoutingKeyHeader, routingKey)
	stream := must.Get(r.admin.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
	return must.Get(stream.Header())
}

func expectRoutingKeyToGiveOnlySlots(r rekeyed) {
	var learnt ident.Cluster
	copy(learnt.HashKey[:], r.greetingFor("proxies").Get(checkstream.HashKeyHeader)[0])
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

func TestAnOlderClusterGivesItsHashKeyOnlyToAKeyThatNamesIt(t *testing.T) {
	withKeyFile(t, testcluster.Options{Format: format.Level4}, "proxies route proxies\ntrusted hash-key trusted\n", func(r rekeyed) {
		r.RaiseFormat()
		refused := r.greetingFor("proxies")
		if len(refused.Get(checkstream.HashKeyHeader)) > 0 || !strings.Contains(fmt.Sprint(refused.Get(checkstream.RoutingRefusalHeader)), "hash-key") {
			r.Errorf("a key with route access was greeted with %q", refused)
		}
		if got := r.greetingFor("trusted").Get(checkstream.HashKeyHeader); !slices.Equal(got, []string{string(r.Nodes[0].Node.Replica.Cluster().HashKey[:])}) {
			r.Errorf("a key with hash-key access was given %q", got)
		}
	})
}

func TestTheHashKeyOfAnOlderClusterDoesNotGiveWholeIDs(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "routing-key-gives-hash-key", "its holder can work out", func(t *testing.T) {
		withKeyFile(t, testcluster.Options{Format: format.Level4}, "proxies hash-key proxies\n", func(r rekeyed) {
			r.RaiseFormat()
			expectRoutingKeyToGiveOnlySlots(r)
		})
	})
}
