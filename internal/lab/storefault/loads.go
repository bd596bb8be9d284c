package storefault

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ForgetLoads takes the names of imports out of a stopped node's store, and leaves no sign of that, as version 5 could.
func ForgetLoads(fs vfs.FS, dir string) error {
	dir = fs.PathJoin(dir, "store")
	db, err := openPebble(fs, dir)
	if err != nil {
		return err
	}
	err = errors.Join(db.DeleteRange([]byte("R"), []byte("S"), pebble.Sync), db.Delete([]byte("Amergedloads"), pebble.Sync))
	return errors.Join(err, db.Close(), fs.RemoveAll(fs.PathJoin(dir, "seal")))
}
