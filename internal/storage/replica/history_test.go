package replica_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

func TestAReadInProgressKeepsItsSnapshotOnOtherNodes(t *testing.T) {
	options := testcluster.Options{Nodes: 2, Configure: func(c *node.Config) { c.History = time.Minute }}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		entry, other := c.Nodes[1], c.Nodes[0]
		ledger := testcluster.NewLedger(entry)
		pinned := snapshotAt(t, entry, ledger.Write(10))
		release := entry.Node.Replica.Pin(pinned.Revision)
		later := ledger.Write(20)

		time.Sleep(3 * time.Minute)
		if oldest := other.Node.Replica.Store().Oldest(); oldest != pinned.Revision {
			t.Errorf("the other node keeps history from revision %d, want %d", oldest, pinned.Revision)
		}
		if err := ledger.Compare(entry, pinned); err != nil {
			t.Error(err)
		}
		if _, err := entry.Node.Replica.At(t.Context(), later); status.Code(err) != codes.OutOfRange {
			t.Errorf("a new read of an old snapshot got %v", err)
		}

		release()
		time.Sleep(6 * time.Minute)
		if err := ledger.Compare(entry, pinned); status.Code(err) != codes.OutOfRange {
			t.Errorf("a read of a collected snapshot got %v", err)
		}
		ledger.VerifyAt(entry, entry.Node.Replica.Head().Revision-1)
	})
}

// crampedFS reports no free space while it is told to.
type crampedFS struct {
	vfs.FS
	cramped *atomic.Bool
}

func (fs crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.cramped.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestACrampedDiskShortensHistoryToTenMinutes(t *testing.T) {
	var cramped atomic.Bool
	options := testcluster.Options{Configure: func(c *node.Config) { c.FS = crampedFS{c.FS, &cramped} }}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		p := c.Nodes[0]
		ledger := testcluster.NewLedger(p)
		old := ledger.Write(5)
		time.Sleep(3 * time.Minute)
		recent := ledger.Write(5)
		time.Sleep(8 * time.Minute)
		ledger.Verify(p)

		cramped.Store(true)
		time.Sleep(90 * time.Second)
		if _, err := p.Node.Replica.At(t.Context(), old); status.Code(err) != codes.OutOfRange || p.Node.Replica.Store().Oldest() <= old {
			t.Errorf("a read of an old snapshot got %v, and history starts at revision %d", err, p.Node.Replica.Store().Oldest())
		}
		ledger.VerifyAt(p, recent)
	})
}

func TestASnapshotIsNotCalledGoneWhileASilentHolderMayHaveIt(t *testing.T) {
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) {
		if c.Self.Region == "us-east" {
			c.History = time.Minute
		}
	}}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		short := c.Nodes[0]
		ledger := testcluster.NewLedger(short)
		old := snapshotAt(t, short, ledger.Write(10))
		ledger.Write(20)
		time.Sleep(8 * time.Minute)
		if oldest := short.Node.Replica.Store().Oldest(); oldest <= old.Revision {
			t.Fatalf("the node with the short history keeps it from revision %d", oldest)
		}
		if err := ledger.Compare(short, old); err != nil {
			t.Fatal(err)
		}
		c.Nodes[1].Crash()
		c.Nodes[2].Crash()
		if err := ledger.Compare(short, old); status.Code(err) != codes.Unavailable {
			t.Errorf("while the nodes that have the snapshot are down, a read got %v", err)
		}
	})
}

func TestARestartOfAnyOtherNodeKeepsAReadsSnapshot(t *testing.T) {
	options := testcluster.Options{Regions: 3, Nodes: 2, Configure: func(c *node.Config) { c.History = 10 * time.Second }}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		entry := c.Nodes[0]
		pinned := testcluster.NewLedger(entry).Write(1)
		defer entry.Node.Replica.Pin(pinned)()
		time.Sleep(30 * time.Second)
		// The last of these passes on word of the pin to its own region.
		for _, restarted := range []*testcluster.Process{c.Nodes[1], c.Nodes[3], c.Nodes[2]} {
			time.Sleep(70 * time.Second)
			restarted.Stop()
			restarted.Start()
		}
		time.Sleep(30 * time.Second)
		for _, p := range c.Nodes {
			if oldest := p.Node.Replica.Store().Oldest(); oldest != pinned {
				t.Errorf("%s keeps history from revision %d, want %d", p.Name, oldest, pinned)
			}
		}
	})
}
