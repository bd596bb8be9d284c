package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/config"
)

func TestDefaultDataIsBesideTheConfigFile(t *testing.T) {
	home, elsewhere := t.TempDir(), t.TempDir()
	f, want := memberFlags{configFile: filepath.Join(home, "cluster.yaml")}, filepath.Join(home, "pemba-data", "east-1")
	must.Get(0, os.MkdirAll(want, 0o700))
	for _, directory := range []string{home, elsewhere} {
		t.Chdir(directory)
		if dir, err := f.dataDir(config.Cluster{}, "east-1"); dir != want || err != nil {
			t.Errorf("from %s the data is in %s (%v)", directory, dir, err)
		}
	}
	must.Get(0, os.MkdirAll(filepath.Join("pemba-data", "east-1"), 0o700))
	if _, err := f.dataDir(config.Cluster{}, "east-1"); err == nil || !strings.Contains(err.Error(), "set `data`") {
		t.Errorf("data that an earlier release left in the working directory gave %v", err)
	}
	if dir, err := f.dataDir(config.Cluster{Data: "/srv"}, "east-1"); dir != "/srv/east-1" || err != nil {
		t.Errorf("with `data` set, it is in %s (%v)", dir, err)
	}
}
