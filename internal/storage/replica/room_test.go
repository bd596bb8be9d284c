package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// gaugedFS is a disk of 100 MiB, with as much free as it is told to report.
type gaugedFS struct {
	vfs.FS
	freeMiB *atomic.Uint64
}

func (fs gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: fs.freeMiB.Load() << 20}, nil
}

// withGaugedDisk gives the second node such a disk.
func withGaugedDisk(o testcluster.Options, freeMiB *atomic.Uint64) testcluster.Options {
	freeMiB.Store(90)
	o.Configure = func(c *node.Config) {
		if c.Self.Name == "us-east-2" {
			c.FS, c.MergeRows = gaugedFS{c.FS, freeMiB}, 1
		}
	}
	return o
}

func TestAnImportThatDoesNotFitOneDiskIsRefused(t *testing.T) {
	var freeMiB atomic.Uint64
	testcluster.Simulate(t, withGaugedDisk(testcluster.Options{Regions: 3, Nodes: 2, Cells: 2}, &freeMiB), func(t *testing.T, c *testcluster.Cluster) {
		c.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		freeMiB.Store(19)
		for _, p := range c.Nodes[:3] {
			if err := importStream(t, p, "a"); status.Code(err) != codes.ResourceExhausted {
				t.Errorf("through %s, a stream got %v", p.Name, err)
			}
			if _, err := loadRows(t, p, "b", 10); status.Code(err) != codes.ResourceExhausted {
				t.Errorf("through %s, a part got %v", p.Name, err)
			}
		}
		for _, p := range c.Nodes {
			if p.Node.Err() != nil || p.Stagings() != 0 {
				t.Errorf("%s has %d shares, and failed with %v", p.Name, p.Stagings(), p.Node.Err())
			}
		}
		freeMiB.Store(40)
		must.Do(importStream(t, c.Nodes[0], "a"))
	})
}

func TestANodeWithAFullDiskStartsAndTakesDeletions(t *testing.T) {
	var freeMiB atomic.Uint64
	testcluster.Simulate(t, withGaugedDisk(testcluster.Options{Nodes: 2, Cells: 2}, &freeMiB), func(t *testing.T, c *testcluster.Cluster) {
		p, client := c.Nodes[1], c.Nodes[1].Client()
		client.MustWriteSchema(testcluster.LedgerSchema)
		must.Do(importStream(t, p, "a"))
		freeMiB.Store(1)
		imported := must.Get(storefault.Segments(p.Disk, testcluster.Dir))
		hasImportsSegment := func() bool {
			return slices.Contains(must.Get(storefault.Segments(p.Disk, testcluster.Dir)), imported[0])
		}
		p.Crash()
		p.Start()
		c.AwaitSettled()
		time.Sleep(time.Minute)
		if _, err := client.Write(t.Context(), testcluster.Touch("doc:new#viewer@user:1")); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a write got %v", err)
		}
		const row = "doc:a7#viewer@user:7"
		if client.MustAllow(wire.AtLeast(client.MustWrite(testcluster.Delete(row))), row) {
			t.Error("the deletion was not applied")
		}
		if !hasImportsSegment() || p.Node.Err() != nil {
			t.Errorf("it has merged into the last of its space, or failed with %v", p.Node.Err())
		}
		freeMiB.Store(90)
		c.Await("a merge", func() bool { return !hasImportsSegment() })
		client.MustWrite(testcluster.Touch(row))
	})
}

func TestACancelledImportLeavesNoPartition(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 2}, func(t *testing.T, c *testcluster.Cluster) {
		near, far := c.Nodes[0], c.Nodes[1]
		client := near.Client()
		client.MustWriteSchema(testcluster.LedgerSchema)
		c.Network.Delay(far.Name, near.Name, 200*time.Millisecond)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream := must.Get(client.ImportBulkRelationships(ctx))
		must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: relationships("a", largeImport)}))
		must.Do(stream.CloseSend())
		c.Await("the far share", func() bool { return far.Node.Replica.Store().Staged() > 0 })
		cancel()
		time.Sleep(10 * time.Second)
		if near.Stagings()+far.Stagings() != 0 {
			t.Errorf("%d and %d shares are left", near.Stagings(), far.Stagings())
		}
	})
}

func TestAFloodOfDeletionsLeavesRoomForARevocationAndItsSpaceComesBack(t *testing.T) {
	var overfull atomic.Bool
	options := testcluster.Options{Configure: func(c *node.Config) {
		c.FS = storefault.Sized{FS: c.FS, TotalBytes: 24 << 20, Overfull: &overfull}
	}}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		p, client := c.Nodes[0], c.Nodes[0].Client()
		client.MustWriteSchema(testcluster.LedgerSchema)
		const row = "doc:plan#viewer@user:ana"
		client.MustWrite(testcluster.Touch(row))
		random := rand.NewChaCha8([32]byte{})
		flood := func(count int) {
			for id := make([]byte, 500); !overfull.Load(); {
				rows := make([]string, count)
				for i := range rows {
					must.Get(random.Read(id))
					rows[i] = fmt.Sprintf("doc:%x#viewer@user:%x", id[:250], id[250:])
				}
				_, err := client.Write(t.Context(), testcluster.Delete(rows...))
				if status.Code(err) == codes.ResourceExhausted {
					return
				}
				must.Do(err)
			}
			t.Fatal("the disk is full")
		}
		flood(200)
		p.Crash()
		p.Start()
		c.AwaitSettled()
		flood(200)
		flood(5)
		if client.MustAllow(wire.AtLeast(client.MustWrite(testcluster.Delete(row))), row) {
			t.Error("the revocation was not applied")
		}
		time.Sleep(time.Minute)
		if client.MustWrite(testcluster.Touch(row)); overfull.Load() {
			t.Error("the disk was full")
		}
	})
}

func TestANodeWithNoRoomForItsNewSlotsStillSweeps(t *testing.T) {
	var freeMiB atomic.Uint64
	options := withGaugedDisk(testcluster.Options{Nodes: 2, Cells: 1}, &freeMiB)
	gauge := options.Configure
	options.Configure = func(c *node.Config) {
		gauge(c)
		c.History = time.Minute
	}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		leaver, survivor := c.Nodes[0], c.Nodes[1]
		ledger, r := testcluster.NewLedger(leaver), survivor.Node.Replica
		ledger.Import(largeImport)
		old := ledger.Write(10)
		freeMiB.Store(1)
		place(t, leaver, must.Get(r.Routes().Placement.Leave(leaver.Name)))
		time.Sleep(3 * time.Minute)
		if r.Routes().Served() == ident.AllSlots() || r.Store().Oldest() < old {
			t.Errorf("it serves %d slots, and keeps history from revision %d, though %d has expired", r.Routes().Served().Len(), r.Store().Oldest(), old)
		}
		freeMiB.Store(90)
		c.Await("the move", func() bool { return r.Routes().Served() == ident.AllSlots() })
		ledger.VerifyAt(survivor, ledger.Write(1))
	})
}
