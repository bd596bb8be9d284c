package simulated

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// checkOnAStalledDisk makes a check that needs the disk of its node, which has stopped answering reads.
func checkOnAStalledDisk(t *testing.T, cells int) (reference.Result, error) {
	var stalled, reached atomic.Bool
	resumed := make(chan struct{})
	defer close(resumed)
	stall := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && stalled.Load() {
			reached.Store(true)
			<-resumed
		}
		return nil
	})
	cluster := testcluster.Start(t, testcluster.Options{Nodes: cells, Cells: cells, Configure: func(c *node.Config) {
		if c.Self.Name == "us-east-1" {
			c.FS, c.MemoryBytes = errorfs.Wrap(c.FS, stall), 1
		}
	}})
	c := cluster.Nodes[0].Client()
	c.MustWriteSchema(testcluster.LedgerSchema)
	if code := sendImport(t.Context(), t, c, "d", largeImport).commit(); code != codes.OK {
		t.Fatalf("the import gave %v", code)
	}
	imported, err := cluster.Nodes[0].Node.Replica.Sync(t.Context())
	if err == nil {
		err = cluster.Nodes[0].Node.Replica.AwaitDisk(t.Context(), imported.Revision)
	}
	if err != nil {
		t.Fatal(err)
	}
	stalled.Store(true)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	row := tuple.MustParse("doc:d7#viewer@user:7")
	result, _, err := c.Check(ctx, wire.Latest(), reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject})
	if !reached.Load() {
		t.Error("the check did not need the disk")
	}
	return result, err
}

func TestAStalledDiskIsBypassed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if result, err := checkOnAStalledDisk(t, 2); err != nil || result.Answer != reference.Yes {
			t.Errorf("got %v, %v; want yes, from the other cell", result, err)
		}
	})
}

func TestAStalledDiskWithNoOtherCopyRefusesTheCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if result, err := checkOnAStalledDisk(t, 1); status.Code(err) != codes.Unavailable {
			t.Errorf("got %v, %v; want UNAVAILABLE", result, err)
		}
	})
}
