package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/cli"
	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Whoever has not been told that an import landed must be able to resume it without undoing a revocation.
func TestAnImportThatCouldNotReportIsNotMadeAgain(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	address := loopback(freePorts(t))
	server := start(t, "serve", "--data", t.TempDir(), "--listen", address, "--key", testcluster.Key)
	client := testcluster.Connect(t, address, testcluster.Key)
	server.awaitServing(client)
	client.MustWriteSchema(smallSchema)
	reader, lost := io.Pipe()
	must(t, reader.Close())

	for user, size := range []int{10, 10_500} {
		var rows []string
		for doc := range size {
			rows = append(rows, viewer(doc, user))
		}
		file := filepath.Join(t.TempDir(), "relationships.txt")
		must(t, os.WriteFile(file, []byte(strings.Join(rows, "\n")+"\n"), 0o600))
		args := []string{"import", file, "--overwrite", "--endpoint", address, "--key", testcluster.Key}
		if code := cli.Main(args, lost, io.Discard); code == 0 {
			t.Errorf("an import of %d rows succeeded without saying so", size)
		}
		if !client.MustAllow(wire.AtLeast(client.MustWrite(testcluster.Delete(rows[0]))), rows[1]) {
			t.Fatalf("the import of %d rows did not land", size)
		}
		if output, code := start(t, append(args, "--resume")...).wait(); code != 0 {
			t.Fatalf("resuming gave exit code %d: %s", code, output)
		}
		if client.MustAllow(wire.AtLeast(client.MustWrite(testcluster.Delete(rows[1]))), rows[0]) {
			t.Errorf("resuming an import of %d rows undid a revocation", size)
		}
	}
}

func TestATableIsImportedAndThenRecoveredAsOfATime(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	old, restored := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0], testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	run := func(node *testcluster.Process, wantCode int, want string, args ...string) {
		t.Helper()
		if output, code := start(t, append(args, "--endpoint", node.API, "--key", testcluster.Key)...).wait(); code != wantCode || !strings.Contains(output, want) {
			t.Fatalf("%s gave %d: %s", args, code, output)
		}
	}
	old.Client().MustWriteSchema("use expiration\ndefinition user {}\ndefinition doc { relation viewer: user | user with expiration }")
	file, dir := filepath.Join(t.TempDir(), "grants.csv"), filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(file, []byte("id,resource_type,resource_id,relation,subject_type,subject_id,expiry\n"+
		"1,doc,d1,viewer,user,u1,2999-01-01 00:00:00\n2,doc,d2,viewer,user,u2,\n3,doc,d3,viewer,user,u3,2999-01-01\n"), 0o600))
	run(old, 1, "2 problems, and 1 sound", "import", file, "--dry-run", "--ignore-columns", "id")
	run(old, 0, "Imported 3 ", "import", file, "--ignore-columns", "id", "--time-zone", "UTC")

	// The log's time is not this clock's to the microsecond, so the moment is taken from the log.
	saved := filepath.Join(t.TempDir(), "now")
	run(old, 0, "3 relationships", "backup", saved)
	manifest, err := new(archive.Storage).VerifyBackup(saved)
	must(t, err)
	for old.Node.Replica.Head().Time.UTC().Equal(manifest.Time) {
		old.Client().MustWrite(testcluster.Touch(viewer(2, 2)))
	}
	lost := old.Client().MustWrite(testcluster.Delete(viewer(1, 1), viewer(2, 2)))
	run(old, 1, "before the start", "backup", dir, "--as-of", "1d")
	run(old, 0, "3 relationships", "backup", dir, "--as-of", manifest.Time.Format(time.RFC3339Nano))
	run(restored, 0, "Imported 3 ", "restore", dir)
	run(restored, 0, "nothing was changed", "restore", dir, "--resume")
	if !restored.Client().MustAllow(wire.AtLeast(&v1.ZedToken{Token: manifest.Snapshot}), viewer(1, 1)) {
		t.Error("the deleted row was not recovered")
	}
	if _, err := restored.Client().ReflectSchema(t.Context(), &v1.ReflectSchemaRequest{Consistency: wire.AtLeast(lost)}); !strings.Contains(fmt.Sprint(err), "lost") {
		t.Errorf("the deletion's token gave %v", err)
	}
}
