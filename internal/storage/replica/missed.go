package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

// missed is imports whose rows some slots lack. Those slots are filling, and have all else.
type missed struct {
	Slots     ident.SlotSet    `cbor:"1,keyasint"`
	Revisions []tuple.Revision `cbor:"2,keyasint"`
}

// lacking returns the slots that have missed any import.
func (h *holdings) lacking() (slots ident.SlotSet) {
	for _, m := range h.Missed {
		slots = slots.Union(m.Slots)
	}
	return slots
}

// firstMissed returns what should be fetched next, for any but the skipped slots: all the slots that lack the oldest
// import, and the imports that they all lack from there on. So the number of fetches does not grow with that of the
// transfers that brought the slots, each of which leaves an entry of its own.
func (h *holdings) firstMissed(skipped ident.SlotSet) (first missed) {
	revision, slots := h.nextMissed(ident.AllSlots().Minus(skipped), 0)
	for first.Slots = slots; !slots.Empty() && slots == first.Slots; revision, slots = h.nextMissed(slots, revision) {
		first.Revisions = append(first.Revisions, revision)
	}
	return first
}

// nextMissed returns the first import after a revision that any of some slots lack, and those that do.
func (h *holdings) nextMissed(among ident.SlotSet, after tuple.Revision) (next tuple.Revision, lacking ident.SlotSet) {
	for _, m := range h.Missed {
		at, _ := slices.BinarySearch(m.Revisions, after+1)
		switch slots := m.Slots.Intersect(among); {
		case at == len(m.Revisions) || slots.Empty():
		case next == 0 || m.Revisions[at] < next:
			next, lacking = m.Revisions[at], slots
		case m.Revisions[at] == next:
			lacking = lacking.Union(slots)
		}
	}
	return next, lacking
}

// givable returns the slots that have all of some imports, whatever others they lack. The disk must have applied them.
func (h *holdings) givable(revisions []tuple.Revision) ident.SlotSet {
	slots := h.Whole.Union(h.lacking())
	for _, m := range h.Missed {
		if slices.ContainsFunc(m.Revisions, func(revision tuple.Revision) bool { return slices.Contains(revisions, revision) }) {
			slots = slots.Minus(m.Slots)
		}
	}
	return slots
}

// forget takes the selected revisions from what the slots have missed.
func (h *holdings) forget(slots ident.SlotSet, selected func(tuple.Revision) bool) {
	var left []missed
	for _, m := range h.Missed {
		if rest := slices.DeleteFunc(slices.Clone(m.Revisions), selected); len(rest) == len(m.Revisions) {
			left = append(left, m)
		} else {
			left = append(left, missed{m.Slots.Minus(slots), m.Revisions}, missed{m.Slots.Intersect(slots), rest})
		}
	}
	h.Missed = slices.DeleteFunc(left, func(m missed) bool { return m.Slots.Empty() || len(m.Revisions) == 0 })
}

// postpone stops serving slots that lack an import, until they are mended. Those that are being copied are mended afterwards.
// The caller has the turn.
func (d *disk) postpone(missing *store.MissingPartitionError) error {
	h := &d.held
	if !h.Enrolled {
		// A new disk has missed every import in the log, and whole segments come several times as fast as their rows.
		return d.withdraw(missing.Slots)
	}
	slots := missing.Slots.Intersect(h.Whole.Union(h.lacking()))
	d.noteMissed(slots, missing.Revision)
	if copying := missing.Slots.Minus(slots); !copying.Empty() {
		d.missedByFills = append(d.missedByFills, missed{copying, []tuple.Revision{missing.Revision}})
	}
	d.misses.Add(1)
	if err := d.save(); err != nil {
		return err
	}
	d.store.Postpone(missing)
	return nil
}

// noteMissed adds an import to what some slots lack, which have all else. The caller has the turn.
func (d *disk) noteMissed(slots ident.SlotSet, imported tuple.Revision) {
	h := &d.held
	h.Whole, h.Partial, d.filling = h.Whole.Minus(slots), h.Partial.Union(slots), d.filling.Union(slots)
	// After a crash the import may be met again.
	h.forget(slots, func(revision tuple.Revision) bool { return revision == imported })
	if last := len(h.Missed) - 1; last >= 0 && h.Missed[last].Slots == slots {
		h.Missed[last].Revisions = append(slices.Clip(h.Missed[last].Revisions), imported)
	} else if !slots.Empty() {
		h.Missed = append(h.Missed, missed{slots, []tuple.Revision{imported}})
	}
}

// endFill returns what some slots have missed while they were being copied, oldest first, and forgets it. The caller has the turn.
func (d *disk) endFill(slots ident.SlotSet) (lacked []missed) {
	d.filling = d.filling.Minus(slots)
	for i, m := range d.missedByFills {
		lacked, d.missedByFills[i].Slots = append(lacked, missed{m.Slots.Intersect(slots), m.Revisions}), m.Slots.Minus(slots)
	}
	d.missedByFills = slices.DeleteFunc(d.missedByFills, func(m missed) bool { return m.Slots.Empty() })
	return lacked
}

// mended notes that slots have some imports, and serves those that now have all.
func (d *disk) mended(ctx context.Context, slots ident.SlotSet, revisions []tuple.Revision) error {
	return d.inTurn(ctx, func() error {
		h := &d.held
		before := h.lacking()
		h.forget(slots, func(revision tuple.Revision) bool { return slices.Contains(revisions, revision) })
		whole := before.Minus(h.lacking())
		d.store.Mended(whole)
		h.Whole, h.Partial, d.filling = h.Whole.Union(whole), h.Partial.Minus(whole), d.filling.Minus(whole)
		return d.save()
	})
}

// errCannotGive is a peer's final word: it serves the slots, and can no longer tell which rows an import brought.
var errCannotGive = errors.New("it can no longer pick out the rows of the import")

// mend fetches the imports that slots have missed. It gives up, to be copied whole, the slots for which some peer says
// that it cannot give them and no other does give them. Slots that no peer answers for are left to wait.
func (r *Replica) mend(ctx context.Context, routes *Routes) (failure error) {
	var waiting ident.SlotSet
	for placed := r.Routes().Placement; r.Routes().Placement == placed; {
		held, err := r.disk.holdings(ctx)
		first := held.firstMissed(waiting)
		if err != nil || first.Slots.Empty() {
			return cmp.Or(err, failure)
		}
		if err := r.AwaitDisk(ctx, slices.Max(first.Revisions)); err != nil {
			return err
		}
		gap := r.store.Lacking(first.Slots, first.Revisions)
		if had := first.Slots.Minus(gap.Slots); !had.Empty() {
			if err := r.disk.mended(ctx, had, gap.Revisions); err != nil {
				return err
			}
			continue
		}
		left, err := r.fillGap(ctx, routes, gap)
		if !left.Empty() && len(gap.Revisions) > 1 {
			// Each of the imports is on some node, but no one node need have them all.
			left, err = r.fillGap(ctx, routes, r.store.Lacking(left, gap.Revisions[:1]))
		}
		waiting, failure = waiting.Union(left), cmp.Or(failure, err)
	}
	return nil
}

// fillGap returns the slots whose gap is still open, and an error if there are any.
func (r *Replica) fillGap(ctx context.Context, routes *Routes, gap store.Gap) (left ident.SlotSet, _ error) {
	var refused ident.SlotSet
	failure := errors.New("no node could send the rows of an import that this one missed")
	for peer, slots := range routes.suppliers(&gap.Slots) {
		offered, err := r.fetchGap(ctx, peer, store.Gap{Slots: slots, Revisions: gap.Revisions, Held: gap.Held})
		switch {
		case errors.Is(err, errCannotGive):
			refused = refused.Union(offered)
		case err != nil:
			failure = errors.Join(failure, err)
		case !offered.Empty():
			r.logger.Info("fetched missed imports", "imports", len(gap.Revisions), "slots", offered.Len(), "from", peer.Name)
			if err := r.disk.mended(ctx, offered, gap.Revisions); err != nil {
				return gap.Slots, err
			}
			gap.Slots = gap.Slots.Minus(offered)
		}
	}
	if lost := gap.Slots.Intersect(refused); !lost.Empty() {
		r.logger.Warn("no node can give the rows of a missed import, so the slots will be copied whole", "revision", gap.Revisions[0], "slots", lost.Len())
		if err := r.disk.inTurn(ctx, func() error { return r.disk.withdraw(lost) }); err != nil {
			return gap.Slots, err
		}
		gap.Slots = gap.Slots.Minus(lost)
	}
	if gap.Slots.Empty() {
		return gap.Slots, nil
	}
	return gap.Slots, failure
}

// stoppedForMending reports whether the node may take no more of the log until it has mended slots.
// Mending follows any copy that is under way, so that must not wait for the log meanwhile.
func (r *Replica) stoppedForMending() bool { return r.awaitsRoom.Load() && r.store.NeedsMending() }

// mendWhileBehind mends slots whose rows crowd the delta of a node that is replaying the log. They cannot be merged
// until then, and the replay waits for that. The node's own placement is one of the past, so it takes the log's.
func (r *Replica) mendWhileBehind(ctx context.Context) error {
	checkpoint, err := r.log.Checkpoint(ctx)
	if err != nil {
		return err
	}
	p, err := placement.Decode(checkpoint.Placement)
	if err != nil {
		return err
	}
	return errors.Join(r.mend(ctx, newRoutes(r.config.Self, p, checkpoint.PlacementRevision)), r.disk.tidy(ctx))
}
