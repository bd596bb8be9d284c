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
	slowAndMend(t, func(t *testing.T, c *client.Client, victim *testcluster.Process) func() {
		share := shareOf(t, c, victim, docs)
		return func() {
			if now := answeredBy(t, c, victim, docs); now < max(share, 1) {
				t.Errorf("the mended node has only %d of the %d documents that it had", now, share)
			}
		}
	})
}

func TestChecksLeaveANodeThatIsSlowBeforeTheFirstCheckAndReturn(t *testing.T) {
	slowAndMend(t, func(t *testing.T, c *client.Client, victim *testcluster.Process) func() {
		return func() {
			const many = 400 // So many that no hash key gives one of four nodes less than an eighth.
			if now := shareOf(t, c, victim, many); now < many/8 {
				t.Errorf("the mended node has only %d of %d documents", now, many)
			}
		}
	})
}

// answeredBy checks so many documents, and returns how many of them one node answered.
func answeredBy(t *testing.T, c *client.Client, node *testcluster.Process, count int) uint64 {
	before := node.Answered()
	for doc := range count {
		must.Get(c.Check(t.Context(), view(doc)))
	}
	return node.Answered() - before
}

// shareOf is answeredBy once the client has learned the owners. It depends on the cluster's hash key, and on the client.
func shareOf(t *testing.T, c *client.Client, node *testcluster.Process, count int) uint64 {
	answeredBy(t, c, node, count)
	return answeredBy(t, c, node, count)
}

// slowAndMend makes one node slow in each way, requires that checks leave it, and mends it. Prepare runs before the
// fault, and what it returns runs 20 s after the mending.
func slowAndMend(t *testing.T, prepare func(*testing.T, *client.Client, *testcluster.Process) (expectReturned func())) {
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
					expectReturned := prepare(t, c, victim)
					mend := cluster.SlowLinks(from, to, slowness)
					checkFor(10 * time.Second)
					if longest := checkFor(10 * time.Second); longest > 50*time.Millisecond {
						t.Errorf("a check still took %v of simulated time", longest)
					}
					mend()
					checkFor(20 * time.Second)
					expectReturned()
				})
			})
		}
	}
}
