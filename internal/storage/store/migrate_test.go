package store

import (
	"archive/zip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// released is a store, and what the release that wrote it reads there. Its folder in testdata says what it holds.
type released struct {
	Log []change.Record
	// Snapshots goes on past Applied, to the end of the log.
	Snapshots [][]tuple.Tuple
	Applied   tuple.Revision
	disk      *vfs.MemFS
}

func loadReleased(folder string) *released {
	archive, mem := must.Get(zip.OpenReader(path.Join("testdata", folder, "store.zip"))), vfs.NewCrashableMem()
	defer archive.Close()
	must.Do(fs.WalkDir(archive, "data", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		must.Do(mem.MkdirAll(path.Dir(name), 0o700))
		file := must.Get(mem.Create(name, vfs.WriteCategoryUnspecified))
		must.Get(file.Write(must.Get(fs.ReadFile(archive, name))))
		return file.Close()
	}))
	r := &released{disk: afterCrash(mem, 100)}
	must.Do(json.Unmarshal(must.Get(fs.ReadFile(archive, "expected.json")), r))
	return r
}

// open opens a copy of the store.
func (r *released) open(t *testing.T, mem *vfs.MemFS) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(1, 0)), fs: mem, store: openStore(t, mem), log: r.Log}
	for _, tuples := range r.Snapshots {
		snapshot := map[tuple.Key]tuple.Payload{}
		for _, t := range tuples {
			snapshot[t.Key] = t.Payload
		}
		w.snapshots = append(w.snapshots, snapshot)
	}
	return w
}

// verify opens a copy of the store of format 1, and gives it the rest of the log.
func (r *released) verify(t *testing.T, mem *vfs.MemFS) {
	w := r.open(t, mem)
	s := w.store
	if s.Applied() != r.Applied || s.Oldest() != 4 || s.Staged() != 2 || string(must.Get(s.State())) != "the caller's state" ||
		string(s.Checkpoint().Placement) != "a placement" || must.Get(s.TimeAt(5)) != w.time(5) {
		t.Fatalf("it opened at %+v, from revision %d, with %d shares", s.Checkpoint(), s.Oldest(), s.Staged())
	}
	if _, err := mem.Stat("data/shares"); err == nil || len(must.Get(s.rangesOf(allSlots, rowsStart, rowsEnd))) > 0 {
		t.Error("shares or rows of format 1 are left")
	}
	if depth := s.Layers().Memory().Depth; depth != 1 {
		t.Errorf("a slot has %d bases", depth)
	}
	noStrayFiles(t, s)
	w.compareAll()
	w.applyAll()
	w.compareAll()
	w.mergeAll()
	w.restart()
	w.compareAll()
	noStrayFiles(t, w.store)
	must.Do(w.store.Close())
}

// isFormat reports whether the release of a format would open the store. It refuses any other number under formatKey.
func isFormat(version uint64, mem *vfs.MemFS) (is bool, keys []string) {
	options := pebbleOptions(Config{FS: afterCrash(mem, 100)}, disk.NewGuard())
	options.ReadOnly, options.Logger = true, quiet{}
	db := must.Get(pebble.Open("data/tuples", options))
	defer db.Close()
	it := must.Get(db.NewIter(nil))
	for valid := it.First(); valid; valid = it.Next() {
		if keys = append(keys, string(it.Key())+string(it.Value())); string(it.Key()) == string(formatKey) {
			found, _ := binary.Uvarint(it.Value())
			is = found == version
		}
	}
	must.Do(it.Close())
	return is, keys
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func TestAStoreOfFormat1OpensWhole(t *testing.T) {
	r := loadReleased("format1")
	r.verify(t, r.disk)
	if is, _ := isFormat(1, r.disk); is {
		t.Error("the release would open the migrated store")
	}
}

func TestAFaultAtAnyWriteOfTheMigrationLosesNothing(t *testing.T) {
	t.Parallel()
	r, paths := loadReleased("format1"), newTally(t)
	_, keys := isFormat(1, r.disk)
	partitions := func(mem vfs.FS) []string {
		names, _ := mem.List("data/shares") // There are none if it is missing.
		return slices.Sorted(slices.Values(names))
	}
	eachFault(t, r.disk, func(d *faultyDisk, writes int) error {
		d.arm(writes)
		counted := &countingFS{FS: d}
		s, err := tryOpen(counted)
		if err == nil {
			err = s.Close()
		}
		if counted.open.Load() != 0 {
			return errors.New("a segment was left open")
		}
		return err
	}, func(t *testing.T, mem *vfs.MemFS) {
		is, left := isFormat(1, mem)
		if is && (!slices.Equal(left, keys) || !slices.Equal(partitions(mem), partitions(r.disk))) {
			t.Error("the release would open a store that the migration has changed")
		}
		segments, _ := mem.List("data/segments") // Likewise.
		paths.note("the migration had not begun", is)
		paths.note("it was half done", len(segments) > 0 && len(partitions(mem)) > 0)
		paths.note("it was done", len(partitions(mem)) == 0)
		r.verify(t, mem)
	})
}
