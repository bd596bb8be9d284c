package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// lingering is how long a node goes on serving slots that have moved, for nodes that have not yet heard.
	lingering = 15 * time.Second
	// maintenancePause is the longest that a node with nothing to do goes without looking again.
	maintenancePause = 5 * time.Second
)

// maintain makes the slots on disk match the placement, and collects garbage when they do, or when no more can be copied. It is the only
// loop that copies or removes rows, so those never overlap.
func (r *Replica) maintain(ctx context.Context) error {
	var placed *placement.Placement
	var placedAt time.Time
	for delay := time.Duration(0); ; {
		routes := r.Routes()
		// While the node replays the log, its placement is one of the past.
		if !r.Fresh() || !r.log.HasWrites(r.DiskRevision()) || routes != r.Routes() {
			wait := retryPause / 4
			if r.store.NeedsMending() {
				if err := r.mendWhileBehind(ctx); err != nil && ctx.Err() == nil {
					r.logger.Warn("this node cannot catch up with the log until it has the imports that it missed", "error", err)
					wait = time.Second
				}
			}
			if !pause.For(ctx, wait) {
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
			r.hasNoNearCopy.Store(true)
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

// AwaitsOwnSlots reports whether the node, or the new cell that it is in, is still copying its slots from another cell of its
// region. That cell had better answer for them meanwhile, since this node would ask it for every list.
func (r *Replica) AwaitsOwnSlots() bool {
	return !r.hasNoNearCopy.Load() && r.lacksOwnSlots()
}

// lacksOwnSlots is false while the node only awaits slots that are being moved to it, and that their owners still serve.
func (r *Replica) lacksOwnSlots() bool {
	routes := r.Routes()
	if routes.Placement == nil || routes.Placement.Member(routes.Self.Name) == nil {
		return false
	}
	cell := routes.Placement.CellOf(routes.Self)
	table := cell.Current()
	if len(table.Members()) == 0 {
		table = cell.Target()
	}
	return !table.Slots(routes.Self).Minus(routes.served).Empty()
}

func (r *Replica) reconcile(ctx context.Context, routes *Routes, dropSurplus bool) error {
	if routes.Placement.Member(routes.Self.Name) != nil {
		if err := r.disk.inTurn(ctx, r.disk.markEnrolled); err != nil {
			return err
		}
	}
	wanted := routes.Placement.Slots(routes.Self.Name)
	held, err := r.disk.holdings(ctx)
	if err != nil {
		return err
	}
	surplus := held.lacking().Minus(wanted)
	if dropSurplus {
		surplus = surplus.Union(held.Whole.Minus(wanted))
	}
	if err := r.release(ctx, routes, surplus); err != nil {
		return err
	}
	mendErr := r.mend(ctx, routes)
	if err := r.disk.tidy(ctx); err != nil {
		return err
	}
	timelineErr := r.fillTimeline(ctx, routes)
	// The names of imports come before any slot, so that they are in every region whose copy is counted.
	mayFill := r.store.KnowsLoads() || errors.Is(timelineErr, errSlotsOnly)
	if held, err = r.disk.holdings(ctx); err != nil {
		return err
	}
	var fillErr error
	if missing := wanted.Minus(held.Whole).Minus(held.lacking()); mayFill && !missing.Empty() {
		if fillErr = r.fill(ctx, routes, missing); fillErr == nil {
			return mendErr
		}
	}
	// A fill that has failed has left no slot half copied, and it or a mend may have lacked the room that a sweep frees.
	//
	// Nor does a sweep strand nodes that have missed each other's imports. A slot is not merged past the first import that it
	// lacks, so it can give any later one without its history. The node whose first is the latest can thus always be mended.
	return errors.Join(mendErr, fillErr, timelineErr, r.collect(ctx, routes))
}

// fill copies slots from the nearest nodes that serve them. It returns early if the placement changes, or there are imports to mend.
//
// The store's writes are blind, so the two halves of a slot can arrive in either order: from startFill on,
// the slot gets every new record from the log, while a peer that has reached that revision sends the rest.
func (r *Replica) fill(ctx context.Context, routes *Routes, missing ident.SlotSet) error {
	started, total := time.Now(), missing.Len()
	r.logger.Info("copying slots", "slots", total)
	f := &filling{Replica: r, routes: routes, started: started, misses: r.disk.misses.Load(), missing: missing, tried: map[*placement.Member]ident.SlotSet{}}
	for _, tables := range routes.copyTables() {
		for {
			sources := chooseSources(tables, f.missing, f.mayAsk)
			if len(sources) == 0 {
				break
			}
			if f.copyFrom(ctx, sources); f.missing.Empty() {
				r.logger.Info("copied slots", "slots", total, "took", time.Since(started).Round(time.Millisecond))
				return nil
			}
			if f.mustYield(ctx) {
				return nil
			}
		}
	}
	// A member that is to own a slot, or did, may have its only copy.
	for _, peer := range routes.others() {
		f.copyFromPeer(ctx, peer, f.missing.Minus(f.tried[peer]), 1)
	}
	if f.missing.Empty() || f.mustYield(ctx) {
		return nil
	}
	return errors.Join(fmt.Errorf("no node could send %d of its slots", f.missing.Len()), f.firstErr)
}

// filling is the state of one call of fill.
type filling struct {
	*Replica
	routes *Routes
	// misses is the disk's count when the call started.
	started time.Time
	misses  uint64

	mu       sync.Mutex // guards the fields below while copyFrom runs
	missing  ident.SlotSet
	tried    map[*placement.Member]ident.SlotSet
	firstErr error
}

// mustYield lets the slots that have been copied be mended, since they serve nothing until then.
// The copy has a turn first, unless the log is waiting too.
func (f *filling) mustYield(ctx context.Context) bool {
	mendingIsDue := f.disk.misses.Load() != f.misses && time.Since(f.started) > transferTime/2
	return ctx.Err() != nil || f.Routes().Placement != f.routes.Placement || mendingIsDue || f.stoppedForMending()
}

func (f *filling) mayAsk(peer *placement.Member, slot ident.Slot) bool {
	tried := f.tried[peer]
	return peer != f.routes.Self && !tried.Has(slot)
}

// copyFrom copies from several machines at once, and from one node at a time on each.
func (f *filling) copyFrom(ctx context.Context, sources map[string][]donor) {
	// One transfer keeps about one thread busy at each end, so a node that has few sources takes several from each.
	lanes := max(1, runtime.GOMAXPROCS(0)/min(len(sources), maxSources))
	var machines errgroup.Group
	machines.SetLimit(maxSources)
	for _, onMachine := range sources {
		machines.Go(func() error {
			for _, s := range onMachine {
				f.copyFromPeer(ctx, s.peer, s.slots, lanes)
			}
			return nil
		})
	}
	_ = machines.Wait() // Failures are in firstErr.
}

// copyFromPeer has so many transfers on the wire at once. As many more may have arrived, and are being synced, verified and
// read into memory, which takes about as long.
func (f *filling) copyFromPeer(ctx context.Context, peer *placement.Member, slots ident.SlotSet, lanes int) {
	queue := &batchQueue{left: slices.Collect(slots.All()), workers: 2 * lanes, timely: firstBatch}
	wire := make(chan struct{}, lanes)
	var workers sync.WaitGroup
	for range queue.workers {
		workers.Go(func() {
			for mayGoOn := true; mayGoOn; {
				wire <- struct{}{}
				arrived := sync.OnceFunc(func() { <-wire })
				mayGoOn = !f.mustYield(ctx) && f.copyBatch(ctx, peer, queue, arrived)
				arrived()
			}
		})
	}
	workers.Wait()
}

// copyBatch reports false once the peer has failed, or has nothing more to be asked for.
func (f *filling) copyBatch(ctx context.Context, peer *placement.Member, queue *batchQueue, arrived func()) bool {
	request, started := exportRequest{Slots: queue.take()}, time.Now()
	if request.Slots.Empty() {
		return false
	}
	copied, err := f.fillFrom(f.store.Governor().Upkeep(pace.HealWhile(ctx, f.lacksOwnSlots)), peer, request, arrived)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		queue.abandon()
		f.firstErr, f.tried[peer] = cmp.Or(f.firstErr, fmt.Errorf("%s: %w", peer.Name, err)), ident.AllSlots()
		return false
	}
	queue.noteTime(request.Slots.Len(), time.Since(started))
	f.missing, f.tried[peer] = f.missing.Minus(copied), f.tried[peer].Union(request.Slots)
	return true
}

// fillFrom copies as many of the slots as the peer serves, and returns those. It calls arrived after their last frame.
func (r *Replica) fillFrom(ctx context.Context, peer *placement.Member, request exportRequest, arrived func()) (offered ident.SlotSet, _ error) {
	err := r.fetch(ctx, peer, request, func(offer exportOffer, start startTransfer) error {
		if offered = offer.Slots.Intersect(request.Slots); offered.Empty() {
			return nil
		}
		if err := r.disk.startFill(ctx, offered); err != nil {
			return err
		}
		ingest := func(recv receiver, reach store.Reach) (store.Span, error) {
			return r.store.Ingest(ctx, offered, func() ([]byte, error) {
				frame, err := recv()
				if store.IsLastFrame(frame) {
					arrived()
				}
				return frame, err
			}, reach)
		}
		if err := start(ingest); err != nil {
			return errors.Join(err, r.disk.remove(ctx, offered))
		}
		return r.disk.finishFill(ctx, offered)
	})
	return offered, err
}

// errSlotsOnly is met at a node that an earlier release filled, since no other has slots without the timeline.
var errSlotsOnly = errors.New("it has slots, but lacks that too")

// fillTimeline copies the times, schemas and loads of the revisions from before this disk started, if it lacks them.
func (r *Replica) fillTimeline(ctx context.Context, routes *Routes) error {
	if r.store.HasTimeline() {
		return nil
	}
	failure := errors.New("there is no other node")
	var anySlot ident.SlotSet
	anySlot.Add(ident.Slot(rand.IntN(ident.Slots)))
	for peer := range routes.suppliers(&anySlot) {
		err := r.fetch(ctx, peer, exportRequest{Timeline: true, Slots: ident.AllSlots()}, func(offer exportOffer, start startTransfer) error {
			switch {
			case offer.Timeline:
				return start(func(recv receiver, reach store.Reach) (store.Span, error) {
					return r.store.IngestTimeline(ctx, recv, reach)
				})
			case offer.Slots.Empty():
				return errors.New("it lacks that too")
			default:
				return errSlotsOnly
			}
		})
		if err == nil {
			return nil
		}
		if !errors.Is(failure, errSlotsOnly) {
			failure = fmt.Errorf("%s: %w", peer.Name, err)
		}
	}
	return fmt.Errorf("copy the names of past imports, and the history of snapshots: %w", failure)
}
