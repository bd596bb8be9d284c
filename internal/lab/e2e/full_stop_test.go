package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestUpgradeByAFullStop follows docs/operating.md. One node comes back late, so the others must work at the oldest format that is served.
func TestUpgradeByAFullStop(t *testing.T) { fromEach(t, allReleases, upgradeByAFullStop) }

func upgradeByAFullStop(t *testing.T, from oldRelease) {
	u := startRelease(t, from, "--nodes", "2", "--cells", "1")
	client, backup := u.clients[0], filepath.Join(t.TempDir(), "backup")
	tokens := takeSteps(t, u.old, client, backup)
	for _, other := range u.clients {
		other.MustAllow(wire.Latest(), viewer(1, 1)) // Every node has something to migrate.
	}

	// The first release has no keys. The second counts a key's quotes as part of it.
	keyed, revoked := metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", `"k"`), viewer(2, 2)
	grantAndRevoke := sync.OnceValue(func() *v1.ZedToken {
		granted, err := client.Write(keyed, testcluster.Touch(revoked))
		must(t, err)
		client.MustWrite(testcluster.Delete(revoked))
		return granted
	})
	if from != firstRelease {
		grantAndRevoke()
	}

	nodes := u.nodes()
	prompt, late := nodes[:len(nodes)-1], nodes[len(nodes)-1]
	u.stop(u.Nodes...)
	u.start(self(t), u.voters()...)
	if from == firstRelease {
		for i, cell := range slices.Collect(slices.Chunk(nodes, 2)) {
			u.killInMigration(cell[0], 1+4*i)
		}
	}
	u.start(self(t), prompt...)
	for i, p := range prompt {
		u.running[p.Name].awaitServing(u.clients[i])
	}
	expectHistory(t, client, tokens)
	granted := grantAndRevoke()
	if got := u.status().Format; got != max(format.Oldest, from.format) {
		t.Errorf("with a node down, the format went from %d to %d", from.format, got)
	}

	u.start(self(t), late)
	u.awaitCleanStatus("the return of " + late.Name)
	u.awaitFormat(format.Newest)
	for i, p := range nodes {
		if storefault.WasSetAside(vfs.Default, p.Data) {
			t.Errorf("%s gave up its store in the upgrade", p.Name)
		}
		again, err := u.clients[i].Write(keyed, testcluster.Touch(revoked))
		if must(t, err); testcluster.Revision(again) != testcluster.Revision(granted) || u.clients[i].MustAllow(wire.Latest(), revoked) {
			t.Errorf("%s applied a keyed write again", p.Name)
		}
		expectHistory(t, u.clients[i], tokens)
	}
	expectBackupToRestore(t, backup, freePorts(t))
}

// TestUpgradeWithADeadVoterAndADeadNode stops a cluster, and never starts two of its members again.
func TestUpgradeWithADeadVoterAndADeadNode(t *testing.T) {
	fromEach(t, allReleases, upgradeWithDeadMembers)
}

func upgradeWithDeadMembers(t *testing.T, from oldRelease) {
	u := startRelease(t, from, "--nodes", "2", "--cells", "2")
	client, deadVoter, deadNode := u.clients[0], u.voters()[2], u.nodes()[3]
	// The first two releases lay out the lists of a type that inherits from its own kind in another way.
	client.MustWriteSchema(`definition user {}
		definition folder {
			relation parent: folder
			relation viewer: user
			permission view = viewer + parent->view
		}`)
	const ana, bob = "folder:b#view@user:ana", "folder:b#view@user:bob"
	granted := client.MustWrite(testcluster.Touch("folder:a#viewer@user:ana", "folder:a#viewer@user:bob", "folder:b#parent@folder:a"))
	revoked := client.MustWrite(testcluster.Delete("folder:a#viewer@user:bob"))

	u.stop(u.Nodes...)
	u.Nodes = slices.DeleteFunc(u.Nodes, func(p local.Process) bool { return p.Name == deadVoter.Name || p.Name == deadNode.Name })
	u.start(self(t), u.Nodes...)
	operate := func(args ...string) {
		u.await(strings.Join(args, " "), func() bool {
			output, code := start(t, append(args, "--config", deadNode.Command[3])...).wait()
			t.Log(output)
			return code == 0
		})
	}
	operate("voter", "override")
	for _, p := range u.nodes() {
		c := testcluster.Connect(t, p.API, testcluster.Key)
		u.running[p.Name].awaitServing(c)
		if !c.MustAllow(wire.AtLeast(revoked), ana) || c.MustAllow(wire.AtLeast(revoked), bob) || !c.MustAllow(wire.Exactly(granted), bob) {
			t.Errorf("%s answers wrongly", p.Name)
		}
	}
	client.MustWrite(testcluster.Delete("folder:a#viewer@user:ana"))
	if got := u.status().Format; got != max(format.Oldest, from.format) {
		t.Errorf("with two members dead, the format went from %d to %d", from.format, got)
	}

	operate("leave", deadNode.Name)
	operate("voter", "remove", deadVoter.Name)
	u.awaitFormat(format.Newest)
	if client.MustAllow(wire.Latest(), ana) {
		t.Error("a revocation had no effect")
	}
}

// killInMigration starts a node on a store of the first release, and kills it once it has written so many segments.
func (u *upgrade) killInMigration(p local.Process, segments int) {
	awaitSegments := storefault.Files(storefault.Segments).Watch(p.Data)
	u.start(self(u.T), p)
	if !awaitSegments(u.Context(), segments) {
		u.Fatal("no store was migrated")
	}
	u.running[p.Name].signal(syscall.SIGKILL)
}

func TestUpgradeOfASingleNode(t *testing.T) { fromEach(t, allReleases, upgradeASingleNode) }

func upgradeASingleNode(t *testing.T, from oldRelease) {
	binary := from.binary(t)
	dir, backup, port := t.TempDir(), filepath.Join(t.TempDir(), "backup"), freePorts(t)
	old, client := serveWith(t, binary, dir, port)
	tokens := takeSteps(t, binary, client, backup)
	old.signal(syscall.SIGKILL)

	// The second start reads what the first has migrated.
	for range 2 {
		upgraded, client := serveWith(t, self(t), dir, port)
		u := &upgrade{T: t, Manifest: &local.Manifest{Nodes: []local.Process{{Role: local.RoleNode, API: loopback(port)}}}}
		u.awaitFormat(format.Newest)
		expectHistory(t, client, tokens)
		upgraded.signal(syscall.SIGTERM)
	}
	expectBackupToRestore(t, backup, port)
}
