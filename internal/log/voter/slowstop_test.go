package voter

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/voter/watermark"
)

// beginSlowStop stops a voter while its disk holds up a sync. The stop ends when finish is called.
func (g *group) beginSlowStop(h *host) (finish func()) {
	var hangs, hung atomic.Bool
	released, stopped := make(chan struct{}), make(chan struct{})
	h.wrap = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && hangs.Load() {
				hung.Store(true)
				<-released
			}
			return nil
		}))
	}
	g.crash(h)
	g.start(h)
	g.awaitServing(h)
	time.Sleep(6 * time.Second)
	hangs.Store(true)
	g.eventually("a sync", hung.Load)
	h.endpoint.Close()
	go func() {
		defer close(stopped)
		h.Close()
	}()
	return func() {
		close(released)
		<-stopped
		h.Voter = nil
	}
}

func stopSlowlyBesideADeadVoter(t *testing.T, took time.Duration) {
	withWatermarks(t, 3, func(g *group) {
		slow := g.hosts[0]
		revision := g.write(slow, "kept")
		finish := g.beginSlowStop(slow)
		g.crash(g.hosts[1])
		time.Sleep(took)
		finish()
		g.start(slow)
		g.awaitServing(slow)
		g.mustHold(slow, revision, "kept")
	})
}

func TestAStopOfSomeSecondsKeepsTheWatermark(t *testing.T) {
	stopSlowlyBesideADeadVoter(t, watermark.Life-2*time.Second)
}

func TestAStopOfAnyLengthKeepsTheWatermark(t *testing.T) {
	knownbug.Expect(t, "slow-stop-loses-watermark", "never happened: us-east serves", func(t *testing.T) {
		stopSlowlyBesideADeadVoter(t, 2*watermark.Life)
	})
}

// An operator who has stopped a voter on a hung disk may well replace it before its process has ended.
func TestAVoterThatWasStillStoppingDuringAnOverrideNeverCountsAgain(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		holder, others := g.split()
		old, ignorant := others[0], others[1]
		finish := g.beginSlowStop(old)
		g.overrideBeside(old, holder, ignorant)
		g.write(holder, "kept")
		finish()
		g.start(old)
		time.Sleep(10 * time.Second)
		g.mustNotWrite(ignorant, old)
	})
}
