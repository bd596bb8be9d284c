// Package keyindex keeps a voter's idempotency keys on disk, for far longer than memory could.
//
// The index follows the committed batches and writes their keys a few seconds later, in bulk. Nothing waits for that:
// the leader's memory has the last minute's, and a restart applies the log again from what was Stored.
//
// Invariant: unless it is Incomplete, Find sees every key that is between a minute and a day old, as of the last
// batch given to Add. No lack of space shortens the day: the voters refuse writes instead.
// The Gap of an index that is Incomplete is on disk. It closes only by Complete, or once its keys are a day old.
//
// Index decides which keys count, and store keeps them. journal/key-index.md has the costs, and the designs that lost.
package keyindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// Keys are written once they are writeAge old or writeRows have gathered. Beyond maxAge Find writes them first,
	// and beyond maxRows Add does.
	writeAge, maxAge   = 10 * time.Second, sequence.IndexLag
	writeRows, maxRows = 1 << 16, 1 << 19
)

// Config says where an index is kept.
type Config struct {
	FS  vfs.FS
	Dir string
	// MemoryBytes is about what it may hold.
	MemoryBytes int
	Logger      *slog.Logger
	// LeaveToOthers, if set, reports whether new keys should not be stored, because the disk is short of space and other
	// voters have them. The index is then Incomplete.
	LeaveToOthers func() bool
}

// Index is one voter's keys. One goroutine calls Add, and any may call the rest.
type Index struct {
	*disk.Guard
	config Config
	// wake is for Run, and missed for AwaitIncomplete.
	wake, missed chan struct{}
	// writing is a lock, which is held across syncs.
	writing chan struct{}
	// waiters counts the callers that wait for a write.
	waiters atomic.Int32
	// store has no files until the log has had a key.
	store store
	// spare is the memory of the rows that were last written. The writing lock guards it.
	spare []Row

	mu sync.Mutex // guards the fields below
	// added is where Add has reached, and written what the disk has.
	added, written progress
	// unwritten holds the keys between the two.
	unwritten []Row
	// log is as of the last batch, which during a replay may be before added.
	log position
}

// progress is stored with the rows that it describes.
type progress struct {
	// Through is the last record whose key has been added. The cluster, its epochs and its uptime are as of that.
	Through tuple.Revision
	Cluster [8]byte
	Epochs  []byte
	Uptime  time.Duration
	// Missed, MissedAfter and MissedUptime are the Gap.
	Missed, MissedAfter tuple.Revision
	MissedUptime        time.Duration
}

func (p *progress) gap() Gap {
	return Gap{After: p.MissedAfter, Through: p.Missed, Uptime: p.MissedUptime}
}

func (p *progress) setGap(g Gap) {
	p.MissedAfter, p.Missed, p.MissedUptime = g.After, g.Through, g.Uptime
}

type position struct {
	cluster   [8]byte
	revision  tuple.Revision
	uptime    time.Duration
	placement tuple.Revision
	epochs    token.Epochs
}

// Open opens the index, which makes no files until it is given a key.
func Open(config Config) (*Index, error) {
	x := &Index{Guard: disk.NewGuard(), config: config, writing: make(chan struct{}, 1)}
	x.wake, x.missed = make(chan struct{}, 1), make(chan struct{}, 1)
	var err error
	x.written, err = x.store.open(config, x.Guard)
	if err = x.Check(err); err != nil {
		x.Close()
		return nil, fmt.Errorf("open the idempotency keys in %s: %w", config.Dir, err)
	}
	x.added, x.store.isUnhurried = x.written, x.isUnhurried
	return x, nil
}

// isUnhurried reports whether nobody waits for the write in progress, and the next is not yet due.
func (x *Index) isUnhurried() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.waiters.Load() == 0 && len(x.unwritten) < writeRows/2
}

// Close releases the disk, once any write has ended.
func (x *Index) Close() {
	x.waiters.Add(1)
	x.writing <- struct{}{}
	x.store.close()
	<-x.writing
}

// Add takes the next committed batch, with the log's uptime before it and its state after it.
func (x *Index) Add(b *sequence.Batch, uptimeBefore time.Duration, after *sequence.State) error {
	if x.add(b, uptimeBefore, after) < maxRows {
		return nil
	}
	return x.write(context.Background())
}

func (x *Index) add(b *sequence.Batch, uptimeBefore time.Duration, after *sequence.State) (unwritten int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	log := &x.log
	if log.placement != after.PlacementRevision {
		log.placement, log.epochs = after.PlacementRevision, after.Epochs()
	}
	log.cluster, log.revision, log.uptime = after.Cluster.Name, after.Revision, after.Uptime
	if after.Uptime == 0 {
		return 0
	}
	if log.cluster != x.added.Cluster {
		x.added.Cluster, x.added.Through, x.unwritten = log.cluster, 0, x.unwritten[:0]
	}
	if after.Revision <= x.added.Through && token.Epochs(x.added.Epochs).Through(after.Revision) == log.epochs {
		return 0 // The log is being replayed.
	}
	x.written.Uptime = min(x.written.Uptime, uptimeBefore) // It is ahead if the log has lost records.
	// Below Level3 the log is not cut past a key that any voter remembers.
	if b.After > x.added.Through && uptimeBefore != 0 && b.Format >= format.Level3 {
		missed := Gap{Through: b.After, Uptime: uptimeBefore}
		if held := x.added.Through; token.Epochs(x.added.Epochs).Through(held) == log.epochs.Through(held) {
			missed.After = held // Otherwise some of those records were of another history.
		}
		x.miss(missed)
	}
	keys := b.Keys
	if len(keys) > 0 && b.Format >= format.Level3 && x.config.LeaveToOthers != nil && x.config.LeaveToOthers() {
		keys = nil
		x.miss(Gap{After: b.After, Through: after.Revision, Uptime: after.Uptime})
	}
	if after.Uptime-x.added.MissedUptime >= sequence.KeyAge {
		x.added.setGap(Gap{})
	}
	for _, k := range keys {
		x.unwritten = append(x.unwritten, log.rowOf(k, after.Uptime))
	}
	x.added.Through, x.added.Uptime = after.Revision, after.Uptime
	if string(x.added.Epochs) != string(log.epochs) {
		x.added.Epochs = []byte(log.epochs)
	}
	newGap := x.added.Missed != 0 && x.written.Missed == 0
	if len(x.unwritten) >= writeRows || x.unwrittenAge() >= writeAge || newGap {
		pause.Wake(x.wake)
	}
	return len(x.unwritten)
}

func (x *Index) miss(g Gap) {
	x.added.setGap(x.added.gap().span(g))
	pause.Wake(x.missed)
}

func (x *Index) unwrittenAge() time.Duration { return x.added.Uptime - x.written.Uptime }

// Run writes what has been added, until the context ends or the disk fails.
func (x *Index) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { x.waiters.Add(1) })() // Whoever ended it waits for the last write.
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-x.Failed():
			return x.Err()
		case <-x.wake:
			_ = x.commit(ctx, nil) // The guard has any error.
		}
	}
}

// write stores the keys that have been added, and those of the others that the store lacks.
func (x *Index) write(ctx context.Context, others ...Row) error {
	x.waiters.Add(1)
	defer x.waiters.Add(-1)
	return x.commit(ctx, others)
}

func (x *Index) commit(ctx context.Context, others []Row) error {
	select {
	case x.writing <- struct{}{}:
		defer func() { <-x.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := x.Err(); err != nil {
		return err
	}
	x.mu.Lock()
	rows, next := x.unwritten, x.added
	x.unwritten, x.spare = x.spare[:0], rows
	x.mu.Unlock()

	if err := x.check(x.store.commit(rows, others, next)); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.written = next
	return nil
}

// Reached returns the last revision given to Add.
func (x *Index) Reached() tuple.Revision {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.log.revision
}

// Stored returns a revision of a log from which the index could go on after a crash, with no new Gap.
// It is zero if the disk has nothing of that log's history.
func (x *Index) Stored(log *sequence.State) tuple.Revision {
	if log.Uptime == 0 { // It has had no key.
		return log.Revision
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	through := min(x.written.Through, log.Revision)
	if x.written.Cluster != log.Cluster.Name || token.Epochs(x.written.Epochs).Through(through) != log.Epochs().Through(through) {
		return 0
	}
	return through
}

// Gap returns the revisions whose keys may be lacking, because the voter never applied or stored them.
func (x *Index) Gap() Gap {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.added.gap()
}

// Incomplete returns the last revision of the Gap, or zero.
func (x *Index) Incomplete() tuple.Revision { return x.Gap().Through }

// AwaitIncomplete waits until the index is, and reports whether the context is still alive. It is for one goroutine.
func (x *Index) AwaitIncomplete(ctx context.Context) bool {
	for x.Incomplete() == 0 && ctx.Err() == nil {
		select {
		case <-x.missed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// IsBehind reports whether Find would first have to write to the disk.
func (x *Index) IsBehind() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.unwrittenAge() > maxAge
}

// settle returns the log's position, once the disk has all but its newest keys.
func (x *Index) settle(ctx context.Context, age time.Duration) (position, error) {
	x.mu.Lock()
	log, behind := x.log, x.unwrittenAge() > age
	x.mu.Unlock()
	if !behind {
		return log, x.Err()
	}
	return log, x.write(ctx)
}

func (p *position) rowOf(k sequence.Keyed, uptime time.Duration) Row {
	return Row{Key: saltedKey(k.Key, p.cluster), Digest: k.Digest, Stamp: p.epochs.Stamp(k.Revision), Result: k.Result, Uptime: uptime}
}

// AppendRows appends, for Merge, the keys that still count of a batch which is not past Reached.
func (x *Index) AppendRows(rows []Row, b *sequence.Batch) []Row {
	x.mu.Lock()
	log := x.log
	x.mu.Unlock()
	for _, k := range b.Keys {
		if r := log.rowOf(k, b.Uptime); log.holds(&r) {
			rows = append(rows, r)
		}
	}
	return rows
}

// holds reports whether a row is of a record that the log has, and within its day.
func (p *position) holds(r *Row) bool {
	return r.Stamp.Revision <= p.revision && p.epochs.Has(r.Stamp) && p.uptime-r.Uptime < sequence.KeyAge
}

// Find returns the receipt of a request's key, or none. It returns change.ErrKeyReused if that was for another request.
func (x *Index) Find(ctx context.Context, i change.Idempotency) (change.Receipt, error) {
	log, err := x.settle(ctx, maxAge)
	if err != nil {
		return change.Receipt{}, err
	}
	for _, key := range []change.IdempotencyKey{i.Key, i.OldKey} {
		if key == (change.IdempotencyKey{}) {
			continue
		}
		var newest Row
		err := x.store.find(saltedKey(key, log.cluster), func(r Row) {
			if log.holds(&r) && r.Stamp.Revision > newest.Stamp.Revision {
				newest = r
			}
		})
		switch {
		case err != nil:
			return change.Receipt{}, x.check(err)
		case newest.Stamp.Revision == 0:
		case newest.Digest != i.Digest:
			return change.Receipt{}, change.ErrKeyReused
		default:
			return change.Receipt{Revision: newest.Stamp.Revision, Result: newest.Result}, nil
		}
	}
	return change.Receipt{}, nil
}

// Prefetch has the disk begin to read what Find will need, so that several keys wait for it together.
func (x *Index) Prefetch(i change.Idempotency) {
	x.mu.Lock()
	cluster := x.log.cluster
	x.mu.Unlock()
	x.store.prefetch(saltedKey(i.Key, cluster))
}

// check is Check for an error that may not be the disk's.
func (x *Index) check(err error) error {
	if errors.Is(err, errClosed) || errors.Is(err, errForeignPosition) {
		return err
	}
	return x.Check(err)
}

// Page returns some keys for another voter's index, from a position on, and the next position. That is empty at the
// start and at the end. The pages hold every key that had been added when the first was asked for.
func (x *Index) Page(ctx context.Context, from []byte) (rows []Row, next []byte, _ error) {
	age := maxAge
	if len(from) == 0 {
		age = -1
	}
	log, err := x.settle(ctx, age)
	if err != nil {
		return nil, nil, err
	}
	next, err = x.store.page(from, func(r Row) {
		if log.holds(&r) {
			rows = append(rows, r)
		}
	})
	return rows, next, x.check(err)
}

// Merge adds what it lacks of a Page of another voter's, or of what AppendRows gave.
func (x *Index) Merge(ctx context.Context, rows []Row) error {
	gap := x.Gap()
	var missed []Row
	for _, r := range rows {
		if gap.After < r.Stamp.Revision && r.Stamp.Revision <= gap.Through {
			missed = append(missed, r)
		}
	}
	if len(missed) == 0 {
		return x.Err()
	}
	return x.write(ctx, missed...)
}

// Complete notes that every key of a gap has been merged, or given up. The index may have missed more since.
func (x *Index) Complete(filled Gap) {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch gap := x.added.gap(); {
	case gap.Within(filled):
		x.added.setGap(Gap{})
	case filled.After <= gap.After:
		x.added.MissedAfter = max(gap.After, filled.Through)
	}
	pause.Wake(x.wake)
}

// saltedKey keeps the keys that another cluster has left on the disk from being found.
func saltedKey(key change.IdempotencyKey, cluster [8]byte) change.IdempotencyKey {
	for i, b := range cluster {
		key[i] ^= b
	}
	return key
}
