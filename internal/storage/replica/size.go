package replica

import (
	"context"
	"math/rand/v2"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Only an object's owners know its size, and asking them for every write would cost more than the write. So a node asks
// at random, once in about 64 KiB that its writes add, and always about an object that it has last found full. An object
// thus passes its limit by about that much for each node, of the 128 MiB that it has to spare before checks fail.
//
// Writes that are in flight do not see each other. So one that crowds an object (list.Crowds) conflicts with any other that does.
const (
	sizesMethod = "replica.sizes"
	// sampleShare is that size, as a part of the limit.
	sampleShare = 4096
	// roomyWrites is how many like it the object must have room for.
	roomyWrites = 64
)

// LimitGrowth refuses a write that would take an object past its limit, and may add claims to it.
// It is for the writes that are WorthMeasuring.
func (r *Replica) LimitGrowth(ctx context.Context, snapshot *Snapshot, p *change.Proposal) error {
	limit := r.store.MaxObjectBytes()
	var objects []tuple.Object
	added := map[tuple.Object]int{}
	for i := range p.Updates {
		if u := &p.Updates[i]; addedBytes(snapshot, u) > 0 {
			if added[u.Resource] == 0 {
				objects = append(objects, u.Resource)
			}
			added[u.Resource] += addedBytes(snapshot, u)
		}
	}
	stored, err := r.sizes(ctx, snapshot.Revision, objects)
	if err != nil {
		return err
	}
	for _, object := range objects {
		if stored[object]+added[object] > limit {
			r.fullObjects.Store(object, nil)
			return list.Overfull(object, limit)
		}
		r.fullObjects.Delete(object)
		if list.Crowds(stored[object], added[object], limit, roomyWrites) {
			p.Absent = append(p.Absent, change.Crowds(object))
		}
	}
	return nil
}

func addedBytes(snapshot *Snapshot, u *tuple.Update) int {
	if u.Delete {
		return 0
	}
	return list.WalkedBytes(list.KindOfKey(snapshot.Plan, &u.Key), u.Payload)
}

// WorthMeasuring draws whether a write must pass LimitGrowth. It does not wait.
func (r *Replica) WorthMeasuring(snapshot *Snapshot, updates []tuple.Update) bool {
	total := 0
	for i := range updates {
		if size := addedBytes(snapshot, &updates[i]); size > 0 {
			if _, full := r.fullObjects.Load(updates[i].Resource); full {
				return true
			}
			total += size
		}
	}
	return total > 0 && rand.N(r.store.MaxObjectBytes()/sampleShare+1) < total
}

type sizesRequest struct {
	At      tuple.Revision
	Slots   ident.SlotSet // those of the objects
	Objects []tuple.Object
}

type objectSize struct {
	Object tuple.Object
	Bytes  int
}

// sizes returns store.ObjectBytes of each object, wherever it is held, as of a revision or later.
func (r *Replica) sizes(ctx context.Context, at tuple.Revision, objects []tuple.Object) (map[tuple.Object]int, error) {
	sizes := map[tuple.Object]int{}
	slotOf := func(object tuple.Object) ident.Slot { return r.Cluster().Of(object).Slot() }
	ask := func(ctx context.Context, m *placement.Member, slots ident.SlotSet, objects []tuple.Object) ([]objectSize, error) {
		return call(ctx, r, m, sizesMethod, r.sizesLocal, sizesRequest{At: at, Slots: slots, Objects: objects})
	}
	for page := range slices.Chunk(objects, maxGetKeys) {
		parts, err := gatherItems(ctx, r, at, page, slotOf, ask)
		if err != nil {
			return nil, err
		}
		for _, part := range parts {
			for _, size := range part.value.reply {
				sizes[size.Object] = size.Bytes
			}
		}
	}
	return sizes, nil
}

// sizesLocal leaves out the objects that take nothing.
func (r *Replica) sizesLocal(ctx context.Context, request sizesRequest) (sizes []objectSize, _ error) {
	if _, err := r.Await(ctx, request.At); err != nil {
		return nil, err
	}
	err := r.readSlots(request.Slots, request.At, func() error {
		for _, object := range request.Objects {
			if size := r.store.ObjectBytes(object); size > 0 {
				sizes = append(sizes, objectSize{object, size})
			}
		}
		return nil
	})
	return sizes, err
}
