package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/pause"
	"quillhouse.example/pemba/internal/placement"
	"quillhouse.example/pemba/internal/store"
)

const (
	// lingering is how long a node goes on serving slots that have moved, for nodes that have not yet heard.
	lingering = 15 * time.Second
	// fillBatch is the most slots that one transfer carries, and so the most that a failure wastes.
	fillBatch = 256
	// maintenancePause is the longest that a node with nothing to do goes without looking again.
	maintenancePause = 5 * time.Second
)

// maintain makes the slots on disk match the placement, and collects garbage when they do. It is the only
// loop that copies or removes rows, so those never overlap.
func (r *Replica) maintain(ctx context.Context) error {
	var placed *placement.Placement
	var placedAt time.Time
	for delay := time.Duration(0); ; {
		routes := r.Routes()
		// While the node replays the log, its placement is one of the past.
		if !r.Fresh() || !r.log.Fresh(r.DiskRevision()) || routes != r.Routes() {
			if !pause.For(ctx, retryPause/4) {
				return ctx.Err()
			}
			continue
		}
		if routes.Placement != placed {
			placed, placedAt = routes.Placement, time.Now()
		}
		if err := r.reconcile(ctx, routes, time.Since(placedAt) >= lingering); err != nil && ctx.Err() == nil {
			r.logger.Warn("this node's slots do not yet match the placement", "error", err)
			delay = min(max(2*delay, retryPause), maintenancePause)
		} else {
			delay = 0
		}
		idle, cancel := context.WithTimeout(ctx, cmp.Or(delay, maintenancePause))
		_, _ = r.AwaitRoutes(idle, routes) // Whether they changed or not, look again.
		cancel()
		if !pause.For(ctx, min(delay, retryPause)) {
			return ctx.Err()
		}
	}
}

func (r *Replica) reconcile(ctx context.Context, routes *Routes, dropSurplus bool) error {
	if routes.Placement.Member(routes.Self.Name) != nil {
		if err := r.disk.enrol(ctx); err != nil {
			return err
		}
	}
	wanted := routes.Placement.Slots(routes.Self.Name)
	var surplus ident.SlotSet
	if dropSurplus {
		surplus = routes.served.Minus(wanted)
	}
	if err := r.disk.remove(ctx, surplus); err != nil {
		return err
	}
	timelineErr := r.fillTimeline(ctx, routes)
	if missing := wanted.Minus(routes.served); !missing.Empty() {
		return r.fill(ctx, routes, missing)
	}
	return errors.Join(timelineErr, r.collect(ctx, routes))
}

// fill copies slots from the nearest nodes that serve them. It returns early if the placement changes.
//
// The store's writes are blind, so the two halves of a slot can arrive in either order: from startFill on,
// the slot gets every new record from the log, while a peer that has reached that revision sends the rest.
func (r *Replica) fill(ctx context.Context, routes *Routes, missing ident.SlotSet) error {
	started, total := time.Now(), missing.Len()
	r.logger.Info("copying slots", "slots", total)
	var firstErr error
	for _, table := range routes.allTables() {
		shares := table.Split(missing)
		delete(shares, routes.Self)
		// In random order, so that nodes that fill together do not all start with one peer.
		peers := slices.Collect(maps.Keys(shares))
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		for _, peer := range peers {
			for batch := range slices.Chunk(slices.Collect(shares[peer].All()), fillBatch) {
				if ctx.Err() != nil || r.Routes().Placement != routes.Placement {
					return nil
				}
				copied, err := r.fillFrom(ctx, peer, batch)
				if err != nil {
					firstErr = cmp.Or(firstErr, fmt.Errorf("%s: %w", peer.Name, err))
					break
				}
				missing = missing.Minus(copied)
			}
		}
		if missing.Empty() {
			r.logger.Info("copied slots", "slots", total, "took", time.Since(started).Round(time.Millisecond))
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no node could send %d of its slots", missing.Len()), firstErr)
}

// fillFrom copies as many of the slots as the peer serves, and returns those.
func (r *Replica) fillFrom(ctx context.Context, peer *placement.Member, batch []ident.Slot) (offered ident.SlotSet, _ error) {
	var wanted ident.SlotSet
	for _, slot := range batch {
		wanted.Add(slot)
	}
	err := r.fetch(ctx, peer, exportRequest{Slots: wanted}, func(offer exportOffer, start startTransfer) error {
		if offered = offer.Slots.Intersect(wanted); offered.Empty() {
			return nil
		}
		if err := r.disk.startFill(ctx, offered); err != nil {
			return err
		}
		if err := start(func(recv receiver) (store.Span, error) { return r.store.Ingest(ctx, offered, recv) }); err != nil {
			return errors.Join(err, r.disk.remove(ctx, offered))
		}
		return r.disk.finishFill(ctx)
	})
	return offered, err
}

// fillTimeline copies the times and schemas of the revisions from before this disk started, if it lacks them.
func (r *Replica) fillTimeline(ctx context.Context, routes *Routes) error {
	if r.hasTimeline() {
		return nil
	}
	err := errors.New("there is no other node")
	for _, table := range routes.allTables() {
		peer := table.Owner(ident.Slot(rand.IntN(ident.Slots)))
		if peer == routes.Self {
			continue
		}
		err = r.fetch(ctx, peer, exportRequest{Timeline: true}, func(offer exportOffer, start startTransfer) error {
			if !offer.Timeline {
				return fmt.Errorf("%s lacks it too", peer.Name)
			}
			return start(func(recv receiver) (store.Span, error) { return r.store.IngestTimeline(ctx, recv) })
		})
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("copy the history of past snapshots: %w", err)
}

func (r *Replica) hasTimeline() bool {
	_, err := r.store.TimeAt(max(1, r.store.Oldest()))
	return err == nil
}
