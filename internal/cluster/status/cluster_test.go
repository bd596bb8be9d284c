package status_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func simulate(t *testing.T, o testcluster.Options, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, o)
		time.Sleep(5 * time.Second)
		test(t, cluster)
	})
}

// report returns a node's report, whose printed form must have each part, or lack it if it starts with "!".
func report(t *testing.T, from *testcluster.Process, parts ...string) *status.Report {
	t.Helper()
	r := from.Node.Status.Report(t.Context())
	var text strings.Builder
	if err := r.Print(&text); err != nil {
		t.Fatal(err)
	}
	for _, part := range parts {
		if part, absent := strings.CutPrefix(part, "!"); strings.Contains(text.String(), part) == absent {
			t.Errorf("the report has %q: %v\n%s", part, absent, &text)
		}
	}
	return r
}

// wantLags expects the nodes of one region to be 3 s behind, give or take the idle log's tick, and no others at all.
func wantLags(t *testing.T, r *status.Report, behind string) {
	t.Helper()
	for _, region := range r.Regions {
		for _, n := range region.Nodes {
			if lags := region.Name == behind; lags && (n.LagMillis < 2400 || n.LagMillis > 3600) || !lags && n.LagMillis != 0 {
				t.Errorf("as seen from %s, %s is %d ms behind", r.SeenFrom, n.Name, n.LagMillis)
			}
		}
	}
}

func TestLagOfAWholeRegionShows(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Skew.Store(int64(time.Hour))
		for range 10 {
			time.Sleep(130 * time.Millisecond)
			wantLags(t, report(t, cluster.Nodes[0], "Nothing is wrong"), "")
		}
		behind := cluster.Nodes[4:]
		for _, voter := range cluster.Voters {
			for _, n := range behind {
				cluster.Network.Delay(voter.Name, n.Name, 3*time.Second)
			}
		}
		time.Sleep(10 * time.Second)
		for _, from := range []*testcluster.Process{cluster.Nodes[0], behind[0]} {
			wantLags(t, report(t, from, "!Nothing is wrong"), behind[0].Region)
		}
	})
}

func TestCoverOfADeadNode(t *testing.T) {
	const inRegion, elsewhere, nowhere = "other nodes answer for those slots", "go to another region", "calls that need them fail"
	for name, c := range map[string]struct {
		options testcluster.Options
		dead    []int
		want    []string
	}{
		"a second cell":     {testcluster.Options{Nodes: 2, Cells: 2}, []int{1}, []string{inRegion}},
		"a second region":   {testcluster.Options{Regions: 3, Nodes: 2}, []int{1}, []string{elsewhere, "!" + inRegion}},
		"no other copy":     {testcluster.Options{Nodes: 2}, []int{1}, []string{nowhere, "!" + inRegion}},
		"both copies, dead": {testcluster.Options{Nodes: 4, Cells: 2}, []int{1, 2, 3}, []string{nowhere}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.options, func(t *testing.T, cluster *testcluster.Cluster) {
				for _, i := range c.dead {
					cluster.Nodes[i].Crash()
				}
				report(t, cluster.Nodes[0], c.want...)
			})
		})
	}
}

// The advice is put to the test: each restart has the effect that the report foretold.
func TestWhetherAVoterCanStop(t *testing.T) {
	for name, c := range map[string]struct {
		voters, down int
		want         string
		recovers     bool
	}{
		"one of one":    {1, 0, "until it was back", true},
		"two of two":    {2, 0, "until it was back", true},
		"all of three":  {3, 0, "Safe to stop now", true},
		"two of three":  {3, 1, "even a clean restart would not end that", false},
		"three of four": {4, 1, "until it was back", true},
		"four of five":  {5, 1, "Safe to stop now", true},
		"three of five": {5, 2, "even a clean restart would not end that", false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: c.voters}, func(t *testing.T, cluster *testcluster.Cluster) {
				for _, v := range cluster.Voters[c.voters-c.down:] {
					v.Crash()
				}
				time.Sleep(10 * time.Second)
				from, v := cluster.Nodes[0], cluster.Voters[0]
				safe := report(t, from, c.want).Voter(v.Name).SafeToStop
				v.Stop()
				if time.Sleep(10 * time.Second); from.Node.API.Serving() != safe {
					t.Errorf("it was safe to stop: %v, yet the node serves: %v", safe, !safe)
				}
				v.Start()
				if time.Sleep(15 * time.Second); from.Node.API.Serving() != c.recovers {
					t.Errorf("after the restart the node serves: %v", !c.recovers)
				}
				if !c.recovers {
					report(t, from, "does not end by itself", "or else run `pemba voter override`", "until the log works again", "!ends by itself", "!Safe to stop")
				}
			})
		})
	}
}

func TestVoterThatLinksTheOthersCannotStop(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		leader := report(t, cluster.Nodes[0]).Leader
		for _, a := range cluster.Voters {
			for _, b := range cluster.Voters {
				if a != b && a.Name != leader && b.Name != leader {
					cluster.Network.Cut(a.Name, b.Name)
				}
			}
		}
		time.Sleep(10 * time.Second)
		r := report(t, cluster.Nodes[0])
		for _, v := range cluster.Voters {
			if safe := r.Voter(v.Name).SafeToStop; safe == (v.Name == leader) {
				t.Errorf("%s, led by %s, is safe to stop: %v", v.Name, leader, safe)
			}
		}
	})
}
