package store

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A load into empty slots has been written as their bases would be. So its layers become those bases, with no merge.

// promotable returns a layer that is all that its slots hold up to its revision, or nil.
func (v *Layers) promotable(applied tuple.Revision) *layer {
	for _, l := range v.all {
		isReady := l.Final && !l.isBase() && l.Last <= applied && l.Slots.Minus(v.mergeable()).Empty()
		if isReady && v.rows.Occupied().Intersect(l.Slots).Empty() && !slices.ContainsFunc(v.all, l.needsMergingWith) {
			return l
		}
	}
	return nil
}

// needsMergingWith reports whether a base of the layer's slots, at its revision, would have rows of another.
func (l *layer) needsMergingWith(other *layer) bool {
	isSpent := other.segment.Rows() == 0 && other.Last <= l.Last
	return other != l && other.First <= l.Last && !isSpent && !other.Slots.Intersect(l.Slots).Empty()
}

// promote makes bases of the promotable layers. The caller has the turn to merge.
func (m *merger) promote() error {
	durable, err := m.store.Sync()
	if err != nil {
		return err
	}
	return m.store.install(func(v *Layers) (spent []*layer) {
		for next := v.promotable(durable); next != nil; next = v.promotable(durable) {
			base := *next
			base.First, v.all = 0, slices.DeleteFunc(v.all, func(l *layer) bool { return l == next })
			spent = append(spent, v.replace(&base, func(l *layer) bool { return l.Last <= base.Last })...)
		}
		return spent
	})
}
