package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const formatVersion = 1

// A key is one of these bytes and then an index.
const (
	entryKey     = 'e' // term, type, data
	hardStateKey = 'h' // term, vote, commit
	markKey      = 'm' // term, revision, state
	versionKey   = 'v' // formatVersion
)

func key(kind byte, index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{kind}, index) }

// ErrCorrupt reports a log that has been damaged.
var ErrCorrupt = errors.New("the log is corrupt")

var errClosed = errors.New("the log is closed")

// disk is the Pebble database, and the first error that it met.
type disk struct {
	dir     string
	failure context.Context
	abort   context.CancelCauseFunc
	// writtenIndex is the last entry given to Commit.
	writtenIndex uint64

	// open guards db against Close, for readers on other goroutines.
	open sync.RWMutex
	db   *pebble.DB
}

func openDisk(fs vfs.FS, dir string, logger *slog.Logger) (*disk, error) {
	d := &disk{dir: dir}
	d.failure, d.abort = context.WithCancelCause(context.Background())
	options := &pebble.Options{
		FS:                 fs,
		FormatMajorVersion: pebble.FormatNewest,
		Logger:             pebbleLogger{logger, d},
		MemTableSize:       32 << 20,
		// The log is written in order and cut from its start, so most compactions would be wasted.
		L0StopWritesThreshold: 1000,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = d.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = d.fail(info.Details) },
		},
	}
	var err error
	if d.db, err = pebble.Open(dir, options); err != nil {
		return nil, d.fail(err)
	}
	if err := d.checkVersion(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *disk) checkVersion() error {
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
func (d *disk) each(kind byte, from, to uint64, visit func(index uint64, value []byte) bool) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return errClosed
	}
	rows, err := d.db.NewIter(&pebble.IterOptions{LowerBound: key(kind, from), UpperBound: key(kind, to)})
	if err != nil {
		return d.fail(err)
	}
	for rows.First(); rows.Valid(); rows.Next() {
		value, err := rows.ValueAndErr()
		if err != nil || !visit(field(rows.Key()[1:], 0), value) {
			break
		}
	}
	if err := rows.Close(); err != nil {
		return d.fail(err)
	}
	return nil
}

// fail records the log's first failure, and returns it.
func (d *disk) fail(err error) error {
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	d.abort(fmt.Errorf("the log's disk at %s failed: %w", d.dir, err))
	return d.Err()
}

// Failed is closed once the disk has failed.
func (d *disk) Failed() <-chan struct{} { return d.failure.Done() }

// Err returns the disk's first failure, or nil.
func (d *disk) Err() error { return context.Cause(d.failure) }

// Close releases the log. Nothing that was synced depends on it.
func (d *disk) Close() {
	d.open.Lock()
	db := d.db
	d.db = nil
	d.open.Unlock()
	if err := db.Close(); err != nil {
		_ = d.fail(err)
	}
}

// pebbleLogger turns Pebble's fatal errors, which would end the process, into failures of the log.
type pebbleLogger struct {
	logger *slog.Logger
	disk   *disk
}

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) { l.logger.Warn(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Fatalf(format string, args ...any) {
	_ = l.disk.fail(fmt.Errorf(format, args...))
}

// SetAside moves a closed log's files into a folder inside dir, in place of any set aside before,
// and leaves an empty log. It does not rename dir, which may be a mount point.
func SetAside(fs vfs.FS, dir string) error {
	const folder = "corrupt"
	aside := fs.PathJoin(dir, folder)
	names, err := fs.List(dir)
	err = errors.Join(err, fs.RemoveAll(aside), fs.MkdirAll(aside, 0o700))
	for _, name := range names {
		if name != folder {
			err = errors.Join(err, fs.Rename(fs.PathJoin(dir, name), fs.PathJoin(aside, name)))
		}
	}
	return err
}
