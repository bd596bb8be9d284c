package replica_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestOneSourceFailsWhileAnotherGoesOn(t *testing.T) {
	for _, after := range []time.Duration{2 * time.Second, 2400 * time.Millisecond, 2800 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, c *testcluster.Cluster) {
				sound, failing, ledger := c.Nodes[0], c.Nodes[1], testcluster.NewLedger(c.Nodes[0])
				ledger.Import(300)
				c.Network.Delay(sound.Name, "new", 130*time.Millisecond)
				c.Network.Delay(failing.Name, "new", 400*time.Millisecond)
				joiner := c.AddNode("new", "us-east", 2)
				c.Await("the first slots", func() bool { return !joiner.Node.Replica.Routes().Served().Empty() })
				time.AfterFunc(after, func() { c.Network.Cut(failing.Name, "new") })
				stop := ledger.Busy(joiner)
				c.AwaitSettled()
				stop()
				sound.Crash()
				failing.Crash()
				ledger.Verify(joiner)
			})
		})
	}
}
