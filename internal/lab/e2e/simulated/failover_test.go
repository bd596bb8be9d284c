package simulated

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// The clock is simulated, so this times the protocol: its waits, and its trips between regions. Of the two
// seconds that are allowed, it must leave some for the burst of writes that follows under load.
func TestNoWriteWaitsLongForAVoterOrARegionThatGoesSilent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ leads, wholeRegion bool }{
		"the leader": {true, false}, "the leader's region": {true, true}, "the farthest voter": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{Regions: 5, Nodes: 2, Delays: true})
				cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
				time.Sleep(10 * time.Second)
				victim := cluster.Voters[4]
				if leader := victim.Voter.Log.Status().Leader; c.leads {
					victim = cluster.Voters[slices.IndexFunc(cluster.Voters, func(v *testcluster.Process) bool { return v.Name == leader })]
				}
				lost := func(p *testcluster.Process) bool { return p == victim || c.wholeRegion && p.Region == victim.Region }
				time.AfterFunc(time.Second, func() {
					for _, a := range cluster.Processes() {
						for _, b := range cluster.Processes() {
							if lost(a) != lost(b) {
								cluster.Network.Cut(a.Name, b.Name)
							}
						}
					}
				})
				var writers sync.WaitGroup
				for _, node := range slices.DeleteFunc(slices.Clone(cluster.Nodes), lost) {
					writers.Go(func() {
						slowest := slowestWrite(t, node, 5*time.Second)
						if t.Logf("%s: %v", node.Name, slowest); slowest > 1650*time.Millisecond {
							t.Errorf("with %s lost, a write through %s took %v", victim.Name, node.Name, slowest)
						}
					})
				}
				writers.Wait()
			})
		})
	}
}

// slowestWrite starts a write every 50 ms for a while.
func slowestWrite(t *testing.T, node *testcluster.Process, span time.Duration) time.Duration {
	const gap = 50 * time.Millisecond
	client, took := node.Client(), make([]time.Duration, span/gap)
	var writes sync.WaitGroup
	for i := range took {
		writes.Go(func() {
			began := time.Now()
			if _, err := client.Write(t.Context(), testcluster.Touch(fmt.Sprintf("doc:d%d#viewer@user:%s", i, node.Name))); err != nil {
				t.Error(err)
			}
			took[i] = time.Since(began)
		})
		time.Sleep(gap)
	}
	writes.Wait()
	return slices.Max(took)
}
