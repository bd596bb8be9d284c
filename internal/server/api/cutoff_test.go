package api_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestACutOffNodeSendsItsClientsBackToTheirBalancer(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		cut, voter := cluster.Nodes[0], cluster.Voters[0]
		var target atomic.Pointer[testcluster.Process]
		target.Store(cut)
		c := testcluster.Connect(t, "balancer", testcluster.Key, grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return target.Load().Dial(ctx, addr)
		}))
		c.MustAllow(nil, anaMayView)
		cluster.Network.Cut(voter.Name, cut.Name)
		defer cluster.Network.Heal(voter.Name, cut.Name)
		target.Store(cluster.Nodes[1])
		r, failed := tuple.MustParse(anaMayView), 0
		for range 150 {
			time.Sleep(100 * time.Millisecond)
			if _, _, err := c.Check(t.Context(), nil, reference.Query{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject}); err != nil {
				failed++
			}
		}
		if failed > 20 {
			t.Errorf("%d of 150 checks failed, at ten a second", failed)
		}
	})
}
