package simulated

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// growToThree adds two voters to a log of one.
func growToThree(t *testing.T, cluster *testcluster.Cluster) {
	for _, region := range []string{"eu-west", "us-west"} {
		added := cluster.ListVoter(region+"-log", region+"-log", region, nil)
		added.Start()
		time.Sleep(3 * time.Second)
		must(0, cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Add: &added.AsVoter}))
	}
}

func forgetVotersNames(c *node.Config) {
	c.Voters = slices.Clone(c.Voters)
	for i := range c.Voters {
		c.Voters[i].Name = ""
	}
}

// withAndWithoutNames runs a test with a node that has a config file, and with one that has only addresses from a seed.
func withAndWithoutNames(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	for name, configure := range map[string]func(*node.Config){"a config file": nil, "a seed": forgetVotersNames} {
		t.Run(name, func(t *testing.T) { testcluster.Simulate(t, testcluster.Options{Configure: configure}, test) })
	}
}

func TestAStartingNodeDoesNotFollowTheOldDiskOfALoneVoter(t *testing.T) {
	const eve = "doc:plan#viewer@user:eve"
	for _, disk := range []string{"empty", "as old"} {
		t.Run(disk, func(t *testing.T) {
			withAndWithoutNames(t, func(t *testing.T, cluster *testcluster.Cluster) {
				n, first := cluster.Nodes[0], cluster.Voters[0]
				n.Client().MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
				n.Client().MustWrite(testcluster.Touch(eve))
				nodesDisk, votersDisk := n.CopyDisk(), first.CopyDisk()
				first.KeepConfig()
				growToThree(t, cluster)
				n.Client().MustWrite(testcluster.Delete(eve))

				n.Crash()
				first.Crash()
				cutOff := func(change func(a, b string)) {
					for _, added := range cluster.Voters[1:] {
						change(added.Name, first.Name)
						change(added.Name, n.Name)
					}
				}
				cutOff(cluster.Network.Cut)
				if n.Disk, first.Disk = nodesDisk, votersDisk; disk == "empty" {
					n.Disk = vfs.NewCrashableMem()
				}
				first.Start()
				n.Start()
				time.Sleep(20 * time.Second)
				if !first.Voter.Log.Status().Serving {
					t.Fatal("the old disk does not lead, so the test shows nothing")
				}
				if _, err := n.Client().Write(t.Context(), testcluster.Touch("doc:plan#viewer@user:bob")); err == nil || n.Node.API.Serving() {
					t.Fatalf("the node serves from the old disk, and a write gives %v", err)
				}

				first.Crash()
				cutOff(cluster.Network.Heal)
				cluster.Await("the node follows the real log", n.Node.API.Serving)
				if n.Client().MustAllow(wire.Latest(), eve) {
					t.Error("the revoked user is allowed")
				}
			})
		})
	}
}

// shrinkToOne removes the voters that growToThree added. The config files still list them.
func shrinkToOne(t *testing.T, cluster *testcluster.Cluster) {
	for _, added := range cluster.Voters[1:] {
		must(0, cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Remove: added.Name}))
		added.Stop()
	}
	time.Sleep(5 * time.Second)
}

// editedConfig stands for a node's config file, which it reads again as it runs. A node from a seed has no file.
type editedConfig struct {
	voters atomic.Pointer[[]voter.Member]
	// isSeeded has the node start with those voters' addresses, as if a seed had named them. seed is where it can ask again.
	isSeeded bool
	seed     string
}

func (f *editedConfig) list(voters ...*testcluster.Process) {
	var members []voter.Member
	for _, p := range voters {
		members = append(members, p.AsVoter)
	}
	f.voters.Store(&members)
}

func (f *editedConfig) configure(c *node.Config) {
	f.voters.CompareAndSwap(nil, new(c.Voters))
	if c.Voters = *f.voters.Load(); f.isSeeded {
		forgetVotersNames(c)
		c.Seed = f.seed
		return
	}
	c.ListedVoters = func() []voter.Member { return *f.voters.Load() }
}

// afterShrinking runs a test once a log has grown to three voters and shrunk to one. The node's config still lists the three.
func afterShrinking(t *testing.T, isSeeded bool, test func(*testing.T, *testcluster.Cluster, *editedConfig)) {
	file := &editedConfig{isSeeded: isSeeded}
	testcluster.Simulate(t, testcluster.Options{Configure: file.configure}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema("definition user {}")
		cluster.Voters[0].KeepConfig()
		growToThree(t, cluster)
		file.list(cluster.Voters...)
		time.Sleep(noticeTime)
		shrinkToOne(t, cluster)
		test(t, cluster, file)
	})
}

// noticeTime is long enough for a running node to notice an edit of its config.
const noticeTime = 3 * time.Second

func TestANodeWhoseConfigListsRemovedVotersServesAfterAPowerCut(t *testing.T) {
	const note = "listed-voters"
	for name, beforeCut := range map[string]func(*testcluster.Cluster, *editedConfig){
		"a config file": func(*testcluster.Cluster, *editedConfig) {},
		"a seed":        func(c *testcluster.Cluster, file *editedConfig) { file.seed = c.Voters[0].AsVoter.Addr },
		"a file that was partly corrected": func(c *testcluster.Cluster, file *editedConfig) {
			file.list(c.Voters[:2]...)
			time.Sleep(noticeTime)
		},
		"a file that was corrected just then": func(c *testcluster.Cluster, file *editedConfig) { file.list(c.Voters[0]) },
		"a disk of an earlier release": func(c *testcluster.Cluster, _ *editedConfig) {
			fs := c.Nodes[0].Disk
			must(0, fs.Remove(fs.PathJoin(testcluster.Dir, note)))
			must(0, disk.SyncDir(fs, testcluster.Dir))
		},
		"a note that did not fit on the disk": func(c *testcluster.Cluster, _ *editedConfig) {
			fs := c.Nodes[0].Disk
			empty := must(fs.Create(fs.PathJoin(testcluster.Dir, note), vfs.WriteCategoryUnspecified))
			must(0, errors.Join(empty.Sync(), empty.Close(), disk.SyncDir(fs, testcluster.Dir)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			afterShrinking(t, name == "a seed", func(_ *testing.T, cluster *testcluster.Cluster, file *editedConfig) {
				n, first := cluster.Nodes[0], cluster.Voters[0]
				beforeCut(cluster, file)
				for range 2 {
					cluster.CrashAll()
					first.Start()
					n.Start()
					cluster.Await("the node serves", n.Node.API.Serving)
					time.Sleep(6 * time.Minute) // The next start replays no change of members.
				}
			})
		})
	}
}

// The seed last named the voters that have been removed, and it does not return.
func TestAJoinedNodeServesAfterAPowerCutWithoutItsSeed(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "empty-node-follows-old-lone-voter", "the node waits for its seed", func(t *testing.T) {
		afterShrinking(t, true, func(t *testing.T, cluster *testcluster.Cluster, _ *editedConfig) {
			n, first := cluster.Nodes[0], cluster.Voters[0]
			cluster.CrashAll()
			first.Start()
			n.Start()
			cluster.Await("the voter serves", func() bool { return first.Voter.Log.Status().Serving })
			if time.Sleep(time.Minute); n.Node == nil || !n.Node.API.Serving() {
				t.Error("the node waits for its seed")
			}
		})
	})
}

// reuse is a history in which a shrunk log grows again under the same names, and its lone voter's disk is then put back.
type reuse struct {
	// disk is the node's at the end: "empty", "present" or "as old".
	disk     string
	isSeeded bool
	// before are the numbers of voters that the node's config lists in turn before the snapshots. The log then grows to regrown.
	before  []int
	regrown int
}

func TestAStartingNodeDoesNotFollowAnOldDiskThatKnowsItsVotersAsRemoved(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	for name, r := range map[string]reuse{
		"empty":                                {disk: "empty", regrown: 3},
		"empty, from a seed":                   {disk: "empty", isSeeded: true, regrown: 3},
		"present":                              {disk: "present", regrown: 3},
		"present, from a seed":                 {disk: "present", isSeeded: true, regrown: 3},
		"as old, from a seed":                  {disk: "as old", isSeeded: true, regrown: 3},
		"as old, put back after the snapshot":  {disk: "as old", before: []int{1}, regrown: 3},
		"as old, put back before the snapshot": {disk: "as old", before: []int{1, 3}, regrown: 3},
		"as old, another taken out since":      {disk: "as old", regrown: 2},
	} {
		t.Run(name, r.test)
	}
	// This node is the one that TestANodeWhoseConfigListsRemovedVotersServesAfterAPowerCut starts.
	t.Run("as old, listed all along", func(t *testing.T) {
		knownbug.Expect(t, "empty-node-follows-old-lone-voter", "serves from the old disk", reuse{disk: "as old", regrown: 3}.test)
	})
}

func (r reuse) test(t *testing.T) {
	afterShrinking(t, r.isSeeded, func(t *testing.T, cluster *testcluster.Cluster, file *editedConfig) {
		n, first := cluster.Nodes[0], cluster.Voters[0]
		for _, count := range r.before {
			file.list(cluster.Voters[:count]...)
			time.Sleep(noticeTime)
		}
		nodesDisk, votersDisk := n.CopyDisk(), first.CopyDisk()
		file.list(cluster.Voters[:r.regrown]...)
		for _, added := range cluster.Voters[1:r.regrown] {
			added.Disk = vfs.NewCrashableMem()
			added.Start()
			time.Sleep(3 * time.Second)
			must(0, cluster.Admin().ChangeMembers(t.Context(), voter.MemberChange{Add: &added.AsVoter}))
		}
		n.Client().MustWriteSchema("definition user {}\ndefinition doc {}")
		n.Stop()
		cluster.CrashAll()
		switch first.Disk = votersDisk; r.disk {
		case "empty":
			n.Disk = vfs.NewCrashableMem()
		case "as old":
			n.Disk = nodesDisk
		}
		first.Start()
		for range 2 { // A node must not learn from its wait to excuse the voters.
			n.Start()
			time.Sleep(20 * time.Second)
			if !first.Voter.Log.Status().Serving {
				t.Fatal("the old disk does not lead, so the test shows nothing")
			}
			if n.Node != nil && n.Node.API.Serving() {
				t.Fatal("the node serves from the old disk")
			}
			n.Crash()
		}
	})
}

func TestAnEmptyNodeWhoseConfigListsRemovedVotersServesOnceThatIsCorrected(t *testing.T) {
	var corrected atomic.Bool
	testcluster.Simulate(t, testcluster.Options{Configure: listsOneVoterOnce(&corrected)}, func(t *testing.T, cluster *testcluster.Cluster) {
		n, first := cluster.Nodes[0], cluster.Voters[0]
		first.KeepConfig()
		growToThree(t, cluster)
		shrinkToOne(t, cluster)
		cluster.CrashAll()
		n.Disk = vfs.NewCrashableMem()
		first.Start()
		n.Start()
		time.Sleep(20 * time.Second)
		corrected.Store(true)
		cluster.Await("the node serves", n.Node.API.Serving)
	})
}

// listsOneVoterOnce stands for a config file that lists only its first voter once it has been corrected.
func listsOneVoterOnce(corrected *atomic.Bool) func(*node.Config) {
	return func(c *node.Config) {
		c.ListedVoters = func() []voter.Member {
			if corrected.Load() {
				return c.Voters[:1]
			}
			return nil
		}
	}
}

func TestAVoterThatIsYetToBeAddedHoldsUpOnlyANodeThatMissedAColdStart(t *testing.T) {
	var corrected atomic.Bool
	testcluster.Simulate(t, testcluster.Options{Configure: listsOneVoterOnce(&corrected)}, func(t *testing.T, cluster *testcluster.Cluster) {
		n, first := cluster.Nodes[0], cluster.Voters[0]
		first.Crash()
		first.Start()
		time.Sleep(10 * time.Second)
		planned := cluster.ListVoter("eu-west-log", "eu-west-log", "eu-west", nil)
		n.Stop()
		n.Start()
		cluster.Await("the node with its own disk serves", n.Node.API.Serving)

		for _, remedy := range []func(){func() { corrected.Store(true) }, planned.Start} {
			n.Stop()
			corrected.Store(false)
			n.Disk = vfs.NewCrashableMem()
			n.Start()
			if time.Sleep(10 * time.Second); n.Node.Replica.Cluster() != nil {
				t.Fatal("an empty node follows a log that lacks a listed voter")
			}
			remedy()
			cluster.Await("the empty node serves", n.Node.API.Serving)
		}
	})
}
