package status_test

import (
	"context"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// The alerts look at minutes, and no call is made in the second before the report.
func TestOccasionalCallsThatWouldFireAnAlertNeedALook(t *testing.T) {
	for warning, deadline := range map[string]time.Duration{"over 10 ms at p99": time.Second, "run out of time": 5 * time.Millisecond} {
		t.Run(warning, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
				n, asked := cluster.Nodes[0], tuple.MustParse("doc:plan#viewer@user:ana")
				c := n.Client()
				c.MustWriteSchema("definition user {} definition doc { relation viewer: user }")
				cluster.Network.Delay(cluster.Voters[0].Name, n.Name, 50*time.Millisecond)
				for range 11 * 6 {
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					_, _, _ = c.Check(ctx, wire.Latest(), reference.Query{Resource: asked.Resource, Permission: asked.Relation, Subject: asked.Subject})
					cancel()
					time.Sleep(10 * time.Second)
				}
				report(t, n, warning, "!Nothing is wrong", "!What is wrong")
				time.Sleep(5 * time.Minute)
				report(t, n, "Nothing is wrong")
			})
		})
	}
}
