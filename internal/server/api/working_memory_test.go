package api_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestALongCheckIsChargedForItsWorkingMemory(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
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
		for range 3 { // Its lists are then in memory.
			if !c.MustAllow(wire.Latest(), anaMayView) {
				t.Fatal("the check was denied")
			}
		}
		overdraft := cluster.Nodes[0].Node.Budget.Open("other", budget.Checks)
		defer overdraft.Close()
		must.Do(overdraft.Take(1 << 30))
		for _, key := range numbered("key%d", 8) { // Each takes half of what is left, which leaves 512 KiB.
			for grant := cluster.Nodes[0].Node.Budget.Open(key, budget.Checks); grant.Spare(16<<10) == nil; {
				continue
			}
		}
		_, err := c.CheckPermission(t.Context(), checkRequest(wire.Latest(), anaMayView))
		wantError(t, err, codes.Unavailable, "", "overloaded")
	})
}
