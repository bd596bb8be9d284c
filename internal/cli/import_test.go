package cli

import (
	"os"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAUserWithNoHomeCanImport(t *testing.T) {
	p := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	p.Client().MustWriteSchema(testcluster.LedgerSchema)
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	must.Do(os.WriteFile("rows.txt", []byte("doc:plan#viewer@user:ana\n"), 0o600))
	for _, home := range []string{"", os.DevNull} { // Nothing can be made below the second.
		t.Setenv("HOME", home)
		var out strings.Builder
		if code := Main([]string{"import", "rows.txt", "--overwrite", "--endpoint", p.API, "--key", testcluster.Key}, &out, &out); code != 0 {
			t.Errorf("with the home %q: %s", home, &out)
		}
	}
}
