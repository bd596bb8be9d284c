package voter

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// fullDisk has no free space to report.
type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestTheArchiveKeepsTheHistoryWhileThereIsRoom(t *testing.T) {
	const history = 10 * time.Minute
	for _, full := range []bool{false, true} {
		withHosts(t, 1, func(g *group) {
			h := g.hosts[0]
			if h.history = history; full {
				h.wrap = func(fs vfs.FS) vfs.FS { return fullDisk{fs} }
			}
			g.start(h)
			g.awaitServing(h)
			time.Sleep(time.Second)
			written, p := tuple.TimeOf(time.Now()), touch(h, "old")
			p.Metadata = make([]byte, 1<<20)
			rand.Read(p.Metadata)
			receipt, err := h.Propose(g.Context(), p)
			g.must(err)
			// A restart moves the log into files, where its size is measured, and empties the tail in memory.
			restart := func() {
				g.kill(h)
				g.start(h)
				g.awaitServing(h)
			}
			restart()
			expectAfter := func(period time.Duration, kept bool) {
				for range period / time.Minute {
					g.must(h.Trim(g.Context(), h.Checkpoint().Revision, 0))
					time.Sleep(time.Minute)
				}
				restart()
				_, _, trimmed := h.Read(g.Context(), receipt.Revision-1, 1)
				_, last, err := h.ReadArchive(g.Context(), receipt.Revision-1, 1)
				after, whole, _ := h.Since(written)
				if !errors.Is(trimmed, change.ErrTrimmed) || (last == receipt.Revision) != kept || whole != kept || (after < receipt.Revision) != kept {
					g.Fatalf("on a full disk (%v), the log gave %v, the archive %d (%v), and the search %d (%v)", full, trimmed, last, err, after, whole)
				}
			}
			expectAfter(history-time.Minute, !full)
			expectAfter(4*time.Minute, false)
		})
	}
}

func TestTheArchiveAgesThoughTheLogIsNotCutAgain(t *testing.T) {
	withHosts(t, 1, func(g *group) {
		h := g.hosts[0]
		h.history = 5 * time.Minute
		g.start(h)
		g.awaitServing(h)
		revision := g.write(h, "old")
		time.Sleep(2 * time.Minute)
		g.must(h.Trim(g.Context(), h.Checkpoint().Revision, 0))
		time.Sleep(h.history + archiveInterval)
		g.kill(h) // That empties the tail in memory.
		g.start(h)
		g.awaitServing(h)
		if _, _, err := h.ReadArchive(g.Context(), revision-1, 1); !errors.Is(err, change.ErrTrimmed) {
			g.Errorf("a record from before the history gave %v", err)
		}
	})
}
