package store

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsCorrupt reports whether an error means that stored data is damaged, so that opening it again will not help.
func IsCorrupt(err error) bool { return errors.Is(err, errCorrupt) || pebble.IsCorruptionError(err) }

// failure remembers the first error of the disk. There is no recovery from one but to open the store again.
type failure struct {
	first    atomic.Pointer[error]
	happened chan struct{}
}

func newFailure() *failure { return &failure{happened: make(chan struct{})} }

func (f *failure) err() error {
	if err := f.first.Load(); err != nil {
		return *err
	}
	return nil
}

// check records err, if it is the first, and returns the first.
func (f *failure) check(err error) error {
	if err != nil {
		f.record(err)
	}
	return f.err()
}

func (f *failure) record(cause error) {
	err := fmt.Errorf("the disk is full, failing or corrupt: %w", cause)
	if f.first.CompareAndSwap(nil, &err) {
		close(f.happened)
	}
}

// attempt makes a change to the disk unless an earlier one has failed, and reports whether it was made.
func (f *failure) attempt(change func() error) bool {
	return f.err() == nil && f.check(change()) == nil
}

// freezingFS hides write errors from Pebble, which would panic on some and retry others for ever.
//
// The first error is recorded, and from then on every change is skipped but reported as made. The
// disk is left as a crash at that instant would leave it, which Pebble can recover from. The store
// looks at the record after each call, so it never reports such a change as made.
type freezingFS struct {
	vfs.FS
	failure *failure
}

func (fs freezingFS) Unwrap() vfs.FS { return fs.FS }

func (fs freezingFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if !fs.failure.attempt(func() (err error) { file, err = open(); return err }) && file == nil {
		file = vfs.NewMemFile(nil)
	}
	return freezingFile{File: file, failure: fs.failure}, nil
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
	return freezingFile{File: dir, failure: fs.failure}, nil
}

func (fs freezingFS) Rename(from, to string) error {
	fs.failure.attempt(func() error { return fs.FS.Rename(from, to) })
	return nil
}

func (fs freezingFS) Remove(name string) error {
	if fs.failure.err() != nil {
		return nil //nolint:nilerr // The disk is frozen.
	}
	return fs.FS.Remove(name)
}

type freezingFile struct {
	vfs.File
	failure *failure
}

func (f freezingFile) Write(p []byte) (int, error) {
	f.failure.attempt(func() error { _, err := f.File.Write(p); return err })
	return len(p), nil
}

func (f freezingFile) Sync() error {
	f.failure.attempt(f.File.Sync)
	return nil
}

func (f freezingFile) SyncData() error {
	f.failure.attempt(f.File.SyncData)
	return nil
}

func (f freezingFile) SyncTo(length int64) (full bool, _ error) {
	f.failure.attempt(func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, nil
}

func (f freezingFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.failure.record(err)
	}
	return nil
}
