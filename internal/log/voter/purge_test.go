package voter

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestACopiedPageThatCannotBeRemovedIsNotCalledPurged(t *testing.T) {
	withHosts(t, 3, func(g *group) {
		for _, h := range g.hosts {
			h.history = 4 * time.Minute
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		trimFor := func(period time.Duration) {
			for range period / time.Minute {
				g.must(g.hosts[0].Trim(g.Context(), g.hosts[0].Checkpoint().Revision, 0))
				time.Sleep(time.Minute)
			}
		}
		erasure, refilled := g.write(g.hosts[0], "erasure"), g.hosts[2]
		trimFor(3 * time.Minute)
		g.kill(refilled)
		wipe(refilled)
		var stuck atomic.Bool
		stuck.Store(true)
		refilled.wrap = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove && strings.Contains(op.Path, trailFolder+"/") && stuck.Load() {
					return syscall.EIO
				}
				return nil
			}))
		}
		g.start(refilled)
		trimFor(7 * time.Minute)
		if pages := must.Get(refilled.disk.List("log/" + trailFolder)); len(pages) == 0 || refilled.Status().Purged >= erasure {
			g.Fatalf("it vouches for revision %d, and has the pages %v", refilled.Status().Purged, pages)
		}
		stuck.Store(false)
		if trimFor(2 * time.Minute); refilled.Status().Purged < erasure {
			g.Error("it never vouches for the erasure")
		}
	})
}
