package store

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

func tickAt(s *Store, at tuple.Time) tuple.Revision {
	must.Do(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: at, Body: change.Body{Kind: change.Tick}}}))
	return must.Get(s.Sync())
}

func TestNothingIsPurgedPastAnImportThatIsStillStaged(t *testing.T) {
	s := sharingStore(t)
	must.Do(stage(t, s, Partition{ID: ImportID{1}, Slots: allSlots, Expires: 100}, []tuple.Tuple{relationship("doc:plan#viewer@user:ana", 0)}))
	erased := tickAt(s, 10)
	for _, now := range []tuple.Time{50, 150} {
		must.Do(s.CollectGarbage(t.Context(), tickAt(s, now)))
		settle(t, s)
		tickAt(s, now)
		if purged := s.Purged(); (purged >= erased) != (now > 100) {
			t.Errorf("at time %d the store has purged %d, and the erasure was at %d", now, purged, erased)
		}
	}
}

func TestAnExpiredRowIsNotPurgedUntilAMergeHasLeftItOut(t *testing.T) {
	s := sharingStore(t)
	touchAll(s, []tuple.Tuple{relationship("doc:plan#viewer@user:ana", 5)})
	expired := tickAt(s, 10)
	merged := tickAt(s, 20)
	must.Do(s.merger.mergeBase(t.Context(), mergeable(s), func() {}))
	for _, oldest := range []tuple.Revision{expired, merged} {
		tickAt(s, 30)
		must.Do(s.CollectGarbage(t.Context(), oldest))
		settle(t, s)
		if purged := s.Purged(); (purged >= expired) != (oldest == merged) {
			t.Errorf("with snapshots from %d and a base of %d, the store has purged %d", oldest, merged, purged)
		}
	}
}

// purgeThrough gives up the history, and does all that a store then does by itself.
func purgeThrough(t *testing.T, s *Store, oldest tuple.Revision) {
	must.Do(s.CollectGarbage(t.Context(), oldest))
	for range 2 {
		tickAt(s, 100)
		settle(t, s)
		must.Do(s.merger.joinAll(t.Context(), func() {}))
	}
	tickAt(s, 100)
}

// filesWith returns the paths of the files below a folder that have some text.
func filesWith(fs vfs.FS, dir, text string) (paths []string) {
	for _, name := range must.Get(fs.List(dir)) {
		if file := fs.PathJoin(dir, name); must.Get(fs.Stat(file)).IsDir() {
			paths = append(paths, filesWith(fs, file, text)...)
		} else if bytes.Contains(must.Get(disk.ReadFile(fs, file)), []byte(text)) {
			paths = append(paths, file)
		}
	}
	return paths
}

// plainID is stored as it is, since it is short and in no alphabet that segments pack.
const plainID = "q7Zx0|vK3p=W"

func TestARowOfMergedImportsIsNotPurgedWhileTheirFileRemains(t *testing.T) {
	s := sharingStore(t)
	s.mergeRowsAtLeast = DefaultMergeRows
	ana := tuple.MustParse("doc:plan#viewer@user:" + plainID)
	importTuples(t, s, append(numbered("doc:a%[1]d#viewer@user:a%[1]d", 0, 200), ana))
	applyOne(s, change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: ana, Delete: true}}})
	erased := tickAt(s, 10)
	importTuples(t, s, numbered("doc:b%[1]d#viewer@user:b%[1]d", 0, 200))
	must.Do(s.merger.mergeImports(t.Context(), s.Layers().all, func() {}))
	must.Do(s.CollectGarbage(t.Context(), erased))
	tickAt(s, 20)
	must.Do(s.merger.mergeBase(t.Context(), s.Layers().rows.Occupied(), func() {}))
	tickAt(s, 30)
	if holders := filesWith(s.fs, "data", plainID); len(holders) == 0 || s.Purged() >= erased {
		t.Errorf("the store has purged %d, the erasure was at %d, and the id is in %q", s.Purged(), erased, holders)
	}
	purgeThrough(t, s, erased)
	if holders := filesWith(s.fs, "data", plainID); len(holders) > 0 || s.Purged() < erased {
		t.Errorf("once it is idle the store has purged %d, the erasure was at %d, and the id is in %q", s.Purged(), erased, holders)
	}
}

func TestAFileThatTheStoreDoesNotNameHoldsBackWhatIsPurged(t *testing.T) {
	for _, path := range []string{"new-kind", "segments/999.segment", "segments/1.segment.copy", "scratch/1", "piles/ABC", "delta/copy", "tuples/000001.blob"} {
		s := sharingStore(t)
		must.Do(s.fs.MkdirAll("data/piles", 0o700))
		must.Do(must.Get(s.fs.Create("data/"+path, vfs.WriteCategoryUnspecified)).Close())
		erased := tickAt(s, 10)
		if purgeThrough(t, s, erased); max(s.Purged(), s.Purged()) >= erased {
			t.Errorf("the store vouches for %s", path)
		}
		// A busy store is always writing some file.
		must.Do(s.fs.Rename("data/"+path, "data/segments/1000.segment"))
		if s.Purged() < erased {
			t.Errorf("%s has gone, and the store has purged only %d of %d", path, s.Purged(), erased)
		}
	}
}

func TestNoFileOfPebblesKeepsTheRowsOfAnEarlierFormat(t *testing.T) {
	for _, format := range []string{"format1", "format2", "format3"} {
		r := loadReleased(format)
		oldFiles := slices.DeleteFunc(must.Get(r.disk.List("data/tuples")), func(name string) bool { return name == "LOCK" || strings.HasPrefix(name, "marker.format") })
		s := openStore(t, r.disk)
		if left := must.Get(r.disk.List("data/tuples")); !s.purge.isScrubbed || slices.ContainsFunc(left, func(name string) bool { return slices.Contains(oldFiles, name) }) {
			t.Errorf("%s: Pebble had %q, and has %q", format, oldFiles, left)
		}
		if _, strays, err := s.unaccountedFiles(); err != nil || len(strays) > 0 {
			t.Errorf("%s has left %q: %v", format, strays, err)
		}
	}
}

func TestWhatAnEarlierReleaseHasMigratedIsScrubbedToo(t *testing.T) {
	s := sharingStore(t)
	fs, key := s.fs.(*countingFS).FS, append(slices.Clone(rowsStart), plainID...)
	must.Do(s.write(pebble.Sync, func(b *batch) { b.set(key, key) }))
	must.Do(s.compact(t.Context(), formatKey, oldHistoryEnd))
	must.Do(s.write(pebble.Sync, func(b *batch) {
		b.deleteRange(key, rowsEnd)
		b.delete(scrubbedKey)
	}))
	must.Do(s.Close())
	if len(filesWith(fs, "data", plainID)) < 2 {
		t.Fatal("the search cannot see the id")
	}
	s = openStore(t, fs)
	erased := tickAt(s, 10)
	purgeThrough(t, s, erased)
	purged := s.Purged()
	must.Do(s.Close())
	if holders := filesWith(fs, "data", plainID); len(holders) > 0 || purged < erased {
		t.Errorf("the store has purged %d of %d, and the id is in %q", purged, erased, holders)
	}
}
