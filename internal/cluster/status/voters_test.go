package status_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/server/node"
)

func TestNodesKnowTheVotersOnceAllTheFirstAreGone(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		joined, seed := cluster.Nodes[1], cluster.Voters[0].Addr
		host := node.Host{FS: joined.Disk, Dir: testcluster.Dir, Network: cluster.Network.Host(joined.Name), Logger: slog.New(slog.DiscardHandler)}
		joined.Stop()
		must.Get(host.Introduce(t.Context(), seed))
		joined.Start()
		for _, old := range cluster.Voters {
			fresh := cluster.ListVoter(old.Name+"2", old.Name+"2", old.Region, old)
			fresh.Start()
			must.Get(0, cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Add: &fresh.AsVoter, Remove: old.Name}))
			old.Stop()
			time.Sleep(5 * time.Second)
		}
		report(t, cluster.Nodes[0], "Nothing is wrong", cluster.Voters[0].Name)
		joined.Stop()
		if kept := must.Get(host.Introduce(t.Context(), seed)); !slices.Contains(kept.Voters, cluster.Voters[0].Addr) {
			t.Errorf("a node that joined would start again with the voters %v", kept.Voters)
		}
	})
}

func TestRemovedVotersAreNotCountedInAnOutage(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		voters := slices.Clone(cluster.Voters)
		for _, old := range voters[3:] {
			must.Get(0, cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Remove: old.Name}))
			old.Stop()
		}
		time.Sleep(5 * time.Second)
		voters[1].Crash()
		voters[2].Crash()
		time.Sleep(10 * time.Second)
		report(t, cluster.Nodes[0], "1 voter of 3 works")
		voters[0].Crash()
		report(t, cluster.Nodes[1], "0 voters of 3 work")
	})
}

func TestAJoinedNodeNamesTheDeadVoters(t *testing.T) {
	onlyAddresses := func(c *node.Config) {
		c.Voters = slices.Clone(c.Voters)
		for i, v := range c.Voters {
			c.Voters[i] = voter.Member{Addr: v.Addr}
		}
	}
	for _, dead := range []int{3, 5} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 5, Configure: onlyAddresses}, func(t *testing.T, cluster *testcluster.Cluster) {
				for _, v := range cluster.Voters[:dead] {
					v.Crash()
				}
				time.Sleep(10 * time.Second)
				r := report(t, cluster.Nodes[4], fmt.Sprintf("%d voters of 5 work", 5-dead), "start or reconnect", "Voter us-east-log does not answer")
				if dead < 5 && len(r.Regions) != 5 {
					t.Errorf("the voters were not placed in their regions: %+v", r.Regions)
				}
			})
		})
	}
}

// A lone voter's disk and config are put back after the log has grown, where only the node can reach it. The operator overrules that.
func TestTwoLeadersShow(t *testing.T) {
	simulate(t, testcluster.Options{LogLevel: slog.LevelError + 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		first := cluster.Voters[0]
		old := first.CopyDisk()
		for _, region := range []string{"us-west", "eu-west"} {
			fresh := cluster.ListVoter(region+"-log", region+"-log", region, nil)
			fresh.Start()
			must.Get(0, cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Add: &fresh.AsVoter}))
		}
		report(t, cluster.Nodes[0], "Nothing is wrong")
		first.Stop()
		for _, other := range cluster.Voters[1:] {
			cluster.Network.Cut(first.Name, other.Name)
			cluster.Network.Cut(other.Name, first.Name)
		}
		time.Sleep(5 * time.Second)
		alone := must.Get(node.StartVoter(node.VoterConfig{
			Host: node.Host{FS: old, Dir: testcluster.Dir, Network: cluster.Network.Host(first.Name), Bind: first.Addr, Logger: slog.New(slog.DiscardHandler)},
			Name: first.Name, Voters: []voter.Member{first.AsVoter},
		}))
		defer alone.Close()
		time.Sleep(2 * time.Second)
		report(t, cluster.Nodes[0], "a disk from before the voters changed", "!more than one leader")
		admin := cluster.Admin()
		admin.Addrs = []string{first.Addr}
		must.Get(admin.Override(t.Context(), false))
		time.Sleep(2 * time.Second)
		report(t, cluster.Nodes[0], "more than one leader")
	})
}

func TestADeadReplacementInTheSameRegionIsNamed(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		old := cluster.Voters[2]
		fresh := cluster.ListVoter(old.Name+"2", old.Name+"2", old.Region, old)
		fresh.Start()
		for _, other := range []*testcluster.Process{cluster.Voters[0], cluster.Voters[1], old} {
			cluster.Network.Cut(other.Name, fresh.Name) // It never catches up.
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := cluster.Admin().ChangeMembers(ctx, voter.MemberChange{Add: &fresh.AsVoter, Remove: old.Name}); err == nil {
			t.Fatal("the swap ended")
		}
		fresh.Stop()
		report(t, cluster.Nodes[0], "!Nothing is wrong", "Voter "+fresh.Name+" does not answer")
	})
}

func TestARegionWhoseNodesRestartInAnOutageIsNotCalledDown(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, v := range cluster.Voters {
			v.Stop()
		}
		cluster.Nodes[2].Stop()
		cluster.Nodes[2].Start()
		time.Sleep(10 * time.Second)
		report(t, cluster.Nodes[0], "!the region is down", "Refusing checks until the log works again")
	})
}

func TestAColdStartThatWaitsForANewVoterIsNotSaidToEndByItself(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		first := slices.Clone(cluster.Voters)
		cluster.ListVoter("spare", "spare", first[2].Region, first[2])
		for _, v := range first {
			v.Stop()
		}
		for _, v := range first {
			v.Start()
		}
		time.Sleep(15 * time.Second)
		report(t, cluster.Nodes[0], "must hear from spare", "That does not end by itself")
	})
}

func TestRemovingAVoterWithNoNameFails(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		if err := cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{}); err == nil {
			t.Error("nobody was said to have left the log")
		}
	})
}

func TestACopyOfTheClusterIsToldTheCommand(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		staging := cluster.Copy("-copy")
		for _, p := range staging.Processes() {
			p.Start()
		}
		time.Sleep(2 * voter.StartingTime)
		report(t, staging.Nodes[0], voter.MoveAdvice, "!override")
		must.Get(staging.Admin().Move(t.Context()))
		staging.AwaitSettled()
		time.Sleep(10 * time.Second)
		report(t, staging.Nodes[0], "awaits a promotion", "!What is wrong")
		must.Get(staging.Nodes[0].Node.Promote(t.Context(), nil))
		report(t, staging.Nodes[0], "Nothing is wrong")
		report(t, cluster.Nodes[0], "Nothing is wrong")
	})
}
