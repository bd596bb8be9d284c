package replica_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

func shortTail(c *node.Config) { c.LogTail = time.Second }

func damage(t *testing.T, fs vfs.FS, dir string, chosen func(name string) bool) (damaged int) {
	t.Helper()
	names, err := fs.List(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !chosen(name) }) {
		f, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if _, err = f.WriteAt([]byte("not what was written"), 10); errors.Join(err, f.Sync(), f.Close()) != nil {
			t.Fatal("cannot damage", name)
		}
		damaged++
	}
	return damaged
}

func TestANodeRecoversFromAnyDisk(t *testing.T) {
	disks := map[string]func(t *testing.T, p *testcluster.Process, old *vfs.MemFS){
		"own":   func(*testing.T, *testcluster.Process, *vfs.MemFS) {},
		"old":   func(_ *testing.T, p *testcluster.Process, old *vfs.MemFS) { p.Disk = old },
		"empty": func(_ *testing.T, p *testcluster.Process, _ *vfs.MemFS) { p.Disk = vfs.NewCrashableMem() },
		"corrupt": func(t *testing.T, p *testcluster.Process, _ *vfs.MemFS) {
			if damage(t, p.Disk, "data/store/tuples", func(name string) bool { return strings.HasPrefix(name, "MANIFEST") }) == 0 {
				t.Fatal("found nothing to damage")
			}
		},
	}
	for name, swap := range disks {
		for _, log := range []string{"whole", "trimmed"} {
			options := testcluster.Options{Nodes: 4, Cells: 2}
			if log == "trimmed" {
				options.Configure = shortTail
			}
			t.Run(name+" disk and "+log+" log", func(t *testing.T) {
				simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
					ledger, victim := testcluster.NewLedger(c.Nodes[0]), c.Nodes[3]
					ledger.Write(5)
					time.Sleep(3 * time.Second)
					old := victim.CopyDisk()
					ledger.Write(5)
					victim.Crash()
					if missed := ledger.Write(5); log == "trimmed" {
						c.AwaitTrimmed(missed)
					}
					swap(t, victim, old)
					for _, peer := range c.Nodes[:3] {
						c.Network.Delay(peer.Name, victim.Name, 500*time.Millisecond) // So that writes overlap the copy.
					}
					stop := ledger.Busy(c.Nodes[:3]...)
					victim.Start()
					c.AwaitSettled()
					stop()
					// With the other cell gone, the victim's own disk must answer.
					c.Nodes[0].Crash()
					c.Nodes[2].Crash()
					ledger.Verify(victim)
				})
			})
		}
	}
}

func TestACorruptTableStopsTheNodeAndIsThenRefilled(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2, Configure: shortTail}, func(t *testing.T, c *testcluster.Cluster) {
		ledger, victim := testcluster.NewLedger(c.Nodes[0]), c.Nodes[1]
		written := ledger.Write(10)
		c.AwaitTrimmed(written)
		victim.Stop()
		victim.Start() // Opening moves the write-ahead log into tables.
		c.AwaitServing()
		victim.Stop()
		if damage(t, victim.Disk, "data/store/tuples", func(name string) bool { return strings.HasSuffix(name, ".sst") }) == 0 {
			t.Fatal("found nothing to damage")
		}
		victim.Start()
		c.Await("the damage to be found", func() bool {
			if head := victim.Node.Replica.Head(); head.Revision >= written {
				_ = ledger.Compare(victim, head) // It may fail, but must not be wrong.
			}
			_, err := victim.Disk.Stat("data/store.corrupt")
			return err == nil || victim.Node.Err() != nil
		})
		victim.Crash()
		victim.Start()
		c.AwaitSettled()
		c.Nodes[0].Crash()
		ledger.Verify(victim)
	})
}

func TestAFullDiskStopsOnlyItsNode(t *testing.T) {
	var full atomic.Bool
	inject := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return &os.PathError{Op: "write", Path: op.Path, Err: errors.New("no space left on device")}
		}
		return nil
	})
	options := testcluster.Options{Nodes: 2, Cells: 2, Configure: func(c *node.Config) {
		if c.Self.Name == "us-east-2" {
			c.FS = errorfs.Wrap(c.FS, inject)
		}
	}}
	simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		ledger, victim := testcluster.NewLedger(c.Nodes[0]), c.Nodes[1]
		ledger.Write(5)
		full.Store(true)
		ledger.Write(5)
		c.Await("the node to stop", func() bool { return victim.Node.Err() != nil })
		if err := victim.Node.Err(); !strings.Contains(err.Error(), "no space left") {
			t.Errorf("the node stopped with %q, which does not name the cause", err)
		}
		victim.Stop()
		ledger.Write(5)
		full.Store(false)
		victim.Start()
		c.AwaitSettled()
		c.Nodes[0].Crash()
		ledger.Verify(victim)
	})
}

func TestADiskOfAnotherClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := testcluster.Start(t, testcluster.Options{})
		testcluster.NewLedger(other.Nodes[0]).Write(20)
		other.Nodes[0].Stop()

		c := testcluster.Start(t, testcluster.Options{Nodes: 2, Cells: 2})
		p := c.Nodes[0]
		p.Stop()
		p.Disk = other.Nodes[0].Disk
		p.Start()
		c.Await("the node to stop", func() bool { return p.Node.Err() != nil })
		if r := p.Node.Replica; !strings.Contains(p.Node.Err().Error(), "belongs to cluster") || r.Head().Revision != 0 || !r.Routes().Served().Empty() {
			t.Errorf("the node stopped with %q, at revision %d", p.Node.Err(), r.Head().Revision)
		}
		if !strings.Contains(p.Node.Err().Error(), "only if other nodes run and hold its slots") {
			t.Errorf("the advice may destroy the last copy: %v", p.Node.Err())
		}
	})
}

func TestANodeThatMissedAnImportFetchesIt(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, c *testcluster.Cluster) {
		source, victim := c.Nodes[0], c.Nodes[1]
		ledger := testcluster.NewLedger(source)
		ledger.Write(5)
		victim.Crash()
		imported := ledger.Import(12_000) // Too many to go through the log.
		ledger.Write(5)

		c.Network.Cut(victim.Name, source.Name)
		victim.Start()
		if err := ledger.Compare(victim, snapshotAt(t, victim, imported)); err == nil {
			t.Error("a node that can reach no copy of the import read its snapshot")
		}
		c.Network.Heal(victim.Name, source.Name)
		c.AwaitSettled()
		source.Crash()
		ledger.Verify(victim)
	})
}
