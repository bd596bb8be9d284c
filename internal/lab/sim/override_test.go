package sim

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// Two voters of three are lost with a write that the third never had, and the operator accepts that. The nodes that
// hold the write must not go on as if the records that take its revision followed it.
func TestNodesThatHoldALostWriteStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Cluster: testcluster.Start(t, testcluster.Options{Regions: 3, Delays: true, LogLevel: slog.LevelError + 1})}
		innocent, ahead, client := w.Nodes[0], w.Nodes[1], w.Nodes[1].Client()
		client.MustWriteSchema(testcluster.LedgerSchema)
		client.MustWrite(testcluster.Touch("doc:kept#viewer@user:ana"))
		time.Sleep(time.Second)
		heal := w.isolate(w.regionsOf(innocent))
		client.MustWrite(testcluster.Touch("doc:lost#viewer@user:ana"))
		for _, p := range w.Voters[1:] {
			p.Crash()
			p.Disk = vfs.NewCrashableMem()
			p.Start()
		}
		heal()
		time.Sleep(6 * time.Second)

		operator, err := mesh.Listen(w.Network.Host("operator"), "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer operator.Close()
		if _, err := (voter.Admin{Endpoint: operator, Addrs: []string{w.Voters[0].Addr}}).Override(t.Context(), true); err != nil {
			t.Fatal(err)
		}
		for range 300 {
			if time.Sleep(100 * time.Millisecond); ahead.Node.API.Serving() {
				t.Fatal("a node that holds a lost write serves again")
			}
		}
		for _, p := range w.Nodes {
			p.Stop()
			p.Start()
		}
		w.Await("the node that is ahead to stop", func() bool { return ahead.Node.Err() != nil })
		if !strings.Contains(ahead.Node.Err().Error(), "lost records") {
			t.Fatalf("the node stopped with %v", ahead.Node.Err())
		}
		ahead.Stop()
		ahead.Disk = vfs.NewCrashableMem()
		ahead.Start()
		w.Nodes[2].Stop()
		w.AwaitSettled()
		for _, p := range []*testcluster.Process{innocent, ahead} {
			if client := p.Client(); !client.MustAllow(nil, "doc:kept#viewer@user:ana") || client.MustAllow(nil, "doc:lost#viewer@user:ana") {
				t.Errorf("%s does not follow the log as it is", p.Name)
			}
		}
	})
}
