package replica_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

func TestWritesThroughOneNodeDoNotFillAnothersSmallerDisk(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "deletions-fill-every-disk", "the smaller disk is full", func(t *testing.T) {
		const totalBytes = 8 << 20
		options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
			if c.Self.Name == "us-east-2" {
				c.FS = storefault.Sized{FS: c.FS, TotalBytes: totalBytes, Overfull: new(atomic.Bool)}
			}
		}}
		testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
			client, random, id := c.Nodes[0].Client(), rand.NewChaCha8([32]byte{}), make([]byte, 500)
			client.MustWriteSchema(testcluster.LedgerSchema)
			for range 50 {
				rows := make([]string, 200)
				for i := range rows {
					must.Get(random.Read(id))
					rows[i] = fmt.Sprintf("doc:%x#viewer@user:%x", id[:250], id[250:])
				}
				_, _ = client.Write(t.Context(), testcluster.Touch(rows...)) // A refusal would do.
			}
			time.Sleep(10 * time.Second)
			if usedBytes := storefault.UsedBytes(c.Nodes[1].Disk, "/"); usedBytes > totalBytes {
				t.Errorf("the smaller disk is full: it would need %d bytes", usedBytes)
			}
		})
	})
}

func TestANodeThatCannotFetchAMissedImportKeepsUpWithTheLog(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "replay-after-missed-import", "it has stopped following", func(t *testing.T) {
		options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
			if c.Self.Name == "us-east-2" {
				c.MemoryBytes, c.MergeRows = 1<<20, 64
			}
		}}
		simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
			holder, absent, ledger := c.Nodes[0], c.Nodes[1], testcluster.NewLedger(c.Nodes[0])
			cutBetween(c, holder, absent)
			ledger.Import(largeImport)
			for write := range 70 {
				rows := make([]string, 1000)
				for i := range rows {
					rows[i] = fmt.Sprintf("doc:w%d-%0250d#viewer@user:w%[2]d", write, i)
				}
				holder.Client().MustWrite(testcluster.Touch(rows...))
			}
			last := holder.Node.Replica.Head().Revision
			if time.Sleep(30 * time.Second); absent.Node.Replica.Head().Revision < last {
				t.Error("it has stopped following the log")
			}
		})
	})
}
