package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
	"quillhouse.example/pemba/internal/storage/unsorted"
)

// sorting turns the parts of a spill into segments. It divides the slots into groups that fit in memory, and
// sorts and writes each group once. A slot that does not fit by itself gets several segments, one above the other.
type sorting struct {
	store   *Store
	spill   *spill
	parts   []*spilledPart
	memory  sortMemory
	workers int
	// leastRows are worth a file of their own.
	leastRows int
	// final is set if the segments may become bases.
	final bool

	catalog *unsorted.Catalog
}

// sortMemory is what some sorts share.
type sortMemory struct {
	*semaphore.Weighted
	sizeBytes int
}

func newSortMemory(sizeBytes int) sortMemory {
	return sortMemory{semaphore.NewWeighted(int64(sizeBytes)), sizeBytes}
}

// slotGroup is slots that are sorted together. Their bundles are no larger than its size.
type slotGroup struct {
	slots ident.SlotSet
	size  unsorted.Size
}

// sorted is a group's segments, from the lowest up. They are durable and open.
type sorted struct {
	slots  ident.SlotSet
	layers []*layer
	// repeated is a relationship that was left out for a later row, if any was.
	repeated *tuple.Key
}

// run passes each group to take, which owns its files from then on. Several workers may call it at once.
func (j *sorting) run(ctx context.Context, slots ident.SlotSet, take func(sorted) error) (err error) {
	shapes := make([][]unsorted.Shape, len(j.parts))
	for i, part := range j.parts {
		shapes[i] = part.Shapes
	}
	if j.catalog, err = unsorted.NewCatalog(shapes); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	groups := make(chan slotGroup)
	work := func() {
		for group := range groups {
			done, err := j.sortGroup(ctx, group)
			if err == nil {
				err = take(done)
			}
			if err != nil {
				fail(err) // Each later group then fails at once.
			}
		}
	}
	var others sync.WaitGroup
	others.Go(func() { // It keeps just ahead of the workers, so a file that it reads is still in the page cache for them.
		defer close(groups)
		if err := j.divide(ctx, slots, groups); err != nil {
			fail(err)
		}
	})
	for range j.workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return context.Cause(ctx)
}

func shardsOf(slots ident.SlotSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		last := -1
		for slot := range slots.All() {
			shard := shardOf(slot)
			if shard != last && !yield(shard) {
				return
			}
			last = shard
		}
	}
}

// sizeOf measures the shards that have any of the slots.
func (j *sorting) sizeOf(slots ident.SlotSet) (size unsorted.Size) {
	for shard := range shardsOf(slots) {
		for _, part := range j.parts {
			for _, piece := range part.piecesIn(shard) {
				size = size.Plus(unsorted.Size{Rows: int(piece.Rows), Bytes: piece.Extent.len()})
			}
		}
	}
	return size
}

// divide gives each shard a group, as merges do. It joins shards that are small, and splits those that would
// take more than a worker's part of the memory.
func (j *sorting) divide(ctx context.Context, slots ident.SlotSet, groups chan<- slotGroup) (err error) {
	fits := func(size unsorted.Size) bool {
		return size.SortBytes() <= min(j.memory.sizeBytes/j.workers, unsorted.MaxSortBytes) && size.Rows <= largeFileRows
	}
	var group slotGroup
	for shard := range shardsOf(slots) {
		own := slots.Intersect(slotsOfShard(shard))
		pieces := []slotGroup{{own, j.sizeOf(own)}}
		if own.Len() > 1 && !fits(pieces[0].size) {
			if pieces, err = j.measureSlots(ctx, own); err != nil {
				return err
			}
		}
		for i, next := range pieces {
			wantsMore := i > 0 || group.size.Rows < j.leastRows
			if takesNext := wantsMore && fits(group.size.Plus(next.size)); !takesNext && !group.slots.Empty() {
				groups <- group
				group = slotGroup{}
			}
			group.slots, group.size = group.slots.Union(next.slots), group.size.Plus(next.size)
		}
	}
	if !group.slots.Empty() {
		groups <- group
	}
	return nil
}

// measureSlots returns a group for each of some slots of one shard.
func (j *sorting) measureSlots(ctx context.Context, slots ident.SlotSet) (groups []slotGroup, _ error) {
	var sizes [slotsPerShard]unsorted.Size
	err := j.eachBundle(ctx, slots, func(_ int, b unsorted.Bundle) error {
		sizes[b.Slot%slotsPerShard] = sizes[b.Slot%slotsPerShard].Plus(b.Size())
		return nil
	})
	for slot := range slots.All() {
		groups = append(groups, slotGroup{slotRange(int(slot), 1), sizes[slot%slotsPerShard]})
	}
	return groups, err
}

// eachBundle visits the bundles of the slots, each with the number of its part. Those of one slot come in order.
func (j *sorting) eachBundle(ctx context.Context, slots ident.SlotSet, visit func(part int, b unsorted.Bundle) error) (err error) {
	pace := j.pacer()
	for shard := range shardsOf(slots) {
		r := shardReader{store: j.store, spill: j.spill, shard: shard}
		for i := 0; i < len(j.parts) && err == nil; i++ {
			err = r.eachBundle(j.parts[i], func(b unsorted.Bundle) error {
				if !slots.Has(b.Slot) {
					return nil
				}
				return visit(i, b)
			})
			pace()
			err = cmp.Or(err, ctx.Err())
		}
		r.close()
	}
	return err
}

// pacer is an import's, and counts the store's SortSteps too.
func (j *sorting) pacer() func() {
	pace := j.store.ImportPacer()
	return func() {
		j.store.sortSteps.Add(1)
		pace()
	}
}

func (j *sorting) sortGroup(ctx context.Context, group slotGroup) (sorted, error) {
	roomBytes := min(group.size.SortBytes(), j.memory.sizeBytes, unsorted.MaxSortBytes)
	if err := j.memory.Acquire(ctx, int64(roomBytes)); err != nil {
		return sorted{}, err
	}
	defer j.memory.Release(int64(roomBytes))
	bundleBytes := int(float64(group.size.Bytes) * float64(roomBytes+1) / float64(group.size.SortBytes()+1))
	sorter := unsorted.NewSorter(j.catalog, &j.store.layers.Load().cluster, bundleBytes, j.pacer())
	done := sorted{slots: group.slots}
	var held unsorted.Size
	err := j.eachBundle(ctx, group.slots, func(part int, b unsorted.Bundle) error {
		if held.Rows > 0 && held.Plus(b.Size()).SortBytes() > roomBytes {
			if err := j.write(ctx, sorter, &done); err != nil {
				return err
			}
			held = unsorted.Size{}
		}
		held = held.Plus(b.Size())
		return sorter.Add(part, b)
	})
	if err == nil {
		err = j.write(ctx, sorter, &done)
	}
	if err != nil {
		return sorted{}, errors.Join(err, j.store.discard(done.layers...))
	}
	return done, nil
}

// write empties the sorter into one more segment of a group.
func (j *sorting) write(ctx context.Context, sorter *unsorted.Sorter, group *sorted) error {
	l, err := j.store.writeSegment(group.slots, false, forImports, func(w *segment.Writer) error {
		w.Brief = !j.final
		rows := 0
		repeated, err := sorter.Drain(func(position row.Position, value []byte) error {
			w.Add(position, value, 0)
			if rows++; rows%rowsPerPace != 0 {
				return nil
			}
			return cmp.Or(w.Err(), ctx.Err())
		})
		group.repeated = cmp.Or(group.repeated, repeated)
		return err
	})
	if err != nil {
		return err
	}
	l.Staged, l.Final = true, j.final
	group.layers = append(group.layers, l)
	j.store.noteImport()
	return nil
}
