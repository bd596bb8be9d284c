package simulated

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAFewChecksDoNotSlowTheCopyingOfSlots(t *testing.T) {
	knownbug.Expect(t, "checks-fail-after-a-start", "copies at the gentle rate", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
			p := cluster.Nodes[0]
			c := p.Client()
			token := c.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
			for range 300 {
				c.MustAllow(wire.AtLeast(token), "doc:plan#viewer@user:ana")
				time.Sleep(10 * time.Millisecond)
			}
			if p.Node.Replica.Store().Busy() {
				t.Error("at 100 checks a second the node counts as busy, and copies at the gentle rate")
			}
		})
	})
}
