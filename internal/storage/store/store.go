// Package store keeps a node's slots of the graph, with their history.
//
// The present is a stack of immutable segments for each slot (layer.go), and a delta of the writes since. The
// delta is rows in files, which make it durable (durable.go), and edits to lists in memory. Checks read the segments'
// lists in place, with those edits (lists.go); all else reads rows (cursor.go). Merges move the delta into new
// segments, and what that replaces into files of the history (merge.go, history.go). Pebble holds the
// manifest, which names all those files, and the timeline (meta.go).
//
// Invariant: for a slot that has been given every record, a read at revision r sees exactly the
// records numbered r or lower, or it fails. A caller that reads rows must check afterwards that the slot
// was not dropped meanwhile.
//
// Every method is safe for concurrent use, except that Apply and Reset belong to one goroutine, and Advance to one.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
)

var (
	// ErrCompacted reports a read at a revision whose history is not kept.
	ErrCompacted = errors.New("the revision is older than the history that is kept")
	// ErrNotApplied reports a read at a revision that the store has not reached.
	ErrNotApplied = errors.New("the revision has not been applied to the disk")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the store is closed")
)

const defaultBytes = 64 << 20

// Config says where a store lives and what it may use.
type Config struct {
	FS  vfs.FS
	Dir string
	// ListBytes is the budget for the segments' lists, and DeltaBytes that for the delta. Zero means 64 MiB.
	ListBytes, DeltaBytes int
	// SchemaBytes is what the schema may take beside those. If the one on disk takes more, the
	// lists make way for it. Zero means no limit.
	SchemaBytes int
	// SlackBytes is what the process may take beyond the least that a node needs.
	SlackBytes int
	// SortBytes is what the parts that are sorted alone may take together, and the least that a spill may. Zero means 64 MiB.
	SortBytes int
	// CacheBytes is the budget for Pebble's block cache and write buffers. Zero means MaxCacheBytes.
	CacheBytes int
	// Limits bound lists. The zero value means list.DefaultLimits.
	Limits list.Limits
	// MergeRows is lowered by tests, so that small stores merge. Zero means DefaultMergeRows.
	MergeRows int
	// Compile returns the plan of the schema that a revision set. Nil means compiling it afresh.
	Compile func(tuple.Revision, string) (*plan.Plan, error)
	// ColumnBlocks writes tables in Pebble's larger, columnar format. It is for use under testing/synctest:
	// the writer of the usual format pools channels across stores, and a channel must stay in its bubble.
	ColumnBlocks bool
	Logger       *slog.Logger
	// Governor paces the store's own work. Nil means that it never waits.
	Governor *pace.Governor
}

// Store is one node's disk. It keeps the layers and the delta itself, and has a part for each other job.
type Store struct {
	timeline
	*residency
	*staging
	merger *merger
	room   room
	purge  purge

	files    *delta.Files
	fs       vfs.FS
	dir      string
	governor *pace.Governor
	logger   *slog.Logger

	compile                      func(tuple.Revision, string) (*plan.Plan, error)
	limits                       list.Limits
	deltaBytes, mergeRowsAtLeast int
	// firstGatherBytes is the constant, unless a test has lowered it.
	firstGatherBytes      int
	gatherRoom, importing *semaphore.Weighted

	// durable <= head.Revision <= advanced.
	durable  atomic.Uint64
	layers   atomic.Pointer[Layers]
	lastFile atomic.Uint64

	// The locks are taken in this order, after the merger's turn and oldestMu.
	// syncMu guards the delta's files, and the removal of rows from it. It keeps a Sync from raising durable across a Reset.
	syncMu sync.Mutex
	// applyMu orders the batches that commit imports with the others that store the manifest or a partition.
	applyMu sync.Mutex
	// headMu guards changes to layers, additions to their deltas, and the five fields below. It is never held during I/O.
	headMu    sync.Mutex
	advanced  tuple.Revision
	linked    map[tuple.Revision]linked
	noted     noted
	written   lastWrites
	resolving list.Room
}

// Open opens the store in the directory, or creates an empty one. It holds no slot until Hold, and neither
// merges nor loads lists until Run.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		dir: config.Dir, fs: config.FS, logger: config.Logger, compile: config.Compile, governor: cmp.Or(config.Governor, pace.New(nil)),
		limits: cmp.Or(config.Limits, list.DefaultLimits), mergeRowsAtLeast: cmp.Or(config.MergeRows, DefaultMergeRows),
		firstGatherBytes: firstGatherBytes, gatherRoom: semaphore.NewWeighted(sharedGatherBytes),
		deltaBytes: cmp.Or(config.DeltaBytes, defaultBytes), linked: map[tuple.Revision]linked{}, importing: semaphore.NewWeighted(importsAtOnce),
	}
	s.failure, s.merger = disk.NewGuard(), newMerger(s)
	s.residency, s.staging = newResidency(s, config), newStaging(s, cmp.Or(config.SortBytes, defaultBytes))
	if s.compile == nil {
		s.compile = Compile
	}
	s.gate.idle = make(chan struct{})
	s.layers.Store(new(Layers))
	if err := s.openDatabase(config); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", s.dir, err)
	}
	if err := s.load(config); err != nil {
		s.closeFiles()
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w", s.dir, err), s.closeDatabase())
	}
	s.makeWayFor(s.layers.Load().plan.Schema, config.SchemaBytes)
	return s, nil
}

func (s *Store) databaseDir() string { return s.fs.PathJoin(s.dir, "tuples") }

func (s *Store) openDatabase(config Config) (err error) {
	if config.FS, err = s.failure.Seal(s.fs, s.databaseDir(), s.fs.PathJoin(s.dir, "seal")); err != nil {
		return err
	}
	s.options = pebbleOptions(config, s.failure)
	if s.db, err = disk.Open(s.databaseDir(), s.options); err != nil {
		return cmp.Or(s.Err(), err)
	}
	return nil
}

// reopenDatabase and closeDatabase are for a store that is being opened.
func (s *Store) reopenDatabase(config Config) error {
	if err := cmp.Or(s.closeDatabase(), s.Err()); err != nil {
		return err
	}
	return s.openDatabase(config)
}

func (s *Store) closeDatabase() error {
	db := s.db
	if s.db = nil; db == nil {
		return nil
	}
	return db.Close()
}

// Compile returns the plan of the Schema record at a revision, given its Text.
func Compile(revision tuple.Revision, stored string) (*plan.Plan, error) {
	return CompileIf(revision, stored, plan.AnySchema)
}

// CompileIf is Compile, as plan.LoadIf is plan.Load.
func CompileIf(revision tuple.Revision, stored string, admit func(*schema.Schema) error) (*plan.Plan, error) {
	if revision == 0 {
		return plan.Compile(nil), nil
	}
	_, text, err := change.SplitSchema(stored)
	if err != nil {
		return nil, err
	}
	return plan.LoadIf(text, admit)
}

// Close waits for calls in progress, then makes everything applied durable and releases the disk. Run must have returned.
func (s *Store) Close() error {
	if !s.gate.shut() {
		return nil
	}
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	err := s.save(s.head.Load(), 0, pebble.Sync, func(*batch) {})
	s.closeFiles()
	return s.failure.Check(errors.Join(err, s.db.Close()))
}

func (s *Store) closeFiles() {
	if s.files != nil {
		s.files.Close()
	}
	for _, l := range s.openLayers() {
		l.segment.Release()
	}
}

// openLayers returns every layer whose file is open, staged or not.
func (s *Store) openLayers() []*layer {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	s.partitions.mu.Lock()
	defer s.partitions.mu.Unlock()
	v := s.layers.Load()
	layers := slices.Concat(v.all, v.history)
	for _, partition := range s.partitions.byID {
		layers = append(layers, partition.layers()...)
	}
	for _, result := range s.linked {
		layers = append(layers, result.unused...)
	}
	return layers
}

// IsCorrupt reports whether an error of the store means that its data is damaged.
func IsCorrupt(err error) bool { return disk.IsCorrupt(err) }

// Durable returns the applied revision as of the last Sync.
func (s *Store) Durable() tuple.Revision { return tuple.Revision(s.durable.Load()) }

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
	start, _, end := s.files.Span()
	usage := Usage{StoreBytes: s.db.Metrics().DiskSpaceUsage() + uint64(end-start), TotalBytes: disk.TotalBytes, FreeBytes: disk.AvailBytes}
	for _, l := range s.openLayers() {
		usage.StoreBytes += uint64(l.segment.SizeBytes)
	}
	return usage, nil
}

// Run merges, joins, and keeps lists in memory, until the context ends or the disk fails.
func (s *Store) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.keepLoaded(ctx) })
	group.Go(func() error { return s.keepNamesIndexed(ctx) })
	group.Go(func() error { return s.merger.keepMerging(ctx) })
	group.Go(func() error { return s.merger.keepJoining(ctx) })
	return group.Wait()
}
