//go:build amd64 || arm64

package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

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

func TestAFileReadsTheSameFromTheCacheFromTheDiskAndAfterItsRemoval(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	local := Local()
	path, content := local.PathJoin(t.TempDir(), "file"), make([]byte, 3*evictBytes+5)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	written := must.Get(local.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(written.Write(bytes.Clone(content)))
	must.Do(errors.Join(written.Sync(), written.Close()))
	file := must.Get(local.Open(path, vfs.RandomReadsOption)).(yieldingFile)
	evictFrom := func(offset int64) { must.Do(unix.Fadvise(int(file.Fd()), offset, 0, unix.FADV_DONTNEED)) }
	for _, step := range []func(){func() {}, func() { evictFrom(2 * evictBytes) }, func() { evictFrom(0) }, func() { must.Do(local.Remove(path)) }} {
		for _, c := range []struct {
			offset, size, want int
			err                error
		}{{7, len(content) - 7, len(content) - 7, nil}, {len(content) - 3, 9, 3, io.EOF}, {len(content), 1, 0, io.EOF}, {1, 0, 0, nil}} {
			step()
			got := make([]byte, c.size)
			if n, err := file.ReadAt(got, int64(c.offset)); n != c.want || !errors.Is(err, c.err) || !bytes.Equal(got[:n], content[c.offset:][:n]) {
				t.Errorf("reading %+v gave %d bytes and %v, or the wrong bytes", c, n, err)
			}
			if _, err := local.Stat(path); err != nil {
				step = func() {}
			}
		}
	}
	must.Do(file.Close())
}

func TestAFolderIsRemovedWholeWithoutWhatItLinksTo(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	local, dir := Local(), t.TempDir()
	removed, kept := local.PathJoin(dir, "removed"), local.PathJoin(dir, "kept")
	for _, folder := range []string{local.PathJoin(removed, "inner"), kept} {
		must.Do(local.MkdirAll(folder, 0o700))
		must.Do(must.Get(local.Create(local.PathJoin(folder, "file"), vfs.WriteCategoryUnspecified)).Close())
	}
	must.Do(unix.Symlink(kept, local.PathJoin(removed, "link")))
	must.Do(errors.Join(local.RemoveAll(removed), local.RemoveAll(removed)))
	if left := must.Get(local.List(dir)); len(left) != 1 || len(must.Get(local.List(kept))) != 1 {
		t.Errorf("the removal left %q, or followed a link", left)
	}
}
