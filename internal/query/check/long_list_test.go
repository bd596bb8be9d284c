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
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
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
	if f.disk.shut.Load() && strings.Contains(string(debug.Stack()), "fetch.(*Fetcher).read") {
		f.disk.waiting.Add(1)
		<-f.disk.opened
	}
	return f.File.ReadAt(p, offset)
}

const paddedSchema = `caveat padded(pad string) { pad != "" }
	definition user {}
	definition group { relation member: user }
	definition doc {
		relation viewer: user | group#member with padded
		relation owner: group with padded
		permission view = viewer + owner->member
	}`

// paddedRows returns some of 24 KB each, with a number between two texts.
func paddedRows(before, after string, count int) (rows []string) {
	for i := range count {
		rows = append(rows, fmt.Sprintf(`%s%d%s[padded:{"pad":"%s"}]`, before, i, after, strings.Repeat("x", 24_000)))
	}
	return rows
}

func importRows(t *testing.T, c *testcluster.Client, rows []string) {
	stream := must.Get(c.ImportBulkRelationships(t.Context()))
	for _, u := range must.Get(wire.Updates(testcluster.Touch(rows...))) {
		must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{u.Relationship}}))
	}
	must.Get(stream.CloseAndRecv())
}

func TestLongListsAreReadOneAtATimeAndHoldUpNoShortOne(t *testing.T) {
	const long = 4
	disk := new(gatedDisk)
	options := testcluster.Options{MemoryBytes: 2 << 20, Configure: func(c *node.Config) { disk.FS, c.FS = c.FS, disk }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(paddedSchema)
		rows := []string{"doc:short#viewer@user:ana"}
		for doc := range long {
			rows = append(rows, fmt.Sprintf("doc:%d#viewer@user:ana", doc))
			rows = append(rows, paddedRows(fmt.Sprint("doc:", doc, "#viewer@group:"), "#member", 50)...)
		}
		importRows(t, c, rows)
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

func expectNoRoom(t *testing.T, c *testcluster.Client) {
	k := tuple.MustParse("doc:plan#view@user:ana")
	q := reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject}
	if _, _, err := c.Check(t.Context(), wire.Latest(), q); err == nil || !strings.Contains(err.Error(), "no room to read") {
		t.Errorf("with no room, the check gave %v", err)
	}
}

func TestALongListIsReadOnlyOnceTheNodeHasRoomForIt(t *testing.T) {
	options := testcluster.Options{MemoryBytes: 2 << 20, RequestBytes: budget.LeastRoomFor(0)}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(paddedSchema)
		importRows(t, c, append(paddedRows("doc:plan#owner@group:", "", 400), "group:7#member@user:ana"))
		other := cluster.Nodes[0].Node.Budget.Open("other", budget.Checks)
		must.Do(other.Take(160 << 20)) // That leaves an account 16 MiB, in which a check of 9 MiB fits, and its read does not.
		expectNoRoom(t, c)
		other.Close()
		for range 3 {
			if !c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") || c.MustAllow(wire.Latest(), "doc:plan#view@user:bo") {
				t.Error("an answer is wrong")
			}
		}
	})
}

func TestASubjectsLongListIsReadOnlyOnceTheNodeHasRoomForIt(t *testing.T) {
	options := testcluster.Options{MemoryBytes: 2 << 20, RequestBytes: budget.LeastRoomFor(0)}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(strings.Replace(paddedSchema, "member: user }", "member: user with padded }", 1))
		importRows(t, c, append(paddedRows("group:", "#member@user:ana", 400), paddedRows("doc:plan#owner@group:", "", 1)...))
		other := cluster.Nodes[0].Node.Budget.Open("other", budget.Checks)
		must.Do(other.Take(160 << 20))
		expectNoRoom(t, c)
		other.Close()
		if !c.MustAllow(wire.Latest(), "doc:plan#view@user:ana") || c.MustAllow(wire.Latest(), "doc:plan#view@user:bo") {
			t.Error("an answer is wrong")
		}
	})
}
