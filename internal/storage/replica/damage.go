package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

// The replica's directory holds the store, and perhaps the last one that was found corrupt. A marker
// carries that finding from the run that made it to the next, since opening does not read every block.
const (
	storeDir      = "store"
	corruptDir    = "store.corrupt"
	corruptMarker = "store-is-corrupt"
)

func (r *Replica) path(name string) string { return r.config.FS.PathJoin(r.config.Dir, name) }

// Purged is that of the store, but zero while a corrupt one is set aside.
func (r *Replica) Purged() tuple.Revision {
	if _, err := r.config.FS.Stat(r.path(corruptDir)); !errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	return r.store.Purged()
}

// openStore opens the store or, if it is corrupt, sets it aside and starts an empty one.
func (r *Replica) openStore() (*store.Store, error) {
	fs := r.config.FS
	config := r.config.Store
	config.FS, config.Dir, config.Logger, config.Compile = fs, r.path(storeDir), r.logger, r.schemas.compile
	if _, err := fs.Stat(r.path(corruptMarker)); err != nil {
		s, err := store.Open(config)
		if !store.IsCorrupt(err) {
			return s, err
		}
	}
	if _, err := fs.Stat(config.Dir); err == nil {
		r.logger.Warn("the store is corrupt, so it is set aside and will be refilled", "kept_at", r.path(corruptDir))
		if err := errors.Join(fs.RemoveAll(r.path(corruptDir)), fs.Rename(config.Dir, r.path(corruptDir))); err != nil {
			return nil, fmt.Errorf("set the corrupt store aside: %w", err)
		}
	}
	if err := fs.RemoveAll(r.path(corruptMarker)); err != nil {
		return nil, err
	}
	return store.Open(config)
}

// diskFailed returns the reason that the node stops for.
func (r *Replica) diskFailed(failure error) error {
	if !store.IsCorrupt(failure) {
		return fmt.Errorf("the disk under %s is full or failing; once it is fixed or emptied, start the node again: %w", r.config.Dir, failure)
	}
	marker, err := r.config.FS.Create(r.path(corruptMarker), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = marker.Close()
	}
	return errors.Join(fmt.Errorf("the data in %s is corrupt; start the node again, and it will refill: %w", r.config.Dir, failure), err)
}
