package api_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestRemovingAKeyEndsItsOpenStreams(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	save := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Error(err)
		}
	}
	save("old read-write leaked\n")
	options := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }}
	simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		rows := numbered("doc:"+strings.Repeat("x", 1000)+"%d#viewer@user:ana", 2000) // More than a window holds.
		must.Get(importAll(t, c, rows...))
		holder := testcluster.Connect(t, cluster.Nodes[0].API, "leaked", grpc.WithContextDialer(cluster.Nodes[0].Dial), grpc.WithStaticStreamWindowSize(1<<16))
		export := must.Get(holder.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: wire.Latest(), OptionalLimit: 10}))
		must.Get(export.Recv())
		load := must.Get(holder.ImportBulkRelationships(t.Context()))
		if err := load.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{relationship(anaViews)}}); err != nil {
			t.Fatal(err)
		}

		save("")
		time.Sleep(2 * time.Second)
		_, err := load.CloseAndRecv()
		wantError(t, err, codes.PermissionDenied, "", "invalid key")
		_, err = drain(export, nil)
		wantError(t, err, codes.PermissionDenied, "", "invalid key")
		wantSame(t, everything(t, c), rows)
	})
}
