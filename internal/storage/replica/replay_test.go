package replica_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/server/node"
)

func TestANodeThatMissedAnImportReplaysTheLogWithinItsBudget(t *testing.T) {
	const writes, rowsPerWrite = 70, 1000
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
		if c.Self.Name == "us-east-2" {
			c.MemoryBytes, c.MergeRows = 1<<20, 64
		}
	}}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		peer, victim, client := c.Nodes[0], c.Nodes[1], c.Nodes[0].Client()
		ledger := testcluster.NewLedger(peer)
		time.Sleep(5 * time.Second)
		victim.Crash()
		imported := ledger.Import(largeImport)
		for write := range writes {
			rows := make([]string, rowsPerWrite)
			for i := range rows {
				rows[i] = fmt.Sprintf("doc:w%d-%0250d#viewer@user:w%[2]d", write, i) // Long, so that the replay takes several frames.
			}
			client.MustWrite(testcluster.Touch(rows...))
		}
		last := peer.Node.Replica.Head().Revision

		heal := cutBetween(c, peer, victim)
		for range 2 {
			victim.Crash()
			victim.Start()
			time.Sleep(30 * time.Second)
			if r := victim.Node.Replica; r.Head().Revision < imported || r.Head().Revision >= last {
				t.Fatalf("it has replayed to revision %d of %d, and holds %d bytes that it cannot merge", r.Head().Revision, last, r.Store().Layers().DeltaBytes())
			}
		}
		heal()
		c.Await("the import", func() bool { return victim.Node.Replica.Routes().Served() == ident.AllSlots() })
		c.AwaitSettled()
		peer.Crash()
		must.Do(victim.Node.Replica.AwaitDisk(t.Context(), last))
		ledger.VerifyAt(victim, imported)
	})
}
