package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/change"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/store"
)

const (
	// queueCapacity bounds how far the disk may fall behind the head, counting each record and each update.
	queueCapacity = 1 << 18
	// syncInterval is about how much of the log a node replays after a power cut. No write waits for it.
	syncInterval = 2 * time.Second
)

// disk writes records to the store behind the head, and knows which slots they are written for.
type disk struct {
	store  *store.Store
	router *router
	logger *slog.Logger

	room     *semaphore.Weighted
	queued   signal
	advanced signal
	queueMu  sync.Mutex // guards queue and weight
	queue    []change.Record
	weight   int64

	// turn guards held and filling, and orders changes to them with the records. It is held while the
	// store writes, so it is a semaphore: waiting for it can be cancelled.
	turn *semaphore.Weighted
	held holdings
	// filling slots get every new record while their past is copied. They are a subset of held.Partial.
	filling ident.SlotSet
}

func newDisk(s *store.Store, router *router, logger *slog.Logger) (*disk, error) {
	held, err := loadHoldings(s)
	return &disk{
		store: s, router: router, logger: logger, held: held,
		room: semaphore.NewWeighted(queueCapacity), turn: semaphore.NewWeighted(1),
	}, err
}

// enqueue waits only if the disk is a whole queue behind.
func (d *disk) enqueue(ctx context.Context, records []change.Record) error {
	weight := int64(len(records))
	for i := range records {
		weight += int64(len(records[i].Updates))
	}
	weight = min(weight, queueCapacity)
	if err := d.room.Acquire(ctx, weight); err != nil {
		return err
	}
	d.queueMu.Lock()
	d.queue, d.weight = append(d.queue, records...), d.weight+weight
	d.queueMu.Unlock()
	d.queued.notify()
	return nil
}

// run writes all that is queued as one batch, again and again.
func (d *disk) run(ctx context.Context) error {
	var batch []change.Record
	var weight int64
	take := func() bool {
		d.queueMu.Lock()
		defer d.queueMu.Unlock()
		if len(batch) == 0 {
			batch, d.queue, weight, d.weight = d.queue, batch, d.weight, 0
		}
		return len(batch) > 0
	}
	for {
		if err := d.queued.until(ctx, take); err != nil {
			return err
		}
		if err := d.inTurn(ctx, func() error { return d.apply(batch) }); err != nil {
			return err
		}
		d.advanced.notify()
		d.room.Release(weight)
		clear(batch)
		batch = batch[:0]
	}
}

func (d *disk) apply(records []change.Record) error {
	for {
		err := d.store.Apply(records, d.held.Whole.Union(d.filling))
		missing, ok := errors.AsType[*store.MissingShareError](err)
		if !ok {
			return err
		}
		d.logger.Warn("this node missed its share of an import, so the slots will be copied from other nodes",
			"revision", missing.Revision, "slots", missing.Slots.Len())
		if err := d.withdraw(missing.Slots); err != nil {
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
	defer d.advanced.notify()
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
