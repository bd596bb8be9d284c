package replica_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/store"
)

func TestANodeThatCannotFetchAMissedImportStillSweeps(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	for name, holdersHistory := range map[string]time.Duration{"then fetches the imports": time.Hour, "then copies the slots": time.Minute} {
		t.Run(name, func(t *testing.T) {
			options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
				if c.History, c.MergeRows = time.Minute, 1; c.Self.Name == "us-east-1" {
					c.History = holdersHistory
				}
			}}
			simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
				holder, absent := c.Nodes[0], c.Nodes[1]
				ledger := testcluster.NewLedger(holder)
				ledger.Write(10)
				heal := cutBetween(c, holder, absent)
				ledger.Import(largeImport)
				ledger.Write(20)
				ledger.Import(largeImport)
				old := ledger.Write(20)
				time.Sleep(8 * time.Minute)
				if r := absent.Node.Replica; !r.Routes().Served().Empty() || r.Store().Oldest() < old {
					t.Errorf("it serves %d slots, and keeps history from revision %d, though %d has expired", r.Routes().Served().Len(), r.Store().Oldest(), old)
				}
				recent := ledger.Write(20)
				heal()
				c.AwaitSettled()
				ledger.Write(20)
				holder.Crash()
				ledger.VerifyAt(absent, recent)
			})
		})
	}
}

func TestNodesThatHaveSweptPastEachOthersImportsStillMendEachOther(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	options := testcluster.Options{Nodes: 3, Cells: 3, Configure: func(c *node.Config) { c.History, c.MergeRows = time.Minute, 1 }}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		c.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		heals := []func(){cutBetween(c, c.Nodes[0], c.Nodes[1]), cutBetween(c, c.Nodes[0], c.Nodes[2]), cutBetween(c, c.Nodes[1], c.Nodes[2])}
		time.Sleep(time.Minute)
		var parts []loading.ID
		for _, p := range c.Nodes {
			parts = append(parts, must.Get(loadRows(t, p, p.Name+"-", 100)))
		}
		for i, p := range c.Nodes { // The first has the time to merge its own.
			body := change.Body{Kind: change.Import, Data: store.ImportID(parts[i]).RecordData()}
			must.Get(p.Node.Feed.Propose(t.Context(), change.Proposal{ID: change.RequestID(parts[i]), ReadAt: must.Get(p.Node.Feed.Probe(t.Context())), Body: body}))
			time.Sleep(20 * time.Second)
		}
		last := c.Nodes[0].Node.Replica.Head().Revision
		for time.Sleep(8 * time.Minute); len(heals) > 0; heals = heals[1:] {
			if oldest := c.Nodes[len(heals)-1].Node.Replica.Store().Oldest(); oldest < last {
				t.Errorf("a node keeps history from revision %d, though %d has expired", oldest, last)
			}
			heals[0]()
		}
		c.AwaitSettled()
		for _, p := range c.Nodes {
			r := p.Node.Replica
			if rows, _, err := r.Scan(t.Context(), r.Head(), tuple.Filter{SubjectType: "user", SubjectID: "7"}, "", 10); err != nil || len(rows) != len(c.Nodes) {
				t.Errorf("%s has %v: %v", p.Name, rows, err)
			}
		}
	})
}
