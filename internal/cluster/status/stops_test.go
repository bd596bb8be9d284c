package status_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
)

var stopSeeds = flag.Uint64("stop-seeds", 12, "how many seeds TestEveryStopThatIsAllowedLeavesTheClusterWorking runs")

type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20}, nil
}

var impairments = map[string]func(*testcluster.Cluster, *testcluster.Process){
	"dead": func(_ *testcluster.Cluster, v *testcluster.Process) { v.Crash() },
	"hung": func(_ *testcluster.Cluster, v *testcluster.Process) { v.SlowDisk(storefault.Hang) },
	"full": func(_ *testcluster.Cluster, v *testcluster.Process) {
		v.Stop()
		v.WrapDisk = func(fs vfs.FS) vfs.FS { return fullDisk{fs} }
		v.Start()
	},
	"narrow": func(c *testcluster.Cluster, v *testcluster.Process) {
		c.SlowLinks(testcluster.Names(v), testcluster.Names(c.Voters...), netem.Slowness{BytesPerSecond: 3000})
	},
	"unvouched": func(c *testcluster.Cluster, v *testcluster.Process) {
		v.Stop()
		for _, other := range c.Voters[1:] {
			c.Network.Cut(other.Name, v.Name)
		}
		v.Start()
	},
}

func TestNoVoterCanStopIfTheLogWouldNeedAnImpairedOne(t *testing.T) {
	for name, impair := range impairments {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
				impaired := cluster.Voters[2]
				impair(cluster, impaired)
				time.Sleep(8 * time.Second)
				for range 10 {
					r := report(t, cluster.Nodes[0], "!Nothing is wrong")
					for _, v := range cluster.Voters {
						if safe := r.Voter(v.Name).SafeToStop; safe != (v == impaired) {
							t.Fatalf("%s is safe to stop: %v. %s", v.Name, safe, r.Stops)
						}
					}
					time.Sleep(400 * time.Millisecond)
				}
			})
		})
	}
}

func TestEveryStopThatIsAllowedLeavesTheClusterWorking(t *testing.T) {
	for seed := range *stopSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			simulate(t, testcluster.Options{Regions: 3 + random.IntN(3)}, func(t *testing.T, cluster *testcluster.Cluster) {
				stopWhateverIsAllowed(t, cluster, random)
			})
		})
	}
}

func stopWhateverIsAllowed(t *testing.T, cluster *testcluster.Cluster, random *rand.Rand) {
	from, voters, names := cluster.Nodes[0], slices.Clone(cluster.Voters), slices.Sorted(maps.Keys(impairments))
	for _, i := range random.Perm(len(voters) - 1)[:random.IntN(len(voters)/2+2)] {
		name := names[random.IntN(len(names))]
		t.Log(voters[i+1].Name, "is", name)
		impairments[name](cluster, voters[i+1])
		time.Sleep(8 * time.Second)
	}
	time.Sleep(time.Duration(random.IntN(2)) * 30 * time.Second) // One may be demoted.
	if old := voters[random.IntN(len(voters))]; random.IntN(2) == 0 {
		fresh, admin := cluster.ListVoter("fresh", "fresh", old.Region, old), cluster.Admin()
		t.Log(old.Name, "is being replaced")
		fresh.Start()
		voters = append(voters, fresh)
		ctx, cancel := context.WithCancel(t.Context())
		var swapping sync.WaitGroup
		defer swapping.Wait()
		defer cancel()
		swapping.Go(func() { _ = admin.ChangeMembers(ctx, voter.MemberChange{Add: &fresh.AsVoter, Remove: old.Name}) }) // It may never end.
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
	}
	for _, i := range random.Perm(len(voters)) {
		if v := report(t, from).Voter(voters[i].Name); v == nil || !v.SafeToStop {
			continue
		}
		t.Log(voters[i].Name, "stops")
		voters[i].Stop()
		time.Sleep(8 * time.Second)
		p := change.Proposal{ReadAt: from.Node.Replica.Head().Revision, Body: change.Body{Kind: change.Write, Updates: testcluster.Delete("doc:a#viewer@user:b")}}
		p.Key[0] = byte(i + 1)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err := from.Node.Feed.Propose(ctx, p)
		if cancel(); err != nil || !from.Node.API.Serving() {
			t.Fatalf("a write gives %v, and the node serves: %v. %s", err, from.Node.API.Serving(), report(t, from).Problems)
		}
	}
}

func TestAReportIsNoOlderThanItsRequest(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		from := cluster.Nodes[0]
		cluster.Network.Cut(cluster.Nodes[2].Name, from.Name) // Each report waits for that node.
		var page sync.WaitGroup
		defer page.Wait()
		page.Go(func() { from.Node.Status.Report(t.Context()) })
		time.Sleep(100 * time.Millisecond)
		cluster.Voters[2].Crash()
		if r := report(t, from); r.Voter(cluster.Voters[2].Name).Reachable || r.Voter(cluster.Voters[1].Name).SafeToStop {
			t.Errorf("just after one of three voters has stopped: %s", r.Stops)
		}
	})
}

// Neither is much slower than the majority, which needs one of them.
func TestNoSoundVoterCanStopIfHalfAreNarrow(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, v := range cluster.Voters[1:3] {
			impairments["narrow"](cluster, v)
			time.Sleep(8 * time.Second)
		}
		for range 40 {
			if r := report(t, cluster.Nodes[0]); r.Voter(cluster.Voters[0].Name).SafeToStop {
				t.Fatal(r.Stops)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAFullVoterRefusesWritesOnlyWhileAMajorityNeedsIt(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		beside, grant := cluster.Nodes[2].Client(), testcluster.Touch("doc:a#viewer@user:b")
		beside.MustWriteSchema("definition user {} definition doc { relation viewer: user }")
		impairments["full"](cluster, cluster.Voters[2])
		time.Sleep(time.Minute) // Its region's node has come back to it.
		beside.MustWrite(grant)

		cluster.Voters[1].Stop()
		time.Sleep(8 * time.Second)
		if _, err := beside.Write(t.Context(), grant); err == nil || !strings.Contains(err.Error(), "short of space") {
			t.Errorf("a write that needs the full disk gives %v", err)
		}
	})
}

type emptyingDisk struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (d emptyingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.freeBytes.Load()}, nil
}

func TestAVoterJustAboveItsFloorRefusesNoWriteThatAMajorityHasRoomFor(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		const belowFloor, aboveFloor, stepBytes = 101 << 20, 105 << 20, 256 << 10
		beside, short, freeBytes := cluster.Nodes[2].Client(), cluster.Voters[2], new(atomic.Uint64)
		beside.MustWriteSchema("definition user {} definition doc { relation viewer: user }")
		var grants []string
		for i := range 400 {
			grants = append(grants, fmt.Sprintf("doc:%0900d#viewer@user:b", i))
		}
		freeBytes.Store(belowFloor)
		short.Stop()
		short.WrapDisk = func(fs vfs.FS) vfs.FS { return emptyingDisk{fs, freeBytes} }
		short.Start()
		time.Sleep(time.Minute)
		beside.MustWrite(testcluster.Touch(grants...))
		for freeBytes.Add(stepBytes) < aboveFloor {
			time.Sleep(2 * time.Second)
			if _, err := beside.Write(t.Context(), testcluster.Touch(grants...)); err != nil && strings.Contains(err.Error(), "short of space") {
				t.Fatalf("with more room, a write was refused: %d KiB were free", freeBytes.Load()>>10)
			}
		}
	})
}
