package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// succeedOnNewCluster runs a command on the first of some files, each of which is a name and a text.
func succeedOnNewCluster(t *testing.T, command string, files ...[2]string) {
	dir, out := t.TempDir(), new(strings.Builder)
	t.Setenv("XDG_CACHE_HOME", dir)
	for _, file := range files {
		must.Do(os.WriteFile(filepath.Join(dir, file[0]), []byte(file[1]+"\n"), 0o600))
	}
	node := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	if Main(append(strings.Fields(command), filepath.Join(dir, files[0][0]), "--endpoint", node.API, "--key", testcluster.Key), out, out) != 0 {
		t.Error(out)
	}
}

func TestAnOpenFGAStoreWithABackslashIsImported(t *testing.T) {
	succeedOnNewCluster(t, "import", [2]string{"s.fga.yaml", `
model: "model\n  schema 1.1\ntype user\ntype doc\n  relations\n    define viewer: [user with named]\ncondition named(login: string) {\n  login != ''\n}"
tuples: [{user: "user:bob", relation: viewer, object: "doc:a", condition: {name: named, context: {login: 'CORP\bob'}}}]`})
}

func TestASchemaInSeveralFilesWithExtendedIDsCanBeWritten(t *testing.T) {
	succeedOnNewCluster(t, "schema write", [2]string{"root.zed", "use import\nuse extended_ids\nimport \"user.zed\"\n"}, [2]string{"user.zed", "definition user {}\n"})
}
