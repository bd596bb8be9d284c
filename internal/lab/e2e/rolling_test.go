package e2e

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// TestRollingRestartFailsNoCheck follows docs/operating.md: stop one process, start it, and wait for a clean status.
func TestRollingRestartFailsNoCheck(t *testing.T) {
	t.Parallel()
	running, manifest := startLocal(t, t.TempDir(), "--regions", "3", "--base-port", strconv.Itoa(freePorts(t)))
	home := manifest.APIs("us-east")
	writer := testcluster.Connect(t, home[0], testcluster.Key)
	writer.MustWriteSchema(smallSchema)
	token := client.Token(writer.MustWrite(testcluster.Touch(viewer(1, 1))).Token)
	c, err := client.New(client.Config{Endpoints: home, Key: testcluster.Key})
	must(t, err)
	defer c.Close()

	ctx, stop := context.WithCancel(t.Context())
	var checkers sync.WaitGroup
	defer checkers.Wait()
	defer stop()
	var answered atomic.Int64
	for user := range 4 {
		checkers.Go(func() {
			check := client.Check{
				Resource: client.Object{Type: "doc", ID: "d1"}, Permission: "viewer",
				Subject: client.Object{Type: "user", ID: "u" + strconv.Itoa(user)}, Token: token,
			}
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if result, err := c.Check(t.Context(), check); err != nil || result.Allowed != (user == 1) {
					t.Errorf("the check of user %d gave %+v, %v", user, result, err)
					return
				}
				answered.Add(1)
			}
		})
	}

	for _, p := range manifest.Nodes {
		if p.Role == local.RoleNode && p.Region != "us-east" {
			continue // Such a node does nothing for this client.
		}
		before, ended := answered.Load(), watchExit(t, p.PID)
		must(t, syscall.Kill(p.PID, syscall.SIGTERM))
		running.await(p.Name+" had stopped", ended)
		startCommand(t, p.Command).await("the status was clean", func() bool {
			_, code := start(t, "status", "--endpoint", home[0], "--key", testcluster.Key).wait()
			return code == 0
		})
		if answered.Load() == before {
			t.Errorf("no check was answered while %s restarted", p.Name)
		}
	}
}
