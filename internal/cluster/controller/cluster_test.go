package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/server/node"
)

const deadAfter = 20 * time.Second

// simulate runs a test on a simulated clock, against a cluster that keeps next to none of its log.
func simulate(t *testing.T, o testcluster.Options, test func(*testing.T, *testcluster.Cluster, *testcluster.Ledger)) {
	o.Configure = func(c *node.Config) { c.LogTail, c.DeadAfter = time.Second, deadAfter }
	testcluster.Simulate(t, o, func(t *testing.T, c *testcluster.Cluster) {
		ledger := testcluster.NewLedger(c.Nodes[0])
		ledger.Write(10)
		test(t, c, ledger)
	})
}

func leave(t *testing.T, c *testcluster.Cluster, d controller.Departure) error {
	t.Helper()
	endpoint, err := mesh.Listen(c.Network.Host("operator"), "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer endpoint.Close()
	return controller.Leave(t.Context(), endpoint, c.Nodes[0].Addr, d)
}

func placementOf(c *testcluster.Cluster) *placement.Placement {
	return c.Nodes[0].Node.Replica.Routes().Placement
}

func awaitState(c *testcluster.Cluster, p *testcluster.Process, want placement.State) {
	c.Await(p.Name+" to be "+want.String(), func() bool {
		m := placementOf(c).Member(p.Name)
		return m != nil && m.State == want
	})
}

func TestARegionGrowsAndShrinksUnderLoad(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		first, second := c.Nodes[0], c.Nodes[1]
		stop := ledger.Busy(first)
		defer stop()
		added := []*testcluster.Process{
			c.AddNode("wider", "us-east", 0), c.AddNode("new-1", "us-east", 1), c.AddNode("new-2", "us-east", 1),
		}
		c.AwaitSettled()
		c.Await("the moved slots to be dropped", func() bool { return first.Node.Replica.Routes().Served().Len() <= ident.Slots/3+1 })
		if cells := placementOf(c).Region("us-east").Cells; len(cells) != 2 || len(cells[0].Members) != 3 {
			t.Errorf("the region has %d cells, the first %d wide", len(cells), len(cells[0].Members))
		}
		ledger.Verify(c.Nodes...)

		if err := leave(t, c, controller.Departure{Nodes: []string{second.Name, "wider", "new-1", "new-2"}}); err != nil {
			t.Fatal(err)
		}
		for _, p := range append(added, second) {
			c.Await(p.Name+" to stop", func() bool { return errors.Is(p.Node.Err(), controller.ErrLeft) })
			p.Stop()
		}
		ledger.Verify(first)

		second.Start()
		c.Await("a node that has left to stay out", func() bool { return errors.Is(second.Node.Err(), controller.ErrLeft) })
		if err := leave(t, c, controller.Departure{Nodes: []string{first.Name}}); err == nil || !strings.Contains(err.Error(), "no node left") {
			t.Errorf("removing the last node got %v", err)
		}
	})
}

func TestASourceKeepsItsSlotsUntilTheyAreCopied(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		source := c.Nodes[0]
		c.AwaitTrimmed(ledger.Write(1))
		c.Network.Cut("joiner", source.Name)
		joiner := c.AddNode("joiner", "us-east", 0)
		time.Sleep(3 * deadAfter)
		if served := source.Node.Replica.Routes().Served(); served != ident.AllSlots() {
			t.Errorf("the source serves %d slots", served.Len())
		}
		c.Network.Heal("joiner", source.Name)
		c.AwaitSettled()
		ledger.Verify(source, joiner)
	})
}

func TestADeadNodeIsReplacedAndReturns(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		heir, dead := c.Nodes[0], c.Nodes[2]
		stop := ledger.Busy(heir, c.Nodes[1])
		defer stop()
		dead.Crash()
		awaitState(c, dead, placement.Out)
		if served := heir.Node.Replica.Routes().Served(); served != ident.AllSlots() {
			t.Errorf("the rest of the cell serves %d slots", served.Len())
		}
		dead.Start()
		awaitState(c, dead, placement.Active)
		ledger.Verify(c.Nodes...)
	})
}

func TestAnotherNodeTakesOverFromADeadController(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, func(_ *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		dead := c.Nodes[0]
		dead.Crash()
		c.Nodes = append(c.Nodes[1:], dead)
		awaitState(c, dead, placement.Out)
		ledger.Verify(c.Nodes[:3]...)
	})
}

func TestACutOffRegionChangesNothing(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		links := func(set func(from, to string)) {
			for _, a := range c.Processes() {
				for _, b := range c.Processes() {
					if (a.Region == "eu-west") != (b.Region == "eu-west") {
						set(a.Name, b.Name)
					}
				}
			}
		}
		before := placementOf(c)
		links(c.Network.Cut)
		time.Sleep(3 * deadAfter)
		c.AwaitTrimmed(ledger.Write(5))
		links(c.Network.Heal)
		c.AwaitSettled()
		if placementOf(c) != before {
			t.Error("the placement changed")
		}
		ledger.Verify(c.Nodes...)
	})
}

func TestTheLogIsKeptUntilMostRegionsHoldEverySlot(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 3}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		c.Nodes[4].Crash()
		c.Nodes[8].Crash()
		written := ledger.Write(1)
		time.Sleep(deadAfter * 3 / 4)
		if trimmed := c.Voters[0].Voter.Log.Status().Trimmed; trimmed >= written {
			t.Errorf("revision %d was trimmed while only one region of three held it", written)
		}
		c.Nodes[8].Start()
		c.AwaitTrimmed(written)
	})
}

func TestTwoRegionsDestroyedAfterATrimLoseNothing(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 5, Nodes: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		// Two regions are away, so the trim rests on exactly three. Two of those three are then destroyed.
		survivors, destroyed, away := c.Nodes[:2], c.Nodes[2:6], c.Nodes[6:]
		for _, p := range away {
			p.Crash()
		}
		c.AwaitTrimmed(ledger.Write(10))
		for _, p := range slices.Concat(c.Voters[1:3], destroyed, survivors) {
			p.Crash()
		}
		for _, p := range destroyed {
			p.Disk = vfs.NewCrashableMem()
		}
		for _, p := range c.Nodes {
			p.Start()
		}
		c.AwaitSettled()
		ledger.Verify(c.Nodes...)
	})
}

func TestALostRegionIsRemovedAndReplaced(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		c.AwaitTrimmed(ledger.Write(1))
		c.Nodes[4].Crash()
		c.Nodes[5].Crash()
		if err := leave(t, c, controller.Departure{Region: "us-west"}); err == nil {
			t.Error("a sound region was removed while another was lost")
		}
		if err := leave(t, c, controller.Departure{Region: "eu-west"}); err != nil {
			t.Fatal(err)
		}
		fresh := c.AddNode("eu-south-1", "eu-south", placement.AnyCell)
		c.AwaitSettled()
		for _, p := range c.Nodes[:4] {
			p.Crash()
		}
		ledger.Verify(fresh)
	})
}

func TestARunningNodeKeepsItsName(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		owner := c.Nodes[1]
		rival := c.AddNode("rival", "us-east", 0)
		rival.Stop()
		rival.Name = owner.Name
		rival.Start()
		c.Await("the rival to stop", func() bool { return rival.Node.Err() != nil })
		if err := rival.Node.Err(); !strings.Contains(err.Error(), "is running at") {
			t.Errorf("the rival stopped with %q", err)
		}
		rival.Stop()

		// Once the owner is dead, the same command moves the node to a new address.
		owner.Crash()
		rival.Start()
		c.Await("the new address", func() bool { return placementOf(c).Member(owner.Name).Addr == rival.Addr })
		ledger.Verify(c.Nodes[0])
	})
}

func TestImportsDuringAMove(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(_ *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		ledger.Import(11_000)
		joiner := c.AddNode("joiner", "us-east", 0)
		awaitState(c, joiner, placement.Joining)
		ledger.Import(11_000)
		c.AwaitSettled()
		ledger.Import(11_000) // The sources still linger on the slots that moved.
		ledger.Verify(joiner)
	})
}

func TestManyNodesJoinAtOnce(t *testing.T) {
	options := testcluster.Options{Regions: 3, Delays: true}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		start := time.Now()
		for i := range 12 {
			c.AddNode(fmt.Sprint("joiner-", i), c.Nodes[i%3].Region, placement.AnyCell)
		}
		c.AwaitSettled()
		t.Log("settled after", time.Since(start))
		for _, region := range placementOf(c).Regions() {
			if len(region.Members) != 5 || len(region.Cells) != 2 || len(region.Cells[0].Members) != 3 {
				t.Errorf("%s has %d nodes in %d cells", region.Name, len(region.Members), len(region.Cells))
			}
		}
		ledger.Verify(c.Nodes[len(c.Nodes)-3:]...)
	})
}

func TestRegionsThatLoseNodesTogetherDoNotWaitForEachOther(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1, Delays: true}, func(t *testing.T, c *testcluster.Cluster, _ *testcluster.Ledger) {
		dead := []*testcluster.Process{c.Nodes[3], c.Nodes[5]}
		isGivenUp := func(p *testcluster.Process) bool { return placementOf(c).Member(p.Name).State.IsGivenUp() }
		for _, p := range dead {
			p.Crash()
		}
		c.Await("a verdict", func() bool { return slices.ContainsFunc(dead, isGivenUp) })
		if time.Sleep(1500 * time.Millisecond); !isGivenUp(dead[0]) || !isGivenUp(dead[1]) {
			t.Error("one region's verdict waits for its next survey")
		}
	})
}
