package voter

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/keyindex"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/invariants"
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

// readAllKeys has a voter read all the files of its index, and fails if it cannot find a key that it has stored.
func (g *group) readAllKeys(h *host) error {
	var rows []keyindex.Row
	_, err := h.keys.Export(g.Context(), nil, func(r keyindex.Row, _ time.Duration) { rows = append(rows, r) })
	for i := 0; i < len(rows) && err == nil; i++ {
		var found change.Receipt
		found, err = h.keys.Find(g.Context(), change.Idempotency{Key: rows[i].Key, Digest: rows[i].Digest})
		if err == nil && found.Revision != rows[i].Stamp.Revision {
			g.Fatalf("the key of revision %d has the receipt %+v", rows[i].Stamp.Revision, found)
		}
	}
	return err
}

// startUntilItLasts starts a voter again if it stops, as it may when it meets damage.
func (g *group) startUntilItLasts(h *host) {
	for range 3 {
		g.start(h)
		for end := time.Now().Add(time.Minute); !h.Status().Ready() && time.Now().Before(end) && h.running.Err() == nil; {
			pause.For(h.running, tickInterval)
		}
		if g.readAllKeys(h) == nil && h.Status().Ready() {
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
		tables := 0
		for _, path := range filesUnder(sound.disk, "log") {
			if strings.HasSuffix(path, ".table") && invariants.Enabled { // There are over a hundred. The run without the race detector harms all.
				if tables++; tables%32 != 1 {
					continue
				}
			}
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

// damageKeys stops a voter, and flips a bit in the manifest of its idempotency keys.
func (g *group) damageKeys(h *host) {
	g.kill(h)
	for _, path := range filesUnder(h.disk, "log/"+keysFolder) {
		if strings.HasSuffix(path, "/manifest") {
			content := must.Get(disk.ReadFile(h.disk, path))
			content[10] ^= 1
			file := must.Get(h.disk.Create(path, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(content))
			g.must(errors.Join(file.Sync(), file.Close(), disk.SyncDir(h.disk, "log/"+keysFolder)))
		}
	}
}

func TestAVoterThatRemovalsHaveLeftAloneKeepsItsDamagedKeys(t *testing.T) {
	withForgottenKey(t, 2, func(g *group, _ func(...*host)) {
		h := g.hosts[0]
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[1].member.Name}))
		time.Sleep(time.Second)
		config := h.config // It still lists both.
		g.damageKeys(h)
		config.FS = h.disk
		v, err := Open(config)
		if err == nil {
			v.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "to go on without the older idempotency keys") {
			g.Errorf("the start gave %v", err)
		}
	})
}

// manifestFirst removes a folder's manifest before its other files, and is then killed.
type manifestFirst struct{ vfs.FS }

func (fs manifestFirst) RemoveAll(dir string) error {
	if _, err := fs.Stat(dir); err != nil {
		return nil //nolint:nilerr // There is nothing to remove.
	}
	return errors.Join(errors.New("killed"), fs.Remove(fs.PathJoin(dir, "manifest")))
}

func TestAKillWhileKeysAreDiscardedLeavesNoneOfTheirFiles(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		h := g.hosts[0]
		config := h.config
		g.damageKeys(h)
		config.FS = manifestFirst{h.disk}
		if v, err := Open(config); err == nil {
			v.Close()
			g.Fatal("nothing was discarded")
		}
		if left, _ := h.disk.List("log/" + keysFolder); len(left) > 0 {
			g.Errorf("the index is left with %v", left)
		}
		g.startUntilItLasts(h)
		wantKept(h)
		if _, err := h.disk.Stat("log/" + keysFolder + discardedSuffix); err == nil {
			g.Error("the discarded files are still there")
		}
	})
}
