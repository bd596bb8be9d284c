// Package keyindex keeps a voter's idempotency keys on disk, for far longer than memory could.
//
// The index follows the committed batches and writes their keys a few seconds later, in bulk. Nothing waits for that:
// the leader's memory has the last minutes, and a restart applies them again.
//
// Invariant: unless it is Incomplete, Find sees every key that is between a minute and a day old, as of the last
// batch given to Add. No lack of space shortens the day: the voters refuse writes instead.
//
// Rows are written to the current generation. The one before is still read, and is dropped whole when the next
// begins, so forgetting a key costs no write.
package keyindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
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
	writeAge, maxAge   = 10 * time.Second, time.Minute
	writeRows, maxRows = 1 << 17, 1 << 19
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
	// tables has no database until the log has had a key.
	tables tables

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
	Version int
	// Through is the last record whose key has been added. The cluster, its epochs and its uptime are as of that.
	Through tuple.Revision
	Cluster [8]byte
	Epochs  []byte
	Uptime  time.Duration
	// Missed is the last revision whose key may be lacking, or zero.
	Missed tuple.Revision
	// Generation began at the uptime Began.
	Generation uint64
	Began      time.Duration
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
	if _, err := config.FS.Stat(config.Dir); err != nil {
		return x, disk.IgnoreNotExist(err)
	}
	err := x.tables.open(config, x.Guard)
	if err == nil {
		x.written, err = x.tables.progress()
	}
	if err = x.Check(err); err != nil {
		x.Close()
		return nil, fmt.Errorf("open the idempotency keys in %s: %w", config.Dir, err)
	}
	x.added = x.written
	return x, nil
}

// Close releases the disk, once any write has ended.
func (x *Index) Close() {
	x.writing <- struct{}{}
	x.tables.close()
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
		x.added.Cluster, x.added.Through = log.cluster, 0
	}
	if after.Revision <= x.added.Through && token.Epochs(x.added.Epochs).Through(after.Revision) == log.epochs {
		return 0 // The log is being replayed.
	}
	x.written.Uptime = min(x.written.Uptime, uptimeBefore) // It is ahead if the log has lost records.
	// Below Level3 the log is not cut past a key that any voter remembers.
	if b.After > x.added.Through && uptimeBefore != 0 && b.Format >= format.Level3 {
		x.added.Missed = b.After
		pause.Wake(x.missed)
	}
	keys := b.Keys
	if len(keys) > 0 && b.Format >= format.Level3 && x.config.LeaveToOthers != nil && x.config.LeaveToOthers() {
		keys, x.added.Missed = nil, after.Revision
		pause.Wake(x.missed)
	}
	for _, k := range keys {
		x.unwritten = append(x.unwritten, Row{
			Key: saltedKey(k.Key, log.cluster), Digest: k.Digest, Stamp: log.epochs.Stamp(k.Revision), Result: k.Result, Uptime: after.Uptime,
		})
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

func (x *Index) unwrittenAge() time.Duration { return x.added.Uptime - x.written.Uptime }

// Run writes what has been added, until the context ends or the disk fails.
func (x *Index) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-x.Failed():
			return x.Err()
		case <-x.wake:
			_ = x.write(ctx) // The guard has any error.
		}
	}
}

// write stores the keys that have been added, and any others.
func (x *Index) write(ctx context.Context, others ...Row) error {
	select {
	case x.writing <- struct{}{}:
		defer func() { <-x.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := x.check(x.tables.open(x.config, x.Guard)); err != nil {
		return err
	}
	x.mu.Lock()
	rows, next := append(x.unwritten, others...), x.added
	next.Generation, next.Began = x.written.Generation, x.written.Began
	x.unwritten = nil
	x.mu.Unlock()

	if next.Uptime-next.Began >= sequence.KeyAge {
		next.Generation, next.Began = next.Generation+1, next.Uptime
	}
	// A key that is used again after its day comes later, and so stays.
	slices.SortStableFunc(rows, func(a, b Row) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	if err := x.check(x.tables.commit(rows, next)); err != nil {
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

// Incomplete returns the last revision whose key may be lacking, because the voter never applied or stored it, or zero.
func (x *Index) Incomplete() tuple.Revision {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.added.Missed
}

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

// settle returns the log's position, once the disk has all but its newest keys.
func (x *Index) settle(ctx context.Context, age time.Duration) (position, progress, error) {
	x.mu.Lock()
	log, written, behind := x.log, x.written, x.unwrittenAge() > age
	x.mu.Unlock()
	if !behind {
		return log, written, x.Err()
	}
	err := x.write(ctx)
	x.mu.Lock()
	defer x.mu.Unlock()
	return log, x.written, err
}

// holds reports whether a row is of a record that the log has, and within its day.
func (p *position) holds(r *Row) bool {
	return r.Stamp.Revision <= p.revision && p.epochs.Has(r.Stamp) && p.uptime-r.Uptime < sequence.KeyAge
}

// Find returns the receipt of a request's key, or none. It returns change.ErrKeyReused if that was for another request.
func (x *Index) Find(ctx context.Context, i change.Idempotency) (change.Receipt, error) {
	log, written, err := x.settle(ctx, maxAge)
	if err != nil {
		return change.Receipt{}, err
	}
	for _, key := range []change.IdempotencyKey{i.Key, i.OldKey} {
		if key == (change.IdempotencyKey{}) {
			continue
		}
		row, err := x.tables.find(saltedKey(key, log.cluster), written.Generation, log.holds)
		switch {
		case err != nil:
			return change.Receipt{}, x.check(err)
		case row == nil:
		case row.Digest != i.Digest:
			return change.Receipt{}, change.ErrKeyReused
		default:
			return change.Receipt{Revision: row.Stamp.Revision, Result: row.Result}, nil
		}
	}
	return change.Receipt{}, nil
}

// check is Check for a caller that may meet a closed index.
func (x *Index) check(err error) error {
	if errors.Is(err, errClosed) {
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
	log, _, err := x.settle(ctx, age)
	if err != nil {
		return nil, nil, err
	}
	rows, next, err = x.tables.page(from, log.holds)
	return rows, next, x.check(err)
}

// Merge adds what it lacks of a Page of another voter's. Second copies would fill a generation before its day is over.
func (x *Index) Merge(ctx context.Context, rows []Row) error {
	_, written, err := x.settle(ctx, maxAge)
	if err != nil {
		return err
	}
	var lacking []Row
	for _, row := range rows {
		held, err := x.tables.find(row.Key, written.Generation, func(r *Row) bool { return r.Stamp == row.Stamp })
		if err != nil {
			return x.check(err)
		}
		if held == nil {
			lacking = append(lacking, row)
		}
	}
	return x.write(ctx, lacking...)
}

// Complete notes that every key through a revision has been merged.
func (x *Index) Complete(through tuple.Revision) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.added.Missed <= through {
		x.added.Missed = 0
		pause.Wake(x.wake)
	}
}

// saltedKey keeps the keys that another cluster has left on the disk from being found.
func saltedKey(key change.IdempotencyKey, cluster [8]byte) change.IdempotencyKey {
	for i, b := range cluster {
		key[i] ^= b
	}
	return key
}
