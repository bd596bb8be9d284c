package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

const holdingsFormat = 1

// holdings is the disk's own account of its slots. A slot is recorded as Partial before any of it is copied
// or removed, and as Whole only once all of it is durable, so after a crash the account never claims too much.
type holdings struct {
	Format int `cbor:"1,keyasint"`
	// Whole slots have had every record up to the store's applied revision. They are the ones served.
	Whole ident.SlotSet `cbor:"2,keyasint"`
	// Partial slots may hold anything. All other slots are empty.
	Partial ident.SlotSet `cbor:"3,keyasint"`
	// Enrolled is set once this disk has seen its node in the current placement.
	Enrolled bool `cbor:"4,keyasint"`
	// Missed names the Partial slots that lack only some imports, oldest first.
	Missed []missed `cbor:"5,keyasint,omitempty"`
}

func loadHoldings(s *store.Store) (holdings, error) {
	held := holdings{Format: holdingsFormat}
	state, err := s.State()
	if err != nil || state == nil {
		return held, err
	}
	if err := cbor.Unmarshal(state, &held); err != nil {
		return held, fmt.Errorf("read the list of slots on this disk: %w", err)
	}
	if held.Format != holdingsFormat {
		return held, fmt.Errorf("the list of slots on this disk has format %d, but this version of pemba reads only format %d: upgrade it",
			held.Format, holdingsFormat)
	}
	return held, nil
}

// save makes the holdings durable, and then serves the whole slots. The caller has the turn.
func (d *disk) save() error {
	state, err := cbor.Marshal(d.held)
	if err != nil {
		return err
	}
	if err := d.store.SetState(state); err != nil {
		return err
	}
	d.announce()
	return nil
}

func (d *disk) announce() {
	d.store.Hold(d.held.Whole, d.filling)
	d.router.serve(d.held.Whole)
}

// withdraw stops serving or filling the slots. The caller has the turn.
func (d *disk) withdraw(slots ident.SlotSet) error {
	if !slots.Intersect(d.held.Whole.Union(d.held.lacking())).Empty() {
		d.withdrawals.Add(1)
	}
	d.held.Whole, d.held.Partial = d.held.Whole.Minus(slots), d.held.Partial.Union(slots)
	d.endFill(slots)
	d.held.forget(slots, func(tuple.Revision) bool { return true })
	return d.save()
}

// begin serves the slots of a cluster's first placement, which are whole because they are empty.
func (d *disk) begin(ctx context.Context, slots ident.SlotSet) error {
	return d.inTurn(ctx, func() error {
		d.held.Whole = slots
		return d.save()
	})
}

// markEnrolled records that the node has been a member. The caller has the turn.
func (d *disk) markEnrolled() error {
	if d.held.Enrolled {
		return nil
	}
	d.held.Enrolled = true
	return d.save()
}

// Enrolled reports whether this disk has ever served a member. If so and the placement lacks the node, it has left.
func (r *Replica) Enrolled(ctx context.Context) (bool, error) {
	held, err := r.disk.holdings(ctx)
	return held.Enrolled, err
}

// holdings returns a copy of the disk's.
func (d *disk) holdings(ctx context.Context) (held holdings, _ error) {
	err := d.inTurn(ctx, func() error {
		held = d.held
		held.Missed = slices.Clone(held.Missed) // No list of revisions is ever changed in place.
		return nil
	})
	return held, err
}

// tidy empties every partial slot that cannot be mended. No fill may be in progress.
func (d *disk) tidy(ctx context.Context) error {
	held, err := d.holdings(ctx)
	slots := held.Partial.Minus(held.lacking())
	if err != nil || slots.Empty() {
		return err
	}
	return d.remove(ctx, slots)
}

// remove empties the slots, which no fill may be writing to.
func (d *disk) remove(ctx context.Context, slots ident.SlotSet) error {
	if err := d.inTurn(ctx, func() error { return d.withdraw(slots) }); err != nil {
		return err
	}
	if err := d.store.Drop(slots); err != nil {
		return err
	}
	return d.inTurn(ctx, func() error {
		d.held.Partial = d.held.Partial.Minus(slots)
		return d.save()
	})
}

// startFill writes every later record to the slots, which must be empty. Fills of other slots may be in progress.
func (d *disk) startFill(ctx context.Context, slots ident.SlotSet) error {
	return d.inTurn(ctx, func() error {
		if !d.held.Partial.Intersect(slots).Empty() {
			return errors.New("an earlier copy of the slots has not been removed")
		}
		d.held.Partial, d.filling = d.held.Partial.Union(slots), d.filling.Union(slots)
		return d.save()
	})
}

// finishFill serves the slots, except those that have been withdrawn since startFill, or must first be mended.
func (d *disk) finishFill(ctx context.Context, slots ident.SlotSet) error {
	return d.inTurn(ctx, func() error {
		filled := d.filling.Intersect(slots)
		d.held.Whole, d.held.Partial = d.held.Whole.Union(filled), d.held.Partial.Minus(filled)
		for _, m := range d.endFill(filled) {
			d.noteMissed(m.Slots, m.Revisions[0])
		}
		return d.save()
	})
}
