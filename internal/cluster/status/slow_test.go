package status_test

import (
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestStatusNamesTheSlowVoterAndNoOther(t *testing.T) {
	type fault func(*testcluster.Cluster) (mend func())
	leadersUplink := func(s netem.Slowness) fault {
		return func(c *testcluster.Cluster) func() {
			return c.SlowLinks(testcluster.Names(c.Voters[0]), testcluster.Names(c.Processes()...), s)
		}
	}
	const named = "Voter us-east-log is slow: "
	for name, c := range map[string]struct {
		begin fault
		want  []string
	}{
		"delay":              {leadersUplink(netem.Slowness{Delay: time.Second, Ramp: 4 * time.Second}), []string{named + "its messages", "It has lost the lead"}},
		"too slow to answer": {leadersUplink(netem.Slowness{Delay: 2 * time.Second, Ramp: 4 * time.Second}), []string{named + "its messages", "Writes do not wait"}},
		"narrow":             {leadersUplink(netem.Slowness{BytesPerSecond: testcluster.LoadRate * 3 / 2}), []string{named + "its links could not carry"}},
		"disk":               {func(c *testcluster.Cluster) func() { return c.Voters[0].SlowDisk(time.Second) }, []string{named + "its disk"}},
		"needed": {func(c *testcluster.Cluster) func() {
			c.Voters[2].Crash()
			mend := c.Voters[0].SlowDisk(1200 * time.Millisecond)
			return func() { mend(); c.Voters[2].Start() }
		}, []string{named + "its disk", "Do not stop it"}},
		"all": {func(c *testcluster.Cluster) func() {
			a, b, d := c.Voters[0].SlowDisk(time.Second), c.Voters[1].SlowDisk(time.Second), c.Voters[2].SlowDisk(time.Second)
			return func() { a(); b(); d() }
		}, []string{"stopping one will not help"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
				asked := cluster.Nodes[1]
				asked.Client().MustWriteSchema("definition user {}\ndefinition receipt { relation owner: user }")
				time.Sleep(10 * time.Second)
				defer asked.LoadLog()()
				namedWithin, clearedWithin := 15*time.Second, 20*time.Second
				if name == "narrow" { // It is tried once it has sent what it had queued as leader, and again within a minute.
					namedWithin, clearedWithin = 30*time.Second, 70*time.Second
				}
				mend := c.begin(cluster)
				time.Sleep(namedWithin)
				for _, problem := range report(t, asked, c.want...).Problems {
					if strings.Contains(problem, " is slow: ") && !strings.HasPrefix(problem, named) {
						t.Errorf("a sound voter is blamed: %s", problem)
					}
				}
				mend()
				time.Sleep(clearedWithin)
				report(t, asked, "Nothing is wrong")
			})
		})
	}
}

func TestARegionBehindSlowLinksIsNeitherUpToDateNorDown(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		inside, outside := cluster.Nodes[4], cluster.Nodes[0]
		time.Sleep(5 * time.Second)
		for _, from := range cluster.Processes() {
			for _, to := range cluster.Processes() {
				if to.Region == inside.Region && from.Region != to.Region {
					cluster.Network.Delay(from.Name, to.Name, 3*time.Second)
				}
			}
		}
		time.Sleep(6 * time.Second)
		for range 5 {
			if r := report(t, inside, "behind the log", "!region is down", "!Every slot"); !r.LagUnknown {
				t.Error("from inside, the lag is given as known")
			}
			report(t, outside, "slow to reach", "its lag is unknown", "!down", "!does not answer")
		}
	})
}

func TestARegionThatServesIsNeverCalledDown(t *testing.T) {
	for name, c := range map[string]struct {
		isSlow func(cluster *testcluster.Cluster, inside, other *testcluster.Process) bool
		want   string
	}{
		"one link": {
			func(c *testcluster.Cluster, _, other *testcluster.Process) bool {
				return other.Region == c.Nodes[1].Region
			},
			"the link between us-west and eu-west is slow",
		},
		"its nodes' links": {
			func(c *testcluster.Cluster, inside, _ *testcluster.Process) bool { return inside != c.Voters[2] },
			"slow to reach",
		},
		"all its links": {func(_ *testcluster.Cluster, _, _ *testcluster.Process) bool { return true }, "slow to reach"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
				time.Sleep(6 * time.Second)
				for _, inside := range []*testcluster.Process{cluster.Voters[2], cluster.Nodes[2]} {
					for _, other := range cluster.Processes() {
						if other.Region != inside.Region && c.isSlow(cluster, inside, other) {
							cluster.Network.Delay(inside.Name, other.Name, 3*time.Second)
						}
					}
				}
				for range 6 {
					report(t, cluster.Nodes[1], "!region is down")
				}
				report(t, cluster.Nodes[1], c.want)
			})
		})
	}
}
