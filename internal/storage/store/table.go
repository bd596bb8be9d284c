package store

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
)

// tableWriter writes sorted rows as Pebble's tables, in the scratch folder.
type tableWriter struct {
	store   *Store
	current *sstable.Writer
	paths   []string
	// roomBytes may be added before the next look at the free space.
	roomBytes int
}

func (w *tableWriter) add(key, value []byte) error {
	w.roomBytes -= len(key) + len(value)
	if w.roomBytes < 0 {
		if err := w.store.checkRoom(forImports, 0); err != nil {
			return err
		}
		w.roomBytes = disk.LookBytes
	}
	if w.current == nil {
		path := w.store.scratchPath()
		file, err := w.store.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return w.store.failure.Check(err)
		}
		options := w.store.options.MakeWriterOptions(0, w.store.tableFormat)
		// They are read once, in order, and mostly from the page cache.
		options.DisableValueBlocks, options.Compression, options.FilterPolicy, options.BlockSize = true, sstable.NoCompression, nil, 64<<10
		w.current = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		w.paths = append(w.paths, path)
	}
	if err := w.current.Set(key, value); err != nil {
		return w.store.failure.Check(err)
	}
	return nil
}

// finish ends the current table, if there is one.
func (w *tableWriter) finish() error {
	if w.current == nil {
		return nil
	}
	err := w.current.Close()
	w.current = nil
	return w.store.failure.Check(err)
}

// discard removes whatever tables are left.
func (w *tableWriter) discard() error {
	err := w.finish()
	for _, path := range w.paths {
		err = errors.Join(err, w.store.fs.RemoveAll(path))
	}
	return err
}

// scratchDir holds rows that are being sorted. Open empties it.
func (s *Store) scratchDir() string { return s.fs.PathJoin(s.dir, "scratch") }

func (s *Store) clearScratch() error {
	return errors.Join(s.fs.RemoveAll(s.scratchDir()), s.fs.MkdirAll(s.scratchDir(), 0o700))
}

func (s *Store) scratchPath() string {
	return s.fs.PathJoin(s.scratchDir(), strconv.FormatUint(s.scratchFiles.Add(1), 10)+".sst")
}

// CreateScratch returns an empty file for reading and writing, and the function that closes and removes it.
func (s *Store) CreateScratch() (_ vfs.File, remove func() error, _ error) {
	path := s.scratchPath()
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return file, func() error { return errors.Join(file.Close(), s.fs.Remove(path)) }, err
}

// readTables visits, in order, the rows of tables that are not in Pebble, up to before the given key.
func (s *Store) readTables(paths []string, upper []byte, visit func(key, value []byte) error) error {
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
	it, err := pebble.NewExternalIter(s.options, &pebble.IterOptions{UpperBound: upper}, levels)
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
