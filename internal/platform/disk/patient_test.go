package disk_test

import (
	"bytes"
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
	creates int
}

func (fs *crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.creates++; fs.creates%2 == 1 {
		return nil, errFull
	}
	return crampedFile{must.Get(fs.FS.Create(name, category))}, nil
}

type crampedFile struct{ vfs.File }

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

func (crampedFile) Sync() error { return errFull }

func TestAWriteWaitsForRoomUntilTheProcessStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cramped := &crampedFS{FS: vfs.NewMem()}
		file := must.Get(disk.WaitForRoom(ctx, cramped, slog.New(slog.DiscardHandler)).Create("f", vfs.WriteCategoryUnspecified))
		written := must.Get(file.Write([]byte("0123456789"))) + must.Get(file.WriteAt([]byte("abcdefg"), 5))
		if got := string(must.Get(disk.ReadFile(cramped, "f"))); got != "01234abcdefg" || written != 17 {
			t.Errorf("%d bytes were written, and the file has %q", written, got)
		}
		if err := file.Sync(); !errors.Is(err, syscall.ENOSPC) || ctx.Err() == nil {
			t.Errorf("a sync that never had room gave %v", err)
		}
		if n, err := file.Write([]byte("0123456789")); n != 3 || !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("once the process is stopping, a write gave %d, %v", n, err)
		}
	})
}

// lateFS finds that it is full only at a sync. It then drops what was not synced, and says so once.
type lateFS struct {
	vfs.FS
	fullUntil time.Time
	syncs     int
	// duringSync, if it is set, is called once, as a sync begins.
	duringSync func()
}

func (fs *lateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return &lateFile{File: must.Get(fs.FS.Create(name, category)), fs: fs, name: name}, nil
}

func (fs *lateFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return &lateFile{File: must.Get(fs.FS.OpenReadWrite(name, category, options...)), fs: fs, name: name}, nil
}

type lateFile struct {
	vfs.File
	fs      *lateFS
	name    string
	durable []byte
}

func (f *lateFile) Sync() error { return f.SyncData() }

func (f *lateFile) SyncData() error {
	if during := f.fs.duringSync; during != nil {
		f.fs.duringSync = nil
		during()
	}
	f.fs.syncs++
	held := must.Get(disk.ReadFile(f.fs, f.name))
	if time.Now().Before(f.fs.fullUntil) && !bytes.Equal(held, f.durable) {
		clear(held)
		copy(held, f.durable)
		must.Get(f.WriteAt(held, 0))
		f.durable = held
		return errFull
	}
	f.durable = held
	return nil
}

func TestASyncThatFindsTheDiskFullWritesItsBytesAgainOnceThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := &lateFS{FS: vfs.NewMem()}
		file := must.Get(disk.WaitForRoom(t.Context(), late, slog.New(slog.DiscardHandler)).Create("f", vfs.WriteCategoryUnspecified))
		must.Get(file.Write(bytes.Repeat([]byte("-"), 1<<20)))
		must.Do(file.SyncData())
		late.fullUntil = time.Now().Add(2 * time.Second)
		must.Get(file.Write([]byte("0123456789")))
		must.Get(file.WriteAt([]byte("abc"), 1<<20+2))
		late.duringSync = func() { must.Get(file.Write([]byte("later"))) }
		if err := file.SyncData(); err != nil || time.Now().Before(late.fullUntil) {
			t.Errorf("the sync gave %v, %v before there was room", err, time.Until(late.fullUntil))
		}
		if got := string(must.Get(disk.ReadFile(late, "f"))[1<<20-1:]); got != "-01abc56789later" {
			t.Errorf("the file ends with %q", got)
		}
	})
}

func TestASyncIsNotTriedAgainUnlessAllItsBytesCanBe(t *testing.T) {
	much := bytes.Repeat([]byte("-"), 1<<20)
	for name, spoil := range map[string]func(late *lateFS, patient vfs.FS, file vfs.File) vfs.File{
		"much was written": func(_ *lateFS, _ vfs.FS, file vfs.File) vfs.File {
			must.Get(file.Write(much))
			return file
		},
		"much is written meanwhile": func(late *lateFS, _ vfs.FS, file vfs.File) vfs.File {
			late.duringSync = func() { must.Get(file.Write(much)) }
			return file
		},
		"another handle wrote": func(_ *lateFS, patient vfs.FS, _ vfs.File) vfs.File {
			return must.Get(patient.OpenReadWrite("f", vfs.WriteCategoryUnspecified))
		},
	} {
		for _, sync := range []func(vfs.File) error{vfs.File.Sync, vfs.File.SyncData} {
			synctest.Test(t, func(t *testing.T) {
				late := &lateFS{FS: vfs.NewMem(), fullUntil: time.Now().Add(time.Minute)}
				patient := disk.WaitForRoom(t.Context(), late, slog.New(slog.DiscardHandler))
				file := must.Get(patient.Create("f", vfs.WriteCategoryUnspecified))
				must.Get(file.Write([]byte("small")))
				if err := sync(spoil(late, patient, file)); !errors.Is(err, syscall.ENOSPC) || late.syncs != 1 {
					t.Errorf("%s, and %d syncs gave %v", name, late.syncs, err)
				}
			})
		}
	}
}
