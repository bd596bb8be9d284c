package simulated

import (
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// missedSwap is what else happens while the first node is cut off, and the only voter is swapped.
type missedSwap struct {
	nodes                             int
	restartBefore, restartAfter, stop bool
	// relist puts the new voter in the config file of the running node.
	relist bool
}

func TestANodeThatMissesTheSwapOfItsOnlyVoterFindsTheNewOne(t *testing.T) {
	for name, swap := range map[string]missedSwap{
		"from the old one":                   {nodes: 1},
		"from the old one, restarted before": {nodes: 1, restartBefore: true},
	} {
		t.Run(name, swap.run)
	}
}

func TestANodeFindsTheNewVoterAfterTheOldHasLeftAndRestarted(t *testing.T) {
	missedSwap{nodes: 1, restartAfter: true, relist: true}.run(t)
}

func TestANodeFindsTheNewVoterAfterTheOldHasStopped(t *testing.T) {
	missedSwap{nodes: 1, stop: true, relist: true}.run(t)
}

// A write needs only the voter, so its reply can come before the node's next proof.
func TestCallsThatWaitForTheNewVoterLeaveTheNodeServing(t *testing.T) {
	missedSwap{nodes: 1, stop: true, relist: true}.then(t, func(t *testing.T, cluster *testcluster.Cluster) {
		client := cluster.Nodes[0].Client()
		token := client.MustWrite(testcluster.Touch(sharedPlan))
		if !client.MustAllow(wire.AtLeast(token), sharedPlan) || !client.MustAllow(wire.Latest(), sharedPlan) {
			t.Error("a write to the new voter is not seen")
		}
	})
}

// What the other node has followed may as well be a copy of the voter's disk, which was started and swapped elsewhere.
func TestANodeTakesNoOtherNodesWordForItsVoters(t *testing.T) {
	missedSwap{nodes: 2, restartBefore: true, stop: true}.then(t, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[1].Client().MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(20 * time.Second)
		if away := cluster.Nodes[0].Node; away.API.Serving() || away.Err() != nil {
			t.Errorf("the node follows %v, or has stopped with %v", away.Feed.Voters(), away.Err())
		}
	})
}

func (s missedSwap) run(t *testing.T) {
	s.then(t, func(_ *testing.T, cluster *testcluster.Cluster) {
		cluster.Await("the node to serve", cluster.Nodes[0].Node.API.Serving)
		cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))
	})
}

func (s missedSwap) then(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	var listed atomic.Pointer[[]voter.Member]
	listed.Store(new([]voter.Member))
	options := testcluster.Options{Nodes: s.nodes, Cells: s.nodes, LogLevel: quiet}
	options.Configure = func(c *node.Config) { c.ListedVoters = func() []voter.Member { return *listed.Load() } }
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		away, old := cluster.Nodes[0], cluster.Voters[0]
		restartIf := func(wanted bool, p *testcluster.Process) {
			if wanted {
				p.Stop()
				p.Start()
				time.Sleep(5 * time.Second)
			}
		}
		away.Client().MustWriteSchema(testcluster.LedgerSchema)
		cutFromVoters(cluster, away)
		restartIf(s.restartBefore, old)
		fresh := cluster.ListVoter("fresh", "fresh", old.Region, nil)
		heal := cutFromVoters(cluster, away)
		fresh.Start()
		if err := cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Add: &fresh.AsVoter, Remove: old.Name}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		restartIf(s.restartAfter, old)
		if s.stop {
			old.Stop()
		}
		if s.relist {
			listed.Store(&[]voter.Member{fresh.AsVoter})
		}
		heal()
		test(t, cluster)
	})
}
