package api

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/store"
)

// partMask turns the ids of staged parts into those that a key knows them by, and back.
//
// A part does not record its types, and its id is all that it takes to commit or abandon it. So each list of types has
// ids of its own, under the cluster's secret. To a key with other types the part is lost, and must be staged again.
type partMask [16]byte

// partMaskOf returns the mask of a call's key, and holds the rest of the call to that key's types.
func (s *importService) partMaskOf(ctx context.Context) (mask partMask, _ error) {
	c := callerOf(ctx)
	first, err := c.key()
	if err != nil {
		return mask, err
	}
	_, err = c.require(func(key *auth.Key) error {
		if key.Limited() && key.Scope() != first.Scope() {
			return fault.New(codes.PermissionDenied, "", "the types of the key %q have changed during the import", key.Name)
		}
		return nil
	})
	if first.Limited() {
		id := ident.Of(s.Replica.Cluster(), "", first.Scope()) // No object has the empty type.
		mask = partMask(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.Hi), id.Lo))
	}
	return mask, err
}

func (m partMask) shown(parts ...store.ImportID) []loading.ID { return masked[loading.ID](m, parts) }

func (m partMask) stored(parts []loading.ID) []store.ImportID {
	return masked[store.ImportID](m, parts)
}

// spill is stored for the name of a spill, where zero means none.
func (m partMask) spill(name loading.ID) store.ImportID {
	if name == (loading.ID{}) {
		return store.ImportID{}
	}
	return m.stored([]loading.ID{name})[0]
}

func masked[To, From ~[16]byte](mask partMask, ids []From) (converted []To) {
	for _, id := range ids {
		for i := range mask {
			id[i] ^= mask[i]
		}
		converted = append(converted, To(id))
	}
	return converted
}
