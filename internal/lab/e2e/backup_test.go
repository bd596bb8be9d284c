package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// succeed runs the program against a node, and requires some text in its output.
func succeed(t *testing.T, address, want string, args ...string) {
	t.Helper()
	if output, code := start(t, append(args, "--endpoint", address, "--key", testcluster.Key)...).wait(); code != 0 || !strings.Contains(output, want) {
		t.Fatalf("%s gave %d: %s", args, code, output)
	}
}

func TestARevocationOutlivesItsClusterAndAKilledBackup(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	cluster, dir := testcluster.Start(t, testcluster.Options{Loopback: true}), filepath.Join(t.TempDir(), "live")
	old, c := cluster.Nodes[0], cluster.Nodes[0].Client()
	c.MustWriteSchema(smallSchema)
	c.MustWrite(testcluster.Touch(viewer(1, 1), viewer(2, 2)))
	// follow runs the backup until it holds one more write, which is made once it has a base, and then kills it.
	follow := func() *v1.ZedToken {
		follower := start(t, "backup", dir, "--follow", "--endpoint", old.API, "--key", testcluster.Key)
		holds := func(until archive.Until) func() bool {
			return func() bool {
				_, err := new(archive.Storage).Open(dir, until)
				return err == nil
			}
		}
		cluster.Await("a base", holds(archive.Until{}))
		written := c.MustWrite(nil)
		cluster.Await("the backup to hold a write", holds(archive.Until{Token: written.GetToken()}))
		follower.signal(syscall.SIGKILL)
		return written
	}
	granted := follow()
	c.MustWrite(testcluster.Delete(viewer(1, 1)))
	revoked := follow()
	cluster.Await("the backup's age", func() bool { return old.Node.Meter.Load().BackupAgeSeconds > 0 })
	succeed(t, old.API, "The continuous backup is ", "status")
	cluster.CrashAll()

	last, early := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0], testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	succeed(t, last.API, "The cluster has the writes that were made until ", "restore", dir)
	succeed(t, last.API, "  - "+viewer(1, 1), "audit", "--object", "doc:d1")
	succeed(t, early.API, "Restored the backup", "restore", dir, "--until", granted.GetToken())
	if last.Client().MustAllow(wire.AtLeast(revoked), viewer(1, 1)) || !early.Client().MustAllow(wire.AtLeast(granted), viewer(1, 1)) {
		t.Error("a restore is not of its moment")
	}
	k := tuple.MustParse(viewer(1, 1))
	_, _, err := early.Client().Check(t.Context(), wire.AtLeast(revoked), reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject})
	if err == nil || !strings.Contains(err.Error(), "writes that were lost") {
		t.Errorf("a token from after the restored moment gave %v", err)
	}
}
