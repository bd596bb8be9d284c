package client_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestChecksLeaveASlowNodeAndReturn(t *testing.T) {
	for name, slowness := range map[string]netem.Slowness{
		"delay":        {Delay: 300 * time.Millisecond},
		"rising delay": {Delay: time.Second, Ramp: 20 * time.Second},
		"narrow link":  {BytesPerSecond: 600},
		"loss":         {Loss: 0.4},
		"stutter":      {Stutter: netem.Stutter{Running: 20 * time.Millisecond, Stopped: 200 * time.Millisecond}},
	} {
		for _, way := range []string{"out", "in"} {
			t.Run(fmt.Sprint(name, " ", way), func(t *testing.T) {
				simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
					victim := cluster.Nodes[1]
					from, to := testcluster.Names(victim), append(testcluster.Names(cluster.Nodes...), testcluster.ClientHost)
					if way == "in" {
						from, to = to, from
					}
					checkFor := func(period time.Duration) (longest time.Duration) {
						stop := keepChecking(t, c)
						time.Sleep(period)
						return stop()
					}
					// The victim's share depends on the cluster's random hash key.
					shareOfAPass := func() uint64 {
						before := victim.Answered()
						for doc := range docs {
							must.Get(c.Check(t.Context(), view(doc)))
						}
						return victim.Answered() - before
					}
					shareOfAPass() // It teaches the client the owners.
					share := shareOfAPass()
					mend := cluster.SlowLinks(from, to, slowness)
					checkFor(10 * time.Second)
					if longest := checkFor(10 * time.Second); longest > 50*time.Millisecond {
						t.Errorf("a check still took %v of simulated time", longest)
					}
					mend()
					checkFor(20 * time.Second)
					if now := shareOfAPass(); now < share {
						t.Errorf("the mended node has only %d of the %d documents that it had", now, share)
					}
				})
			})
		}
	}
}
