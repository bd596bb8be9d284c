package api_test

import (
	"fmt"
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

func TestAPeerAnswersACheckThatIsHandedOverWithoutAskingForItsList(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		handedOver := 0
		for i, lagging := range cluster.Nodes {
			other := cluster.Nodes[1-i]
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 300*time.Millisecond)
			for n := range 24 { // Either node owns some.
				doc := fmt.Sprintf("doc:plan%d-%d", i, n)
				other.Client().MustWrite(testcluster.Touch(doc + "#viewer@user:ana"))
				time.Sleep(time.Second)
				swapped := other.Client().MustWrite(append(testcluster.Delete(doc+"#viewer@user:ana"), testcluster.Touch(doc+"#viewer@user:bob")...))
				asked := other.Node.Engine.Stats().Remote
				for user, want := range map[string]bool{"ana": false, "bob": true} {
					if lagging.Client().MustAllow(wire.AtLeast(swapped), doc+"#view@user:"+user) != want {
						t.Errorf("the answer for %s is from before the token", user)
					}
				}
				if lagging.Node.Replica.Head().Revision >= testcluster.Revision(swapped) {
					continue
				}
				handedOver++
				if more := other.Node.Engine.Stats().Remote - asked; more > 0 {
					t.Errorf("the peer asked for %d lists", more)
				}
			}
			cluster.Network.Delay(cluster.Voters[0].Name, lagging.Name, 0)
		}
		if handedOver == 0 {
			t.Error("no check was handed over")
		}
	})
}
