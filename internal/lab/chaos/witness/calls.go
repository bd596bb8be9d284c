package witness

import (
	"context"
	"errors"
	"fmt"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func permissions(node *target.Node) v1.PermissionsServiceClient {
	return v1.NewPermissionsServiceClient(node.Conn())
}

func touch(format string, args ...any) tuple.Update {
	return tuple.Update{Tuple: tuple.MustParse(fmt.Sprintf(format, args...))}
}

// check asks whether the key's subject has its relation or permission.
func check(ctx context.Context, node *target.Node, k tuple.Key, c *v1.Consistency) (allowed bool, at history.Snapshot, err error) {
	reply, err := permissions(node).CheckPermission(ctx, checkRequest(k, c))
	return reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION, target.SnapshotOf(reply.GetCheckedAt()), err
}

func checkRequest(k tuple.Key, c *v1.Consistency) *v1.CheckPermissionRequest {
	return &v1.CheckPermissionRequest{Consistency: c, Resource: wire.Object(k.Resource), Permission: k.Relation, Subject: wire.Subject(k.Subject)}
}

// each passes on every message of a stream that has just been opened.
func each[T any](stream grpc.ServerStreamingClient[T], err error, visit func(*T)) error {
	for err == nil {
		var message *T
		if message, err = stream.Recv(); err == nil {
			visit(message)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func keyOf(r *v1.Relationship) tuple.Key {
	return tuple.Key{Resource: wire.ObjectOf(r.GetResource()), Relation: r.GetRelation(), Subject: wire.SubjectOf(r.GetSubject())}
}

func tokenOf(s history.Snapshot) *v1.ZedToken { return &v1.ZedToken{Token: s.Token} }
