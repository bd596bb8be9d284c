package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
	"quillhouse.example/pemba/internal/server/node"
)

// withHardwareClock is a cluster of one node, whose hardware clock is in another time zone and so many seconds ahead.
func withHardwareClock(aheadSeconds *atomic.Int64) testcluster.Options {
	return testcluster.Options{Regions: 3, VoterOnlyRegions: 2, Delays: true, Configure: func(c *node.Config) {
		c.HardwareClock = func() int64 { return time.Now().Unix() - 7200 + aheadSeconds.Load() }
	}}
}

func deafenToVoters(cluster *testcluster.Cluster, p *testcluster.Process) (heal func()) {
	for _, v := range cluster.Voters {
		cluster.Network.Cut(v.Name, p.Name)
	}
	return func() {
		for _, v := range cluster.Voters {
			cluster.Network.Heal(v.Name, p.Name)
		}
	}
}

// A simulation has one clock, so the client learns nothing of the freeze.
func TestANodeWhoseHardwareClockShowsAFreezeCatchesUpBeforeItAnswers(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	for name, anaViews := range waysToAsk {
		t.Run(name, func(t *testing.T) {
			var aheadSeconds atomic.Int64
			o := withHardwareClock(&aheadSeconds)
			o.VoterOnlyRegions = 0
			simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
				time.Sleep(3 * time.Second)
				heal := deafenToVoters(cluster, cluster.Nodes[0])
				cluster.Nodes[1].Client().MustWrite(testcluster.Delete(anaViews0))
				if !anaViews(t.Context(), c) {
					t.Fatal("the node was not stale")
				}
				time.Sleep(time.Millisecond)
				aheadSeconds.Add(5)
				defer time.AfterFunc(time.Second, heal).Stop()
				if anaViews(t.Context(), c) {
					t.Error("the node answered from before its freeze")
				}
			})
		})
	}
}

func TestAFrozenNodeThatIsCutOffRefuses(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	var aheadSeconds atomic.Int64
	simulate(t, withHardwareClock(&aheadSeconds), func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		deafenToVoters(cluster, cluster.Nodes[0])
		aheadSeconds.Add(60)
		if result, err := c.Check(t.Context(), view(0)); status.Code(err) != codes.Unavailable {
			t.Errorf("got %+v, %v", result, err)
		}
	})
}

func TestAHardwareClockThatKeepsJumpingRefusesNoCheck(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	var aheadSeconds atomic.Int64
	simulate(t, withHardwareClock(&aheadSeconds), func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		expectCheckWithin := func(limit time.Duration, when string) {
			asked, serving := time.Now(), cluster.Nodes[0].Node.API.Serving()
			if result, err := c.Check(t.Context(), view(0)); !result.Allowed || !serving || time.Since(asked) > limit {
				t.Fatalf("%s: the node serves: %v, and a check gave %+v and %v after %v", when, serving, result, err, time.Since(asked))
			}
		}
		for i := range 200 {
			aheadSeconds.Add([]int64{3600, 1 << 40, -1 << 40}[i%3])
			time.Sleep(hardwareclock.Interval)
			expectCheckWithin(150*time.Millisecond, fmt.Sprint("jump ", i)) // A trip to the voters takes 65 ms.
		}
		time.Sleep(time.Second)
		expectCheckWithin(10*time.Millisecond, "after the jumps")
	})
}

func TestANodeWhoseHardwareClockHangsAsksTheVotersForEachCall(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	for name, anaViews := range waysToAsk {
		t.Run(name, func(t *testing.T) {
			var hangs atomic.Bool
			o := testcluster.Options{Regions: 3, Delays: true, Configure: func(c *node.Config) {
				c.HardwareClock = func() int64 {
					if hangs.Load() {
						time.Sleep(time.Minute)
					}
					return time.Now().Unix()
				}
			}}
			simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
				defer time.Sleep(time.Minute)
				defer hangs.Store(false)
				time.Sleep(3 * time.Second)
				heal := deafenToVoters(cluster, cluster.Nodes[0])
				cluster.Nodes[1].Client().MustWrite(testcluster.Delete(anaViews0))
				hangs.Store(true)
				defer time.AfterFunc(time.Second, heal).Stop()
				for range 2 { // The second call finds the device hung already.
					if anaViews(t.Context(), c) {
						t.Error("the node answered from a proof that it could not time")
					}
				}
			})
		})
	}
}
