package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestDataIsReadableOnlyByItsOwner(t *testing.T) {
	t.Parallel()
	single, cluster, port := filepath.Join(t.TempDir(), "data"), t.TempDir(), freePorts(t)
	for _, made := range []string{"now", "by an earlier version"} {
		server, client := serveWith(t, self(t), single, port)
		client.MustWriteSchema(smallSchema)
		client.MustWrite(testcluster.Touch(viewer(1, 1)))
		server.signal(syscall.SIGTERM)
		supervisor, manifest := startLocalOf(t, self(t), cluster, "--regions", "1", "--nodes", "1", "--cells", "1", "--base-port", strconv.Itoa(port+1))
		supervisor.signal(syscall.SIGINT)

		for _, dir := range []string{single, manifest.Nodes[0].Data, manifest.Nodes[1].Data} {
			walk(t, dir, func(path string, mode fs.FileMode) error {
				if mode.IsDir() && mode&0o011 == 0 {
					return fs.SkipDir
				} else if mode.IsRegular() && mode&0o066 != 0 {
					t.Errorf("others can read %s, which was made %s", path, made)
				}
				return nil
			})
			walk(t, dir, func(path string, _ fs.FileMode) error { return os.Chmod(path, 0o755) })
		}
	}
}

func walk(t *testing.T, dir string, visit func(string, fs.FileMode) error) {
	t.Helper()
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		must(t, err)
		return visit(path, info.Mode())
	}))
}
