package witness

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestTheWatcherRefusesASpoiltStream(t *testing.T) {
	touches := func(n int, key func(int) tuple.Key) (all []*v1.RelationshipUpdate) {
		for i := range n {
			r, err := wire.Relationship(tuple.Tuple{Key: key(i)})
			if err != nil {
				t.Fatal(err)
			}
			all = append(all, &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: r})
		}
		return all
	}
	written := func(revision uint64, updates ...[]*v1.RelationshipUpdate) *v1.WatchResponse {
		token := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64([]byte{1}, revision))
		return &v1.WatchResponse{ChangesThrough: &v1.ZedToken{Token: token}, Updates: slices.Concat(updates...)}
	}
	imported := func(revision uint64, updates ...[]*v1.RelationshipUpdate) *v1.WatchResponse {
		reply := written(revision, updates...)
		reply.OptionalTransactionMetadata = &structpb.Struct{Fields: map[string]*structpb.Value{"pemba_import": structpb.NewStringValue("")}}
		return reply
	}
	rows, others := touches(parcelSize, parcel{id: 0xab}.key), touches(1, parcel{id: 2}.key)
	crates := touches(crateCount, func(i int) tuple.Key { return touch("crate:c%d#holder@user:w0", i).Key })
	deleted := []*v1.RelationshipUpdate{{Operation: v1.RelationshipUpdate_OPERATION_DELETE, Relationship: rows[0].Relationship}}

	for name, stream := range map[string][]*v1.WatchResponse{
		"sound":                           {imported(4, rows[:9]), imported(5, rows[9:]), written(6, crates[:9]), written(7, crates[9:]), written(8, others), written(8)},
		"a repeated write":                {written(5, others), written(5, others)},
		"a large write's token too early": {written(5, crates[:9]), written(5, crates[9:])},
		"a large write that goes back":    {written(4), written(3, crates[:9]), written(5, crates[9:])},
		"a write inside a large write":    {written(3, crates[:9]), written(4, others), written(5, crates[9:])},
		"a checkpoint inside an import":   {imported(4, rows[:9]), written(5)},
		"an import's token too early":     {imported(5, rows[:9]), imported(5, rows[9:])},
		"an import cut short":             {imported(4, rows[:9]), imported(5, rows[10:])},
		"a repeated row":                  {imported(5, rows, rows[:1])},
		"another import's row":            {imported(5, rows[1:], others)},
		"a deletion for a row":            {imported(5, rows[1:], deleted)},
	} {
		var (
			w     watcher
			begun unfinished
			err   error
		)
		for _, reply := range stream {
			err = errors.Join(err, w.take(&begun, reply))
		}
		if sound := name == "sound"; sound != (err == nil) || sound && len(w.entries) != 3 {
			t.Errorf("%s: got %d commits and %v", name, len(w.entries), err)
		}
	}
}
