package status_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// regionsByLead returns the index of the leader's region, and those of the two that follow it.
func regionsByLead(t *testing.T, cluster *testcluster.Cluster) (leader, one, other int) {
	name := report(t, cluster.Nodes[0]).Leader
	leader = slices.IndexFunc(cluster.Voters, func(v *testcluster.Process) bool { return v.Name == name })
	return leader, (leader + 1) % len(cluster.Voters), (leader + 2) % len(cluster.Voters)
}

// eachWay harms the links between two regions.
func eachWay(cluster *testcluster.Cluster, one, other int, harm func(from, to string)) {
	for _, a := range cluster.Processes() {
		for _, b := range cluster.Processes() {
			if a.Region == cluster.Voters[one].Region && b.Region == cluster.Voters[other].Region {
				harm(a.Name, b.Name)
				harm(b.Name, a.Name)
			}
		}
	}
}

func TestEveryNodeNamesABadLinkBetweenTwoVotersFirst(t *testing.T) {
	for _, regions := range []int{3, 5} {
		for finding, harm := range map[string]func(c *testcluster.Cluster, from, to string){
			"is cut":  func(c *testcluster.Cluster, from, to string) { c.Network.Cut(from, to) },
			"is slow": func(c *testcluster.Cluster, from, to string) { c.Network.Delay(from, to, 1500*time.Millisecond) },
		} {
			t.Run(fmt.Sprint(finding, regions), func(t *testing.T) {
				simulate(t, testcluster.Options{Regions: regions}, func(t *testing.T, cluster *testcluster.Cluster) {
					_, one, other := regionsByLead(t, cluster)
					eachWay(cluster, one, other, func(from, to string) { harm(cluster, from, to) })
					time.Sleep(20 * time.Second)
					for _, asked := range cluster.Nodes {
						problems := report(t, asked, "!Nothing is wrong", "!voters of", "!region is down", "!does not answer").Problems
						for _, want := range []string{"The link between", cluster.Voters[one].Name, cluster.Voters[other].Name, finding} {
							if len(problems) == 0 || !strings.Contains(problems[0], want) {
								t.Errorf("from %s, the first problem lacks %q: %q", asked.Name, want, problems)
							}
						}
					}
				})
			})
		}
	}
}

func TestNoLinkIsBlamedForAVoterThatStopsAndStarts(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		time.Sleep(10 * time.Second)
		for _, v := range cluster.Voters[:2] {
			for _, step := range []func(){v.Crash, v.Start} {
				step()
				for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(70 * time.Millisecond) {
					report(t, cluster.Nodes[2], "!The link between voters")
				}
			}
		}
	})
}

func TestASlowVoterIsNamedBesideADeadOne(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		leader, dead, slow := regionsByLead(t, cluster)
		cluster.Voters[dead].Crash()
		for _, region := range []int{leader, dead} {
			eachWay(cluster, slow, region, func(from, to string) { cluster.Network.Delay(from, to, 1500*time.Millisecond) })
		}
		time.Sleep(15 * time.Second)
		for _, region := range []int{leader, dead} {
			report(t, cluster.Nodes[region], "Voter "+cluster.Voters[slow].Name+" is slow", "!its network is slow", "!no voter is much slower")
		}
		report(t, cluster.Nodes[slow], "its network is slow", "!Voter "+cluster.Voters[leader].Name+" is slow")
	})
}
