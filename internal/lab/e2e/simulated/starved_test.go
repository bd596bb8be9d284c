package simulated

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/node"
)

// starvable is a front.Reserve. While it is starved, its node's port is stopped for 30 ms each time that it wakes.
type starvable struct{ starved atomic.Bool }

func (s *starvable) Rested(time.Time) {
	if s.starved.Load() {
		time.Sleep(30 * time.Millisecond)
	}
}
func (*starvable) Spare() bool    { return true }
func (*starvable) SetBehind(bool) {}

func TestAStarvedNodeSendsOrdinaryClientsToItsPeersForAWhile(t *testing.T) {
	hosts := map[string]*starvable{}
	options := testcluster.Options{Nodes: 3, Cells: 3, Configure: func(c *node.Config) {
		hosts[c.Self.Name] = new(starvable)
		c.Reserve = hosts[c.Self.Name]
	}}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		testcluster.NewLedger(cluster.Nodes[0]).Write(1)
		var clients [8]*testcluster.Client
		for i := range clients {
			clients[i] = dealingClient(t, cluster.Nodes)
			answeredOf(t, cluster.Nodes[0], clients[i], 300*time.Millisecond)
		}
		starved := cluster.Nodes[0]
		hosts[starved.Name].starved.Store(true)
		var checks sync.WaitGroup
		for range 40 {
			for i := range 400 {
				checks.Go(func() { checkQuickly(t, clients[i%len(clients)]) })
			}
			time.Sleep(5 * time.Millisecond)
		}
		checks.Wait()
		hosts[starved.Name].starved.Store(false)
		if n := answeredOf(t, starved, clients[0], time.Second); n > 0 {
			t.Errorf("the node still took %d checks", n)
		}
		time.Sleep(2 * time.Second)
		if answeredOf(t, starved, clients[0], time.Second) == 0 {
			t.Error("its clients have not come back")
		}
	})
}

func checkQuickly(t *testing.T, client *testcluster.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	row := tuple.MustParse("doc:d#viewer@user:ana")
	if _, _, err := client.Check(ctx, nil, reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject}); err != nil {
		t.Error(err)
	}
}
