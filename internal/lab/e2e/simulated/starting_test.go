package simulated

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const subteams = 50

// inTwoRegions runs a test with two nodes in each, and a skeleton. The log is short, so
// an empty node must copy its slots.
func inTwoRegions(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{Regions: 2, Nodes: 2, Configure: func(c *node.Config) {
			c.LogTail = time.Second
		}})
		ledger, c := testcluster.NewLedger(cluster.Nodes[0]), cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema + "\ndefinition team { relation member: user | team#member }")
		c.MustWrite(testcluster.Touch(numbered("team:all#member@team:%d#member", subteams)...))
		cluster.AwaitTrimmed(ledger.Write(100))
		test(t, cluster)
	})
}

// keepBusy sends each node 100 checks a second until stop is called.
func keepBusy(t *testing.T, nodes ...*testcluster.Process) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	for _, p := range nodes {
		client := p.Client()
		asking.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				row := tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:7", i%50))
				query := reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject}
				if _, _, err := client.Check(ctx, wire.Latest(), query); err != nil && ctx.Err() == nil {
					t.Errorf("a check of %s failed: %v", p.Name, err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	time.Sleep(3 * time.Second)
	return func() {
		cancel()
		asking.Wait()
	}
}

// joinStuck adds a node to the first region's cell that can reach only its first node, and so cannot get the whole skeleton.
func joinStuck(cluster *testcluster.Cluster) (joiner *testcluster.Process, heal func()) {
	others := cluster.Nodes[1:]
	for _, p := range others {
		cluster.Network.Cut("joiner", p.Name)
	}
	return cluster.AddNode("joiner", "us-east", 0), func() {
		for _, p := range others {
			cluster.Network.Heal("joiner", p.Name)
		}
	}
}

func TestANodeThatJoinsServesOnceItHasTheSkeleton(t *testing.T) {
	inTwoRegions(t, func(t *testing.T, cluster *testcluster.Cluster) {
		defer keepBusy(t, cluster.Nodes[:2]...)()
		joiner, heal := joinStuck(cluster)
		time.Sleep(2 * time.Second)
		if !joiner.Node.Replica.Ready() || joiner.Node.API.Serving() {
			t.Fatalf("without the skeleton, the node can answer: %v; and serves: %v", joiner.Node.Replica.Ready(), joiner.Node.API.Serving())
		}
		heal()
		cluster.AwaitServing()
		if stats := joiner.Node.Engine.Stats(); stats.Warming || stats.Skeleton.Relationships != subteams {
			t.Errorf("it serves without having read the skeleton: %+v", stats)
		}
		cluster.AwaitSettled()
		cluster.Await("its own lists to be in memory", func() bool { return joiner.Node.Engine.Stats().Own.ResidentEntries > 0 })
	})
}

func TestANodeStopsHoldingBackWhenTheOthersAreGone(t *testing.T) {
	inTwoRegions(t, func(t *testing.T, cluster *testcluster.Cluster) {
		joiner, _ := joinStuck(cluster)
		if time.Sleep(2 * time.Second); joiner.Node.API.Serving() {
			t.Error("the node serves without the skeleton")
		}
		cluster.Nodes[0].Crash()
		if time.Sleep(15 * time.Second); !joiner.Node.API.Serving() {
			t.Error("the node still holds back")
		}
	})
}

func TestANodeThatCannotGetTheSkeletonServesWithoutIt(t *testing.T) {
	inTwoRegions(t, func(t *testing.T, cluster *testcluster.Cluster) {
		joiner, heal := joinStuck(cluster)
		if time.Sleep(6 * time.Second); !joiner.Node.API.Serving() {
			t.Error("the node still holds back")
		}
		heal()
		cluster.Await("the skeleton", func() bool { return joiner.Node.Engine.Stats().Skeleton.Relationships == subteams })
	})
}

func TestANodeThatRestartsDuringImportsServes(t *testing.T) {
	inTwoRegions(t, func(t *testing.T, cluster *testcluster.Cluster) {
		peer, restarted := cluster.Nodes[0], cluster.Nodes[1]
		defer keepBusy(t, peer)()
		c := peer.Client()
		for i := 0; i <= 5 || !restarted.Node.API.Serving(); i++ {
			switch i {
			case 5:
				restarted.Crash()
				restarted.Start()
			case 100:
				t.Fatal("the node does not serve")
			}
			if code := sendImport(t.Context(), t, c, fmt.Sprint("i", i, "x"), largeImport).commit(); code != codes.OK {
				t.Fatalf("import %d gave %v", i, code)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}

// Such a node first holds its slots, as it replays the log, and then finds that it lacks the import's rows.
func TestANodeWarmsTheSlotsOfAnImportThatItMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{Nodes: 2, Cells: 2})
		c, emptied := cluster.Nodes[0].Client(), cluster.Nodes[1]
		c.MustWriteSchema(testcluster.LedgerSchema)
		if code := sendImport(t.Context(), t, c, "d", largeImport).commit(); code != codes.OK {
			t.Fatalf("the import gave %v", code)
		}
		emptied.Crash()
		emptied.Disk = vfs.NewCrashableMem()
		cluster.Network.Cut(emptied.Name, cluster.Nodes[0].Name)
		emptied.Start()
		time.Sleep(10 * time.Second)
		cluster.Network.Heal(emptied.Name, cluster.Nodes[0].Name)
		cluster.AwaitSettled()
		awaitWarm(cluster)
		if held := emptied.Node.Engine.Stats().Own.ResidentEntries; held < largeImport {
			t.Errorf("the node has %d relationships in memory, want at least %d", held, largeImport)
		}
	})
}
