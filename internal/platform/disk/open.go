package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/config"
)

// Open is pebble.Open, except that a file which is lost or has the wrong size is ErrCorrupt. Its tables are made so that Seal can tell them apart.
func Open(dir string, o *pebble.Options) (*pebble.DB, error) {
	names, err := o.FS.List(dir)
	if IgnoreNotExist(err) != nil {
		return nil, err
	}
	o.EnsureDefaults()
	keepWithinDisk(dir, o)
	o.MaxOpenFiles = min(o.MaxOpenFiles, config.MaxOpenFiles()/8) // A voter has two databases.
	if err := removeUnsoundOptions(dir, names, o); err != nil {
		return nil, err
	}
	o.BlockPropertyCollectors = append(o.BlockPropertyCollectors, newNonce)
	// Without the marker that names its manifest, Pebble would start afresh, and keep only what its journal holds.
	o.ErrorIfNotExists = o.ErrorIfNotExists || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) })
	db, err := openWhole(dir, o)
	lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
	// Pebble has no error value for the wrong size.
	if lost || (err != nil && strings.Contains(err.Error(), "object size mismatch")) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	for layer := o.FS; layer != nil; layer = layer.Unwrap() {
		if sealing, isSeal := layer.(*sealingFS); isSeal {
			_ = sealing.guard.Check(sealing.listLive(db)) // The owner learns of it as of any write that failed.
		}
	}
	return db, nil
}

// openWhole is pebble.Open. If that fails once it has flushed its journal, it closes caches that its
// background work still uses, and the process panics. A Guard hides the writes that fail, so only
// the last listing can do that. It finds files to remove, so it may as well find none.
func openWhole(dir string, o *pebble.Options) (*pebble.DB, error) {
	fs := &openingFS{FS: o.FS}
	o.FS = fs
	db, err := pebble.Open(dir, o)
	fs.isOpen.Store(true)
	if failure := fs.failure.Load(); err == nil && failure != nil {
		return nil, errors.Join(*failure, db.Close())
	}
	return db, err
}

// openingFS keeps the failure of a listing that comes after the new journal has been made, until isOpen.
type openingFS struct {
	vfs.FS
	hasJournal, isOpen atomic.Bool
	failure            atomic.Pointer[error]
}

func (fs *openingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *openingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, journalSuffix) {
		fs.hasJournal.Store(true)
	}
	return fs.FS.Create(name, category)
}

func (fs *openingFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	if err != nil && fs.hasJournal.Load() && !fs.isOpen.Load() {
		fs.failure.Store(&err)
		return nil, nil
	}
	return names, err
}

// removeUnsoundOptions removes a record of Pebble's options that would keep it from opening. That file has no checksum,
// and no data. Pebble writes it again, and checks the comparer against its manifest too.
func removeUnsoundOptions(dir string, names []string, o *pebble.Options) error {
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		path := o.FS.PathJoin(dir, name)
		text, err := ReadFile(o.FS, path)
		if err == nil && o.CheckCompatibility(dir, string(text)) != nil {
			err = o.FS.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
