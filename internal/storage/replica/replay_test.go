package replica_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/store"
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

func TestCrowdedNodesKeepTheImportsThatOthersLack(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) { c.MemoryBytes, c.MergeRows = 1<<20, 64 }}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		c.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		heal := cutBetween(c, c.Nodes[0], c.Nodes[1])
		time.Sleep(time.Minute)
		var bodies []change.Body
		for _, p := range c.Nodes {
			bodies = append(bodies, change.Body{Kind: change.Import, Data: store.ImportID(must.Get(loadRows(t, p, p.Name+"-", 100))).RecordData()})
		}
		crowd := change.Body{Kind: change.Write}
		for i := range 10_000 {
			crowd.Updates = append(crowd.Updates, tuple.Update{Tuple: tuple.MustParse(fmt.Sprintf("doc:w%d#viewer@user:w%[1]d", i))})
		}
		log := c.Nodes[0].Node.Feed
		for i, body := range append(bodies, crowd) {
			must.Get(log.Propose(t.Context(), change.Proposal{ID: change.RequestID{1, byte(i)}, ReadAt: must.Get(log.Probe(t.Context())), Body: body}))
		}
		c.Await("a crowded delta", c.Nodes[0].Node.Replica.Store().NeedsMending)
		time.Sleep(time.Minute)
		heal()
		time.Sleep(time.Minute)
		for _, p := range c.Nodes {
			r := p.Node.Replica
			if rows, _, err := r.Scan(t.Context(), r.Head(), tuple.Filter{SubjectType: "user", SubjectID: "7"}, "", 10); err != nil || len(rows) != len(c.Nodes) {
				t.Errorf("%s has %v: %v", p.Name, rows, err)
			}
		}
	})
}
