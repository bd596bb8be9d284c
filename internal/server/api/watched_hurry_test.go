package api_test

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
)

func TestManySlightlyCostlyChecksDelayNoOthersNewsForLong(t *testing.T) {
	knownbug.Expect(t, "slightly-costly-checks-delay-revocation", "a second after write", func(t *testing.T) {
		simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
			cluster.Nodes[0].Node.API.MakeWatchedChecksCostly()
			slight := slices.Repeat([]string{"doc:slight#view@user:bo"}, 300)
			f := follow(t, watchChecks(t.Context(), c, append(slight, anaMayView)...))
			f.listen(10 * time.Second)
			before := f.checkpoints
			if f.toggle(c, uint32(len(slight)), anaViews, 10); f.checkpoints < before+2 {
				t.Errorf("10 s brought %d checkpoints", f.checkpoints-before)
			}
		})
	})
}

// A stream makes hundreds of waiting checks at once, and never blames them.
func TestAHurriedCheckThatQueuesForALongPassIsCostlyAndNotWaiting(t *testing.T) {
	load := new(testcluster.Load)
	testcluster.Simulate(t, testcluster.Options{Configure: load.Configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0].Node
		purge := fillShelf(t, cluster.Nodes[0].Client())
		purge.Client = "app"
		var costly sync.WaitGroup
		defer costly.Wait()
		load.Saturated.Store(true)
		defer load.Saturated.Store(false)
		time.Sleep(time.Second)
		for range 2*runtime.GOMAXPROCS(0) + 8 {
			costly.Go(func() { _, _ = node.Engine.Check(t.Context(), node.Replica.Head(), purge) })
		}
		time.Sleep(time.Millisecond)
		hurried, began := purge, time.Now()
		hurried.Hurried = true
		if _, err := node.Engine.Check(t.Context(), node.Replica.Head(), hurried); !errors.Is(err, check.ErrCostly) || time.Since(began) < 100*time.Millisecond {
			t.Errorf("after %v, it ended with %v", time.Since(began), err)
		}
	})
}

func TestHurriedChecksShareTheirTripsToAFarPeer(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const trip = 30 * time.Millisecond
		c.MustAllow(wire.Latest(), anaMayView)
		defer cluster.SlowLinks(testcluster.Names(cluster.Nodes[1]), testcluster.Names(cluster.Nodes[0]), netem.Slowness{Delay: trip})()
		var requests []check.Request
		for _, text := range numbered("doc:%d#view@user:bo", 1024) {
			q := tuple.MustParse(text)
			requests = append(requests, check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Client: "app", Hurried: true})
		}
		node, began := cluster.Nodes[0].Node, time.Now()
		outcomes := must.Get(node.Engine.CheckAll(t.Context(), node.Replica.Head(), requests))
		if took := time.Since(began); took < trip || took > 3*trip || slices.ContainsFunc(outcomes, func(o check.Outcome) bool { return o.Err != nil }) {
			t.Errorf("they took %v, or failed", took)
		}
	})
}
