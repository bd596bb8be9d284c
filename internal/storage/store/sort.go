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

// Stage durably makes a partition of a part that is sorted alone, from the frames of Spool.Send, cut to its slots by
// SlotRuns. It is Spill and Sort in one, and a small part never leaves memory in between. It fails with a *RepeatError
// if the part has a relationship twice.
func (st *staging) Stage(ctx context.Context, partition Partition, recv func() ([]byte, error)) (err error) {
	if err := st.enterForPartition(); err != nil {
		return err
	}
	defer st.store.gate.leave()
	p := newSpill(st.scratchPath())
	defer func() { err = errors.Join(err, st.store.failure.Check(st.store.fs.RemoveAll(p.dir))) }()
	part, err := st.receivePart(ctx, p, partition, recv)
	if err != nil {
		return err
	}
	var layers []*layer
	job := sorting{store: st.store, spill: p, parts: []*spilledPart{part}, memory: st.partSorting, workers: 1, leastRows: maxLayerRows}
	err = job.run(ctx, partition.Slots, func(group sorted) error {
		if layers = append(layers, group.layers...); group.repeated != nil {
			return &RepeatError{Key: *group.repeated}
		}
		return nil
	})
	if err != nil || len(layers) == 0 {
		return errors.Join(err, st.store.discard(layers...))
	}
	return st.addPartition(partition, layers)
}

// Sorting asks for some parts of a spill to be made one partition.
type Sorting struct {
	Spill ImportID `cbor:"Pile"`
	// Where Parts repeat a relationship, the last one's row counts.
	Parts []ImportID
}

// Partition returns the ID of the partition, which is the same wherever the rows are.
func (o *Sorting) Partition() ImportID {
	hash := sha256.New()
	hash.Write(o.Spill[:])
	for _, id := range o.Parts {
		hash.Write(id[:])
	}
	return ImportID(hash.Sum(nil))
}

// Sort durably makes the partition, for those of the slots that all its parts are here for. The partition grows by a few slots
// at a time, so a second call goes on where the first was stopped. The spill's other partitions are given up, as by Abandon.
//
// The spill is kept, so that a load can be sorted again with one part mended. But if the disk has no room for both,
// each of its files goes as soon as it is sorted.
func (st *staging) Sort(ctx context.Context, order Sorting, slots ident.SlotSet, othersExpire tuple.Time) (err error) {
	if err := st.store.enter(); err != nil {
		return err
	}
	defer st.store.gate.leave()
	if err := st.spillTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer st.spillTurn.Release(1)
	id := order.Partition()
	p, parts, err := st.useSpill(order)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, st.leaveSpill(p)) }()
	if err := st.abandonPartitions(func(partition *stagedPartition) bool { return partition.Spill == p.name && partition.ID != id }, othersExpire); err != nil {
		return err
	}
	for _, part := range parts {
		slots = slots.Intersect(part.Slots)
	}
	left := slots.Minus(st.slotsOfPartition(id))
	memory := newSortMemory(st.sortBytes + st.spareBytes()/2)
	job := sorting{store: st.store, spill: p, parts: parts, memory: memory, workers: runtime.GOMAXPROCS(0), leastRows: st.leastFileRows(), final: true}
	spending := st.store.checkRoom(forImports, 2*job.sizeOf(left).Bytes) != nil
	var mu sync.Mutex // guards left
	err = job.run(ctx, left, func(group sorted) error {
		if err := st.extendPartition(id, p, group); err != nil || !spending {
			return err
		}
		mu.Lock()
		left = left.Minus(group.slots)
		needed := left
		mu.Unlock()
		return st.spend(p, group.slots, needed)
	})
	if errors.Is(err, errExtentLost) {
		return errors.Join(err, st.dropDamaged(ctx, p, parts, left))
	}
	return err
}

// spareBytes is what the lists leave of their memory, which in a new cluster is nearly all. The caches of checks may
// have grown into that, so it is no more than the heap has left below its limit.
func (st *staging) spareBytes() int {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return max(min(st.store.listBytes-st.store.ResidentBytes(), int(samples[0].Value.Uint64())-int(samples[1].Value.Uint64())), 0)
}

// leastFileRows is smallFileRows, or less where a test has lowered the rows of a merge.
func (st *staging) leastFileRows() int {
	return min(st.store.mergeRowsAtLeast, DefaultMergeRows) * (smallFileRows / DefaultMergeRows)
}

// useSpill returns the spill and the parts of an order. The caller must leave the spill.
func (st *staging) useSpill(order Sorting) (*spill, []*spilledPart, error) {
	st.partitions.mu.Lock()
	defer st.partitions.mu.Unlock()
	p, parts := st.partitions.spills[order.Spill], make([]*spilledPart, len(order.Parts))
	for i, id := range order.Parts {
		parts[i] = st.partitions.spilled[id]
	}
	if p == nil || slices.ContainsFunc(parts, func(part *spilledPart) bool { return part == nil || part.spill != p }) {
		return nil, nil, errNotStaged
	}
	p.users++
	return p, parts, nil
}

// extendPartition durably adds some slots to a spill's partition. It takes over their files, even if it fails.
func (st *staging) extendPartition(id ImportID, p *spill, group sorted) error {
	tooLate := false
	err := st.savePartition(id, func(partition *stagedPartition) *stagedPartition {
		if tooLate = p.removed || p.committed; tooLate {
			return nil
		}
		if partition == nil {
			partition = newPartition(Partition{ID: id, Expires: p.expires}, group.layers)
		} else {
			partition.More = append(slices.Clip(partition.More), group.layers...)
		}
		partition.Spill, partition.Slots, partition.Repeated = p.name, partition.Slots.Union(group.slots), cmp.Or(partition.Repeated, group.repeated)
		return partition
	})
	if tooLate {
		return errors.Join(errNotStaged, st.store.discard(group.layers...))
	}
	return err
}

// spend removes a spill's files that have some of the sorted slots, and none that is still needed.
func (st *staging) spend(p *spill, sorted, needed ident.SlotSet) (err error) {
	for shard := range shardsOf(sorted) {
		if needed.Intersect(slotsOfShard(shard)).Empty() {
			err = errors.Join(err, st.store.fs.RemoveAll(st.spillPath(p, shard)))
		}
	}
	return st.store.failure.Check(err)
}

// dropDamaged drops the parts whose rows cannot be read for all the slots, so that the next survey finds them lost.
func (st *staging) dropDamaged(ctx context.Context, p *spill, parts []*spilledPart, slots ident.SlotSet) (err error) {
	for shard := range shardsOf(slots) {
		r := shardReader{store: st.store, spill: p, shard: shard}
		for i := 0; i < len(parts) && err == nil; i++ {
			if err = r.eachBundle(parts[i], func(unsorted.Bundle) error { return nil }); errors.Is(err, errExtentLost) {
				_, err = st.unspill(parts[i].ID)
			}
			st.sortSteps.Add(1)
			err = cmp.Or(err, ctx.Err())
		}
		r.close()
	}
	return err
}

// SortSteps grows for as long as any sort makes progress.
func (st *staging) SortSteps() uint64 { return st.sortSteps.Load() }
