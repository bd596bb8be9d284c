package simulated

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
)

// missedSwap is what else happens while the first node is cut off, and the only voter is swapped.
type missedSwap struct {
	nodes                                         int
	restartBefore, restartAfter, stop, restartNew bool
}

func TestANodeThatMissesTheSwapOfItsOnlyVoterFindsTheNewOne(t *testing.T) {
	for name, swap := range map[string]missedSwap{
		"from the old one":                         {nodes: 1},
		"from the old one, restarted before":       {nodes: 1, restartBefore: true},
		"from the old one, restarted after":        {nodes: 1, restartAfter: true},
		"from another node":                        {nodes: 2, stop: true},
		"from another node that has a later epoch": {nodes: 2, stop: true, restartNew: true},
	} {
		t.Run(name, swap.run)
	}
}

func TestTheOnlyNodeFindsTheNewVoterAfterTheOldHasStopped(t *testing.T) {
	knownbug.Expect(t, "node-misses-lone-swap", "the node to serve", missedSwap{nodes: 1, stop: true}.run)
}

func (s missedSwap) run(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: s.nodes, Cells: s.nodes, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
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
		if err := cluster.Admin().Reseat(t.Context(), voter.Reseat{Add: &fresh.Seat, Remove: old.Name}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		restartIf(s.restartAfter, old)
		restartIf(s.restartNew, fresh)
		if s.stop {
			old.Stop()
		}
		heal()
		cluster.Await("the node to serve", away.Node.API.Serving)
		away.Client().MustWrite(testcluster.Touch(sharedPlan))
	})
}
