package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestUpgradeEndsWithoutADeadNode upgrades the nodes first, all but one that never comes back in time.
func TestUpgradeEndsWithoutADeadNode(t *testing.T) { fromLaterReleases(t, upgradeWithoutADeadNode) }

func upgradeWithoutADeadNode(t *testing.T, old string) {
	u := startRelease(t, old, "--nodes", "2", "--cells", "1")
	nodes := u.nodes()
	upgraded, dead := nodes[0], nodes[3]
	u.clients[0].MustWriteSchema(smallSchema)
	u.restart(upgraded)

	// The commands of both releases import, through nodes of both.
	const rows = 10_100
	files := 0
	for _, binary := range []string{old, self(t)} {
		for _, through := range []local.Process{upgraded, dead} {
			var text strings.Builder
			for user := range rows {
				fmt.Fprintln(&text, viewer(files, user))
			}
			file := filepath.Join(t.TempDir(), "relationships.txt")
			must(t, os.WriteFile(file, []byte(text.String()), 0o600))
			u.run(binary, "import", file, "--endpoint", through.API)
			u.run(binary, "backup", filepath.Join(t.TempDir(), "backup"), "--endpoint", through.API)
			files++
		}
	}

	u.restart(slices.DeleteFunc(nodes, func(p local.Process) bool { return p.Name == dead.Name })...)
	u.restart(u.voters()...)
	if report := u.status(); !strings.HasSuffix(report.Upgrade, ": "+dead.Name+".") {
		t.Errorf("the status does not wait for %s alone: %q", dead.Name, report.Upgrade)
	}
	u.stop(dead)
	if output, code := start(t, "leave", dead.Name, "--config", dead.Command[3]).wait(); code != 0 {
		t.Fatal(output)
	}
	u.awaitFormat(format.Newest)
	u.clients[0].MustWrite(testcluster.Touch(viewer(0, 0))) // Its record is in the new format.

	// The old release is refused, with its own disk and with an empty one.
	voter := u.voters()[1]
	u.stop(voter)
	for _, empty := range []bool{false, true} {
		for _, p := range []local.Process{dead, voter} {
			if empty {
				must(t, os.RemoveAll(p.Data))
			}
			u.start(old, p)
			select {
			case <-u.running[p.Name].exited:
			case <-time.After(time.Minute):
				t.Fatalf("the old release goes on as %s", p.Name)
			}
			if output, code := u.running[p.Name].wait(); code != 1 || !strings.Contains(output, "reads only") {
				t.Errorf("as %s, the old release ended with %d:\n%s", p.Name, code, output)
			}
		}
	}
	u.start(self(t), voter)
	u.awaitCleanStatus("the return of " + voter.Name)
	if got := len(export(t, nodes[2].API, wire.Latest())); got != files*rows {
		t.Errorf("%d of %d relationships are left", got, files*rows)
	}
	if u.clients[2].MustWrite(testcluster.Delete(viewer(0, 0))); u.clients[0].MustAllow(wire.Latest(), viewer(0, 0)) {
		t.Error("a revocation had no effect")
	}
}

// Applications are upgraded after their cluster, if ever. A release's bench stands for one that has its Go client.
func TestUpgradeKeepsTheGoClientsOfTheReleases(t *testing.T) {
	for name, binary := range map[string]string{"first": *release, "second": *secondRelease, "last": *lastRelease} {
		t.Run(name, func(t *testing.T) {
			u := startRelease(t, binary, "--nodes", "1", "--cells", "1")
			u.restart(u.voters()...)
			u.restart(u.nodes()...)
			u.awaitFormat(format.Newest)
			output := u.run(binary, "bench", "--client", "stream", "--endpoint", u.nodes()[0].API, "--state", t.TempDir(),
				"--tuples", "10000", "--rate", "200", "--warmup", "0s", "--duration", "2s")
			if !regexp.MustCompile(`verified [1-9]\d* answers`).MatchString(output) {
				t.Errorf("its checks were not answered:\n%s", output)
			}
		})
	}
}

// A voter of the first release stops at the log's first idempotency key.
func TestUpgradeRefusesKeysWhileAVoterWouldStopAtThem(t *testing.T) {
	u := startRelease(t, *release, "--nodes", "1", "--cells", "1")
	u.clients[0].MustWriteSchema(smallSchema)
	voters := u.voters()
	u.restart(u.nodes()[0], voters[0])
	keyed := metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", "k")
	if _, err := u.clients[0].Write(keyed, testcluster.Touch(viewer(1, 1))); err == nil || !strings.Contains(err.Error(), "has been upgraded") {
		t.Errorf("the keyed write gave %v", err)
	}
	u.clients[0].MustWrite(testcluster.Touch(viewer(2, 2)))
	u.awaitCleanStatus("the keyed write")
	if output, _ := start(t, "status", "--can-stop", voters[1].Name, "--endpoint", u.nodes()[1].API, "--key", testcluster.Key).wait(); !strings.Contains(output, "ask a node") {
		t.Errorf("an old node's word on a stop was given as %q", output)
	}

	u.restart(voters...)
	_, err := u.clients[0].Write(keyed, testcluster.Touch(viewer(1, 1)))
	must(t, err)
	u.restart(u.nodes()...)
	u.awaitFormat(format.Newest)
}

func retryThroughANodeOfTheFirstRelease(t *testing.T) {
	u := startRelease(t, *release, "--nodes", "1", "--cells", "1")
	u.clients[0].MustWriteSchema(smallSchema)
	u.restart(append(u.voters(), u.nodes()[0])...)
	keyed := metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", "k")
	_, err := u.clients[0].Write(keyed, testcluster.Touch(viewer(1, 1)))
	must(t, err)
	u.clients[0].MustWrite(testcluster.Delete(viewer(1, 1)))
	if _, err := u.clients[1].Write(keyed, testcluster.Touch(viewer(1, 1))); u.clients[0].MustAllow(wire.Latest(), viewer(1, 1)) {
		t.Errorf("the retry undid a revocation, and gave %v", err)
	}
}

func TestUpgradeLetsNoOldNodeRepeatAKeyedWrite(t *testing.T) {
	if *release == "" {
		t.Skip("it needs a release's binary: run .ci/upgrade")
	}
	knownbug.Expect(t, "first-release-upgrade", "the retry undid a revocation", retryThroughANodeOfTheFirstRelease)
}

func TestUpgradeOfASingleNodeRaisesItsFormat(t *testing.T) { fromLaterReleases(t, upgradeASingleNode) }

func upgradeASingleNode(t *testing.T, binary string) {
	if binary == "" {
		t.Skip("it needs a release's binary: run .ci/upgrade")
	}
	dir, port := t.TempDir(), freePorts(t)
	old, client := serveWith(t, binary, dir, port)
	client.MustWriteSchema(smallSchema)
	token := client.MustWrite(testcluster.Touch(viewer(1, 1)))
	old.signal(syscall.SIGKILL)

	_, client = serveWith(t, self(t), dir, port)
	u := &upgrade{T: t, Manifest: &local.Manifest{Nodes: []local.Process{{Role: local.RoleNode, API: loopback(port)}}}}
	if u.awaitFormat(format.Newest); !client.MustAllow(wire.AtLeast(token), viewer(1, 1)) {
		t.Error("a grant was lost")
	}
}
