package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// stagedLayers returns the layers of partitions that have all the slots, from the lowest up.
func (st *staging) stagedLayers(ids []ImportID, slots ident.SlotSet) (layers []*layer, _ error) {
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	for _, id := range ids {
		partition := st.partitions.byID[id]
		if partition == nil || !slots.Minus(partition.Slots).Empty() {
			return nil, errNotStaged
		}
		layers = append(layers, partition.layers()...)
	}
	return layers, nil
}

// FindRepeated returns a relationship of which the sort of one of the partitions left out an earlier row, or nil.
func (st *staging) FindRepeated(ids []ImportID) *tuple.Key {
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	for _, id := range ids {
		if partition := st.partitions.byID[id]; partition != nil && partition.Repeated != nil {
			return partition.Repeated
		}
	}
	return nil
}

// StagedSet returns a function that reports whether the partitions have a relationship, whose resource is in the slots.
// Their filters rule most out, and any other costs one read.
func (st *staging) StagedSet(ids []ImportID, slots ident.SlotSet) (has func(tuple.Key) (bool, error), _ error) {
	layers, err := st.stagedLayers(ids, slots)
	return func(k tuple.Key) (bool, error) {
		anchor := st.store.layers.Load().cluster.Of(k.Resource)
		if !slots.Has(anchor.Slot()) {
			return false, nil
		}
		position := row.AppendPosition(nil, row.ByResource, anchor, &k)
		holders := slices.DeleteFunc(slices.Clone(layers), func(l *layer) bool { return !l.Slots.Has(anchor.Slot()) || !l.mayHold(position) })
		if len(holders) == 0 {
			return false, nil
		}
		c, err := st.store.open(selection{slots: &slots, prefix: position, layers: func(*Layers) []*layer { return holders }})
		if err != nil {
			return false, err
		}
		c.seek(position)
		found := c.first(position) != nil
		return found, c.close()
	}, err
}

// mayHold reports false only if a staged layer lacks the anchor of a position.
func (l *layer) mayHold(position row.Position) bool {
	t := l.segment.Table(position[:row.TableLen(position)])
	if t == nil {
		return false
	}
	filter, _ := t.Filter() // openSegment has read it.
	return filter.MayHold(row.AnchorOf(position))
}

// eachStaged visits, in order, the partitions' rows that are stored by resource in the slots. Repeats come side by side.
func (st *staging) eachStaged(ctx context.Context, ids []ImportID, slots ident.SlotSet, visit func(row.Position, []byte) error) error {
	layers, err := st.stagedLayers(ids, slots)
	if err != nil {
		return err
	}
	c, err := st.store.open(selection{slots: &slots, prefix: rowsStart, layers: func(*Layers) []*layer { return layers }})
	if err != nil {
		return err
	}
	c.seek(c.prefix)
	pace := st.store.ImportPacer()
	for n, source := 0, c.first(c.prefix); source != nil && err == nil; n, source = n+1, c.first(c.prefix) {
		if err = visit(source.position, source.Value); n%rowsPerPace == 0 {
			pace()
			err = cmp.Or(err, ctx.Err())
		}
		source.next()
		c.moved()
	}
	return cmp.Or(c.close(), err)
}

// EachStaged visits the relationships of staged partitions whose resources are in the slots, in the order of
// ScanPosition for an empty filter. So repeats come side by side. The arguments are valid only during a visit.
func (st *staging) EachStaged(ctx context.Context, ids []ImportID, slots ident.SlotSet, visit func(row.Position, *tuple.Tuple) error) error {
	var e row.Edge
	var t tuple.Tuple
	return st.eachStaged(ctx, ids, slots, func(position row.Position, value []byte) error {
		if err := e.Decode(position, value); err != nil {
			return err
		}
		e.Overwrite(&t)
		return visit(position, &t)
	})
}

// FindExisting returns a relationship of the staged partitions, among those whose resource is in the slots,
// that already exists at the revision and has not expired by the time. It returns nil if there is none.
func (st *staging) FindExisting(ctx context.Context, ids []ImportID, slots ident.SlotSet, at tuple.Revision, now tuple.Time) (*tuple.Key, error) {
	c, err := st.store.open(selection{at: at, slots: &slots, snapshot: true, probing: true})
	if err != nil {
		return nil, err
	}
	if c.seek(rowsStart); c.first(rowsStart) == nil { // As for the first load of a cluster.
		_, err := st.stagedLayers(ids, slots)
		return nil, cmp.Or(c.close(), err)
	}
	var existing *tuple.Key
	var anchor []byte
	errFound := errors.New("found")
	err = st.eachStaged(ctx, ids, slots, func(position row.Position, value []byte) error {
		// Most imports bring new resources, which the filters rule out. The rows of any other are passed once, in order.
		if prefix := position[:row.AnchorLen(position)]; !bytes.Equal(prefix, anchor) {
			anchor = append(anchor[:0], prefix...)
			c.prefix = anchor
			c.seek(position)
		}
		c.passTo(position)
		if payload, found := c.payload(position); !found || payload.ExpiredAt(now) {
			return c.err
		}
		t, err := row.DecodeTuple(position, value)
		existing = &t.Key
		return cmp.Or(err, errFound)
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	if err := cmp.Or(c.close(), err); err != nil {
		return nil, err
	}
	return existing, nil
}
