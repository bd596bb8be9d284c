//go:build amd64 || arm64

package disk

import (
	"errors"
	"io/fs"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestFilesThatGiveUpTheProcessorWorkAndFailAsOthersDo(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	local, dir := Local(), t.TempDir()
	path, temporary := local.PathJoin(dir, "file"), local.PathJoin(dir, "new")
	for _, text := range []string{"first", "second"} {
		file := must.Get(local.Create(temporary, vfs.WriteCategoryUnspecified)).(yieldingFile)
		must.Get(file.Write([]byte(text)))
		must.Get(file.SyncTo(1))
		must.Do(errors.Join(file.SyncData(), file.Sync(), file.Close(), local.Rename(temporary, path), SyncDir(local, dir)))
		if got := must.Get(ReadFile(local, path)); string(got) != text {
			t.Errorf("the file has %q, want %q", got, text)
		}
		_, rangeErr := file.SyncTo(1)
		for _, err := range []error{rangeErr, file.SyncData(), file.Sync()} {
			if !errors.Is(err, syscall.EBADF) {
				t.Errorf("a sync of a closed file gave %v", err)
			}
		}
	}
	must.Do(local.Remove(path))
	if err := local.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a second removal gave %v", err)
	}
}
