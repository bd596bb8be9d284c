package replica

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

// ErrNotServed reports a read of a slot that is not whole on this node's disk.
var ErrNotServed = fault.Unavailable("this node does not hold a slot that the read needs, or is still copying it")

// BuildList is store.BuildList, for a served slot.
func (r *Replica) BuildList(p *plan.Plan, name *list.Name, at tuple.Revision, admit func(sizeBytes int) error) (list.List, error) {
	routes := r.Routes()
	if !routes.Serves(name.ID.Slot()) {
		return nil, ErrNotServed
	}
	l, err := r.store.BuildList(p, name, at, admit)
	return l, outcome(err, at, r.router.kept(routes, name.ID.Slot()))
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
