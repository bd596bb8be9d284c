package simulated

import (
	"fmt"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAPlainCheckAfterAnImportDoesNotWaitForAnOwnerThatTrails(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	const lag = 250 * time.Millisecond
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		owner, asker, writer := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2].Client()
		writer.MustWriteSchema(expiringSchema)
		cluster.Network.Delay(cluster.Voters[0].Name, owner.Name, lag)
		time.Sleep(3 * time.Second)
		c := asker.Client()
		written := writer.MustWrite(testcluster.Touch("doc:earlier#viewer@user:ana"))
		time.Sleep(2 * lag)
		timeChecks := func(prefix string) time.Duration {
			began := time.Now()
			for i := range 20 {
				c.MustAllow(nil, fmt.Sprintf("doc:%s%d#viewer@user:ana", prefix, i))
				r := requestOf(fmt.Sprintf("doc:%s%d#viewer@user:ana", prefix, 20+i))
				traced := &v1.CheckPermissionRequest{Resource: wire.Object(r.Resource), Permission: r.Permission, Subject: wire.Subject(r.Subject), WithTracing: true}
				must(c.CheckPermission(t.Context(), traced)) // That takes the handlers' way, as HTTP does.
				traced.Consistency, traced.Resource.ObjectId = wire.AtLeast(written), fmt.Sprint(prefix, 40+i)
				must(c.CheckPermission(t.Context(), traced))
			}
			return time.Since(began)
		}
		writer.MustWrite(testcluster.Touch(expiringGrant))
		if took := timeChecks("before"); took > lag/5 {
			t.Fatalf("checks took %v after a plain write", took)
		}
		rows := make([]string, 10_001) // Too many to go through the log.
		for i := range rows {
			rows[i] = fmt.Sprintf("doc:after%d#viewer@user:ana", i)
		}
		importRows(t, writer, rows...)
		if took := timeChecks("after"); took > lag/5 {
			t.Errorf("after the import, a check waited for the owner: %v in all", took)
		}
		r, later := requestOf("doc:after99#viewer@user:ana"), writer.MustWrite(testcluster.Touch("doc:later#viewer@user:ana"))
		var checks sync.WaitGroup
		for _, at := range []*v1.Consistency{wire.Latest(), wire.AtLeast(later), wire.Exactly(later), wire.AtLeast(&v1.ZedToken{Token: later.Token + token.Separator + written.Token})} {
			checks.Go(func() {
				traced := &v1.CheckPermissionRequest{Consistency: at, Resource: wire.Object(r.Resource), Permission: r.Permission, Subject: wire.Subject(r.Subject), WithTracing: true}
				if reply, err := c.CheckPermission(t.Context(), traced); reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
					t.Errorf("with %v, a check missed the import: %v", at, err)
				}
			})
		}
		checks.Wait()
		if time.Sleep(2 * lag); !c.MustAllow(nil, "doc:after0#viewer@user:ana") {
			t.Error("checks stay before the import, though the owner has it")
		}
	})
}
