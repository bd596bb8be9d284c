package disk_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

var errFull = &os.PathError{Op: "write", Path: "f", Err: syscall.ENOSPC}

// crampedFS has room for only three bytes of each write, and for every second file.
type crampedFS struct {
	vfs.FS
	creates, syncs int
}

func (fs *crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.creates++; fs.creates%2 == 1 {
		return nil, errFull
	}
	return crampedFile{must.Get(fs.FS.Create(name, category)), fs}, nil
}

type crampedFile struct {
	vfs.File
	fs *crampedFS
}

func partly(p []byte, write func([]byte) (int, error)) (int, error) {
	n := must.Get(write(p[:min(len(p), 3)]))
	if n < len(p) {
		return n, errFull
	}
	return n, nil
}

func (f crampedFile) Write(p []byte) (int, error) { return partly(p, f.File.Write) }

func (f crampedFile) WriteAt(p []byte, offset int64) (int, error) {
	return partly(p, func(part []byte) (int, error) { return f.File.WriteAt(part, offset) })
}

func (f crampedFile) Sync() error {
	f.fs.syncs++
	return errFull
}

func TestAWriteWaitsForRoomAndASyncDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cramped := &crampedFS{FS: vfs.NewMem()}
		file := must.Get(disk.WaitForRoom(ctx, cramped, slog.New(slog.DiscardHandler)).Create("f", vfs.WriteCategoryUnspecified))
		written := must.Get(file.Write([]byte("0123456789"))) + must.Get(file.WriteAt([]byte("abcdefg"), 5))
		if got := string(must.Get(disk.ReadFile(cramped, "f"))); got != "01234abcdefg" || written != 17 {
			t.Errorf("%d bytes were written, and the file has %q", written, got)
		}
		if err := file.Sync(); !errors.Is(err, syscall.ENOSPC) || cramped.syncs != 1 {
			t.Errorf("%d syncs gave %v", cramped.syncs, err)
		}
		<-ctx.Done()
		if n, err := file.Write([]byte("0123456789")); n != 3 || !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("once the process is stopping, a write gave %d, %v", n, err)
		}
	})
}
