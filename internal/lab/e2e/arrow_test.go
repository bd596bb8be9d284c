package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const misspeltBan = `definition user {}
definition folder {
	relation banned: user
}
definition doc {
	relation parent: folder
	relation viewer: user
	permission view = viewer - parent->baned
	permission edit = parent->editor
	permission list = viewer - parent.all(bannd)
}`

func TestValidateReportsEveryDeadArrow(t *testing.T) {
	mended := strings.NewReplacer("baned", "banned", "bannd", "banned").Replace(misspeltBan)
	for text, want := range map[string]struct {
		code  int
		parts []string
	}{
		misspeltBan: {1, []string{"zed: schema line 8, column 29", "`baned`", "warning: schema line 9", "zed: schema line 10"}},
		mended:      {0, []string{"warning: schema line 9", "`editor`"}},
	} {
		path := filepath.Join(t.TempDir(), "schema.zed")
		must(t, os.WriteFile(path, []byte(text), 0o600))
		output, code := start(t, "validate", path).wait()
		for _, part := range want.parts {
			if code != want.code || !strings.Contains(output, part) {
				t.Errorf("got %d, %s; want %d with %q", code, output, want.code, part)
			}
		}
	}
}

func TestDeadBanIsRefusedUnlessItWasStored(t *testing.T) {
	old, restored := testcluster.Start(t, testcluster.Options{Loopback: true}), testcluster.Start(t, testcluster.Options{Loopback: true})
	_, err := old.Nodes[0].Client().WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: misspeltBan})
	if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "`baned`") {
		t.Fatalf("writing the schema gave %v", err)
	}

	old.Nodes[0].MustStoreSchema(misspeltBan)
	old.Nodes[0].Client().MustWrite(testcluster.Touch("doc:plan#viewer@user:ana"))
	old.Nodes[0].Stop()
	old.Nodes[0].Start()
	old.AwaitServing()
	dir := filepath.Join(t.TempDir(), "backup")
	for i, cluster := range []*testcluster.Cluster{old, restored} {
		command := []string{"backup", "restore"}[i]
		if output, code := start(t, command, dir, "--endpoint", cluster.Nodes[0].API, "--key", testcluster.Key).wait(); code != 0 {
			t.Fatalf("%s gave %d: %s", command, code, output)
		}
		client := cluster.Nodes[0].Client()
		reply, err := client.ReadSchema(t.Context(), &v1.ReadSchemaRequest{})
		if err != nil || reply.GetSchemaText() != misspeltBan || !client.MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
			t.Errorf("after the %s, the cluster lacks its schema or data: %v, %v", command, reply, err)
		}
	}
}
