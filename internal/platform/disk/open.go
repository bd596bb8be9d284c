package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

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
	db, err := pebble.Open(dir, o)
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
