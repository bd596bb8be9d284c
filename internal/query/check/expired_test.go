package check_test

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// meteredDisk counts the bytes that are read from segments.
type meteredDisk struct {
	vfs.FS
	readBytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	disk *meteredDisk
}

func (d *meteredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || !storefault.IsSegment(name) {
		return file, err
	}
	return meteredFile{file, d}, nil
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.readBytes.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func TestALookupDoesNotReadOtherObjectsExpiredRows(t *testing.T) {
	disk := new(meteredDisk)
	options := testcluster.Options{History: 24 * time.Hour, Configure: func(c *node.Config) { disk.FS, c.FS = c.FS, disk }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(`use expiration
				definition user {}
				definition group { relation member: user }
				definition doc { relation viewer: user | user with expiration | group#member }`)
		var shares, groups []string
		expiry := time.Now().Add(2 * time.Minute).UTC().Format(time.RFC3339)
		for i := range 60_000 {
			shares = append(shares, fmt.Sprintf("doc:%0200d#viewer@user:guest[expiration:%s]", i, expiry))
		}
		importRows(t, c, shares)
		for i := range 1500 {
			groups = append(groups, fmt.Sprintf("group:%d#member@user:ana", i))
		}
		importRows(t, c, groups)
		lookUp := func() int64 {
			before := disk.readBytes.Load()
			stream := must.Get(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{
				Consistency: wire.Latest(), ResourceObjectType: "doc", Permission: "viewer",
				Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "ana"}},
			}))
			if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
				t.Fatalf("the lookup gave %v", err)
			}
			return disk.readBytes.Load() - before
		}
		time.Sleep(time.Minute)
		live := lookUp()
		time.Sleep(2 * time.Minute)
		if expired := lookUp(); expired > live+live/2 {
			t.Errorf("a lookup read %d bytes, and %d once unrelated shares have expired", live, expired)
		}
	})
}
