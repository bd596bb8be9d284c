package archive

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestEveryNewDirectorysNameIsSynced(t *testing.T) {
	for path, want := range map[string][]string{"/monday": {"monday"}, "/monday/": {"monday"}, "/all/backups//monday/": {"all", "backups", "monday"}} {
		var durable []string
		root := t.TempDir()
		must.Do(makeDir(root+path, func(dir string) error {
			for _, entry := range must.Get(os.ReadDir(dir)) {
				durable = append(durable, entry.Name())
			}
			return nil
		}))
		if !slices.Equal(durable, want) {
			t.Errorf("of %s, only %q would outlast a power cut", path, durable)
		}
		if err := makeDir(root+path, syncDir); !errors.Is(err, fs.ErrExist) {
			t.Errorf("making %s again gave %v", path, err)
		}
	}
}
