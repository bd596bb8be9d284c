package e2e

import (
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var secondRelease = flag.String("second-release", "", "the binary of 4706286")

// TestUpgradeFromEarlierReleasesKeepsEverySnapshot stops the whole cluster, as CHANGELOG.md says.
func TestUpgradeFromEarlierReleasesKeepsEverySnapshot(t *testing.T) {
	t.Parallel()
	t.Run("first", func(t *testing.T) {
		// Its stores have no segments, so the first to appear show that a migration is under way.
		upgradeStopped(t, *release, func(u *upgrade, i int, cell []local.Process) {
			awaitSegments := storefault.Files(storefault.Segments).Watch(cell[0].Data)
			u.start(self(t), cell...)
			if !awaitSegments(t.Context(), 1+4*i) {
				t.Fatal("no store was migrated")
			}
		})
	})
	t.Run("second", func(t *testing.T) {
		upgradeStopped(t, *secondRelease, func(u *upgrade, i int, cell []local.Process) {
			u.start(self(t), cell...)
			time.Sleep(time.Duration(i) * 50 * time.Millisecond)
		})
	})
}

// upgradeStopped kills the first node of each cell when begin, which starts the cell, returns.
func upgradeStopped(t *testing.T, binary string, begin func(u *upgrade, i int, cell []local.Process)) {
	u := startRelease(t, binary, "--nodes", "2", "--cells", "1")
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

	cells := slices.Collect(slices.Chunk(u.nodes(), 2))
	for i := range cells {
		keep(u.clients[0].MustWrite(testcluster.Delete(viewer(i, i))))
	}

	u.stop(u.Nodes...)
	u.start(self(t), u.voters()...)
	for i, cell := range cells {
		begin(u, i, cell)
		u.running[cell[0].Name].signal(syscall.SIGKILL)
		u.start(self(t), cell[0])
	}
	u.awaitCleanStatus("the upgrade")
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
