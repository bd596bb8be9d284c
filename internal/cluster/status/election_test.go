package status_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// The old leader still believes in itself for a while after the others have elected another.
func TestAChangeOfLeaderIsNotCalledTwoLeaders(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		old := report(t, cluster.Nodes[0], "Nothing is wrong").Leader
		for _, other := range cluster.Voters {
			if other.Name != old {
				cluster.Network.Delay(old, other.Name, 3*time.Second)
				cluster.Network.Delay(other.Name, old, 3*time.Second)
			}
		}
		changed := false
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if leader := report(t, cluster.Nodes[0], "!more than one leader", "!empty").Leader; leader != "" && leader != old {
				changed = true
			}
		}
		if !changed {
			t.Error("the leader never changed")
		}
	})
}

// The two that are left hear each other, but too late to agree on a leader.
func TestAnElectionThatLastsIsCalledAnOutage(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		leader := report(t, cluster.Nodes[0]).Leader
		for _, v := range cluster.Voters {
			if v.Name == leader {
				v.Crash()
			}
			for _, other := range cluster.Voters {
				cluster.Network.Delay(v.Name, other.Name, 1500*time.Millisecond)
			}
		}
		time.Sleep(8 * time.Second)
		leaderless := false
		for range 20 {
			leaderless = report(t, cluster.Nodes[0], "!Checks go on", "!Nothing is wrong").Leader == "" || leaderless
			time.Sleep(500 * time.Millisecond)
		}
		if !leaderless {
			t.Error("no report fell within the election")
		}
	})
}

func TestAVoterThatWaitsAtANewAddressShows(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		from, lost := cluster.Nodes[0], cluster.Voters[1]
		cluster.Voters[2].Crash()
		time.Sleep(40 * time.Second)
		lost.Crash()
		time.Sleep(6 * time.Second)
		report(t, from, "an empty disk", "may have the only copy")
		cluster.ListVoter("elsewhere", lost.Name, lost.Region, lost).Start()
		time.Sleep(15 * time.Second)
		report(t, from, "is at an unexpected address", "voter override")
	})
}

func TestVotersThatAreCutFromEachOtherAreToldToMendTheLink(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Voters[2].Crash()
		time.Sleep(40 * time.Second)
		one, other := cluster.Voters[0].Name, cluster.Voters[1].Name
		cluster.Network.Cut(one, other)
		cluster.Network.Cut(other, one)
		time.Sleep(10 * time.Second)
		report(t, cluster.Nodes[0], "mend the links between "+one+", "+other, "it has no vote", "!can restart", "!empty disk")
	})
}
