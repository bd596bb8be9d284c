package api_test

import (
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAnObjectWhoseContextsPassOneFrameIsServedByEveryNode(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("with the race detector this takes a minute and 5 GB")
	}
	const contextBytes = 24_900
	const rows = mesh.MaxFrameBytes/contextBytes + 10
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	synctest.Test(t, func(t *testing.T) { // It takes much memory, so it does not run beside others.
		cluster := testcluster.Start(t, testcluster.Options{Nodes: 2, Cells: 1})
		first := cluster.Nodes[0].Client()
		first.MustWriteSchema("caveat padded(pad string) { pad != '' }\ndefinition user {}\ndefinition doc { relation viewer: user | user with padded }")
		padded := tuple.MustParse(`doc:large#viewer@user:u[padded:{"pad":"` + strings.Repeat("x", contextBytes) + `"}]`)
		updates, again := make([]tuple.Update, rows), new(v1.ImportBulkRelationshipsRequest)
		for i := range updates {
			updates[i].Tuple = padded
			updates[i].Subject.ID = fmt.Sprint("u", i)
			again.Relationships = append(again.Relationships, &v1.Relationship{
				Resource: wire.Object(padded.Resource), Relation: padded.Relation, Subject: wire.Subject(updates[i].Subject),
			})
		}
		for page := range slices.Chunk(updates, 100) {
			first.MustWrite(page)
		}
		for _, node := range cluster.Nodes {
			c := node.Client()
			_, err := c.CheckPermission(t.Context(), &v1.CheckPermissionRequest{
				Consistency: wire.Latest(), Resource: wire.Object(padded.Resource), Permission: "viewer", Subject: wire.Subject(updates[0].Subject),
			})
			if err != nil {
				t.Errorf("a check on %s: %v", node.Name, err)
			}
			stream, err := c.ImportBulkRelationships(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			_ = stream.Send(again) // The reply has any error.
			if _, err := stream.CloseAndRecv(); status.Code(err) != codes.AlreadyExists {
				t.Errorf("an import of the same rows on %s: %v", node.Name, err)
			}
		}
		deletion := must.Get(first.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{
			RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"},
		})).DeletedAt.Token
		for _, node := range cluster.Nodes {
			undo := must.Get(node.Client().Conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, trail.UndoMethod))
			err := undo.SendMsg(must.Get(loading.Encode(trail.Request{First: deletion, Last: deletion, InParts: true})))
			if err == nil {
				_, err = loading.Receive[trail.Entry](undo.RecvMsg) // It has read every row by then.
			}
			if err != nil {
				t.Errorf("an undo on %s: %v", node.Name, err)
			}
		}
	})
}
