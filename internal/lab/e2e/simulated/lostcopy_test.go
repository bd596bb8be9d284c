package simulated

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// A node copies its slots from one that is ahead of it, and the log then loses the difference.
func TestACopyBringsNoWriteThatTheLogHasSinceLost(t *testing.T) {
	grantsTo := func(user string) (rows []string) {
		for doc := range 40 {
			rows = append(rows, fmt.Sprintf("doc:%d#viewer@user:%s", doc, user))
		}
		return rows
	}
	options := testcluster.Options{Regions: 3, LogLevel: quiet, Configure: func(c *node.Config) { c.LogTail = time.Second }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		innocent, ahead, copying, survivor := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2], cluster.Voters[2]
		ahead.Client().MustWriteSchema(testcluster.LedgerSchema)
		cluster.AwaitTrimmed(testcluster.Revision(ahead.Client().MustWrite(testcluster.Touch(grantsTo("ann")...))))
		copying.Crash()
		copying.Disk = vfs.NewCrashableMem()
		cluster.Network.Cut(innocent.Name, copying.Name)
		cluster.Network.Delay(ahead.Name, copying.Name, 300*time.Millisecond)
		copying.Start()
		cluster.Await("the first slots", func() bool { return !copying.Node.Replica.Routes().Served().Empty() })
		innocent.Stop()

		linksToLostVoters := func(p *testcluster.Process, do func(from, to string)) {
			for _, v := range cluster.Voters[:2] {
				do(v.Name, p.Name)
				do(p.Name, v.Name)
			}
		}
		linksToLostVoters(survivor, cluster.Network.Cut)
		linksToLostVoters(copying, cluster.Network.Cut)
		cluster.Await("a write", func() bool {
			_, err := ahead.Client().Write(t.Context(), testcluster.Touch(grantsTo("eve")...))
			return err == nil
		})
		time.Sleep(20 * time.Second)
		ahead.Stop()
		copying.Crash()
		acceptLossOfAllBut(t, cluster, survivor, func() {
			survivor.Crash() // So that it hears nothing which the cut links still hold.
			linksToLostVoters(survivor, cluster.Network.Heal)
			survivor.Start()
		})
		linksToLostVoters(copying, cluster.Network.Heal)
		cluster.Network.Heal(innocent.Name, copying.Name)
		innocent.Start()
		copying.Start()
		cluster.Await("the innocent node to serve", innocent.Node.API.Serving)
		innocent.Client().MustWrite(testcluster.Delete(grantsTo("ann")...))
		time.Sleep(3 * time.Minute)
		innocent.Stop()
		for _, row := range append(grantsTo("ann"), grantsTo("eve")...) {
			if copying.Client().MustAllow(wire.Latest(), row) {
				t.Fatalf("%s is allowed", row)
			}
		}
	})
}
