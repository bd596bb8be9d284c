package e2e

import (
	"errors"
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
	u := startRelease(t, lastRelease, "--nodes", "2", "--cells", "1")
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

// The sixth release greets its peers as the seventh does, so only the cluster's format tells them apart.
func TestUpgradeRefusesTheSixthRelease(t *testing.T) {
	const refusal = "too old: a rolling upgrade starts only from version 7"
	u := startRelease(t, sixthRelease, "--nodes", "1", "--cells", "1")
	nodes, voters := u.nodes(), u.voters()
	u.clients[0].MustWriteSchema(smallSchema)
	granted := u.clients[0].MustWrite(testcluster.Touch(viewer(1, 1)))
	for _, client := range u.clients {
		client.MustAllow(wire.AtLeast(granted), viewer(1, 1))
	}

	// A rolling upgrade that is begun by mistake leaves the old processes to themselves.
	mistaken := []local.Process{nodes[2], voters[2]}
	for _, p := range mistaken {
		u.stop(p)
		u.start(self(t), p)
		u.await(p.Name+" to log the refusal", func() bool { return strings.Contains(u.running[p.Name].output.String(), refusal) })
	}
	if _, err := u.clients[2].Write(t.Context(), testcluster.Touch(viewer(2, 2))); !refused(err) {
		t.Errorf("a write through the upgraded node gave %v", err)
	}
	u.await("a write through an old node", func() bool {
		_, err := u.clients[0].Write(t.Context(), testcluster.Delete(viewer(1, 1)))
		return err == nil
	})
	if got := u.status().Format; got != sixthRelease.format {
		t.Errorf("the old processes have format %d", got)
	}
	if output, code := start(t, "voter", "override", "--config", nodes[0].Command[3]).wait(); code == 0 || !strings.Contains(output, "too old") {
		t.Errorf("the new override ended with %d:\n%s", code, output)
	}
	proxy := loopback(freePorts(t))
	proxying := start(t, "proxy", "--listen", proxy, "--endpoint", nodes[0].API)
	through := testcluster.Connect(t, proxy, testcluster.Key)
	u.await("the new proxy to refuse an old node", func() bool {
		_, err := through.Write(t.Context(), testcluster.Touch(viewer(2, 2)))
		return err != nil && strings.Contains(err.Error(), "runs version 6 or earlier")
	})
	proxying.signal(syscall.SIGTERM)

	// A full stop mends that. A node that has been forgotten stops as soon as it hears from the log.
	u.stop(u.Nodes...)
	u.start(self(t), slices.Concat(voters, nodes[1:])...)
	u.running[nodes[1].Name].awaitServing(u.clients[1])
	u.start(u.old, nodes[0])
	if output, code := u.running[nodes[0].Name].wait(); code != 1 || !strings.Contains(output, "upgrade it") {
		t.Errorf("the old node ended with %d:\n%s", code, output)
	}
	u.start(self(t), nodes[0])
	u.awaitCleanStatus("the full stop")
	u.awaitFormat(format.Newest)
	if rows := export(t, nodes[2].API, wire.Latest()); len(rows) > 0 || !u.clients[2].MustAllow(wire.Exactly(granted), viewer(1, 1)) {
		t.Errorf("the grant has left the history, or these are stored: %q", rows)
	}
}

// A disk that the sixth release began must not make its member take the seventh's processes for the sixth's.
func TestUpgradeOfAClusterThatTheSixthReleaseFounded(t *testing.T) {
	u := startRelease(t, sixthRelease, "--nodes", "1", "--cells", "1")
	u.clients[0].MustWriteSchema(smallSchema)
	granted := u.clients[0].MustWrite(testcluster.Touch(viewer(1, 1)))
	u.stop(u.Nodes...)
	behind, aside := []local.Process{u.voters()[1], u.nodes()[1]}, t.TempDir()
	for _, p := range behind {
		must(t, os.CopyFS(filepath.Join(aside, p.Name), os.DirFS(p.Data)))
	}
	u.start(lastRelease.binary(t), u.Nodes...)
	u.awaitCleanStatus("the upgrade to the last release")
	u.awaitFormat(lastRelease.format)
	for _, client := range u.clients {
		client.MustAllow(wire.Latest(), viewer(1, 1))
	}
	// These disks have format 5, as has one that is half-way through a refill. Only old peers can raise that.
	for _, p := range behind {
		u.stop(p)
		must(t, errors.Join(os.RemoveAll(p.Data), os.Rename(filepath.Join(aside, p.Name), p.Data)))
		u.start(self(t), p)
		u.awaitCleanStatus("the return of " + p.Name + " with an old disk")
		if logged := u.running[p.Name].output.String(); strings.Contains(logged, "too old") {
			t.Errorf("%s logged:\n%s", p.Name, logged)
		}
	}
	u.restart(u.voters()[0], u.nodes()[0])
	u.refill(self(t), u.voters()[0])
	u.refill(self(t), u.nodes()[0])
	u.restart(u.Nodes...)
	u.awaitFormat(format.Newest)
	if !u.clients[0].MustAllow(wire.Exactly(granted), viewer(1, 1)) {
		t.Error("the grant has left the history")
	}
}
