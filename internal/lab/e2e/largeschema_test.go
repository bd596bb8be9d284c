package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestTheLargestStoredSchemaIsBackedUpAndRestored(t *testing.T) {
	// It is past the limits on parts and complexity, JSON spells each > in six bytes, and mending makes it longer.
	text, types := "definition user {}\ncaveat big(x int) { [x]"+strings.Repeat(".map(a, {a: a})", 12)+".size() > 0 }\n", "doc"
	for i := range 500 {
		text, types = text+fmt.Sprintf("definition t_%d {}\n", i), types+fmt.Sprint(" | t_", i)
	}
	text += "definition doc {\nrelation viewer: user\nrelation parent: " + types + "\npermission view = viewer" + strings.Repeat(" + parent->view", 700) + " }\n//"
	text += strings.Repeat(">", schema.MaxSizeBytes-len(text))

	old, restored := testcluster.Start(t, testcluster.Options{Loopback: true}), testcluster.Start(t, testcluster.Options{Loopback: true})
	old.Nodes[0].MustStoreSchema(text)
	old.Nodes[0].Client().MustWrite(testcluster.Touch("doc:plan#viewer@user:ana"))
	dir := filepath.Join(t.TempDir(), "backup")
	for i, cluster := range []*testcluster.Cluster{old, restored} {
		command := []string{"backup", "restore"}[i]
		if output, code := start(t, command, dir, "--endpoint", cluster.Nodes[0].API, "--key", testcluster.Key).wait(); code != 0 {
			t.Fatalf("%s gave %d: %s", command, code, output)
		}
	}
	if !restored.Nodes[0].Client().MustAllow(wire.Latest(), "doc:plan#view@user:ana") {
		t.Error("the restored cluster denies")
	}
}
