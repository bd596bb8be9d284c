package api_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestACallWithTracingIsNotHandedOver(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		// Which node relays the log to the other is not fixed, so both are tried.
		handedOver := map[bool]int{}
		for i, lagging := range cluster.Nodes {
			other := cluster.Nodes[1-i]
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 300*time.Millisecond)
			for _, traced := range []bool{false, true} {
				time.Sleep(time.Second)
				written := other.Client().MustWrite(testcluster.Touch(anaViews))
				req := checkRequest(wire.AtLeast(written), anaMayView)
				req.WithTracing = traced
				must.Get(lagging.Client().CheckPermission(t.Context(), req))
				if lagging.Node.Replica.Head().Revision < testcluster.Revision(written) {
					handedOver[traced]++
				}
			}
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 0)
		}
		if handedOver[false] == 0 || handedOver[true] > 0 {
			t.Errorf("calls answered by a peer, by whether they were traced: %v", handedOver)
		}
	})
}
