package api_test

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/authzed/authzed-go/pkg/requestmeta"
	"github.com/authzed/authzed-go/pkg/responsemeta"
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
)

func TestARefusalAtAdmissionIsCounted(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node := cluster.Nodes[0].Node
		for full := false; !full; {
			hog := node.Budget.Open(auth.DefaultName, budget.Reads)
			defer hog.Close()
			full = hog.Take(budget.CallBytes) != nil
		}
		_, err := c.ReadSchema(t.Context(), &v1.ReadSchemaRequest{})
		wantError(t, err, codes.Unavailable, "", "overloaded")
		if got := node.Meter.Totals().Methods[v1.SchemaService_ReadSchema_FullMethodName].ByCode[codes.Unavailable]; got != 1 {
			t.Errorf("%d refusals were counted, want 1", got)
		}
	})
}

func TestAnUnhealthyNodeSendsItsClientsAwayEachTimeTheyCall(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		time.Sleep(3 * time.Second)
		if state := c.Conn.GetState(); state != connectivity.Ready {
			t.Fatalf("a healthy node's client is %v", state)
		}
		node := cluster.Nodes[0]
		cluster.Network.Cut(cluster.Voters[0].Name, node.Name)
		cluster.Await("the node is unhealthy", func() bool { return !node.Node.API.Serving() })
		for range 2 {
			time.Sleep(2 * time.Second)
			if state := c.Conn.GetState(); state != connectivity.Idle {
				t.Fatalf("the client is %v, and should have been asked to go", state)
			}
			_, err := c.CheckPermission(t.Context(), checkRequest(nil, anaMayView))
			wantError(t, err, codes.Unavailable, "", "")
		}
	})
}

func TestTheDocumentedServiceConfigHidesANodeThatRefuses(t *testing.T) {
	_, page, _ := strings.Cut(string(must.Get(os.ReadFile("../../../docs/api.md"))), "## Retries")
	documented := strings.TrimPrefix(strings.Split(page, "```")[1], "json")
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		cut := cluster.Nodes[0]
		for _, p := range cluster.Processes() {
			cluster.Network.Cut(p.Name, cut.Name)
		}
		cluster.Await("the node is unhealthy", func() bool { return !cut.Node.API.Serving() })
		failures := func(config string) (count int) {
			names := manual.NewBuilderWithScheme("passthrough")
			names.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: cut.API}, {Addr: cluster.Nodes[1].API}}})
			c := testcluster.Connect(t, "pemba", testcluster.Key, grpc.WithResolvers(names), grpc.WithDefaultServiceConfig(config),
				grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
					return cluster.Network.Host("client").Dial(ctx, address)
				}))
			for range 10 {
				if _, err := c.CheckPermission(t.Context(), checkRequest(nil, anaMayView)); err != nil {
					count++
				}
			}
			return count
		}
		if without, with := failures("{}"), failures(documented); without == 0 || with > 0 {
			t.Errorf("%d checks failed by default, and %d with the config", without, with)
		}
	})
}

func TestAuthzedsClientFindsTheRequestIDInTheTrailer(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		// One is answered inline, and the other by the ordinary handler.
		for _, at := range []*v1.Consistency{nil, wire.Latest()} {
			var trailer metadata.MD
			must.Get(c.CheckPermission(requestmeta.WithRequestID(t.Context(), "r1"), checkRequest(at, anaMayView), grpc.Trailer(&trailer)))
			if id, err := responsemeta.GetResponseTrailerMetadata(trailer, responsemeta.RequestID); id != "r1" {
				t.Errorf("got %q, %v", id, err)
			}
		}
	})
}
