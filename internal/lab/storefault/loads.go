package storefault

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ForgetLoads takes the names of imports out of a stopped node's store, and leaves no sign of that, as version 5 could.
func ForgetLoads(fs vfs.FS, dir string) error { return unmerge(fs, dir, "S") }

// ForgetMerge makes a stopped node's store one that has yet to merge its names of imports with others'.
func ForgetMerge(fs vfs.FS, dir string) error { return unmerge(fs, dir, "R\x00") }

// unmerge also deletes the names whose keys come before an end.
func unmerge(fs vfs.FS, dir, end string) error {
	dir = fs.PathJoin(dir, "store")
	db, err := openPebble(fs, dir)
	if err != nil {
		return err
	}
	err = errors.Join(db.DeleteRange([]byte("R"), []byte(end), pebble.Sync), db.Delete([]byte("Amergedloads"), pebble.Sync))
	return errors.Join(err, db.Close(), fs.RemoveAll(fs.PathJoin(dir, "seal")))
}
