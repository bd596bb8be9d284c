package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

type dialer = func(context.Context, string) (net.Conn, error)

func connectBy(t *testing.T, dial dialer, endpoints ...string) *client.Client {
	c := must.Get(client.New(client.Config{Endpoints: endpoints, Key: testcluster.Key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}))
	t.Cleanup(c.Close)
	return c
}

// balancer is the only address that its client can reach. It gives each new connection to its target.
type balancer struct{ target atomic.Pointer[dialer] }

func (b *balancer) point(cluster *testcluster.Cluster, node int) {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		return cluster.Network.Host("client").Dial(ctx, cluster.Nodes[node].API)
	}
	b.target.Store(&dial)
}

func (b *balancer) dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr != "balancer:1" {
		return nil, errors.New("no route to host")
	}
	return (*b.target.Load())(ctx, addr)
}

func behind(t *testing.T, cluster *testcluster.Cluster) (*balancer, *client.Client) {
	b := new(balancer)
	b.point(cluster, 0)
	c := connectBy(t, b.dial, "balancer:1")
	must.Get(c.Check(t.Context(), view(0)))
	return b, c
}

type kinship string

const unrelated, restored, copied kinship = "a new cluster", "a restore", "a copy"

// another returns a second cluster of one node, in which ana may not view document 0.
func another(t *testing.T, of *testcluster.Cluster, kind kinship) *testcluster.Cluster {
	other := testcluster.Start(t, testcluster.Options{})
	if kind == restored {
		other.RestoreFrom(of)
	}
	if kind == copied {
		restartAll(other, func() { other.Voters[0].Disk, other.Nodes[0].Disk = of.Voters[0].CopyDisk(), of.Nodes[0].CopyDisk() })
	}
	admin := other.Nodes[0].Client()
	admin.MustWriteSchema(schema)
	admin.MustWrite(testcluster.Delete(anaViews0))
	return other
}

func eachKindOfOther(t *testing.T, test func(t *testing.T, first, second *testcluster.Cluster)) {
	eachOf(t, []kinship{unrelated, restored, copied}, test)
}

func eachOf(t *testing.T, kinds []kinship, test func(t *testing.T, first, second *testcluster.Cluster)) {
	for _, kind := range kinds {
		t.Run(string(kind), func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
				test(t, cluster, another(t, cluster, kind))
			})
		})
	}
}

func TestAClientFollowsItsEndpointWhole(t *testing.T) {
	eachOf(t, []kinship{restored, copied}, func(t *testing.T, first, second *testcluster.Cluster) {
		b, c := behind(t, first)
		watch := must.Get(v1.NewWatchServiceClient(c).Watch(t.Context(), &v1.WatchRequest{}))
		b.point(second, 0)
		writeAndCheck := func() (client.Result, error) {
			check := view(0)
			var err error
			if check.Token, err = c.Write(t.Context(), sharing(t)); err != nil {
				return client.Result{}, err
			}
			result, err := c.Check(t.Context(), check)
			if err != nil {
				t.Fatalf("a check did not go where the last write went: %v", err)
			}
			return result, nil
		}
		for began := time.Now(); time.Since(began) < 6*time.Minute; time.Sleep(10 * time.Second) { // Longer than a connection lasts.
			if result, err := writeAndCheck(); !result.Allowed && !strings.Contains(status.Convert(err).Message(), "pemba promote") {
				t.Fatalf("while the first cluster runs: %+v, %v", result, err)
			}
		}
		first.Nodes[0].Stop()
		second.Promote()
		if result, err := writeAndCheck(); result.Allowed || err != nil {
			t.Fatalf("the client has stayed with the first cluster: %v", err)
		}
		var err error
		for err == nil {
			_, err = watch.Recv()
		}
		if status.Code(err) != codes.Unavailable {
			t.Errorf("the watch of the first cluster: %v", err)
		}
	})
}

func TestAClientWorksAgainOnceItsClusterIsReplaced(t *testing.T) {
	eachOf(t, []kinship{restored, copied}, func(t *testing.T, first, second *testcluster.Cluster) {
		b, c := behind(t, first)
		b.point(second, 0)
		first.Nodes[0].Stop()
		if result, err := c.Check(t.Context(), view(0)); !strings.Contains(status.Convert(err).Message(), "run `pemba promote --endpoint balancer:1") {
			t.Errorf("before the promotion: %+v, %v", result, err)
		}
		second.Promote()
		if result, err := c.Check(t.Context(), view(0)); result.Allowed || err != nil {
			t.Errorf("%+v, %v", result, err)
		}
	})
}

func TestAnEndpointThatWasNeverOfTheClusterIsNotAFallback(t *testing.T) {
	eachKindOfOther(t, func(t *testing.T, first, second *testcluster.Cluster) {
		var listening atomic.Bool
		c := connectBy(t, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "second:1" && listening.Load() {
				return second.Network.Host("client").Dial(ctx, second.Nodes[0].API)
			} else if addr == "first:1" {
				return first.Network.Host("client").Dial(ctx, first.Nodes[0].API)
			}
			return nil, errors.New("no route to host")
		}, "first:1", "second:1")
		must.Get(c.Check(t.Context(), view(0)))
		listening.Store(true)
		first.Nodes[0].Stop()
		if result, err := c.Check(t.Context(), view(0)); status.Code(err) != codes.Unavailable {
			t.Errorf("%+v, %v", result, err)
		}
	})
}

func TestAnEndpointThatIsFirstReachedAfterAColdStartIsUsed(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		var restarted atomic.Bool
		c := connectBy(t, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != map[bool]string{false: "first:1", true: "second:1"}[restarted.Load()] {
				return nil, errors.New("no route to host")
			}
			return cluster.Network.Host("client").Dial(ctx, cluster.Nodes[0].API)
		}, "first:1", "second:1")
		must.Get(c.Check(t.Context(), view(0)))
		restartAll(cluster, func() { restarted.Store(true) })
		if _, err := c.Check(t.Context(), view(0)); err != nil {
			t.Errorf("the client did not move: %v", err)
		}
	})
}

func TestAStandardCallIsRefusedByAnotherCluster(t *testing.T) {
	eachKindOfOther(t, func(t *testing.T, first, second *testcluster.Cluster) {
		other := second.Nodes[0].Client() // As behind a proxy that chooses for each call.
		c := connect(t, first, first.Nodes[0], testcluster.Key, grpc.WithUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				return other.Conn.Invoke(ctx, method, request, reply)
			}))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		r := sharing(t).GetUpdates()[0].GetRelationship()
		if _, err := v1.NewPermissionsServiceClient(c).CheckPermission(ctx, &v1.CheckPermissionRequest{Resource: r.Resource, Permission: "view", Subject: r.Subject}); err == nil {
			t.Error("the other cluster answered a check")
		}
		if _, err := c.Write(ctx, sharing(t)); err == nil || other.MustAllow(wire.Latest(), share) {
			t.Errorf("the other cluster took a write: %v", err)
		}
	})
}

func TestAClientOutlastsAColdStartWithoutItsEndpoint(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Network.Cut("client", cluster.Nodes[0].Name)
		defer cluster.Network.Heal("client", cluster.Nodes[0].Name)
		restartAll(cluster, func() {})
		check := view(0)
		check.Token = must.Get(c.Write(t.Context(), sharing(t)))
		if result, err := c.Check(t.Context(), check); !result.Allowed {
			t.Error(err)
		}
	})
}

// Through a tunnel, the address that a node gives for itself names something else on the client's side.
func TestTheKeyGoesToNoStrangerAtANodesAddress(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		var leaks atomic.Int32
		stranger := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			leaks.Add(int32(len(metadata.ValueFromIncomingContext(stream.Context(), "authorization"))))
			return status.Error(codes.Unimplemented, "this is not Pemba")
		}))
		healthpb.RegisterHealthServer(stranger, health.NewServer())
		listener := must.Get(cluster.Network.Host("stranger").Listen("stranger"))
		go func() { _ = stranger.Serve(listener) }()
		defer stranger.Stop()
		c := connectBy(t, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "tunnel:1" {
				return cluster.Network.Host("client").Dial(ctx, cluster.Nodes[0].API)
			}
			return cluster.Network.Host("client").Dial(ctx, "stranger")
		}, "tunnel:1")
		time.Sleep(5 * time.Second)
		if result, err := c.Check(t.Context(), view(0)); !result.Allowed || leaks.Load() > 0 {
			t.Errorf("the stranger got the key %d times; the check: %v", leaks.Load(), err)
		}
	})
}

func TestChecksDoNotGoToACopyAtANodesAddress(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		local := another(t, cluster, copied)
		c := connectBy(t, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "tunnel:1" {
				return cluster.Network.Host("client").Dial(ctx, cluster.Nodes[0].API)
			}
			return local.Network.Host("client").Dial(ctx, addr)
		}, "tunnel:1")
		time.Sleep(5 * time.Second)
		if result, err := c.Check(t.Context(), view(0)); !result.Allowed {
			t.Errorf("the copy answered: %v", err)
		}
	})
}
