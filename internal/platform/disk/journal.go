package disk

import (
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Commits wait while Pebble closes a journal and begins the next, so the seal's syncs run beside Pebble's own. One seal
// has the old journal's checksum and the new one's name. It is written while the directory is synced, and made durable
// while the first commit is.

// journal is one that is being written. No sync of it ends until the seal durably lists it.
type journal struct {
	listedFile
	// named waits until its name is durable, and sealed until it is durably listed.
	named, sealed func() error
}

func (fs *sealingFS) beginJournal(file vfs.File, path string) *journal {
	j := &journal{listedFile: listedFile{File: file, fs: fs, path: path}}
	j.named = begin(func() error { return SyncDir(fs.FS, fs.PathDir(path)) })
	j.sealed = begin(func() error {
		if err := fs.save(j); err != nil {
			return err
		}
		return SyncDir(fs.FS, fs.PathDir(fs.sealPath))
	})
	return j
}

// begin starts some work, and returns what waits for its result.
func begin(work func() error) (wait func() error) {
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = work()
	}()
	return func() error {
		<-done
		return err
	}
}

func (j *journal) Sync() error { return errors.Join(j.listedFile.Sync(), j.sealed()) }

func (j *journal) SyncData() error { return errors.Join(j.listedFile.SyncData(), j.sealed()) }

func (j *journal) Close() error { return errors.Join(j.named(), j.sealed(), j.listedFile.Close()) }

// ReuseForWrite is how Pebble makes a journal of an old one. That one is still listed, so it is kept for the next time,
// and the one that was kept the last time is used.
func (fs *sealingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.forget(fs.PathBase(from))
	fs.renewingMu.Lock()
	defer fs.renewingMu.Unlock()
	unlisted := fs.spare
	fs.spare = from
	if unlisted != "" && fs.renewing {
		if err := fs.FS.Remove(unlisted); err != nil {
			return nil, err
		}
		unlisted = ""
	}
	if unlisted == "" {
		return fs.Create(to, category)
	}
	file, err := fs.FS.ReuseForWrite(unlisted, to, category)
	if err != nil {
		return nil, err
	}
	return fs.beginJournal(file, to), nil
}

// RenewJournals has the database on a sealed file system begin each journal in a new file, until stop is called: a file that
// is reused keeps some of its old bytes. It returns the paths of the journals that there are now.
func RenewJournals(sealed vfs.FS, dir string) (paths []string, stop func(), _ error) {
	fs := sealed.(*sealingFS)
	set := func(renewing bool) {
		fs.renewingMu.Lock()
		defer fs.renewingMu.Unlock()
		fs.renewing = renewing
	}
	set(true)
	names, err := fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, journalSuffix) {
			paths = append(paths, fs.PathJoin(dir, name))
		}
	}
	return paths, func() { set(false) }, err
}

// Lock is how the seal learns that the database is being closed: Pebble releases it once it has closed its last journal.
func (fs *sealingFS) Lock(path string) (io.Closer, error) {
	lock, err := fs.FS.Lock(path)
	if err != nil {
		return nil, err
	}
	return sealingLock{lock, fs}, nil
}

type sealingLock struct {
	io.Closer
	fs *sealingFS
}

func (l sealingLock) Close() error {
	err := l.fs.save(nil)
	if err == nil && l.fs.spare != "" {
		err = l.fs.Remove(l.fs.spare)
	}
	return errors.Join(err, l.Closer.Close())
}
