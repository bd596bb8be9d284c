package voter

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

func filesUnder(fs vfs.FS, dir string) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(must.Get(fs.List(dir)))) {
		if path := fs.PathJoin(dir, name); must.Get(fs.Stat(path)).IsDir() {
			paths = append(paths, filesUnder(fs, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// harms return what is left of a file that is not empty, or nil if it is lost.
var harms = map[string]func([]byte) []byte{
	"lost":                     func([]byte) []byte { return nil },
	"cut in half":              func(b []byte) []byte { return b[:len(b)/2] },
	"with a wrong bit halfway": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
	"with a wrong bit at last": func(b []byte) []byte { b[max(len(b)-10, 0)] ^= 1; return b },
}

// startUntilItLasts starts a voter again if it stops, as it may when it meets damage.
func (g *group) startUntilItLasts(h *host) {
	for range 3 {
		g.start(h)
		for end := time.Now().Add(time.Minute); !h.Status().Ready() && time.Now().Before(end) && h.running.Err() == nil; {
			pause.For(h.running, tickInterval)
		}
		if _, _, err := h.keys.Page(g.Context(), nil); err == nil && h.Status().Ready() {
			return
		}
		h.endpoint.Close()
		h.Close()
	}
	g.Fatalf("the voter does not become ready: %v", h.Err())
}

func TestDamageToAnyFileOfAVoterCostsNoKeyAndNoWrite(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		const keys = crowd + 2
		h := g.hosts[0]
		must.Get(g.keyed(h, keys, 0))
		time.Sleep(15 * time.Second)
		g.kill(h)
		g.start(h) // That moves the journals' rows to tables.
		g.awaitServing(h)
		revision := g.write(h, "kept")
		time.Sleep(15 * time.Second)
		g.kill(h)
		sound := &host{disk: h.disk}
		for _, path := range filesUnder(sound.disk, "log") {
			for _, harm := range slices.Sorted(maps.Keys(harms)) {
				h.disk = sound.copyDisk()
				content := must.Get(disk.ReadFile(h.disk, path))
				if len(content) == 0 && harm != "lost" {
					continue
				}
				g.Log(path, harm)
				g.must(h.disk.Remove(path))
				if content = harms[harm](content); content != nil {
					file := must.Get(h.disk.Create(path, vfs.WriteCategoryUnspecified))
					must.Get(file.Write(content))
					g.must(file.Sync())
					g.must(file.Close())
				}
				g.startUntilItLasts(h)
				wantKept(h)
				if rows, _, err := h.keys.Page(g.Context(), nil); len(rows) != keys {
					g.Fatalf("the voter has %d of %d keys (%v)", len(rows), keys, err)
				}
				g.mustHold(h, revision, "kept")
				g.kill(h)
			}
		}
	})
}
