package disk

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// freezingFS hides write errors from Pebble, which would panic on some and retry others for ever.
//
// The first error is recorded, and from then on every change is skipped but reported as made. The
// disk is left as a crash at that instant would leave it, which Pebble can recover from. The caller
// asks the guard after each call, so it never reports such a change as made.
type freezingFS struct {
	vfs.FS
	guard *Guard
}

func (fs freezingFS) Unwrap() vfs.FS { return fs.FS }

func (fs freezingFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if !fs.guard.attempt(func() (err error) { file, err = open(); return err }) && file == nil {
		file = vfs.NewMemFile(nil)
	}
	return freezingFile{File: file, guard: fs.guard}, nil
}

func (fs freezingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs freezingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.ReuseForWrite(from, to, category) })
}

func (fs freezingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return freezingFile{File: dir, guard: fs.guard}, nil
}

func (fs freezingFS) Rename(from, to string) error {
	fs.guard.attempt(func() error { return fs.FS.Rename(from, to) })
	return nil
}

func (fs freezingFS) Remove(name string) error {
	if fs.guard.Err() != nil {
		return nil //nolint:nilerr // The disk is frozen.
	}
	err := fs.FS.Remove(name)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		fs.guard.record(err) // Removing a journal syncs the seal, and Pebble drops the error.
	}
	return err
}

type freezingFile struct {
	vfs.File
	guard *Guard
}

func (f freezingFile) Write(p []byte) (int, error) {
	f.guard.attempt(func() error { _, err := f.File.Write(p); return err })
	return len(p), nil
}

func (f freezingFile) Sync() error {
	f.guard.attempt(f.File.Sync)
	return nil
}

func (f freezingFile) SyncData() error {
	f.guard.attempt(f.File.SyncData)
	return nil
}

func (f freezingFile) SyncTo(length int64) (full bool, _ error) {
	f.guard.attempt(func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, nil
}

func (f freezingFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.guard.record(err)
	}
	return nil
}
