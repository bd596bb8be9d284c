package status_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

func simulate(t *testing.T, o testcluster.Options, test func(*testing.T, *testcluster.Cluster)) {
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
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
					report(t, from, "does not end by itself", "run `pemba voter override`, which can lose", "until the log works again", "!ends by itself", "!Safe to stop")
				}
			})
		})
	}
}

func TestADemotedVoterShows(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		from, second, demoted := cluster.Nodes[0], cluster.Voters[1], cluster.Voters[2]
		demoted.Crash()
		time.Sleep(40 * time.Second)
		report(t, from, "It is demoted", "Only 2 voters of 3 work", "until it was back", "!clean restart")
		second.Crash()
		demoted.Start()
		time.Sleep(15 * time.Second)
		if r := report(t, from, "start or reconnect "+second.Name, "cannot stand in", "!override"); !r.Voter(demoted.Name).Demoted {
			t.Error("with no leader, the voter is not shown as demoted")
		}
		second.Start()
		time.Sleep(10 * time.Second)
		report(t, from, "Nothing is wrong", "!demoted")
	})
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

func TestANodeWithSlowLinksDoesNotBlameTheOthers(t *testing.T) {
	for name, ownVoterToo := range map[string]bool{"to other regions": false, "to every voter": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3, Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
				slow := cluster.Nodes[0]
				for _, p := range cluster.Processes() {
					if p.Region != slow.Region || ownVoterToo && p != slow {
						cluster.Network.Delay(p.Name, slow.Name, 1600*time.Millisecond)
					}
				}
				for range 5 {
					time.Sleep(3100 * time.Millisecond)
					report(t, slow, "The log works", "ask another node", "!writes fail", "!does not answer", "!region is down", "!lacks a majority", "!Safe to stop")
				}
			})
		})
	}
}

func TestALaggingRegionKnowsItFromTheFirstSecond(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		inside, dead := cluster.Nodes[6], cluster.Nodes[7]
		for _, from := range cluster.Processes() {
			for _, to := range cluster.Processes() {
				if to.Region == inside.Region && (from.Region != to.Region || slices.Contains(cluster.Voters, from)) && from != to {
					cluster.Network.Delay(from.Name, to.Name, 3*time.Second)
				}
			}
		}
		dead.Stop()
		for range 8 {
			r := report(t, inside, "The log works", "behind the log", dead.Name+": No answer", "!voters of 3 work", "!does not answer", "!region is down")
			if r.Leader == "" || r.Revision == 0 {
				t.Errorf("the report has revision %d, led by %q", r.Revision, r.Leader)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestAnElectionIsNoOutage(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		leader := report(t, cluster.Nodes[0]).Leader
		cluster.Voters[slices.IndexFunc(cluster.Voters, func(v *testcluster.Process) bool { return v.Name == leader })].Stop()
		leaderless := false
		for range 200 {
			r := report(t, cluster.Nodes[0], "!every node refuses checks", "!Not voting", "!lacks a majority")
			leaderless = leaderless || strings.Contains(r.Problems[0], "Writes wait for the election")
			time.Sleep(10 * time.Millisecond)
		}
		if !leaderless {
			t.Error("no report fell within the election")
		}
	})
}

func TestNoOverrideIsAdvisedDuringAnOrdinaryRecovery(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		from, advice := cluster.Nodes[0], "voter override"
		watch := func(span time.Duration) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				report(t, from, "!"+advice)
			}
		}
		for _, v := range cluster.Voters {
			v.Stop()
		}
		for _, v := range cluster.Voters[:3] {
			v.Start()
			watch(3 * time.Second)
		}
		time.Sleep(voter.StartingTime)
		report(t, from, advice, "start or reconnect")

		cluster.Voters[3].Start()
		time.Sleep(voter.StartingTime)
		report(t, from, advice, "start or reconnect", "needs all 5 voters")

		// The fifth is enough, once the others hear from it.
		late := cluster.Voters[4]
		for _, v := range cluster.Voters[:4] {
			cluster.Network.Cut(v.Name, late.Name)
		}
		late.Start()
		watch(2 * voter.StartingTime)
		for _, v := range cluster.Voters[:4] {
			cluster.Network.Heal(v.Name, late.Name)
		}
		watch(10 * time.Second)
		cluster.AwaitServing()
	})
}

func TestVersionsShowAndSoDoesWhoHoldsTheFormatBack(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Format: format.Oldest}, func(t *testing.T, cluster *testcluster.Cluster) {
		oldVoter, oldNode := cluster.Voters[1], cluster.Nodes[1]
		for _, p := range cluster.Processes() {
			p.Outdated.Store(p == oldVoter || p == oldNode)
		}
		time.Sleep(time.Second)
		r := report(t, cluster.Nodes[0], "keeps format 6", "removed: "+oldVoter.Name+", "+oldNode.Name+".", "Nothing is wrong")
		for _, region := range r.Regions {
			if region.Voter.Version != "0.0.0-test" || region.Nodes[0].Version != "0.0.0-test" {
				t.Errorf("the versions in %s are %q and %q", region.Name, region.Voter.Version, region.Nodes[0].Version)
			}
		}
		cluster.RaiseFormat()
		report(t, cluster.Nodes[0], "The cluster has format", "!keeps format", "!turn to format", "0.0.0-test")
		oldNode.Outdated.Store(true)
		report(t, cluster.Nodes[0], oldNode.Name+": Running a version that is too old")
	})
}

func TestAStoredBanThatMatchesNothingIsNamed(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const text = `definition user {}
			definition folder { relation banned: user }
			definition doc {
				relation parent: folder
				relation viewer: user
				permission view = viewer - parent->baned
			}`
		node := cluster.Nodes[0]
		_, err := node.Node.Feed.Propose(t.Context(), change.Proposal{ReadAt: node.Node.Replica.Head().Revision, Body: change.Body{Kind: change.Schema, Text: text}})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		report(t, node, "excludes nobody", "`parent->baned` in `doc#view`")
		node.Client().MustWriteSchema(strings.Replace(text, "baned", "banned", 1))
		time.Sleep(time.Second)
		report(t, node, "Nothing is wrong")
	})
}
