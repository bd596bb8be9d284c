package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// queueCapacity bounds how far the disk may fall behind the head, in the units of weigh.
	queueCapacity = 1 << 18
	// Unless a read needs them, records wait up to gatherTime for a batch of gatherChanges.
	gatherTime    = 50 * time.Millisecond
	gatherChanges = 4096
	// syncInterval is about how much of the log a node replays after a power cut. No write waits for it.
	syncInterval = 2 * time.Second
)

// disk writes records to the store behind the head, and knows which slots they are written for.
type disk struct {
	store  *store.Store
	router *router
	logger *slog.Logger

	room     *semaphore.Weighted
	queued   pause.Signal
	advanced pause.Signal
	// needed is the newest revision that should be written without gathering.
	needed  atomic.Uint64
	hurried pause.Signal
	queueMu sync.Mutex // guards queue and weight
	queue   []change.Record
	weight  int64

	// turn guards held and filling, and orders changes to them with the records. It is held while the
	// store writes, so it is a semaphore: waiting for it can be cancelled.
	turn *semaphore.Weighted
	held holdings
	// filling slots get every new record while their past, or an import that they missed, is copied. They are a subset of held.Partial.
	filling ident.SlotSet
	// missedByFills is what the slots that are being copied will lack. It is not stored, since a crash ends their copies.
	missedByFills []missed
	// misses counts the imports that any slot has missed.
	misses atomic.Uint64
	// withdrawals counts the times that slots were given up which were whole, or lacked only imports.
	withdrawals atomic.Uint64
}

func newDisk(s *store.Store, router *router, logger *slog.Logger) (*disk, error) {
	held, err := loadHoldings(s)
	s.StillLacking(held.lacking())
	return &disk{
		store: s, router: router, logger: logger, held: held, filling: held.lacking(),
		room: semaphore.NewWeighted(queueCapacity), turn: semaphore.NewWeighted(1),
	}, err
}

// weigh counts the updates, whose rows stay in memory until they are written. Their contexts count
// too, so that a queue holds no more of those than the delta's budget.
func (d *disk) weigh(records []change.Record) (weight int64) {
	var contextBytes int64
	for i := range records {
		updates := records[i].Updates
		weight += int64(len(updates))
		for j := range updates {
			contextBytes += int64(len(updates[j].Context))
		}
	}
	return weight + contextBytes*queueCapacity/int64(d.store.DeltaBudget())
}

// enqueue takes records with their weight. It waits only if the disk is a whole queue behind.
func (d *disk) enqueue(ctx context.Context, records []change.Record, weight int64) error {
	weight = min(weight+int64(len(records)), queueCapacity/2) // So that one huge deletion does not hold up the head while it is written.
	if err := d.room.Acquire(ctx, weight); err != nil {
		return err
	}
	d.queueMu.Lock()
	for _, record := range records {
		record.Updates, record.Filter, record.Cleared = nil, nil, nil // The store has taken its rows, and their memory is about to be reused.
		d.queue = append(d.queue, record)
	}
	d.weight += weight
	crowded := d.weight >= gatherChanges
	d.queueMu.Unlock()
	d.queued.Notify()
	// After a schema or an import, caches start again from the disk.
	if last := &records[len(records)-1]; crowded || (last.Kind != change.Write && last.Kind != change.Tick) {
		d.hurry(last.Revision)
	}
	return nil
}

// hurry has records up to the revision written as soon as they are queued.
func (d *disk) hurry(through tuple.Revision) {
	for needed := d.needed.Load(); needed < uint64(through); needed = d.needed.Load() {
		if d.needed.CompareAndSwap(needed, uint64(through)) {
			d.hurried.Notify()
		}
	}
}

// take returns all that is queued, once there is something and it has had time to gather. It reuses spare.
func (d *disk) take(ctx context.Context, spare []change.Record) (batch []change.Record, weight int64, _ error) {
	err := d.queued.Until(ctx, func() bool {
		d.queueMu.Lock()
		defer d.queueMu.Unlock()
		return len(d.queue) > 0
	})
	if err != nil {
		return nil, 0, err
	}
	gathering, cancel := context.WithTimeout(ctx, gatherTime)
	defer cancel()
	_ = d.hurried.Until(gathering, func() bool { return d.needed.Load() > uint64(d.store.Applied()) }) // Or time is up.
	d.queueMu.Lock()
	defer d.queueMu.Unlock()
	clear(spare)
	batch, d.queue, weight, d.weight = d.queue, spare[:0], d.weight, 0
	return batch, weight, nil
}

// run writes all that is queued as one batch, again and again.
func (d *disk) run(ctx context.Context) error {
	var batch []change.Record
	for {
		var weight int64
		var err error
		if batch, weight, err = d.take(ctx, batch); err != nil {
			return err
		}
		if err := d.inTurn(ctx, func() error { return d.apply(batch) }); err != nil {
			return err
		}
		d.advanced.Notify()
		d.room.Release(weight)
	}
}

func (d *disk) apply(records []change.Record) error {
	for {
		err := d.store.Apply(records)
		missing, ok := errors.AsType[*store.MissingPartitionError](err)
		if !ok {
			return err
		}
		d.logger.Warn("this node missed its share of an import, and will fetch it from other nodes",
			"revision", missing.Revision, "slots", missing.Slots.Len())
		if err := d.postpone(missing); err != nil {
			return err
		}
	}
}

// keepSyncing makes what has been written durable, at intervals, and returns as soon as the store fails.
func (d *disk) keepSyncing(ctx context.Context) error {
	for {
		select {
		case <-time.After(syncInterval):
			if _, err := d.store.Sync(); err != nil {
				return err
			}
		case <-d.store.Failed():
			return d.store.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// reset empties the store and moves it to the checkpoint. Nothing may be enqueued meanwhile.
func (d *disk) reset(ctx context.Context, to change.Checkpoint) error {
	if err := d.room.Acquire(ctx, queueCapacity); err != nil {
		return err
	}
	defer d.room.Release(queueCapacity)
	defer d.advanced.Notify()
	return d.inTurn(ctx, func() error {
		if err := d.withdraw(d.held.Whole.Union(d.filling)); err != nil {
			return err
		}
		if err := d.store.Reset(to); err != nil {
			return err
		}
		return d.save()
	})
}

func (d *disk) inTurn(ctx context.Context, do func() error) error {
	if err := d.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.turn.Release(1)
	return do()
}
