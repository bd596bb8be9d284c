package cli

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestNoCommandTakesAURLForAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	ended, cancel := context.WithCancel(t.Context()) // A server that took the URL would stop at once.
	cancel()
	for _, line := range []string{
		"backup URL", "backup URL --follow", "restore URL", "import - URL", "validate URL", "schema write URL", "schema plan URL",
		"credentials URL", "serve --data URL", "serve --keys URL", "serve --tls-cert URL", "serve --tls-key URL", "local --dir URL",
		"node --data URL", "node --config URL", "voter --data URL", "voter --credentials URL", "status --tls-ca URL",
		"chaos --dir URL", "chaos --json URL", "bench --state URL", "bench merge URL",
	} {
		root := newRoot()
		scheme := "s3://"
		if strings.HasPrefix(line, "backup") || strings.HasPrefix(line, "restore") {
			scheme = "gs://"
		}
		root.SetArgs(strings.Fields(strings.Replace(line, "URL", scheme+"ana:hunter2@bucket/prefix", 1)))
		root.SetOut(io.Discard)
		err := root.ExecuteContext(ended)
		if err == nil || !strings.Contains(err.Error(), `"`+scheme+`" begins a URL`) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gives %v", line, err)
		}
		if made := must.Get(os.ReadDir(".")); len(made) > 0 {
			t.Fatalf("%s made %v", line, made)
		}
	}
}
