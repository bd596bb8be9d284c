package router_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// addresses says which node a new connection to each address reaches. No other address can be reached.
type addresses struct {
	*testing.T
	group *router.Group
	nodes sync.Map
}

func newAddresses(t *testing.T, endpoints ...string) *addresses {
	return newAddressesWith(t, endpoints)
}

func newAddressesWith(t *testing.T, endpoints []string, options ...grpc.DialOption) *addresses {
	a := &addresses{T: t}
	a.group = must.Get(router.NewGroup(router.Config{Endpoints: endpoints, Plaintext: true, DialOptions: options, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if node, ok := a.nodes.Load(addr); ok {
			return node.(*testcluster.Process).Dial(ctx, addr)
		}
		return nil, errors.New("no route to host")
	}}))
	return a
}

func (a *addresses) open() *router.Router {
	r := a.group.Open("Bearer " + testcluster.Key)
	a.Cleanup(r.Close)
	return r
}

// expect reads the schema, whose only type names its cluster, or else an error with the wanted text.
func (a *addresses) expect(r *router.Router, want string) {
	a.Helper()
	reply, err := v1.NewSchemaServiceClient(r).ReadSchema(a.Context(), &v1.ReadSchemaRequest{})
	if !strings.Contains(reply.GetSchemaText()+status.Convert(err).Message(), want) {
		a.Errorf("got %v, %v; want %q", reply, err, want)
	}
}

func named(cluster *testcluster.Cluster, name string) *testcluster.Process {
	cluster.Nodes[0].Client().MustWriteSchema("definition " + name + " {}")
	return cluster.Nodes[0]
}

func TestAGroupNeverGoesToTheClusterThatItsOwnWasRestoredFrom(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, old *testcluster.Cluster) {
		abandoned, between, live := named(old, "abandoned"), testcluster.Start(t, testcluster.Options{}), testcluster.Start(t, testcluster.Options{})
		between.RestoreFrom(old)
		live.RestoreFrom(between)
		live.Promote()
		a := newAddresses(t, "balancer:1")
		a.nodes.Store("balancer:1", named(live, "live"))
		first := a.open()
		a.expect(first, "definition live")

		for _, other := range []*testcluster.Process{abandoned, named(between, "between")} {
			a.nodes.Store("balancer:1", other)
			a.expect(a.open(), unpromoted)
			a.expect(first, "definition live")
		}
		live.Nodes[0].Crash()
		a.expect(first, unpromoted)
		live.Nodes[0].Start()
		a.nodes.Store("balancer:1", live.Nodes[0])
		a.expect(first, "definition live")
	})
}

func TestAGroupThatMetItsClusterBeforeTheRestoreLearnsOfIt(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, old *testcluster.Cluster) {
		abandoned, live := named(old, "abandoned"), testcluster.Start(t, testcluster.Options{})
		a := newAddresses(t, "balancer:1")
		a.nodes.Store("balancer:1", live.Nodes[0])
		r := a.open()
		a.expect(r, "no schema")
		time.Sleep(time.Second)
		live.RestoreFrom(old)
		live.Promote()
		named(live, "live")
		time.Sleep(2 * time.Second) // An idle client pings only every 10 s.

		a.nodes.Store("balancer:1", abandoned)
		live.Nodes[0].Crash()
		a.expect(r, unpromoted)
	})
}

// earlierGreeting has only the headers that the fifth version greets with.
type earlierGreeting struct{ grpc.ClientStream }

func (s earlierGreeting) Header() (metadata.MD, error) {
	header, err := s.ClientStream.Header()
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		return !slices.Contains([]string{checkstream.HistoryHeader, checkstream.SecretHeader, checkstream.TimeHeader, checkstream.ClockHeader, checkstream.LevelHeader}, name)
	})
	return header, err
}

func TestAnAncestorOfAnEarlierVersionIsNotFollowed(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, old *testcluster.Cluster) {
		abandoned, live := named(old, "abandoned"), testcluster.Start(t, testcluster.Options{})
		live.RestoreFrom(old)
		live.Promote()
		var isEarlier atomic.Bool
		a := newAddressesWith(t, []string{"balancer:1"}, grpc.WithStreamInterceptor(
			func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				stream, err := open(ctx, desc, conn, method, options...)
				if err == nil && isEarlier.Load() {
					stream = earlierGreeting{stream}
				}
				return stream, err
			}))
		a.nodes.Store("balancer:1", named(live, "live"))
		r := a.open()
		a.expect(r, "definition live")
		isEarlier.Store(true)
		a.nodes.Store("balancer:1", abandoned)
		live.Nodes[0].Crash()
		a.expect(r, "it runs version 6 or earlier")
	})
}

func TestAGroupDoesNotFollowANodeOfAnUnrelatedCluster(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
		named(origin, "origin")
		cluster, sibling := testcluster.Start(t, testcluster.Options{}), testcluster.Start(t, testcluster.Options{})
		cluster.RestoreFrom(origin)
		cluster.Promote()
		sibling.RestoreFrom(origin)
		a, live := newAddresses(t, "balancer:1"), named(cluster, "live")
		a.nodes.Store("balancer:1", live)
		first := a.open()
		for _, other := range []*testcluster.Cluster{testcluster.Start(t, testcluster.Options{}), sibling} {
			a.expect(first, "definition live")
			a.nodes.Store("balancer:1", named(other, "other"))
			second := a.open()
			a.expect(second, "has not been promoted")
			a.expect(first, "definition live")

			live.Crash()
			a.expect(first, "has not been promoted")
			live.Start()
			a.nodes.Store("balancer:1", live)
			a.expect(second, "definition live")
		}
	})
}

// Behind sidecars or tunnels, the nodes of two clusters may both have the very address that the client dials.
func TestAGroupDoesNotFollowAnUnrelatedClusterWithTheAddressOfItsOwn(t *testing.T) {
	const addr = "127.0.0.1:1"
	alike := testcluster.Options{Configure: func(c *node.Config) { c.Self.API = addr }}
	testcluster.Simulate(t, alike, func(t *testing.T, own *testcluster.Cluster) {
		a, other := newAddresses(t, addr), named(testcluster.Start(t, alike), "other")
		a.nodes.Store(addr, named(own, "own"))
		r := a.open()
		a.expect(r, "definition own")
		own.CrashAll()
		a.nodes.Store(addr, other)
		a.expect(r, "has not been promoted")
	})
}

func TestAGroupGoesBackFromACopyOnlyByAnotherPromotion(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		blue := named(cluster, "blue")
		copied := copyOf(t, cluster)
		a, green, promoted := newAddresses(t, "balancer:1"), named(copied, "green"), copied.Promote()
		a.nodes.Store("balancer:1", blue)
		first := a.open()
		a.expect(first, "definition blue")
		a.nodes.Store("balancer:1", green)
		blue.Stop()
		a.expect(a.open(), "definition green")
		a.expect(first, "definition green")

		blue.Start()
		cluster.AwaitServing()
		a.nodes.Store("balancer:1", blue)
		a.expect(a.open(), "has replaced")
		a.expect(first, "definition green")
		green.Stop()
		a.expect(first, "--replaces "+string(promoted))
		cluster.Promote(promoted)
		a.expect(first, "definition blue")
	})
}

func TestAnEndpointThatTheClusterHasNamedIsUsedAfterAColdStart(t *testing.T) {
	const second = "second:1"
	ownPort := func(c *node.Config) {
		if strings.HasSuffix(c.Self.Name, "-2") {
			c.Self.API = second
		}
	}
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 2, Configure: ownPort}, func(t *testing.T, cluster *testcluster.Cluster) {
		a := newAddresses(t, "first:1", second)
		a.nodes.Store("first:1", named(cluster, "live"))
		r := a.open()
		a.expect(r, "definition live")

		a.nodes.Delete("first:1")
		cluster.CrashAll()
		for _, p := range cluster.Processes() {
			p.Start()
		}
		cluster.AwaitServing()
		a.nodes.Store(second, cluster.Nodes[1])
		a.expect(r, "definition live")
	})
}

func TestOneNodesRefusalOfAKeyFailsNoCallThatAnotherTakes(t *testing.T) {
	lacksKey := func(c *node.Config) {
		if strings.HasSuffix(c.Self.Name, "-2") {
			c.Keys = must.Get(auth.NewKeyring("another", ""))
		}
	}
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 2, Configure: lacksKey}, func(t *testing.T, cluster *testcluster.Cluster) {
		a := newAddresses(t, "first:1", "second:1")
		a.nodes.Store("first:1", named(cluster, "live"))
		a.nodes.Store("second:1", cluster.Nodes[1])
		cluster.Network.Delay(cluster.Nodes[0].Name, testcluster.ClientHost, 100*time.Millisecond)
		r := a.open()
		a.expect(r, "definition live")

		cluster.Nodes[0].Crash()
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := v1.NewSchemaServiceClient(r).ReadSchema(t.Context(), &v1.ReadSchemaRequest{}); status.Code(err) != codes.PermissionDenied || time.Since(began) > 0 {
			t.Errorf("with only the refusing node up, a call gave %v after %v", err, time.Since(began))
		}
	})
}

// The balancer deals in turn. It gives the link's stream to the live cluster, and its connection for HTTP to another.
func TestHTTPDoesNotStayWithAnotherClusterBehindABalancer(t *testing.T) {
	dealInTurn(t, testcluster.Key)
}

func TestHTTPDoesNotStayWithAnotherClusterThatLacksItsKey(t *testing.T) { dealInTurn(t, "another") }

func dealInTurn(t *testing.T, othersKey string) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		other := testcluster.Start(t, testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(othersKey, "")) }})
		behind, turns := []*testcluster.Process{other.Nodes[0], named(cluster, "live")}, new(atomic.Int32)
		r := must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "balancer:1" {
				return nil, errors.New("no route to host")
			}
			return behind[turns.Add(1)%2].Dial(ctx, addr)
		}})).Open("Bearer " + testcluster.Key)
		defer r.Close()

		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://pemba/v1/schema/read", strings.NewReader("{}")))
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		response, err := r.RoundTrip(request)
		must.Do(err)
		defer response.Body.Close()
		if text := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(text, "definition live") {
			t.Errorf("got %d %s", response.StatusCode, text)
		}
	})
}
