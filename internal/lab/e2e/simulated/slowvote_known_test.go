package simulated

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAnElectionOutlastsAVoteOfAnyLength(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		voters := leaderFirst(t, cluster)
		voters[1].SyncDelay.Store(int64(20 * time.Second))
		defer voters[1].SyncDelay.Store(0)
		time.Sleep(10 * time.Second)
		voters[0].Crash()
		for range 1200 {
			if time.Sleep(100 * time.Millisecond); voters[2].Voter.Log.Status().Leader == voters[2].Name {
				return
			}
		}
		t.Error("after two minutes, nobody has been elected")
	})
}

func TestNoCheckIsRefusedWhileEveryVoterSyncsSlowly(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "slow-disk-election", "the node refuses checks", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
			grantFor(cluster, time.Hour)
			for _, v := range cluster.Voters {
				v.SyncDelay.Store(int64(4 * time.Second))
			}
			for range 300 {
				if time.Sleep(100 * time.Millisecond); !cluster.Nodes[0].Node.Replica.Fresh() {
					t.Fatal("the node refuses checks")
				}
			}
		})
	})
}
