package controller_test

import (
	"errors"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/server/node"
)

func TestAReplicaThatLeftRejoinsWithItsOldDisk(t *testing.T) {
	for name, logTail := range map[string]time.Duration{"within the log's tail": time.Hour, "after a trim": time.Second} {
		t.Run(name, func(t *testing.T) {
			options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) { c.LogTail, c.Rejoin = logTail, true }}
			testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
				ledger := testcluster.NewLedger(c.Nodes[0])
				ledger.Write(10)
				replica := c.AddNode("replica", "us-east", placement.OwnCell)
				awaitState(c, replica, placement.Active)
				if err := leave(t, c, controller.Departure{Nodes: []string{replica.Name}}); err != nil {
					t.Fatal(err)
				}
				c.Await("the replica to stop", func() bool { return errors.Is(replica.Node.Err(), controller.ErrLeft) })
				replica.Stop()

				ledger.Import(3000)
				if missed := ledger.Write(10); logTail == time.Second {
					c.AwaitTrimmed(missed)
				}
				replica.Start()
				awaitState(c, replica, placement.Active)
				c.Nodes[0].Crash()
				c.Nodes[1].Crash()
				ledger.Verify(replica)
			})
		})
	}
}

func TestAReplicaWithTheLastCopyStaysUntilAnotherCellIsWhole(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster, ledger *testcluster.Ledger) {
		first, replica := c.Nodes[0], c.AddNode("replica", "us-east", placement.OwnCell)
		awaitState(c, replica, placement.Active)
		first.Crash()
		c.Nodes = []*testcluster.Process{replica, first}
		if err := leave(t, c, controller.Departure{Nodes: []string{replica.Name}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * deadAfter)
		if served := replica.Node.Replica.Routes().Served(); served != ident.AllSlots() || !replica.Node.API.Serving() {
			t.Fatalf("the replica has %d slots, and has ended with %v", served.Len(), replica.Node.Err())
		}
		first.Start()
		c.Await("the replica to stop", func() bool { return errors.Is(replica.Node.Err(), controller.ErrLeft) })
		replica.Stop()
		ledger.Verify(first)
	})
}
