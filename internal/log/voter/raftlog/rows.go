package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/platform/disk"
)

const formatVersion = 1

// A key is one of these bytes and then an index.
const (
	entryKey     = 'e' // term, type, data
	hardStateKey = 'h' // term, vote, commit
	markKey      = 'm' // term, revision, state
	noteKey      = 'n' // the caller's note
	versionKey   = 'v' // formatVersion
)

func key(kind byte, index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{kind}, index) }

var errClosed = errors.New("the log is closed")

// rows is the Pebble database, and the first error that it met.
type rows struct {
	*disk.Guard
	fs     vfs.FS
	dir    string
	upkeep *disk.Spreader
	// No entry on disk is below firstEntry, and writtenIndex is the last one given to Commit.
	firstEntry, writtenIndex uint64
	// watermark is nil unless it is kept. It stands for promised.
	watermark *watermark.Watermark
	promised  promises
	// owesNote is set from a start on a disk that did not match it, until the note has changed.
	owesNote bool

	// open guards db against Close, for readers on other goroutines.
	open sync.RWMutex
	db   *pebble.DB
}

func openRows(fs vfs.FS, dir string, bufferBytes int, logger *slog.Logger) (*rows, error) {
	d := &rows{Guard: disk.NewGuard(), dir: dir}
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize:       uint64(bufferBytes),
		// The log is written in order and cut from its start, so it must never wait for a compaction.
		L0StopWritesThreshold: 1000,
		// Its tables do not overlap, so a further level would only write each entry once more.
		LBaseMaxBytes: 1 << 50,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest }) // Most entries are packed already.
	fs, err := d.Seal(fs, dir, fs.PathJoin(dir, "seal"))
	if err != nil {
		return nil, d.Check(err)
	}
	d.fs = fs
	d.Watch(options, fs, logger)
	d.upkeep = disk.Spread(options)
	defer d.upkeep.Hurry()()
	if d.db, err = disk.Open(dir, options); err != nil {
		return nil, d.Check(err)
	}
	if err := d.checkVersion(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// IsIdle reports whether dir exists, and no process has a log open there.
func IsIdle(fs vfs.FS, dir string) bool {
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK")) // It is Pebble's.
	return err == nil && lock.Close() == nil
}

func (d *rows) checkVersion() error {
	var found uint64
	err := d.each(versionKey, 0, 1, func(_ uint64, value []byte) bool {
		found = field(value, 0)
		return true
	})
	switch {
	case err != nil || found == formatVersion:
		return err
	case found == 0:
		return d.db.Set(key(versionKey, 0), binary.BigEndian.AppendUint64(nil, formatVersion), pebble.NoSync)
	default:
		return fmt.Errorf("the log in %s is of version %d, but this program reads only version %d: upgrade it", d.dir, found, formatVersion)
	}
}

// each visits the rows of one kind from one index up to another.
func (d *rows) each(kind byte, from, to uint64, visit func(index uint64, value []byte) bool) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return errClosed
	}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: key(kind, from), UpperBound: key(kind, to)})
	if err != nil {
		return d.Check(err)
	}
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil || !visit(field(it.Key()[1:], 0), value) {
			break
		}
	}
	return d.Check(it.Close())
}

// SizeFrom estimates the space that the entries from an index on take on disk.
func (d *rows) SizeFrom(index uint64) (uint64, error) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return 0, errClosed
	}
	return d.db.EstimateDiskUsage(key(entryKey, index), key(entryKey, math.MaxUint64))
}

// firstOnDisk returns the index of the first entry that has not been dropped, or the highest index if there is none.
func (d *rows) firstOnDisk() (uint64, error) {
	first := uint64(math.MaxUint64)
	err := d.each(entryKey, 0, first, func(index uint64, _ []byte) bool {
		first = index
		return false
	})
	return first, err
}

// Reclaim frees the space of the entries that have been cut. It first drops the tables that hold nothing else, which takes no
// room: a compaction must write what it keeps before it frees anything.
// It does nothing on a disk that is full to the last byte, where it would only stop the commits.
func (d *rows) Reclaim(ctx context.Context) error {
	if !disk.Measure(d.fs, d.dir).FitsJournal() {
		return nil
	}
	defer d.upkeep.Hurry()()
	first, err := d.firstOnDisk()
	d.open.RLock()
	defer d.open.RUnlock()
	if err != nil || d.db == nil || first == 0 {
		return err
	}
	cut := pebble.KeyRange{Start: key(entryKey, 0), End: key(entryKey, first)}
	if first != math.MaxUint64 { // Otherwise the next entry may be in that range.
		// The cut must be durable first, or a restart would look for the entries.
		if err := d.db.LogData(nil, pebble.Sync); err != nil {
			return d.Check(err)
		}
		if err := d.db.Excise(context.WithoutCancel(ctx), cut); err != nil {
			return d.Check(err)
		}
	}
	return d.Check(disk.Compact(ctx, d.db, cut.Start, cut.End))
}

// Close releases the log. Nothing that was synced depends on it.
func (d *rows) Close() {
	defer d.upkeep.Hurry()()
	d.open.Lock()
	db := d.db
	d.db = nil
	d.open.Unlock()
	_ = d.Check(db.Close())
}

const asideFolder = "corrupt"

// SetAside moves a closed log's files into a folder inside dir, in place of any set aside before,
// and leaves an empty log. It does not rename dir, which may be a mount point.
func SetAside(fs vfs.FS, dir string) error {
	aside := fs.PathJoin(dir, asideFolder)
	names, err := fs.List(dir)
	err = errors.Join(err, fs.RemoveAll(aside), fs.MkdirAll(aside, 0o700))
	for _, name := range names {
		if name != asideFolder {
			err = errors.Join(err, fs.Rename(fs.PathJoin(dir, name), fs.PathJoin(aside, name)))
		}
	}
	return err
}
