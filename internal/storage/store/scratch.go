package store

import (
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scratchDir holds parts of imports on their way. Open empties it.
func (st *staging) scratchDir() string { return st.store.fs.PathJoin(st.store.dir, "scratch") }

func (st *staging) clearScratch() error {
	return errors.Join(st.store.fs.RemoveAll(st.scratchDir()), st.store.fs.MkdirAll(st.scratchDir(), 0o700))
}

func (st *staging) scratchPath() string {
	return st.store.fs.PathJoin(st.scratchDir(), strconv.FormatUint(st.scratchFiles.Add(1), 10))
}

// createScratch returns an empty file for reading and writing, and the function that closes and removes it.
func (st *staging) createScratch() (_ vfs.File, remove func() error, _ error) {
	path := st.scratchPath()
	file, err := st.store.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return file, func() error { return errors.Join(file.Close(), st.store.fs.Remove(path)) }, err
}
