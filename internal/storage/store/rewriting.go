package store

import (
	"context"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/ident"
)

// To merge or number lists that are in memory takes two or three further copies of them for a while. So the lists
// that are rewritten at once, on all threads together, are at most a rewrittenShare of the memory that the store could use.
const (
	rewrittenShare      = 32
	leastRewrittenBytes = 8 << 20
)

// rewriting is the room for that work.
type rewriting struct {
	mostBytes int
	taken     *semaphore.Weighted
}

func newRewriting(memoryBytes int) rewriting {
	mostBytes := max(memoryBytes/rewrittenShare, leastRewrittenBytes)
	return rewriting{mostBytes, semaphore.NewWeighted(int64(mostBytes))}
}

// do runs work on lists of some size, once there is room. Work that is too large, and cannot be divided, runs alone.
func (r rewriting) do(ctx context.Context, listBytes int, work func() error) error {
	weight := int64(min(listBytes, r.mostBytes))
	if err := r.taken.Acquire(ctx, weight); err != nil {
		return err
	}
	defer r.taken.Release(weight)
	return work()
}

// heldListBytes returns about the size of the lists that a merge of the layers' slots would make in memory.
// addedBytes are those of the delta. A merge makes none for a table that is on disk.
func heldListBytes(layers []*layer, slots ident.SlotSet, addedBytes int) (sizeBytes int) {
	holdsAny := false
	for _, l := range layers {
		shared := l.Slots.Intersect(slots).Len()
		if shared == 0 {
			continue
		}
		for _, t := range l.segment.Tables {
			isHeld := t.Resident() != nil
			if holdsAny = holdsAny || isHeld; isHeld || !l.isBase() {
				sizeBytes += t.ListBytes * shared / max(l.SlotCount, 1)
			}
		}
	}
	if !holdsAny {
		return 0
	}
	return sizeBytes + addedBytes
}

// longestHeldListBytes returns the size of the longest list in memory that the slots may have. Sizes by slot miss that.
func longestHeldListBytes(layers []*layer, slots ident.SlotSet) (sizeBytes int) {
	for _, l := range layers {
		for _, t := range l.segment.Tables {
			if t.LongestListBytes() > sizeBytes && t.Resident() != nil && !l.Slots.Intersect(slots).Empty() {
				sizeBytes = t.LongestListBytes()
			}
		}
	}
	return sizeBytes
}

// rewrittenBytes returns what a merge of the slots needs of the room for rewriting.
func (v *Layers) rewrittenBytes(slots ident.SlotSet) int {
	return heldListBytes(v.all, slots, v.rows.Size(slots).FileBytes)
}
