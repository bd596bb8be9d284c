package replica

import (
	"cmp"
	"context"
	"errors"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

// ErrNotServed reports a read of a slot that is not whole on this node's disk.
var ErrNotServed = fault.Unavailable("this node does not hold a slot that the read needs, or is still copying it")

// Edges is store.Edges, for a served slot. After an error, what was visited must be discarded.
func (r *Replica) Edges(side store.Side, anchorType string, anchor ident.ID, at tuple.Revision, visit func(*store.Edge) store.Step) error {
	routes := r.Routes()
	if !routes.Serves(anchor.Slot()) {
		return ErrNotServed
	}
	err := r.store.Edges(side, anchorType, anchor, at, visit)
	return outcome(err, at, r.router.kept(routes, anchor.Slot()))
}

// Lookup is store.Lookup, for a served slot.
func (r *Replica) Lookup(resourceType string, resource ident.ID, relation string, subject tuple.Subject, at tuple.Revision) (tuple.Payload, bool, error) {
	routes := r.Routes()
	payload, found, err := r.store.Lookup(resourceType, resource, relation, subject, at)
	if err := outcome(err, at, r.router.kept(routes, resource.Slot())); err != nil {
		return tuple.Payload{}, false, err
	}
	return payload, found, nil
}

// Anchors is store.Anchors, for served slots. It visits only whole slots, so after an error no more than the
// last anchor visited is incomplete.
func (r *Replica) Anchors(side store.Side, anchorType string, slots ident.SlotSet, at tuple.Revision, visit func(ident.ID, *store.Edge) store.Step) error {
	routes := r.Routes()
	return r.readSlots(slots, at, func() (broken error) {
		err := r.store.Anchors(side, anchorType, slots, at, func(anchor ident.ID, e *store.Edge) store.Step {
			if !r.router.kept(routes, anchor.Slot()) {
				broken = ErrNotServed
				return store.Stop
			}
			return visit(anchor, e)
		})
		return cmp.Or(broken, err)
	})
}

// readSlots runs a read of the store, and fails it unless the slots were served throughout.
func (r *Replica) readSlots(slots ident.SlotSet, at tuple.Revision, read func() error) error {
	routes := r.Routes()
	if !slots.Minus(routes.served).Empty() {
		return ErrNotServed
	}
	err := read()
	return outcome(err, at, r.router.keptAll(routes, slots))
}

// outcome returns the result of a read of the store as callers should see it.
func outcome(err error, at tuple.Revision, served bool) error {
	switch {
	case !served:
		return ErrNotServed
	case err != nil && errors.Is(err, store.ErrCompacted):
		return errTooOld(at)
	}
	return err
}

// awaitSlots is readSlots, once the disk has reached the revision.
func (r *Replica) awaitSlots(ctx context.Context, slots ident.SlotSet, at tuple.Revision, read func() error) error {
	return r.readSlots(slots, at, func() error {
		if err := r.AwaitDisk(ctx, at); err != nil {
			return err
		}
		return read()
	})
}
