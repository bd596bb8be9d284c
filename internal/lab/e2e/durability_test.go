package e2e

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAcknowledgedWritesSurviveKillingEveryProcess(t *testing.T) {
	t.Parallel()
	base, dir := strconv.Itoa(freePorts(t)), t.TempDir()
	first, manifest := startLocal(t, dir, "--nodes", "2", "--cells", "1", "--base-port", base)
	var clients []*testcluster.Client
	for _, p := range manifest.Nodes {
		if p.Role == local.RoleNode {
			clients = append(clients, testcluster.Connect(t, p.API, testcluster.Key))
		}
	}
	w := startWriters(t, clients)
	first.await("every writer had written", w.underWay)
	for _, p := range manifest.Nodes {
		must(t, syscall.Kill(p.PID, syscall.SIGKILL))
	}
	first.signal(syscall.SIGKILL)
	w.stop()

	second, manifest := startLocal(t, dir, "--base-port", base)
	w.verify(t)

	ended := map[string]func() bool{}
	for _, p := range manifest.Nodes {
		ended[p.Name] = watchExit(t, p.PID)
	}
	if output, code := second.signal(syscall.SIGINT); code != 0 {
		t.Errorf("stopping gave exit code %d:\n%s", code, output)
	}
	for _, p := range manifest.Nodes {
		if !ended[p.Name]() {
			t.Errorf("%s outlived the cluster", p.Name)
		}
	}
}

// A killed process leaves its unsynced writes with the kernel. Here they are lost too.
func TestAcknowledgedWritesSurviveLosingAllPower(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Regions: 5, Nodes: 2})
	var clients []*testcluster.Client
	for _, p := range cluster.Nodes {
		clients = append(clients, p.Client())
	}
	w := startWriters(t, clients)
	cluster.Await("every writer to write", w.underWay)
	cluster.CrashAll()
	w.stop()

	for _, p := range cluster.Processes() {
		p.Start()
	}
	cluster.AwaitServing()
	w.verify(t)
}

// writers each add pairs of relationships, one pair a write, until a write fails.
type writers struct {
	clients      []*testcluster.Client
	acknowledged []atomic.Int32
	stop         func()
}

func startWriters(t *testing.T, clients []*testcluster.Client) *writers {
	clients[0].MustWriteSchema(smallSchema)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	w := &writers{clients: clients, acknowledged: make([]atomic.Int32, 4*len(clients)), stop: func() { cancel(); running.Wait() }}
	for i := range w.acknowledged {
		running.Go(func() {
			for n := 0; ; n++ {
				if _, err := clients[i%len(clients)].Write(ctx, testcluster.Touch(viewer(i, n), viewer(-i-1, n))); err != nil {
					return
				}
				w.acknowledged[i].Add(1)
			}
		})
	}
	return w
}

func (w *writers) underWay() bool {
	for i := range w.acknowledged {
		if w.acknowledged[i].Load() < 3 {
			return false
		}
	}
	return true
}

// verify reads each writer's pairs through another region, all at one snapshot.
func (w *writers) verify(t *testing.T) {
	head := wire.Exactly(w.clients[0].MustWrite(testcluster.Touch("doc:last#viewer@user:one")))
	for i := range w.acknowledged {
		reader, count := w.clients[(i+3)%len(w.clients)], int(w.acknowledged[i].Load())
		for n := range count {
			if !reader.MustAllow(head, viewer(i, n)) || !reader.MustAllow(head, viewer(-i-1, n)) {
				t.Errorf("write %d of writer %d was acknowledged, and is lost", n, i)
			}
		}
		if reader.MustAllow(head, viewer(i, count)) != reader.MustAllow(head, viewer(-i-1, count)) {
			t.Errorf("half of the last write of writer %d was applied", i)
		}
	}
}
