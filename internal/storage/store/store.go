// Package store keeps a node's versioned relationships on disk, in Pebble.
//
// Each relationship is stored twice: under its resource, and under its subject. The object that a
// copy is stored under is its anchor, and the anchor's slot decides which nodes hold the copy.
//
// Invariant: for a slot that has been given every record, a read at revision r sees exactly the
// records numbered r or lower, or it fails. The store does not know which slots those are. Its caller
// does, and must check after a read that the slot was not dropped during it.
//
// Every method is safe for concurrent use, except that Apply and Reset belong to one goroutine.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

var (
	// ErrCompacted reports a read at a revision whose history is not kept.
	ErrCompacted = errors.New("the revision is older than the history that is kept")
	// ErrNotApplied reports a read at a revision that the store has not reached.
	ErrNotApplied = errors.New("the revision has not been applied to the disk")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the store is closed")
)

// Config says where a store lives and what it may use.
type Config struct {
	FS  vfs.FS
	Dir string
	// MemoryBytes is the budget for the block cache and write buffers. Zero means 64 MiB.
	MemoryBytes int64
	// ColumnBlocks writes tables in Pebble's larger, columnar format. It is for use under testing/synctest:
	// the writer of the usual format pools channels across stores, and a channel must stay in its bubble.
	ColumnBlocks bool
	Logger       *slog.Logger
}

// Store is one node's disk.
type Store struct {
	db          *pebble.DB
	options     *pebble.Options
	tableFormat sstable.TableFormat
	fs          vfs.FS
	dir         string
	failure     *disk.Guard
	gate        gate
	compactions compactions

	// durable <= head.Revision. Reads are valid from oldest to head.Revision.
	head    atomic.Pointer[change.Checkpoint]
	durable atomic.Uint64
	oldest  atomic.Uint64
	imports atomic.Pointer[importTable]

	// removeMu keeps garbage collection from acting on rows that were dropped after it read them.
	// It also guards changes to oldest.
	removeMu sync.Mutex
	// syncMu keeps a Sync from raising durable across a Reset.
	syncMu sync.Mutex

	shares       shares
	scratchFiles atomic.Uint64
}

// Open opens the store in the directory, or creates an empty one.
func Open(config Config) (*Store, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{dir: config.Dir, fs: config.FS, failure: disk.NewGuard()}
	s.gate.idle, s.compactions.failure = make(chan struct{}), s.failure
	dir := s.fs.PathJoin(s.dir, "tuples")
	sealing, err := disk.Seal(s.fs, dir, s.fs.PathJoin(s.dir, "seal"))
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", s.dir, err)
	}
	config.FS = sealing
	s.options = pebbleOptions(config, s.failure, &s.compactions)
	db, err := disk.Open(dir, s.options)
	if err != nil {
		s.compactions.Unregister()
		return nil, fmt.Errorf("open the store in %s: %w", s.dir, cmp.Or(s.Err(), err))
	}
	s.db, s.tableFormat = db, db.TableFormat()
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w", s.dir, err), db.Close())
	}
	return s, nil
}

// Close waits for calls in progress, then makes everything applied durable and releases the disk.
func (s *Store) Close() error {
	if !s.gate.shut() {
		return nil
	}
	return s.failure.Check(s.db.Close())
}

// Failed is closed once the disk has failed or is found corrupt. Every call then returns Err.
func (s *Store) Failed() <-chan struct{} { return s.failure.Failed() }

// IsCorrupt reports whether an error of the store means that its data is damaged.
func IsCorrupt(err error) bool { return disk.IsCorrupt(err) }

// Err returns the failure that stopped the store, if any.
func (s *Store) Err() error { return s.failure.Err() }

// Checkpoint returns the log's state at the applied revision, which is zero in an empty store.
func (s *Store) Checkpoint() change.Checkpoint { return *s.head.Load() }

// Applied returns the revision of the last record applied.
func (s *Store) Applied() tuple.Revision { return s.head.Load().Revision }

// Durable returns the applied revision as of the last Sync.
func (s *Store) Durable() tuple.Revision { return tuple.Revision(s.durable.Load()) }

// Oldest returns the revision below which history may have been removed.
func (s *Store) Oldest() tuple.Revision { return tuple.Revision(s.oldest.Load()) }

// Usage is the space that a store takes, and the space on its disk.
type Usage struct {
	StoreBytes uint64
	// TotalBytes and FreeBytes are zero on a file system that does not report them.
	TotalBytes, FreeBytes uint64
}

// Usage measures the store and its disk.
func (s *Store) Usage() (Usage, error) {
	if err := s.enter(); err != nil {
		return Usage{}, err
	}
	defer s.gate.leave()
	disk, err := s.fs.GetDiskUsage(s.dir)
	if err != nil && !errors.Is(err, vfs.ErrUnsupported) {
		return Usage{}, err
	}
	return Usage{StoreBytes: s.db.Metrics().DiskSpaceUsage(), TotalBytes: disk.TotalBytes, FreeBytes: disk.AvailBytes}, nil
}

// enter admits one call, which must leave the gate when it ends.
func (s *Store) enter() error {
	if err := s.Err(); err != nil {
		return err
	}
	if !s.gate.enter() {
		return ErrClosed
	}
	return nil
}

// write commits the batch that fill builds.
func (s *Store) write(durability *pebble.WriteOptions, fill func(*batch)) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	b := batch{pebble: s.db.NewBatch()}
	fill(&b)
	if b.err == nil {
		b.err = b.pebble.Commit(durability)
	}
	return s.failure.Check(errors.Join(b.err, b.pebble.Close()))
}

// batch is a Pebble batch that remembers its first error.
type batch struct {
	pebble *pebble.Batch
	err    error
}

func (b *batch) set(key, value []byte) {
	if b.err == nil {
		b.err = b.pebble.Set(key, value, nil)
	}
}

func (b *batch) delete(key []byte) {
	if b.err == nil {
		b.err = b.pebble.Delete(key, nil)
	}
}

func (b *batch) deleteRange(start, end []byte) {
	if b.err == nil {
		b.err = b.pebble.DeleteRange(start, end, nil)
	}
}
