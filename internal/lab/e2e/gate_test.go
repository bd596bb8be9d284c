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

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestUpgradeEndsWithoutADeadNode upgrades the nodes first, all but one that never comes back in time.
func TestUpgradeEndsWithoutADeadNode(t *testing.T) {
	u := startRelease(t, sixthRelease, "--nodes", "2", "--cells", "1")
	nodes := u.nodes()
	upgraded, dead := nodes[0], nodes[3]
	u.clients[0].MustWriteSchema(smallSchema)
	const rows = 10_100
	files := 0
	nextFile := func() string {
		var text strings.Builder
		for user := range rows {
			fmt.Fprintln(&text, viewer(files, user))
		}
		file := filepath.Join(t.TempDir(), "relationships.txt")
		must(t, os.WriteFile(file, []byte(text.String()), 0o600))
		return file
	}
	importNext := func(binary string, through local.Process) {
		u.run(binary, "import", nextFile(), "--endpoint", through.API)
		files++
	}
	importNext(u.old, upgraded)
	u.restart(upgraded)

	// Any command imports into a mixed cluster, and backs it up.
	for _, binary := range []string{u.old, self(t)} {
		for _, through := range []local.Process{upgraded, dead} {
			importNext(binary, through)
			u.run(binary, "backup", filepath.Join(t.TempDir(), "backup"), "--endpoint", through.API)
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
	importNext(u.old, upgraded)
	importNext(self(t), upgraded)

	// The old release is refused, with its own disk and with an empty one.
	voter := u.voters()[1]
	u.stop(voter)
	for _, empty := range []bool{false, true} {
		for _, p := range []local.Process{dead, voter} {
			if empty {
				must(t, os.RemoveAll(p.Data))
			}
			u.start(u.old, p)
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
	fromEach(t, allReleases, func(t *testing.T, from oldRelease) {
		u := startRelease(t, from, "--nodes", "1", "--cells", "1")
		u.stop(u.Nodes...)
		u.start(self(t), u.Nodes...)
		u.awaitCleanStatus("the full stop")
		u.awaitFormat(format.Newest)
		output := u.run(u.old, "bench", "--client", "stream", "--endpoint", u.nodes()[0].API, "--state", t.TempDir(),
			"--tuples", "10000", "--rate", "200", "--warmup", "0s", "--duration", "2s")
		if !regexp.MustCompile(`verified [1-9]\d* answers`).MatchString(output) {
			t.Errorf("its checks were not answered:\n%s", output)
		}
	})
}

// TestUpgradeRefusesOlderProcesses leaves a node on a release from which no rolling upgrade may start.
func TestUpgradeRefusesOlderProcesses(t *testing.T) { fromEach(t, olderReleases, refuseOlderProcesses) }

func refuseOlderProcesses(t *testing.T, from oldRelease) {
	const refusal = "too old: a rolling upgrade starts only from"
	u := startRelease(t, from, "--nodes", "1", "--cells", "1")
	nodes, voters := u.nodes(), u.voters()
	oldNode, upgraded := nodes[2], slices.Concat(voters, nodes[:2])
	u.clients[0].MustWriteSchema(smallSchema)
	u.stop(upgraded...)
	u.start(self(t), upgraded...)
	u.running[nodes[0].Name].awaitServing(u.clients[0])

	// A node of the first release would drop the key, and apply the retry.
	keyed := metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", "k")
	_, err := u.clients[0].Write(keyed, testcluster.Touch(viewer(1, 1)))
	must(t, err)
	u.clients[0].MustWrite(testcluster.Delete(viewer(1, 1)))
	_, err = u.clients[2].Write(keyed, testcluster.Touch(viewer(1, 1)))
	if undone := u.clients[0].MustAllow(wire.Latest(), viewer(1, 1)); undone || !refused(err) {
		t.Errorf("a retry through the old node gave %v. That it undid a revocation is %v", err, undone)
	}

	if problems := strings.Join(u.status().Problems, "\n"); !regexp.MustCompile(oldNode.Name + ": .*" + refusal).MatchString(problems) {
		t.Errorf("the status does not say what is wrong with %s:\n%s", oldNode.Name, problems)
	}
	output, code := startCommand(t, []string{u.old, "leave", oldNode.Name, "--config", oldNode.Command[3]}).wait()
	if code == 0 || !strings.Contains(output, refusal) {
		t.Errorf("the old command ended with %d:\n%s", code, output)
	}
	if output, _ := u.running[voters[2].Name].signal(syscall.SIGTERM); !strings.Contains(output, refusal) {
		t.Errorf("the old node's voter logged:\n%s", output)
	}

	u.start(self(t), voters[2])
	u.restart(oldNode)
	u.awaitFormat(format.Newest)
}
