package e2e

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/cli"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/wire"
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
		must(t, os.WriteFile(file, []byte(strings.Join(rows, "\n")), 0o600))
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
