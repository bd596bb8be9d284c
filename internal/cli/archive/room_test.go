package archive

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

// fillingFS is a disk that has room for no import while full is set.
type fillingFS struct {
	vfs.FS
	full *atomic.Bool
}

func (fs fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.full.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 400 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func TestAnImportThatIsRefusedForRoomLeavesNoPart(t *testing.T) {
	var full atomic.Bool
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) { c.FS = fillingFS{c.FS, &full} }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		f := through(t, cluster.Nodes[0], testcluster.LedgerSchema)
		f.Streams, f.Progress = 1, func(so Totals) { full.Store(so.Rows > 200) }
		if _, err := f.load(viewers(1000)); err == nil || errors.As(err, new(*UnfinishedError)) {
			t.Errorf("the import gave %v", err)
		}
		for _, p := range cluster.Nodes {
			if p.Stagings() != 0 {
				t.Errorf("%s keeps %d parts", p.Name, p.Stagings())
			}
		}
	})
}
