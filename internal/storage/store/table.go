package store

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// scratchDir holds parts of imports on their way. Open empties it.
func (s *Store) scratchDir() string { return s.fs.PathJoin(s.dir, "scratch") }

func (s *Store) clearScratch() error {
	return errors.Join(s.fs.RemoveAll(s.scratchDir()), s.fs.MkdirAll(s.scratchDir(), 0o700))
}

func (s *Store) scratchPath() string {
	return s.fs.PathJoin(s.scratchDir(), strconv.FormatUint(s.scratchFiles.Add(1), 10))
}

// createScratch returns an empty file for reading and writing, and the function that closes and removes it.
func (s *Store) createScratch() (_ vfs.File, remove func() error, _ error) {
	path := s.scratchPath()
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return file, func() error { return errors.Join(file.Close(), s.fs.Remove(path)) }, err
}

// readTables visits, in order, the rows of tables that are not in Pebble.
func (s *Store) readTables(paths []string, visit func(key, value []byte) error) error {
	if len(paths) == 0 {
		return nil
	}
	var levels [][]sstable.ReadableFile
	for _, path := range paths {
		file, err := s.fs.Open(path)
		if err != nil {
			for _, level := range levels {
				err = errors.Join(err, level[0].Close())
			}
			return err
		}
		levels = append(levels, []sstable.ReadableFile{file})
	}
	it, err := pebble.NewExternalIter(s.options, &pebble.IterOptions{}, levels)
	if err != nil {
		return s.failure.Check(err)
	}
	for it.First(); it.Valid(); it.Next() {
		if err = visit(it.Key(), it.Value()); err != nil {
			break
		}
	}
	return cmp.Or(s.failure.Check(it.Close()), err)
}
