package api_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// checksOwnedBy returns checks of so many documents that a node holds.
func checksOwnedBy(owner *testcluster.Process, count int) (keys []tuple.Key) {
	for i := 0; len(keys) < count; i++ {
		if k := tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:ana", i)).Key; owner.Owns(k.Resource) {
			keys = append(keys, k)
		}
	}
	return keys
}

func TestAStreamWhoseChecksQueueIsLeftUnreadWhileItsNodeHasNoTime(t *testing.T) {
	queueForASlowPeer(t, true, false)
}

func TestTheChecksThatAreRefusedMeanwhileAreInTheDecisionLog(t *testing.T) {
	queueForASlowPeer(t, true, true)
}

func TestASlowPeerAloneLeavesNoStreamUnread(t *testing.T) { queueForASlowPeer(t, false, false) }

func queueForASlowPeer(t *testing.T, isSaturated, hasLog bool) {
	testcluster.SkipOnRealClock(t)
	processors := new(testcluster.Processors)
	keys := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keys, []byte("typed read-only the-secret-of-another\n"), 0o600))
	options := testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) {
		processors.Configure(c)
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys))
	}}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var cluster *testcluster.Cluster
		if hasLog {
			var logged logReader
			cluster, logged = logging(t, options)
			defer func() {
				if refusals := strings.Count(strings.ToUpper(strings.Join(logged(cluster.Nodes[0], "default", "typed"), " ")), "UNAVAILABLE"); refusals != 2 {
					t.Errorf("the log has %d of the two refusals", refusals)
				}
			}()
		} else {
			cluster = testcluster.Start(t, options)
			cluster.Nodes[0].Client().MustWriteSchema(documents)
		}
		asker, peer, c := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[0].Client()
		otherKey := testcluster.Connect(t, asker.API, "the-secret-of-another", grpc.WithContextDialer(asker.Dial))
		near := checksOwnedBy(asker, 1)
		keepChecking := func(lasting time.Duration) {
			for range lasting / (5 * time.Millisecond) {
				otherKey.MustAllow(nil, near[0].String())
				time.Sleep(5 * time.Millisecond)
			}
		}
		processors.UsedUp.Store(isSaturated)
		keepChecking(4 * time.Second)

		stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
		must.Do(stream.RecvMsg(new(wrapperspb.BytesValue))) // The directory.
		cluster.Network.Delay(peer.Name, asker.Name, 3*time.Second)
		for keys := range slices.Chunk(append(checksOwnedBy(peer, 1000), near...), 100) {
			var batch []byte
			for _, k := range keys {
				batch = checkstream.AppendQuery(batch, &checkstream.Query{Key: k})
			}
			must.Do(stream.SendMsg(wrapperspb.Bytes(batch)))
			keepChecking(5 * time.Millisecond)
		}
		var isAnswered atomic.Bool // Only the last check can be, until the peer has replied.
		go func() { isAnswered.Store(stream.RecvMsg(new(wrapperspb.BytesValue)) == nil) }()
		if keepChecking(200 * time.Millisecond); isAnswered.Load() == isSaturated {
			t.Errorf("saturated: %v, and the last message was read: %v", isSaturated, isAnswered.Load())
		}
		wantVerdict(t, c, near[0], isSaturated)
		processors.UsedUp.Store(false)
		if keepChecking(500 * time.Millisecond); !isAnswered.Load() {
			t.Error("the stream still waits for the slow peer, although the node has time")
		}
		wantVerdict(t, c, near[0], false)
		cluster.Network.Delay(peer.Name, asker.Name, 0)
	})
}

// wantVerdict makes a check as a call that the port would answer itself, and as one that has a handler.
func wantVerdict(t *testing.T, c *testcluster.Client, k tuple.Key, overloaded bool) {
	t.Helper()
	_, inlineErr := c.CheckPermission(t.Context(), checkRequest(nil, k.String()))
	_, handlerErr := listing.NewListServiceClient(c.Conn).Filter(t.Context(), &listing.FilterRequest{
		ResourceObjectType: k.Resource.Type, Permission: k.Relation, Subject: wire.Subject(k.Subject), Ids: []string{k.Resource.ID},
	})
	for _, err := range []error{inlineErr, handlerErr} {
		if isRefused := status.Code(err) == codes.Unavailable; isRefused != overloaded || (err != nil && !isRefused) {
			t.Errorf("overloaded: %v, and a call under the same key gave %v", overloaded, err)
		}
	}
}

func TestAFewBulkChecksThatWaitAreNoOverload(t *testing.T) {
	callsWaitForASlowPeer(t, 6, 1000, false)
}

func TestAFewBulkChecksThatThePortHasBegunAreNoOverload(t *testing.T) {
	callsWaitForASlowPeer(t, 3, 250, false)
}

func TestManyCallsOfOneCheckThatWaitAreAnOverload(t *testing.T) {
	callsWaitForASlowPeer(t, 600, 1, true)
}

// callsWaitForASlowPeer has over 512 checks wait on a saturated node, in so many bulk calls of one size.
func callsWaitForASlowPeer(t *testing.T, calls, size int, overloaded bool) {
	testcluster.SkipOnRealClock(t)
	processors := new(testcluster.Processors)
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Configure: processors.Configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		asker, peer, c := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[0].Client()
		c.MustWriteSchema(documents)
		near := checksOwnedBy(asker, 1)[0]
		keepChecking := func(lasting time.Duration) {
			for range lasting / (5 * time.Millisecond) {
				_, _ = c.CheckPermission(t.Context(), checkRequest(nil, near.String()))
				time.Sleep(5 * time.Millisecond)
			}
		}
		processors.UsedUp.Store(true)
		keepChecking(4 * time.Second)

		cluster.Network.Delay(peer.Name, asker.Name, 3*time.Second)
		var callers sync.WaitGroup
		for keys := range slices.Chunk(checksOwnedBy(peer, calls*size), size) {
			request := new(v1.CheckBulkPermissionsRequest)
			for _, k := range keys {
				one := checkRequest(nil, k.String())
				request.Items = append(request.Items, &v1.CheckBulkPermissionsRequestItem{Resource: one.Resource, Permission: one.Permission, Subject: one.Subject})
			}
			callers.Go(func() { _, _ = c.CheckBulkPermissions(t.Context(), request) })
		}
		keepChecking(500 * time.Millisecond)
		if !asker.Node.Engine.Crowded(auth.DefaultName) || !asker.Node.Replica.Store().Governor().Saturated() {
			t.Error("too few checks wait, or the node has time")
		}
		wantVerdict(t, c, near, overloaded)
		processors.UsedUp.Store(false)
		cluster.Network.Delay(peer.Name, asker.Name, 0)
		callers.Wait()
		if crowds, _ := asker.Node.Engine.Backlog(auth.DefaultName); crowds {
			t.Error("checks that have ended are still counted")
		}
	})
}
