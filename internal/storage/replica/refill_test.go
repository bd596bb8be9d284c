package replica_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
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

func TestACopyIsKeptThoughItMissesEveryImport(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		const imports, rows = 60, 20
		source := c.Nodes[0]
		source.Client().MustWriteSchema(testcluster.LedgerSchema)
		var parts []loading.ID
		for i := range imports { // Before the other node is there, so that it misses them all.
			parts = append(parts, must.Get(loadRows(t, source, fmt.Sprint("import", i, "-"), rows)))
		}
		c.Network.Delay(source.Name, "new", 400*time.Millisecond)
		joiner := c.AddNode("new", "us-east", 1)
		joiner.SyncDelay.Store(int64(3 * time.Second)) // Each transfer now meets an import.
		mostCopied := 0
		for _, part := range parts {
			commitImport(t, source, part)
			time.Sleep(2 * time.Second)
			mostCopied = max(mostCopied, joiner.Node.Replica.Copied(t.Context()).Len())
		}
		if mostCopied == 0 {
			t.Error("every copy was thrown away")
		}
		joiner.Crash()
		joiner.Start()
		c.AwaitSettled()
		source.Crash()
		r := joiner.Node.Replica
		if found, _, err := r.Scan(t.Context(), r.Head(), tuple.Filter{ResourceType: "doc"}, "", 2*imports*rows); len(found) != imports*rows {
			t.Errorf("the copy has %d rows of %d: %v", len(found), imports*rows, err)
		}
	})
}

// A copy waits for the log, the log for room, and room for the mending that comes after the copy.
func TestACopyMakesWayForTheMendingThatTheLogAwaits(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	options := testcluster.Options{Configure: func(c *node.Config) {
		if c.Self.Name == "new" {
			c.MemoryBytes, c.MergeRows = 1<<20, 64
		}
	}}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		const imported, writes, rowsPerWrite = 20, 70, 1000
		source := c.Nodes[0]
		source.Client().MustWriteSchema(testcluster.LedgerSchema)
		part := must.Get(loadRows(t, source, "import", imported)) // Before the other nodes are there, so that they miss it.
		r, leaver := c.AddNode("new", "us-east", 1).Node.Replica, c.AddNode("leaver", "us-east", 1)
		c.AwaitSettled()
		half := r.Routes().Served()
		c.Network.Delay(source.Name, "new", 400*time.Millisecond)
		leaver.Crash()
		place(t, source, must.Get(r.Routes().Placement.Leave(leaver.Name)))
		c.Await("the first further slots", func() bool { return !r.Routes().Served().Minus(half).Empty() })
		commitImport(t, source, part)
		for write := range writes {
			rows := make([]string, rowsPerWrite)
			for i := range rows {
				rows[i] = fmt.Sprintf("doc:w%d-%0250d#viewer@user:w%[2]d", write, i)
			}
			source.Client().MustWrite(testcluster.Touch(rows...))
		}
		last, began := source.Node.Replica.Head().Revision, time.Now()
		c.Await("the last write", func() bool { return r.DiskRevision() >= last })
		if waited := time.Since(began); waited > 5*time.Second {
			t.Errorf("it stopped following the log for %v", waited)
		}
		c.AwaitSettled()
		source.Crash()
		found, snapshot := 0, r.Head()
		for after, more := replica.Cursor(""), true; more; more = after != "" {
			page, next, err := r.Scan(t.Context(), snapshot, tuple.Filter{ResourceType: "doc"}, after, 10_000)
			must.Do(err)
			found, after = found+len(page), next
		}
		if want := imported + writes*rowsPerWrite; found != want {
			t.Errorf("the copy has %d rows of %d", found, want)
		}
	})
}

func commitImport(t *testing.T, p *testcluster.Process, part loading.ID) {
	body := change.Body{Kind: change.Import, Data: store.ImportID(part).RecordData()}
	must.Get(p.Node.Feed.Propose(t.Context(), change.Proposal{ID: change.RequestID(part), ReadAt: p.Node.Replica.Head().Revision, Body: body}))
}
