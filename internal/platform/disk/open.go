package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Open is pebble.Open, except that a file which is lost or has the wrong size is ErrCorrupt.
func Open(dir string, o *pebble.Options) (*pebble.DB, error) {
	names, err := o.FS.List(dir)
	if IgnoreNotExist(err) != nil {
		return nil, err
	}
	// Without the marker that names its manifest, Pebble would start afresh, and keep only what its journal holds.
	o.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })
	db, err := pebble.Open(dir, o)
	lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
	// Pebble has no error value for the wrong size.
	if lost || err != nil && strings.Contains(err.Error(), "object size mismatch") {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return db, err
}
