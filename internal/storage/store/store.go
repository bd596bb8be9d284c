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
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/plan"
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
	// SlackBytes is what the process may take beyond the least that a node needs.
	SlackBytes int
	// SortBytes is what the parts that are sorted alone may take together, and the least that a pile may. Zero means 64 MiB.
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

// Store is one node's disk.
type Store struct {
	db          *pebble.DB
	options     *pebble.Options
	tableFormat sstable.TableFormat
	files       *delta.Files
	fs          vfs.FS
	dir         string
	failure     *disk.Guard
	gate        closeGate
	room        room
	governor    *pace.Governor

	logger *slog.Logger

	compile                                             func(tuple.Revision, string) (*plan.Plan, error)
	limits                                              list.Limits
	listBytes, deltaBytes, slackBytes, mergeRowsAtLeast int
	// These are the constants, unless a test has lowered them.
	largeListBytes, firstGatherBytes int
	gatherRoom                       *semaphore.Weighted

	// durable <= head.Revision <= advanced. Rows can be read from oldest to head.Revision.
	head    atomic.Pointer[change.Checkpoint]
	durable atomic.Uint64
	oldest  atomic.Uint64
	layers  atomic.Pointer[Layers]
	// timelineIsWhole is set once that has been seen, until a Reset. oldestMu guards changes to it.
	timelineIsWhole atomic.Bool

	// The locks are taken in this order, after mergeTurn.
	// oldestMu guards changes to oldest.
	oldestMu sync.Mutex
	// syncMu guards the delta's files, and the removal of rows from it. It keeps a Sync from raising durable across a Reset.
	syncMu sync.Mutex
	// applyMu orders the batches that commit imports with the others that store the manifest or a share.
	applyMu sync.Mutex
	// headMu guards changes to layers, additions to their deltas, and the five fields below. It is never held during I/O.
	headMu    sync.Mutex
	advanced  tuple.Revision
	linked    map[tuple.Revision]linked
	noted     delta.Row
	edits     []delta.Edit
	written   lastWrites
	resolving list.Room
	shares    shares

	// mergeTurn is held by the merges in progress, or by whoever adds or removes slots.
	mergeTurn    *semaphore.Weighted
	cancelMerge  atomic.Pointer[context.CancelFunc]
	interrupters atomic.Int32
	// deadShards has a bit for each shard in which a read met many deletions, or many rows of the delta.
	deadShards atomic.Uint64
	// deadRead counts the deletions and replaced versions that reads have met in each shard, since it was merged.
	deadRead [shards]atomic.Int64

	lastImport atomic.Pointer[time.Time]
	importing  *semaphore.Weighted

	extentEncoder *zstd.Encoder
	sortBytes     int
	// partSorting is for the parts that are sorted alone. Piles are sorted one at a time, by the holder of pileTurn.
	partSorting sortMemory
	pileTurn    *semaphore.Weighted
	sortSteps   atomic.Uint64

	// residentBytes is what the lists that belong in memory take, once they are there.
	residentBytes atomic.Int64
	// reservedBytes is what the skeleton takes of listBytes.
	reservedBytes atomic.Int64
	// nameIndexBytes is what the tables' indexes of names took when a prefix was last sought.
	nameIndexBytes atomic.Int64
	spared         atomic.Pointer[Spared]
	// balanced is how the lists in memory were last chosen. It is nil while there may be room for more.
	balanced atomic.Pointer[balanced]

	mergeWanted, joinWanted, layersChanged, prefixSought, loaded chan struct{}
	// hasBeenRead is set by the first call of Read.
	hasBeenRead            atomic.Bool
	lastFile, scratchFiles atomic.Uint64
}

// Open opens the store in the directory, or creates an empty one. It holds no slot until Hold, and neither
// merges nor loads lists until Run.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		dir: config.Dir, fs: config.FS, failure: disk.NewGuard(), logger: config.Logger, compile: config.Compile,
		limits: cmp.Or(config.Limits, list.DefaultLimits), mergeRowsAtLeast: cmp.Or(config.MergeRows, DefaultMergeRows),
		largeListBytes: largeListBytes, firstGatherBytes: firstGatherBytes, gatherRoom: semaphore.NewWeighted(sharedGatherBytes),
		listBytes: cmp.Or(config.ListBytes, defaultBytes), deltaBytes: cmp.Or(config.DeltaBytes, defaultBytes), slackBytes: config.SlackBytes,
		linked: map[tuple.Revision]linked{}, mergeTurn: semaphore.NewWeighted(1), importing: semaphore.NewWeighted(importsAtOnce),
		mergeWanted: make(chan struct{}, 1), joinWanted: make(chan struct{}, 1), layersChanged: make(chan struct{}, 1), loaded: make(chan struct{}),
		prefixSought: make(chan struct{}, 1),
		governor:     cmp.Or(config.Governor, pace.New(nil)),
	}
	s.sortBytes, s.pileTurn = cmp.Or(config.SortBytes, defaultBytes), semaphore.NewWeighted(1)
	s.partSorting, s.extentEncoder = newSortMemory(s.sortBytes), newExtentEncoder()
	if s.compile == nil {
		s.compile = Compile
	}
	s.gate.idle = make(chan struct{})
	s.layers.Store(new(Layers))
	dir := s.fs.PathJoin(s.dir, "tuples")
	sealing, err := s.failure.Seal(s.fs, dir, s.fs.PathJoin(s.dir, "seal"))
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", s.dir, err)
	}
	config.FS = sealing
	s.options = pebbleOptions(config, s.failure)
	db, err := disk.Open(dir, s.options)
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", s.dir, cmp.Or(s.Err(), err))
	}
	s.db, s.tableFormat = db, db.TableFormat()
	if err := s.load(); err != nil {
		s.closeFiles()
		return nil, errors.Join(fmt.Errorf("open the store in %s: %w", s.dir, err), db.Close())
	}
	return s, nil
}

// Compile returns the plan of the Schema record at a revision, given its Text.
func Compile(revision tuple.Revision, stored string) (*plan.Plan, error) {
	if revision == 0 {
		return plan.Compile(nil), nil
	}
	_, text, err := change.SplitSchema(stored)
	if err != nil {
		return nil, err
	}
	return plan.Load(text)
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
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	v := s.layers.Load()
	layers := slices.Concat(v.all, v.history)
	for _, share := range s.shares.byID {
		layers = append(layers, share.layers()...)
	}
	for _, result := range s.linked {
		layers = append(layers, result.unused...)
	}
	return layers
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
	start, _, end := s.files.Span()
	usage := Usage{StoreBytes: s.db.Metrics().DiskSpaceUsage() + uint64(end-start), TotalBytes: disk.TotalBytes, FreeBytes: disk.AvailBytes}
	for _, l := range s.openLayers() {
		usage.StoreBytes += uint64(l.segment.SizeBytes)
	}
	return usage, nil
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
	return s.commit(durability, fill)
}

// commit is write, for a caller that has entered the gate.
func (s *Store) commit(durability *pebble.WriteOptions, fill func(*batch)) error {
	b := batch{pebble: s.db.NewBatch()}
	fill(&b)
	if b.err == nil {
		b.err = b.pebble.Commit(durability)
	}
	return s.failure.Check(errors.Join(b.err, b.pebble.Close()))
}

// iterate reads Pebble alone. If it returns an error, what read found or did not find is in doubt.
func (s *Store) iterate(options *pebble.IterOptions, read func(*pebble.Iterator)) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	it, err := s.db.NewIter(options)
	if err == nil {
		read(it)
		err = it.Close()
	}
	return s.failure.Check(err)
}

// within limits an iterator to the keys from lower to before upper.
func within(lower, upper []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: lower, UpperBound: upper}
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
