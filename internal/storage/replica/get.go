package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	getMethod = "replica.get"
	// maxGetKeys relationships fit one reply, even with the largest contexts.
	maxGetKeys = 2048
)

// Found is the state of one relationship.
type Found struct {
	Exists  bool          `cbor:"1,keyasint,omitempty"`
	Payload tuple.Payload `cbor:"2,keyasint,omitzero"`
}

// Get returns the state of each relationship, wherever it is held. An expired one does not exist.
func (r *Replica) Get(ctx context.Context, snapshot *Snapshot, keys []tuple.Key) ([]Found, error) {
	return r.get(ctx, snapshot, keys, false)
}

// Probe is Get without caveats and their contexts, so its result is small.
func (r *Replica) Probe(ctx context.Context, snapshot *Snapshot, keys []tuple.Key) ([]Found, error) {
	return r.get(ctx, snapshot, keys, true)
}

func (r *Replica) get(ctx context.Context, snapshot *Snapshot, keys []tuple.Key, bare bool) (all []Found, _ error) {
	if _, err := r.Await(ctx, snapshot.Revision); err != nil {
		return nil, err
	}
	for page := range slices.Chunk(keys, maxGetKeys) {
		found, err := r.getPage(ctx, snapshot, page, bare)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

func (r *Replica) getPage(ctx context.Context, snapshot *Snapshot, keys []tuple.Key, bare bool) ([]Found, error) {
	indexes, slots := make([]int, len(keys)), make([]ident.Slot, len(keys))
	for i, key := range keys {
		indexes[i], slots[i] = i, r.Cluster().Of(key.Resource).Slot()
	}
	ask := func(ctx context.Context, m *placement.Member, slots ident.SlotSet, indexes []int) ([]Found, error) {
		request := getRequest{At: snapshot.Revision, Now: snapshot.Time, Slots: slots, Bare: bare}
		for _, i := range indexes {
			request.Keys = tuple.AppendKey(request.Keys, keys[i])
		}
		found, err := call(ctx, r, m, getMethod, r.getLocal, request)
		if err == nil && len(found) != len(indexes) {
			err = fmt.Errorf("asked about %d relationships, and was told of %d", len(indexes), len(found))
		}
		return found, err
	}
	parts, err := gatherItems(ctx, r, snapshot.Revision, indexes, func(i int) ident.Slot { return slots[i] }, ask)
	found := make([]Found, len(keys))
	for _, part := range parts {
		for j, i := range part.value.items {
			found[i] = part.value.reply[j]
		}
	}
	return found, err
}

type getRequest struct {
	At    tuple.Revision
	Now   tuple.Time
	Slots ident.SlotSet // those of the keys' resources
	Keys  []byte
	// Bare asks for no caveats.
	Bare bool `cbor:",omitempty"`
}

func (r *Replica) getLocal(ctx context.Context, request getRequest) ([]Found, error) {
	var all []Found
	err := r.awaitSlots(ctx, request.Slots, request.At, func() error {
		decoder := tuple.NewDecoder(string(request.Keys))
		for decoder.Len() > 0 && ctx.Err() == nil {
			key := decoder.Key()
			payload, exists, err := r.Lookup(key.Resource.Type, r.Cluster().Of(key.Resource), key.Relation, key.Subject, request.At)
			if err != nil {
				return err
			}
			if request.Bare {
				payload = tuple.Payload{Expires: payload.Expires}
			}
			var found Found
			if exists && !payload.ExpiredAt(request.Now) {
				found = Found{Exists: true, Payload: payload}
			}
			all = append(all, found)
		}
		return cmp.Or(ctx.Err(), decoder.Finish())
	})
	return all, err
}
