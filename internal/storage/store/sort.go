package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/unsorted"
)

// RepeatError reports a relationship that an import holds twice.
type RepeatError struct{ Key tuple.Key }

func (e *RepeatError) Error() string { return "the import holds " + e.Key.String() + " twice" }

// Stage durably makes a share of a part that is sorted alone, from the frames of Spool.Send, cut to its slots by
// SlotRuns. It is Pile and Sort in one, and a small part never leaves memory in between. It fails with a *RepeatError
// if the part has a relationship twice.
func (s *Store) Stage(ctx context.Context, share Share, recv func() ([]byte, error)) (err error) {
	if err := s.enterForShare(); err != nil {
		return err
	}
	defer s.gate.leave()
	p := newPile(s.scratchPath())
	defer func() { err = errors.Join(err, s.failure.Check(s.fs.RemoveAll(p.dir))) }()
	part, err := s.receivePart(ctx, p, share, recv)
	if err != nil {
		return err
	}
	var layers []*layer
	job := sorting{store: s, pile: p, parts: []*piledPart{part}, memory: s.partSorting, workers: 1, leastRows: maxLayerRows}
	err = job.run(ctx, share.Slots, func(group sorted) error {
		if layers = append(layers, group.layers...); group.repeated != nil {
			return &RepeatError{Key: *group.repeated}
		}
		return nil
	})
	if err != nil || len(layers) == 0 {
		return errors.Join(err, s.discard(layers...))
	}
	return s.addShare(share, layers)
}

// Sorting asks for some parts of a pile to be made one share.
type Sorting struct {
	Pile ImportID
	// Where Parts repeat a relationship, the last one's row counts.
	Parts []ImportID
}

// Share returns the ID of the share, which is the same wherever the rows are.
func (o *Sorting) Share() ImportID {
	hash := sha256.New()
	hash.Write(o.Pile[:])
	for _, id := range o.Parts {
		hash.Write(id[:])
	}
	return ImportID(hash.Sum(nil))
}

// Sort durably makes the share, for those of the slots that all its parts are here for. The share grows by a few slots
// at a time, so a second call goes on where the first was stopped. The pile's other shares are given up, as by Abandon.
//
// The pile is kept, so that a load can be sorted again with one part mended. But if the disk has no room for both,
// each of its files goes as soon as it is sorted.
func (s *Store) Sort(ctx context.Context, order Sorting, slots ident.SlotSet, othersExpire tuple.Time) (err error) {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.gate.leave()
	if err := s.pileTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pileTurn.Release(1)
	id := order.Share()
	p, parts, err := s.usePile(order)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.leavePile(p)) }()
	if err := s.abandonShares(func(share *stagedShare) bool { return share.Pile == p.name && share.ID != id }, othersExpire); err != nil {
		return err
	}
	for _, part := range parts {
		slots = slots.Intersect(part.Slots)
	}
	left := slots.Minus(s.slotsOfShare(id))
	memory := newSortMemory(s.sortBytes + s.spareBytes()/2)
	job := sorting{store: s, pile: p, parts: parts, memory: memory, workers: runtime.GOMAXPROCS(0), leastRows: s.leastFileRows(), final: true}
	spending := s.checkRoom(forImports, 2*job.sizeOf(left).Bytes) != nil
	var mu sync.Mutex // guards left
	err = job.run(ctx, left, func(group sorted) error {
		if err := s.extendShare(id, p, group); err != nil || !spending {
			return err
		}
		mu.Lock()
		left = left.Minus(group.slots)
		needed := left
		mu.Unlock()
		return s.spend(p, group.slots, needed)
	})
	if errors.Is(err, errExtentLost) {
		return errors.Join(err, s.dropDamaged(ctx, p, parts, left))
	}
	return err
}

// spareBytes is what the lists leave of their memory, which in a new cluster is nearly all. The caches of checks may
// have grown into that, so it is no more than the heap has left below its limit.
func (s *Store) spareBytes() int {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return max(min(s.listBytes-s.ResidentBytes(), int(samples[0].Value.Uint64())-int(samples[1].Value.Uint64())), 0)
}

// leastFileRows is smallFileRows, or less where a test has lowered the rows of a merge.
func (s *Store) leastFileRows() int {
	return min(s.mergeRowsAtLeast, DefaultMergeRows) * (smallFileRows / DefaultMergeRows)
}

// usePile returns the pile and the parts of an order. The caller must leave the pile.
func (s *Store) usePile(order Sorting) (*pile, []*piledPart, error) {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	p, parts := s.shares.piles[order.Pile], make([]*piledPart, len(order.Parts))
	for i, id := range order.Parts {
		parts[i] = s.shares.piled[id]
	}
	if p == nil || slices.ContainsFunc(parts, func(part *piledPart) bool { return part == nil || part.pile != p }) {
		return nil, nil, errNotStaged
	}
	p.users++
	return p, parts, nil
}

// extendShare durably adds some slots to a pile's share. It takes over their files, even if it fails.
func (s *Store) extendShare(id ImportID, p *pile, group sorted) error {
	tooLate := false
	err := s.saveShare(id, func(share *stagedShare) *stagedShare {
		if tooLate = p.removed || p.committed; tooLate {
			return nil
		}
		if share == nil {
			share = newShare(Share{ID: id, Expires: p.expires}, group.layers)
		} else {
			share.More = append(slices.Clip(share.More), group.layers...)
		}
		share.Pile, share.Slots, share.Repeated = p.name, share.Slots.Union(group.slots), cmp.Or(share.Repeated, group.repeated)
		return share
	})
	if tooLate {
		return errors.Join(errNotStaged, s.discard(group.layers...))
	}
	return err
}

// spend removes a pile's files that have some of the sorted slots, and none that is still needed.
func (s *Store) spend(p *pile, sorted, needed ident.SlotSet) (err error) {
	for shard := range shardsOf(sorted) {
		if needed.Intersect(slotsOfShard(shard)).Empty() {
			err = errors.Join(err, s.fs.RemoveAll(s.pilePath(p, shard)))
		}
	}
	return s.failure.Check(err)
}

// dropDamaged drops the parts whose rows cannot be read for all the slots, so that the next survey finds them lost.
func (s *Store) dropDamaged(ctx context.Context, p *pile, parts []*piledPart, slots ident.SlotSet) (err error) {
	for shard := range shardsOf(slots) {
		r := shardReader{store: s, pile: p, shard: shard}
		for i := 0; i < len(parts) && err == nil; i++ {
			if err = r.eachBundle(parts[i], func(unsorted.Bundle) error { return nil }); errors.Is(err, errExtentLost) {
				_, err = s.unpile(parts[i].ID)
			}
			s.sortSteps.Add(1)
			err = cmp.Or(err, ctx.Err())
		}
		r.close()
	}
	return err
}

// SortSteps grows for as long as any sort makes progress.
func (s *Store) SortSteps() uint64 { return s.sortSteps.Load() }
