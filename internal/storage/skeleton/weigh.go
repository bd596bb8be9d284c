package skeleton

import (
	"context"
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A link takes linkBytes in each direction, and a nested object nestedBytes more than another, for its label and its way up.
const linkBytes, nestedBytes = 4, 12

// Counter tells how many relationships a cell has without reading them, as a replica.Replica does.
type Counter interface {
	BoundEdges(*plan.Type) (replica.EdgeCount, bool)
	SampleEdges(context.Context, replica.EdgeQuery) (replica.EdgeCount, error)
}

// weighed is the kinds of one type that a layout holds.
type weighed struct {
	kinds []*plan.Kind
	nests bool
}

func (w *weighed) of() *plan.Type { return w.kinds[0].Relation.Type }

// leastBytes errs low, so that what it rules out would not have fitted.
func (w *weighed) leastBytes(c replica.EdgeCount) int {
	if w.nests {
		return c.Objects*(objectBytes+nestedBytes) + 2*c.Edges*linkBytes
	}
	return c.Objects*objectBytes + c.Edges*linkBytes
}

// heldTypes returns those that nest first, since they are the last to be left out.
func (l *layout) heldTypes() (types []weighed) {
	tables := byResourceType(slices.DeleteFunc(slices.Clone(l.plan.Kinds), func(k *plan.Kind) bool { return !l.wants(k, down) }))
	for _, nests := range []bool{true, false} {
		for _, kinds := range tables {
			if slices.ContainsFunc(kinds, func(k *plan.Kind) bool { return l.wants(k, up) }) == nests {
				types = append(types, weighed{kinds, nests})
			}
		}
	}
	return types
}

// unfitTypes names those that the counts at a revision show not to fit, so that a node never fills its memory to learn
// that. Where they leave it open, only reading tells.
func (f *follower) unfitTypes(ctx context.Context, revision tuple.Revision) (unfit []string, _ error) {
	counter, spareBytes := f.keeper.config.Counter, withSlack(f.keeper.config.MaxBytes)
	f.mu.Lock()
	types := f.wanted.heldTypes()
	f.mu.Unlock()
	if counter == nil || surelyFit(types, counter, spareBytes) {
		return nil, nil
	}
	for _, t := range types {
		count, err := counter.SampleEdges(ctx, replica.EdgeQuery{Revision: revision, Kinds: t.kinds})
		switch neededBytes := t.leastBytes(count); {
		case err != nil:
			return unfit, err
		case neededBytes <= spareBytes:
			spareBytes -= neededBytes
		default:
			unfit = append(unfit, t.of().Name)
			f.keeper.config.Logger.Info("a type would not fit in the skeleton, so checks will ask its owners", "type", t.of().Name, "least_bytes", neededBytes)
		}
	}
	return unfit, nil
}

func surelyFit(types []weighed, counter Counter, spareBytes int) bool {
	for _, t := range types {
		count, known := counter.BoundEdges(t.of())
		if spareBytes -= t.leastBytes(count); !known || spareBytes < 0 {
			return false
		}
	}
	return true
}

// without returns the error that has the graph replaced by one that leaves out some more types.
func (f *follower) without(types ...string) error {
	omitted := omissions{subjects: true, types: map[string]bool{}}
	maps.Copy(omitted.types, f.omitted.types)
	for _, name := range types {
		omitted.types[name] = true
	}
	return &fullError{omitted}
}

// weighRead fails a read of whole types that would not fit, as filling the memory would have.
func (f *follower) weighRead(p part, r *read) error {
	if p != innerPart || r.imported {
		return nil
	}
	switch unfit, err := f.unfitTypes(r.ctx, r.revision); {
	case unfit == nil:
		return err
	case f.filled.Load(): // It goes on serving what it has.
		return &tableError{unfit[0], errFull}
	default:
		return f.without(unfit...)
	}
}
