package simulated

import (
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestALeaderThatIsHeardButHearsNothingIsSoonReplaced(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		grantFor(cluster, time.Hour)
		region := leaderFirst(t, cluster)[0].Region
		inRegion := func(p *testcluster.Process) bool { return p.Region == region }
		time.AfterFunc(time.Second, func() {
			for _, from := range cluster.Processes() {
				for _, to := range cluster.Processes() {
					if !inRegion(from) && inRegion(to) {
						cluster.Network.Cut(from.Name, to.Name)
					}
				}
			}
		})
		var writers sync.WaitGroup
		for _, node := range slices.DeleteFunc(slices.Clone(cluster.Nodes), inRegion) {
			writers.Go(func() {
				if slowest := slowestWrite(t, node, 5*time.Second); slowest > 2200*time.Millisecond {
					t.Errorf("a write through %s took %v", node.Name, slowest)
				}
			})
		}
		writers.Wait()
	})
}
