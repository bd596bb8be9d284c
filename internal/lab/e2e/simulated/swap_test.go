package simulated

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
)

func TestANodeThatMissesTheSwapOfItsOnlyVoterFindsTheNewOne(t *testing.T) { missSwap(t, false) }

func TestANodeThatMissesASwapFindsTheNewVoterAfterTheOldHasStopped(t *testing.T) {
	knownbug.Expect(t, "node-misses-lone-swap", "the node to serve", func(t *testing.T) { missSwap(t, true) })
}

func missSwap(t *testing.T, stopOld bool) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 2, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		away, old := cluster.Nodes[0], cluster.Voters[0]
		away.Client().MustWriteSchema(testcluster.LedgerSchema)
		heal := cutFromVoters(cluster, away)
		fresh := cluster.ListVoter("fresh", "fresh", old.Region, nil)
		fresh.Start()
		if err := cluster.Admin().Reseat(t.Context(), voter.Reseat{Add: &fresh.Seat, Remove: old.Name}); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(10 * time.Second); stopOld {
			old.Stop()
		}
		heal()
		cluster.Await("the node to serve", away.Node.API.Serving)
		away.Client().MustWrite(testcluster.Touch(sharedPlan))
	})
}
