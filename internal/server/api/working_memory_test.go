package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func writeLongCheck(c *testcluster.Client) {
	c.MustWriteSchema(`definition user {}
			definition doc {
				relation parent: doc
				relation viewer: user
				relation banned: user
				permission view = (viewer + parent.all(view)) - banned
			}`)
	rows := slices.Concat(numbered("doc:plan#parent@doc:d%d", 10_000), numbered("doc:d%d#viewer@user:ana", 10_000))
	for page := range slices.Chunk(rows, 1000) {
		c.MustWrite(testcluster.Touch(page...))
	}
}

// leaveForChecks has other keys each take half of what is left of the budget. Eight leave 512 KiB.
func leaveForChecks(t *testing.T, cluster *testcluster.Cluster, halvings int) {
	withoutOverdraft(t, cluster.Nodes[0], budget.Checks)
	for _, key := range numbered("key%d", halvings) {
		grant := cluster.Nodes[0].Node.Budget.Open(key, budget.Checks)
		t.Cleanup(grant.Close)
		for grant.Spare(16<<10) == nil {
			continue
		}
	}
}

func TestALongCheckIsChargedForItsWorkingMemory(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		writeLongCheck(c)
		for range 3 { // Its lists are then in memory.
			if !c.MustAllow(wire.Latest(), anaMayView) {
				t.Fatal("the check was denied")
			}
		}
		leaveForChecks(t, cluster, 8)
		_, err := c.CheckPermission(t.Context(), checkRequest(wire.Latest(), anaMayView))
		wantError(t, err, codes.Unavailable, "", "overloaded")
	})
}

func TestTheChecksOfOneCallDoNotCrowdEachOtherOut(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		writeLongCheck(c)
		leaveForChecks(t, cluster, 5)
		check := checkRequest(wire.Latest(), anaMayView)
		item := &v1.CheckBulkPermissionsRequestItem{Resource: check.Resource, Permission: check.Permission, Subject: check.Subject}
		reply := must.Get(c.CheckBulkPermissions(t.Context(), &v1.CheckBulkPermissionsRequest{
			Consistency: wire.Latest(), Items: slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{item}, 16),
		}))
		for i, pair := range reply.Pairs {
			if pair.GetItem().GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
				t.Errorf("item %d: %v", i, pair.GetResponse())
			}
		}
	})
}

func TestALongSearchOfTheSkeletonIsCharged(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(`use expiration
			definition user {}
			definition group { relation member: user | group#member | group#member with expiration }
			definition doc {
				relation viewer: group#member
				permission view = viewer
			}`)
		const depth = 30_000
		rows := []string{"doc:plan#viewer@group:0#member", fmt.Sprintf("group:%d#member@user:ana", depth)}
		for i := range depth {
			rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", i, i+1))
		}
		updates := testcluster.Touch(rows...)
		updates[depth/2].Expires = tuple.TimeOf(time.Now().Add(24 * time.Hour)) // No hub has such a link, so every search goes all the way.
		for page := range slices.Chunk(updates, 1000) {
			c.MustWrite(page)
		}
		for range 3 {
			if !c.MustAllow(wire.Latest(), anaMayView) {
				t.Fatal("the check was denied")
			}
		}
		leaveForChecks(t, cluster, 8)
		_, err := c.CheckPermission(t.Context(), checkRequest(wire.Latest(), anaMayView))
		wantError(t, err, codes.Unavailable, "", "overloaded")
	})
}
