package api_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

// flooded stands for processors that checks never leave free. Each slice of other work waits at least so long.
type flooded struct{ wait atomic.Int64 }

func (*flooded) Idle() bool { return false }

func (*flooded) AwaitRest(time.Duration) {}

func (f *flooded) Await(limit time.Duration) bool {
	time.Sleep(max(limit, time.Duration(f.wait.Load())))
	return false
}

func (f *flooded) configure(c *node.Config) { c.Processors = f }

func TestImportsCopiesAndReadsEndWhileChecksTakeEveryProcessor(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Configure: new(flooded).configure}, func(t *testing.T, c *testcluster.Cluster) {
		ledger := testcluster.NewLedger(c.Nodes[0])
		ledger.Import(300)
		stop := ledger.Busy(c.Nodes[1])
		joiner := c.AddNode("new", "us-east", 1)
		c.AwaitSettled()
		stop()
		c.Nodes[0].Crash()
		c.Nodes[1].Crash()
		ledger.Verify(joiner)
	})
}

func TestChecksAndWritesPassOtherCallsAndAFloodOfLargeBulkChecksIsRefused(t *testing.T) {
	const wait = 50 * time.Millisecond
	processors := new(flooded)
	simulate(t, testcluster.Options{Configure: processors.configure}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(anaViews))
		time.Sleep(time.Second)
		processors.wait.Store(int64(wait))
		request := checkRequest(nil, anaMayView)
		item := &v1.CheckBulkPermissionsRequestItem{Resource: request.Resource, Permission: request.Permission, Subject: request.Subject}
		bulk := func(items int) error {
			_, err := c.CheckBulkPermissions(t.Context(), &v1.CheckBulkPermissionsRequest{Items: slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{item}, items)})
			return err
		}
		var flood sync.WaitGroup
		var byCode [codes.Unauthenticated + 1]atomic.Int64
		for range 100 {
			flood.Go(func() { byCode[status.Code(bulk(257))].Add(1) })
			time.Sleep(time.Millisecond)
		}
		for name, call := range map[string]struct {
			waits bool
			do    func()
		}{
			"a check":      {false, func() { c.MustAllow(nil, anaMayView) }},
			"a small bulk": {false, func() { must.Do(bulk(10)) }},
			"a write":      {false, func() { c.MustWrite(testcluster.Touch(anaViews)) }},
			"a read": {true, func() {
				filter := &v1.RelationshipFilter{ResourceType: "doc"}
				must.Get(must.Get(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{RelationshipFilter: filter})).Recv())
				must.Get(c.ReadSchema(t.Context(), &v1.ReadSchemaRequest{}))
			}},
		} {
			began := time.Now()
			call.do()
			if took := time.Since(began); took >= wait != call.waits || took > 10*wait {
				t.Errorf("%s took %v", name, took)
			}
		}
		flood.Wait()
		if answered, refused := byCode[codes.OK].Load(), byCode[codes.Unavailable].Load(); answered < 64 || refused == 0 || answered+refused != 100 {
			t.Errorf("%d large bulk checks were answered, and %d refused", answered, refused)
		}
	})
}
