package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAnOpenFGAStoreIsImportedAndItsSchemaChanged(t *testing.T) {
	const store = "openfga/testdata/drive.fga.yaml"
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	node := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	expect := func(status int, want string, args ...string) {
		t.Helper()
		out := new(strings.Builder)
		if got := Main(append(args, "--endpoint", node.API, "--key", testcluster.Key), out, out); got != status || !strings.Contains(out.String(), want) {
			t.Fatalf("%v exited with %d and said:\n%s\nwant %d and %q", args, got, out, status, want)
		}
	}
	var translated, notes strings.Builder
	if Main([]string{"validate", store}, &translated, &notes) != 0 {
		t.Fatal(notes.String())
	}
	unbanned := filepath.Join(t.TempDir(), "schema.zed")
	must.Do(os.WriteFile(unbanned, []byte(strings.Replace(translated.String(), " - blocked", "", 1)), 0o600))

	expect(0, "Imported 10 relationships", "import", store)
	expect(3, "user:bob on 1, such as doc:news.md", "schema", "plan", unbanned)
	expect(0, "Wrote the schema", "schema", "write", unbanned)
	expect(0, "No answer would change", "schema", "plan", unbanned)
	expect(1, "has another schema", "import", store)
}
