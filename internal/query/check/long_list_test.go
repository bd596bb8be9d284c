package check_test

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// gatedDisk counts the reads of segments that checks make while it is shut, and holds them until it opens.
type gatedDisk struct {
	vfs.FS
	shut    atomic.Bool
	opened  chan struct{}
	waiting atomic.Int64
}

type gatedFile struct {
	vfs.File
	disk *gatedDisk
}

func (d *gatedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || !storefault.IsSegment(name) {
		return file, err
	}
	return gatedFile{file, d}, nil
}

func (f gatedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.shut.Load() && strings.Contains(string(debug.Stack()), "readDisk(") {
		f.disk.waiting.Add(1)
		<-f.disk.opened
	}
	return f.File.ReadAt(p, offset)
}

func TestLongListsAreReadOneAtATimeAndHoldUpNoShortOne(t *testing.T) {
	const long = 4
	disk := new(gatedDisk)
	options := testcluster.Options{MemoryBytes: 2 << 20, Configure: func(c *node.Config) { disk.FS, c.FS = c.FS, disk }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(`caveat padded(pad string) { pad != "" }
			definition user {}
			definition group { relation member: user }
			definition doc { relation viewer: user | group#member with padded }`)
		rows := []string{"doc:short#viewer@user:ana"}
		for doc := range long {
			rows = append(rows, fmt.Sprintf("doc:%d#viewer@user:ana", doc))
			for i := range 50 {
				rows = append(rows, fmt.Sprintf(`doc:%d#viewer@group:%d#member[padded:{"pad":"%s"}]`, doc, i, strings.Repeat("x", 24_000)))
			}
		}
		stream := must.Get(c.ImportBulkRelationships(t.Context()))
		for _, u := range must.Get(wire.Updates(testcluster.Touch(rows...))) {
			must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{u.Relationship}}))
		}
		must.Get(stream.CloseAndRecv())
		time.Sleep(time.Minute)
		disk.opened = make(chan struct{})
		disk.shut.Store(true)
		var checks sync.WaitGroup
		expectReads := func(doc any, want int64) {
			checks.Go(func() {
				if !c.MustAllow(nil, fmt.Sprintf("doc:%v#viewer@user:ana", doc)) {
					t.Errorf("ana may not view %v", doc)
				}
			})
			time.Sleep(50 * time.Millisecond)
			if synctest.Wait(); disk.waiting.Load() != want {
				t.Errorf("with the check of %v, %d reads are under way; want %d", doc, disk.waiting.Load(), want)
			}
		}
		for doc := range long {
			expectReads(doc, 1)
		}
		expectReads("short", 2)
		close(disk.opened)
		checks.Wait()
	})
}
