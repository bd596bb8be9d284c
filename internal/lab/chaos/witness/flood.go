package witness

import (
	"context"
	"fmt"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// floodUpdates makes a write of a flood heavy enough that one connection's calls can fill a node's queue.
const floodUpdates = 10

var busy = change.ErrBusy.Error()

// WriteSmall sends one write of a flood, which deletes relationships that no other write names, and reports whether
// the node refused it for overload. Such a write is left out of the record, so the judge fails a log that has it.
func (w *Witness) WriteSmall(ctx context.Context, node *target.Node, conn *grpc.ClientConn) (refused bool) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	out, id := write{sent: w.now()}, fmt.Sprint("flood", w.flooded.Add(1))
	for i := range floodUpdates {
		out.updates = append(out.updates, tuple.Update{Tuple: touch("parcel:%s#holder@user:w%d", id, i).Tuple, Delete: true})
	}
	updates, _ := wire.Updates(out.updates) // They have no conditions, which alone can fail.
	reply, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: updates})
	w.answered("flooding write", node, err)
	if status.Convert(err).Message() == busy {
		return true
	}
	out.Snapshot = target.SnapshotOf(reply.GetWrittenAt())
	w.record(out)
	return false
}
