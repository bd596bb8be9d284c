package router_test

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

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAllOfAGroupsRoutersFollowAnEndpointToAnotherCluster(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, first *testcluster.Cluster) {
		second := testcluster.Start(t, testcluster.Options{})
		first.Nodes[0].Client().MustWriteSchema("definition first {}")
		second.RestoreFrom(first)
		second.Nodes[0].Client().MustWriteSchema("definition second {}")
		second.Promote()
		var behindBalancer atomic.Pointer[testcluster.Process]
		dial := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "balancer:1" {
				return nil, errors.New("no route to host")
			}
			return behindBalancer.Load().Dial(ctx, addr)
		})
		group := must.Get(router.NewGroup(router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, DialOptions: []grpc.DialOption{dial}}))
		var routers []*router.Router
		for i, name := range []string{"first", "second"} {
			behindBalancer.Store([]*testcluster.Cluster{first, second}[i].Nodes[0])
			routers = append(routers, group.Open("Bearer "+testcluster.Key))
			t.Cleanup(routers[i].Close)
			time.Sleep(time.Second)
			if name == "second" {
				first.Nodes[0].Stop()
			}
			for j, r := range routers {
				reply, err := v1.NewSchemaServiceClient(r).ReadSchema(t.Context(), &v1.ReadSchemaRequest{})
				if !strings.Contains(reply.GetSchemaText(), name) {
					t.Errorf("router %d is not with the %s cluster: %v, %v", j, name, reply, err)
				}
			}
		}
	})
}

func TestAGroupWithNoRouterLeftKeepsItsCluster(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, live *testcluster.Cluster) {
		other := testcluster.Start(t, testcluster.Options{})
		live.Nodes[0].Client().MustWriteSchema("definition live {}")
		live.Network.Delay("client", live.Nodes[0].Name, 30*time.Millisecond) // So the other greets first.
		var repointed atomic.Bool
		group := must.Get(router.NewGroup(router.Config{Endpoints: []string{"first:1", "second:1"}, Plaintext: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "second:1" && repointed.Load() {
				return other.Nodes[0].Dial(ctx, addr)
			}
			return live.Network.Host("client").Dial(ctx, live.Nodes[0].API)
		}}))
		for range 2 {
			r := group.Open("Bearer " + testcluster.Key)
			if _, err := v1.NewSchemaServiceClient(r).ReadSchema(t.Context(), &v1.ReadSchemaRequest{}); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
			r.Close()
			repointed.Store(true)
		}
	})
}
