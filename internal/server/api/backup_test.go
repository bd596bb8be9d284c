package api_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestOnlyAKeyThatMayReadEverythingFollowsTheLog(t *testing.T) {
	const keys = "all read-only all\ndocs read-only,read-schema:doc docs\nauditor audit auditor\nexporter export,read-schema exporter"
	withKeyFile(t, testcluster.Options{}, keys, func(r rekeyed) {
		after := r.admin.MustWriteSchema(partlyReached).GetToken()
		r.admin.MustAllow(wire.AtLeast(r.admin.MustWrite(nil)), "doc:plan#view@user:ana")
		for name, want := range map[string]codes.Code{"all": codes.OK, "docs": codes.PermissionDenied, "auditor": codes.PermissionDenied, "exporter": codes.PermissionDenied} {
			conn := r.as(name).Conn
			stream := must.Get(conn.NewStream(r.Context(), &grpc.StreamDesc{ServerStreams: true}, trail.FollowMethod))
			_ = stream.SendMsg(must.Get(loading.Encode(trail.Follow{After: after})))
			if err := stream.RecvMsg(new(wrapperspb.BytesValue)); status.Code(err) != want {
				r.Errorf("following with the key %s gave %v", name, err)
			}
			stream = must.Get(conn.NewStream(r.Context(), &grpc.StreamDesc{ServerStreams: true}, trail.KeysMethod))
			_ = stream.SendMsg(must.Get(loading.Encode(trail.Keys{Through: after})))
			if err := stream.RecvMsg(new(wrapperspb.BytesValue)); (err == nil) != (name == "all" || name == "exporter") {
				r.Errorf("asking for the idempotency keys with the key %s gave %v", name, err)
			}
			if err := (loading.Client{Conn: conn}).Inherit(r.Context(), loading.Inherit{}); status.Code(err) != codes.PermissionDenied {
				r.Errorf("adding to the trail with the key %s gave %v", name, err)
			}
		}
	})
}
