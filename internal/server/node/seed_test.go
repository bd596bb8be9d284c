package node_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

func TestAnyProcessIsASeedAndIsNeededOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Regions: 3})
		for _, seed := range []*testcluster.Process{c.Nodes[1], c.Voters[1]} {
			host := node.Host{FS: vfs.NewMem(), Dir: "data", Network: c.Network.Host("joiner"), Logger: slog.New(slog.DiscardHandler)}
			if _, err := host.Introduce(t.Context(), "nowhere"); err == nil || !strings.Contains(err.Error(), "did not answer") {
				t.Errorf("an absent seed gave %v", err)
			}
			first, err := host.Introduce(t.Context(), seed.Addr)
			if err != nil || first.Region != "us-west" || len(first.Voters) != 3 || first.Voters[0] != "us-west-log" {
				t.Fatalf("%s gave %+v and %v", seed.Name, first, err)
			}
			seed.Stop()
			if again, err := host.Introduce(t.Context(), seed.Addr); err != nil || !slices.Equal(again.Voters, first.Voters) {
				t.Errorf("without %s, got %+v and %v", seed.Name, again, err)
			}
		}
	})
}
