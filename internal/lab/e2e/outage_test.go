package e2e

import (
	"flag"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var outage = flag.Duration("outage", 0, "how long regions are down before another voter restarts; 0 skips that test")

func TestEachVoterRestartsWhileRegionsAreDown(t *testing.T) {
	if *outage == 0 {
		t.Skip("it waits on the real clock: give -outage 1m")
	}
	for _, count := range []int{3, 5} {
		t.Run(strconv.Itoa(count), func(t *testing.T) {
			t.Parallel()
			running, manifest := startLocal(t, t.TempDir(), "--regions", strconv.Itoa(count), "--base-port", strconv.Itoa(freePorts(t)))
			left := netem.Regions()[:count/2+1]
			var clients []*testcluster.Client
			for _, region := range left {
				clients = append(clients, testcluster.Connect(t, manifest.APIs(region)[0], testcluster.Key))
			}
			clients[0].MustWriteSchema(smallSchema)
			for _, p := range manifest.Nodes {
				if !slices.Contains(left, p.Region) {
					must(t, syscall.Kill(p.PID, syscall.SIGKILL))
				}
			}
			time.Sleep(*outage)

			for i, p := range manifest.Nodes {
				if p.Role != "log" || !slices.Contains(left, p.Region) {
					continue
				}
				clients[0].MustWrite(testcluster.Touch(viewer(1, i)))
				must(t, syscall.Kill(p.PID, syscall.SIGKILL))
				time.Sleep(6 * time.Second) // Every node refuses checks by then.
				began := time.Now()
				startCommand(t, p.Command)
				for _, client := range clients {
					running.awaitServing(client)
				}
				token := clients[0].MustWrite(testcluster.Touch(viewer(2, i)))
				for _, client := range clients {
					if !client.MustAllow(wire.AtLeast(token), viewer(1, i)) {
						t.Errorf("the restart of %s lost a write", p.Name)
					}
				}
				if t.Logf("resumed %v after the start of %s", time.Since(began), p.Name); time.Since(began) > 5*time.Second {
					t.Error("that is over 5 s")
				}
			}
		})
	}
}
