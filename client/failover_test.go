package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestChecksAreAnsweredWhenTheWayGrowsLong(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		stop := keepChecking(t, c)
		for _, p := range cluster.Nodes {
			cluster.Network.Delay(p.Name, "client", 600*time.Millisecond)
		}
		time.Sleep(12 * time.Second)
		stop()
	})
}

// A wait that keeps growing, as behind an export on a narrow link, is no reason to refuse a few checks.
func TestChecksAreAnsweredWhileTheWayKeepsGrowing(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		stop := keepChecking(t, c)
		for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 10 * time.Millisecond {
			for _, p := range cluster.Nodes {
				cluster.Network.Delay(p.Name, "client", delay)
			}
			time.Sleep(100 * time.Millisecond)
		}
		stop()
	})
}

func countRows(ctx context.Context, c *client.Client) (int, error) {
	stream, err := v1.NewPermissionsServiceClient(c).ReadRelationships(ctx, &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})
	rows := -1
	for ; err == nil; rows++ {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		return rows, nil
	}
	return 0, err
}

func TestStreamsLeaveAPausedNode(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Network.Cut(cluster.Nodes[0].Name, "client")
		defer cluster.Network.Heal(cluster.Nodes[0].Name, "client")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		for range 30 { // Each goes to either node.
			if rows, err := countRows(ctx, c); rows != docs/2+1 {
				t.Fatalf("%d rows: %v", rows, err)
			}
		}
	})
}

func TestAWatchOutlastsAStallButNotAFreeze(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		node := cluster.Nodes[0].Name
		watch := must.Get(v1.NewWatchServiceClient(c).Watch(ctx, &v1.WatchRequest{}))
		must.Get(watch.Header())
		cluster.Network.Cut(node, "client")
		time.AfterFunc(time.Second, func() { cluster.Network.Heal(node, "client") })
		must.Get(c.Write(ctx, sharing(t)))
		must.Get(watch.Recv())
		cluster.Network.Cut(node, "client")
		defer cluster.Network.Heal(node, "client")
		if _, err := watch.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the watch of a frozen node: %v", err)
		}
	})
}

func TestWatchesOutlastAChangeOfRoutes(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 4}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		home := cluster.Nodes[0]
		cluster.Network.Cut(home.Name, "client")
		c := connectBy(t, func(ctx context.Context, addr string) (net.Conn, error) {
			return cluster.Network.Host("client").Dial(ctx, strings.TrimSuffix(addr, ":1"))
		}, home.API+":1", cluster.Nodes[4].API+":1")
		time.Sleep(time.Second)
		var watches []v1.WatchService_WatchClient
		for range 20 {
			watches = append(watches, must.Get(v1.NewWatchServiceClient(c).Watch(t.Context(), &v1.WatchRequest{})))
		}
		cluster.Network.Heal(home.Name, "client")
		time.Sleep(40 * time.Second)
		must.Get(c.Write(t.Context(), sharing(t)))
		for _, watch := range watches {
			if _, err := watch.Recv(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestBehindABalancerNoCheckWaitsForAStoppingOrFrozenNode(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		b, c := behind(t, cluster)
		stop := keepChecking(t, c)
		cluster.Nodes[0].Node.API.Drain()
		time.Sleep(time.Second) // The balancer has yet to notice.
		b.point(cluster, 1)
		time.Sleep(time.Second)
		began := time.Now()
		cluster.Nodes[0].Node.Drain(t.Context())
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("the client held up the stop for %v of simulated time", took)
		}
		time.Sleep(time.Second)

		b.point(cluster, 2)
		cluster.Network.Cut(cluster.Nodes[1].Name, "client")
		defer cluster.Network.Heal(cluster.Nodes[1].Name, "client")
		time.Sleep(2 * time.Second)
		if longest := stop(); longest > 600*time.Millisecond {
			t.Errorf("a check took %v of simulated time", longest)
		}
	})
}

func TestAReplyMayBeAsLargeAsARequest(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *client.Client) {
		schemas, text := v1.NewSchemaServiceClient(c), schema+"\n//"
		text += strings.Repeat("x", 4<<20-len(text))
		must.Get(schemas.WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: text}))
		if reply, err := schemas.ReadSchema(t.Context(), &v1.ReadSchemaRequest{}); len(reply.GetSchemaText()) != len(text) {
			t.Errorf("read %d bytes: %v", len(reply.GetSchemaText()), err)
		}
	})
}

func TestAStreamThatAsksForHeadersLeavesANodeThatRefusesIt(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		for _, p := range cluster.Processes() {
			cluster.Network.Cut(p.Name, cluster.Nodes[0].Name)
			defer cluster.Network.Heal(p.Name, cluster.Nodes[0].Name)
		}
		time.Sleep(6 * time.Second)
		// The node sets a header of its response before it runs the call, as it does for assumed relationships.
		ctx := metadata.AppendToOutgoingContext(t.Context(), "io.spicedb.requestversion", "1")
		if rows, err := countRows(ctx, c); rows != docs/2+1 {
			t.Errorf("%d rows: %v", rows, err)
		}
	})
}
