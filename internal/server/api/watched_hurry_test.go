package api_test

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
)

func TestManySlightlyCostlyChecksDelayNoOthersNewsForLong(t *testing.T) {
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
}

func TestAHurriedCheckMayBeGivenFewerStepsThanAQuickPassHas(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		node, c := cluster.Nodes[0].Node, cluster.Nodes[0].Client()
		purge := fillShelf(t, c)
		c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Touch(numbered("shelf:small#book@book:%d", 300)...))), "shelf:small#purge@user:ana")
		purge.Resource.ID, purge.Hurried = "small", true
		for steps, want := range map[int32]error{0: nil, 256: check.ErrCostly} {
			purge.MaxSteps = steps
			if _, err := node.Engine.Check(t.Context(), node.Replica.Head(), purge); !errors.Is(err, want) {
				t.Errorf("with a limit of %d steps, it ended with %v", steps, err)
			}
		}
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

func TestTheWorkOfAQuickPassIsMetered(t *testing.T) {
	process := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	var meter check.WorkMeter
	reader := fillShelf(t, process.Client())
	reader.Permission = "reader"
	must.Get(process.Node.Engine.Check(meter.In(t.Context()), process.Node.Replica.Head(), reader))
	if meter.Total() <= 0 {
		t.Errorf("it worked for %v", meter.Total())
	}
}

func TestAStreamThatWasOnlyHeldUpKeepsItsQuickChecks(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		api := cluster.Nodes[0].Node.API
		api.MakeWatchedChecksCostly()
		limited := api.HoldUpAWatchedRound(3, 2*time.Second)
		slight := slices.Repeat([]string{"doc:slight#view@user:bo"}, 60)
		f := follow(t, watchChecks(t.Context(), c, append(slight, anaMayView)...))
		f.listen(5 * time.Second)
		before := f.checkpoints
		for i := range 30 {
			c.MustWrite([]func(...string) []tuple.Update{testcluster.Touch, testcluster.Delete}[i%2](anaViews))
			f.listen(300 * time.Millisecond)
		}
		if f.checkpoints < before+6 || limited.Load() > 0 {
			t.Errorf("9 s brought %d checkpoints, and %d tries had fewer steps", f.checkpoints-before, limited.Load())
		}
	})
}
