package e2e

import (
	"slices"
	"syscall"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestUpgradeFromTheFirstReleaseKeepsEverySnapshot follows CHANGELOG.md, and kills a node of each cell in its migration.
func TestUpgradeFromTheFirstReleaseKeepsEverySnapshot(t *testing.T) {
	u := startRelease(t, *release, "--nodes", "2", "--cells", "1")
	var snapshots []snapshot
	keep := func(token *v1.ZedToken) {
		snapshots = append(snapshots, snapshot{token, export(t, u.nodes()[0].API, wire.Exactly(token))})
	}
	u.clients[0].MustWriteSchema(smallSchema)
	var loaded *v1.ZedToken
	for batch := range 20 {
		var rows []string
		for user := range 500 {
			rows = append(rows, viewer(batch*500+user, user))
		}
		loaded = u.clients[0].MustWrite(testcluster.Touch(rows...))
	}
	keep(loaded)

	u.restart(u.voters()...)
	for i, cell := range slices.Collect(slices.Chunk(u.nodes(), 2)) {
		keep(u.clients[0].MustWrite(testcluster.Delete(viewer(i, i))))
		u.stop(cell...)
		awaitSegments := storefault.WatchSegments(cell[0].Data)
		u.start(self(t), cell...)
		if !awaitSegments(t.Context(), 1+4*i) {
			t.Fatal("no store was migrated")
		}
		u.running[cell[0].Name].signal(syscall.SIGKILL)
		u.start(self(t), cell[0])
		u.awaitCleanStatus("the upgrade of " + cell[0].Name + " and its cell")
	}
	u.awaitFormat(format.Newest)

	for _, p := range u.nodes() {
		if storefault.WasSetAside(vfs.Default, p.Data) {
			t.Errorf("%s gave up its store in the migration", p.Name)
		}
		for i, s := range snapshots {
			if len(s.rows) != 10_000-i || !slices.Equal(export(t, p.API, wire.Exactly(s.token)), s.rows) {
				t.Errorf("%s has changed the snapshot at revision %d", p.Name, testcluster.Revision(s.token))
			}
		}
	}
}
