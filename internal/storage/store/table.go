package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
)

// tableWriter writes sorted rows as synced tables that Pebble can take in without rewriting them.
type tableWriter struct {
	store *Store
	// newPath names each table.
	newPath func() string
	current *sstable.Writer
	// rows counts those of the current table.
	rows  int
	paths []string

	// The column of the last row.
	columnType []byte
	column     ident.Slot
}

// Tables end where the anchor's type or the quarter of the slots changes, unless they would be tiny. The
// tables of many imports then stack up in columns, which Pebble merges one by one, each in a single pass.
// Tables that ended anywhere would overlap like bricks, and be merged a few layers at a time.
const (
	slotsInColumn = ident.Slots / 4
	minTableRows  = 8192
)

// endColumn ends the current table if the key belongs to another column.
func (w *tableWriter) endColumn(key []byte) error {
	n := typeLen(key)
	column := anchorOf(key).Slot() / slotsInColumn
	if column == w.column && bytes.Equal(key[:n], w.columnType) {
		return nil
	}
	if w.column, w.columnType = column, append(w.columnType[:0], key[:n]...); w.rows < minTableRows {
		return nil
	}
	return w.finish()
}

// addToColumn is add for tables that Pebble will ingest.
func (w *tableWriter) addToColumn(key, value []byte) error {
	if err := w.endColumn(key); err != nil {
		return err
	}
	return w.add(key, value)
}

func (w *tableWriter) add(key, value []byte) error {
	if w.current == nil {
		path := w.newPath()
		file, err := w.store.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return w.store.failure.Check(err)
		}
		options := w.store.options.MakeWriterOptions(0, w.store.tableFormat)
		options.DisableValueBlocks = true
		w.current = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		w.paths = append(w.paths, path)
	}
	if err := w.current.Set(key, value); err != nil {
		return w.store.failure.Check(err)
	}
	if w.rows++; w.rows%1024 == 0 && w.current.Raw().EstimatedSize() >= tableBytes {
		return w.finish()
	}
	return nil
}

// finish ends the current table, if there is one.
func (w *tableWriter) finish() error {
	if w.current == nil {
		return nil
	}
	err := w.current.Close()
	w.current, w.rows = nil, 0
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

// scratchDir holds tables on their way into Pebble. Open empties it.
func (s *Store) scratchDir() string { return s.fs.PathJoin(s.dir, "scratch") }

func (s *Store) clearScratch() error {
	return errors.Join(s.fs.RemoveAll(s.scratchDir()), s.fs.MkdirAll(s.scratchDir(), 0o700))
}

func (s *Store) scratchPath() string {
	return s.fs.PathJoin(s.scratchDir(), strconv.FormatUint(s.scratchFiles.Add(1), 10)+".sst")
}

// ingestTables moves tables that do not overlap one another into Pebble, atomically and durably.
func (s *Store) ingestTables(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return s.failure.Check(s.db.Ingest(context.Background(), paths))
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
