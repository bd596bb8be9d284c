package console

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestExplainBoxShowsOnlyTheLastQuestionsAnswer(t *testing.T) { runScript(t, "explain.js") }

func TestPageOfAHungNodeSaysThatItIsOld(t *testing.T) { runScript(t, "status.js") }

// runScript runs one of testdata's scripts beside the page.
func runScript(t *testing.T, name string) {
	node, err := exec.LookPath("node")
	if err != nil {
		t.Skip("running the page's script needs Node.js")
	}
	dir := t.TempDir()
	for _, err := range []error{
		os.CopyFS(dir, page), os.CopyFS(dir, os.DirFS("testdata")),
		os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type": "module"}`), 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if output, err := exec.CommandContext(t.Context(), node, filepath.Join(dir, name)).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
