package simulated

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// withEmptiedNode runs a test on two cells of one node. The second has just started with an empty disk, and cannot finish
// copying its slots until mend is called.
func withEmptiedNode(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, mend func())) {
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) { c.LogTail = time.Second }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.AwaitTrimmed(testcluster.NewLedger(cluster.Nodes[0]).Write(100))
		emptied := cluster.Nodes[1]
		emptied.Crash()
		emptied.Disk = vfs.NewCrashableMem()
		emptied.SyncDelay.Store(int64(storefault.Hang))
		emptied.Start()
		test(t, cluster, func() { emptied.SyncDelay.Store(0) })
	})
}

func checkDoc(ctx context.Context, client *testcluster.Client, i int) error {
	row := tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:%[1]d", i))
	_, _, err := client.Check(ctx, wire.Latest(), reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject})
	return err
}

// dealingClient sends its calls to the nodes in turn, and makes no health checks.
func dealingClient(t *testing.T, nodes []*testcluster.Process) *testcluster.Client {
	addresses, byAddress := manual.NewBuilderWithScheme("passthrough"), map[string]*testcluster.Process{}
	var state resolver.State
	for _, p := range nodes {
		state.Addresses, byAddress[p.API] = append(state.Addresses, resolver.Address{Addr: p.API}), p
	}
	addresses.InitialState(state)
	return testcluster.Connect(t, "region", testcluster.Key, grpc.WithResolvers(addresses),
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return byAddress[addr].Dial(ctx, addr) }))
}

// answeredOf makes checks for some time, and returns how many of them a node has answered.
func answeredOf(t *testing.T, p *testcluster.Process, client *testcluster.Client, length time.Duration) uint64 {
	t.Helper()
	before := p.Answered()
	for i := range int(length / (100 * time.Millisecond)) {
		if err := checkDoc(t.Context(), client, i); err != nil {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return p.Answered() - before
}

func TestAnEmptiedNodeIsSparedWhileAnotherCellHasItsSlots(t *testing.T) {
	withEmptiedNode(t, func(t *testing.T, cluster *testcluster.Cluster, mend func()) {
		emptied, client := cluster.Nodes[1], dealingClient(t, cluster.Nodes)
		if n := answeredOf(t, emptied, client, 5*time.Second); n > 0 || emptied.Node.API.Serving() {
			t.Errorf("without its slots, the node has answered %d checks, and serves: %v", n, emptied.Node.API.Serving())
		}

		probe := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return emptied.Dial(ctx, addr) }}
		probe.Protocols.SetUnencryptedHTTP2(true)
		defer probe.CloseIdleConnections()
		began := time.Now()
		response, err := probe.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://node/livez", http.NoBody))
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close() != nil || response.StatusCode != http.StatusOK || time.Since(began) > time.Second {
			t.Errorf("a probe over HTTP/2 got %s after %v", response.Status, time.Since(began))
		}

		if answeredOf(t, emptied, emptied.Client(), time.Second) == 0 || emptied.Node.API.Serving() {
			t.Error("a client with no other node got no answer before the node served")
		}
		mend()
		cluster.AwaitServing()
		if answeredOf(t, emptied, client, time.Second) == 0 {
			t.Error("the node gets no checks once it serves")
		}
	})
}

func TestAWarmingNodeThatIsOverloadedSendsItsClientsAway(t *testing.T) {
	withEmptiedNode(t, func(t *testing.T, cluster *testcluster.Cluster, mend func()) {
		emptied, client := cluster.Nodes[1], dealingClient(t, cluster.Nodes)
		if answeredOf(t, emptied, client, 12*time.Second) == 0 {
			t.Fatal("the node has never taken a check")
		}
		cluster.Network.Delay(emptied.Name, cluster.Nodes[0].Name, 400*time.Millisecond)
		var flood sync.WaitGroup
		flooder := emptied.Client()
		for i := range 1200 {
			flood.Go(func() { _ = checkDoc(t.Context(), flooder, 1000+i) }) // Some may be refused.
		}
		flood.Wait()
		answeredOf(t, emptied, client, 2*time.Second)
		if n := answeredOf(t, emptied, client, 5*time.Second); n > 0 {
			t.Errorf("the node still took %d checks", n)
		}
		mend()
		cluster.AwaitServing()
		if answeredOf(t, emptied, client, time.Second) == 0 {
			t.Error("the node gets no checks once it serves")
		}
	})
}

func TestAnOrdinaryClientNoticesNoReplicaComeOrGo(t *testing.T) {
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) { c.LogTail = time.Second }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.AwaitTrimmed(testcluster.NewLedger(cluster.Nodes[0]).Write(100))
		replica := cluster.AddNode("replica", cluster.Nodes[0].Region, placement.OwnCell)
		replica.SyncDelay.Store(int64(storefault.Hang))
		client := dealingClient(t, cluster.Nodes)
		if n := answeredOf(t, replica, client, 5*time.Second); n > 0 || replica.Node.API.Serving() {
			t.Errorf("without its slots, the replica has answered %d checks, and serves: %v", n, replica.Node.API.Serving())
		}
		replica.SyncDelay.Store(0)
		cluster.AwaitSettled()
		if answeredOf(t, replica, client, time.Second) == 0 {
			t.Error("the replica gets no checks once it serves")
		}

		operator, err := mesh.Listen(cluster.Network.Host("operator"), "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer operator.Close()
		if err := controller.Leave(t.Context(), operator, cluster.Nodes[0].Addr, controller.Departure{Nodes: []string{replica.Name}}); err != nil {
			t.Fatal(err)
		}
		answeredOf(t, replica, client, 5*time.Second)
		if n := answeredOf(t, replica, client, 15*time.Second); n > 0 || !errors.Is(replica.Node.Err(), controller.ErrLeft) {
			t.Errorf("the replica has answered %d checks since it left, and has ended with %v", n, replica.Node.Err())
		}
		replica.Stop()
	})
}
