package witness

import (
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// WriteSmall touches one relationship on a connection to a node, and records that.
func (w *Witness) WriteSmall(ctx context.Context, node *target.Node, conn *grpc.ClientConn) error {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	out := write{sent: w.now(), updates: []tuple.Update{touch("team:flood#member@user:flooder")}}
	updates, err := wire.Updates(out.updates)
	if err != nil {
		return err
	}
	reply, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: updates})
	out.Snapshot = target.SnapshotOf(reply.GetWrittenAt())
	w.answered("write of a flood", node, out.sent, err)
	w.record(out)
	return err
}
