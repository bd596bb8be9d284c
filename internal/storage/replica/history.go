package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// DefaultHistory is how long exact snapshots stay readable while the disk has room.
	DefaultHistory = 24 * time.Hour
	// minHistory is how long they stay readable however full it is.
	minHistory = 10 * time.Minute
	// maxDiskShare is the part of the space open to the store (its own and what is free) past which history is cut short.
	maxDiskShare = 0.6
	// notice is how long a snapshot is refused to new reads before it is removed: long enough for word of
	// those in progress to arrive from every node.
	notice = time.Minute
	// holdLapse is how long word of a read on another node is believed without being repeated.
	holdLapse = 10 * time.Minute
	// sweepSpacing is the least time between two sweeps, each of which has a few files of the history written again.
	sweepSpacing = 5 * time.Minute
)

// Retention is what a node, or a group of nodes, needs of others' history.
type Retention struct {
	// Pinned is the oldest revision that a read in progress uses, or zero.
	Pinned tuple.Revision
	// Horizon is the revision below which new reads are refused, because a disk is short of space.
	Horizon tuple.Revision
}

// Merge returns the needs of both.
func (a Retention) Merge(b Retention) Retention {
	return Retention{Pinned: older(a.Pinned, b.Pinned), Horizon: max(a.Horizon, b.Horizon)}
}

// older returns the lesser of two revisions, where zero stands for none.
func older(a, b tuple.Revision) tuple.Revision { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// history decides which snapshots a node must keep.
type history struct {
	mu   sync.Mutex // guards all but swept and listeningSince
	pins map[tuple.Revision]int
	// cut is this node's own horizon, set at cutAt.
	cut   tuple.Revision
	cutAt time.Time
	// others is the last word from other nodes, heard at heardAt.
	others  Retention
	heardAt time.Time
	// heardPins says when each recent Pinned was last heard. One word may lack a pin, as when its bearer has just started.
	heardPins map[tuple.Revision]time.Time

	swept, listeningSince time.Time
}

// Pin keeps a revision readable, on other nodes too, until release is called.
func (r *Replica) Pin(revision tuple.Revision) (release func()) {
	h := &r.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pins == nil {
		h.pins = map[tuple.Revision]int{}
	}
	h.pins[revision]++
	return sync.OnceFunc(func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.pins[revision]--; h.pins[revision] == 0 {
			delete(h.pins, revision)
		}
	})
}

// Retention returns this node's own needs, for others to Retain.
func (r *Replica) Retention() Retention {
	h := &r.history
	h.mu.Lock()
	defer h.mu.Unlock()
	own := Retention{Horizon: h.cut}
	for revision := range h.pins {
		own.Pinned = older(own.Pinned, revision)
	}
	return own
}

// Retain replaces what this node knows of other nodes' needs.
func (r *Replica) Retain(others Retention) {
	h := &r.history
	h.mu.Lock()
	defer h.mu.Unlock()
	h.others, h.heardAt = others, time.Now()
	maps.DeleteFunc(h.heardPins, func(_ tuple.Revision, at time.Time) bool { return time.Since(at) > notice })
	h.heardPins[others.Pinned] = h.heardAt
}

func (h *history) horizon() tuple.Revision {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.cut, h.others.Horizon)
}

// collect removes the snapshots that nobody may read any more, if enough have gathered to be worth a sweep.
func (r *Replica) collect(ctx context.Context, routes *Routes) error {
	h, now := &r.history, r.Head().Time
	oldestTime, err := r.store.TimeAt(max(1, r.store.Oldest()))
	if err != nil && !errors.Is(err, store.ErrCompacted) {
		return err
	}
	var below tuple.Revision
	if oldestTime < before(now, r.config.History+r.config.History/4+notice) {
		if below, err = r.store.RevisionAt(before(now, r.config.History+notice)); err != nil {
			return err
		}
	}
	if err := r.relieveDisk(now); err != nil {
		return err
	}
	pinned := r.Retention().Pinned
	h.mu.Lock()
	if time.Since(h.cutAt) >= notice {
		below = max(below, h.cut)
	}
	if time.Since(h.heardAt) < holdLapse {
		for heard := range h.heardPins {
			pinned = older(pinned, heard)
		}
	}
	h.mu.Unlock()
	if h.listeningSince = cmp.Or(h.listeningSince, time.Now()); time.Since(h.listeningSince) < notice && len(routes.Placement.Members()) > 1 {
		return nil // A node that has just started has yet to hear of the others' reads.
	}
	if below = min(below, cmp.Or(pinned, below)); below <= r.store.Oldest() || time.Since(h.swept) < sweepSpacing {
		return nil
	}
	h.swept = time.Now()
	return r.sweep(ctx, routes, below)
}

// relieveDisk gives notice of halving the history, if the disk is short of space and the last cut has been made.
func (r *Replica) relieveDisk(now tuple.Time) error {
	usage, err := r.store.Usage()
	if err != nil || usage.TotalBytes == 0 {
		return err
	}
	withinShare := float64(usage.StoreBytes) <= maxDiskShare*float64(usage.StoreBytes+usage.FreeBytes)
	if withinShare && !r.store.Cramped() {
		return nil
	}
	h, oldest := &r.history, max(1, r.store.Oldest())
	if r.Retention().Horizon > oldest || time.Since(h.swept) < sweepSpacing-notice {
		return nil
	}
	cut, err := r.store.RevisionAt(before(now, minHistory))
	if cut = min(cut, (oldest+r.DiskRevision())/2); err != nil || cut <= oldest {
		return err
	}
	r.logger.Warn("the disk is short of space, so history is being cut short", "store_bytes", usage.StoreBytes, "free_bytes", usage.FreeBytes)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cut, h.cutAt = cut, time.Now()
	return nil
}

// sweep collects garbage, but gives way as soon as there may be slots to copy.
func (r *Replica) sweep(ctx context.Context, routes *Routes, below tuple.Revision) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		defer cancel()
		_, _ = r.AwaitRoutes(ctx, routes) // Either way the sweep is over.
	})
	if err := r.store.CollectGarbage(ctx, below); ctx.Err() == nil {
		return err
	}
	return nil
}
