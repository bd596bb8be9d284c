package replica

import (
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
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

// postpone stops serving slots that lack an import, until they are mended. A fill in progress must start again.
// The caller has the turn.
func (d *disk) postpone(missing *store.MissingShareError) error {
	h := &d.held
	if !h.Enrolled {
		// A new disk has missed every import in the log, and whole segments come several times as fast as their rows.
		return d.withdraw(missing.Slots)
	}
	slots := missing.Slots.Intersect(h.Whole.Union(h.lacking()))
	h.Whole, h.Partial, d.filling = h.Whole.Minus(slots), h.Partial.Union(slots), d.filling.Union(slots)
	// After a crash the import may be met again.
	h.forget(slots, func(revision tuple.Revision) bool { return revision == missing.Revision })
	if last := len(h.Missed) - 1; last >= 0 && h.Missed[last].Slots == slots {
		h.Missed[last].Revisions = append(h.Missed[last].Revisions, missing.Revision)
	} else if !slots.Empty() {
		h.Missed = append(h.Missed, missed{slots, []tuple.Revision{missing.Revision}})
	}
	if err := d.withdraw(missing.Slots.Minus(slots)); err != nil {
		return err
	}
	d.store.Postpone(missing)
	return nil
}

// firstMissed returns what should be fetched next, having given up the slots that are not wanted.
func (d *disk) firstMissed(ctx context.Context, wanted ident.SlotSet) (first missed, err error) {
	err = d.inTurn(ctx, func() (err error) {
		if surplus := d.held.lacking().Minus(wanted); !surplus.Empty() {
			err = d.withdraw(surplus)
		}
		if len(d.held.Missed) > 0 {
			first = missed{d.held.Missed[0].Slots, slices.Clone(d.held.Missed[0].Revisions)}
		}
		return err
	})
	return first, err
}

// unserved returns the wanted slots that are neither whole nor waiting to be mended.
func (d *disk) unserved(ctx context.Context, wanted ident.SlotSet) (slots ident.SlotSet, err error) {
	err = d.inTurn(ctx, func() error {
		slots = wanted.Minus(d.held.Whole).Minus(d.held.lacking())
		return nil
	})
	return slots, err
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

// mend fetches the imports that the wanted slots have missed. It gives up, to be copied whole, the slots for which
// some peer says that it cannot give them and no other does give them. Slots that no peer answers for are left to wait.
func (r *Replica) mend(ctx context.Context, routes *Routes, wanted ident.SlotSet) error {
	for r.Routes().Placement == routes.Placement {
		first, err := r.disk.firstMissed(ctx, wanted)
		if err != nil || first.Slots.Empty() {
			return err
		}
		if err := r.AwaitDisk(ctx, slices.Max(first.Revisions)); err != nil {
			return err
		}
		gap := r.store.Lacking(first.Slots, first.Revisions)
		if had := first.Slots.Minus(gap.Slots); !had.Empty() {
			err = r.disk.mended(ctx, had, gap.Revisions)
		} else {
			err = r.fillGap(ctx, routes, gap)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillGap asks the nearest owners first.
func (r *Replica) fillGap(ctx context.Context, routes *Routes, gap store.Gap) error {
	var refused ident.SlotSet
	failure := errors.New("no node could send the rows of an import that this one missed")
	for _, table := range slices.Concat(routes.copyTables()...) {
		for peer, slots := range table.Split(gap.Slots) {
			if peer == routes.Self {
				continue
			}
			offered, err := r.fetchGap(ctx, peer, store.Gap{Slots: *slots, Revisions: gap.Revisions, Held: gap.Held}, gentleRate(1, nodesOnMachine(routes)))
			switch {
			case errors.Is(err, errCannotGive):
				refused = refused.Union(offered)
			case err != nil:
				failure = errors.Join(failure, err)
			case !offered.Empty():
				r.logger.Info("fetched missed imports", "imports", len(gap.Revisions), "slots", offered.Len(), "from", peer.Name)
				if err := r.disk.mended(ctx, offered, gap.Revisions); err != nil {
					return err
				}
				gap.Slots = gap.Slots.Minus(offered)
			}
		}
	}
	if lost := gap.Slots.Intersect(refused); !lost.Empty() {
		r.logger.Warn("no node can give the rows of a missed import, so the slots will be copied whole", "revision", gap.Revisions[0], "slots", lost.Len())
		return r.disk.inTurn(ctx, func() error { return r.disk.withdraw(lost) })
	}
	if gap.Slots.Empty() {
		return nil
	}
	return failure
}
