package controller_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

func TestTheLogKeepsItsTailThoughTheHistoryIsShorter(t *testing.T) {
	const tail = 5 * time.Minute
	options := testcluster.Options{Configure: func(c *node.Config) { c.History, c.LogTail = 10*time.Second, tail }}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		written := testcluster.NewLedger(c.Nodes[0]).Write(1)
		time.Sleep(tail - time.Second)
		if oldest := c.Nodes[0].Node.Replica.Store().Oldest(); oldest <= written {
			t.Fatalf("the history still starts at revision %d", oldest)
		}
		if trimmed := c.Voters[0].Voter.Log.Status().Trimmed; trimmed >= written {
			t.Errorf("revision %d was trimmed within the tail", written)
		}
		c.AwaitTrimmed(written)
	})
}
