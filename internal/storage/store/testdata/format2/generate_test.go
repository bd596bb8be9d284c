package store

import (
	"archive/zip"
	"encoding/json"
	"os"
	"path"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// TestGenerate runs in a checkout of the release. It saves a store with two bases, their history, merged and unmerged
// imports, a delta and the shares of a load that is not yet applied, and beside it each record with its snapshot.
func TestGenerate(t *testing.T) {
	w := newWorld(t, 1, nil)
	round := func() {
		w.write()
		w.load(w.randomParts(), w.store)
		w.write()
		w.applyAll()
	}
	w.load([][]tuple.Tuple{append(filler(600), relationship("doc:0123456789abcdef#own@docs:123e4567-e89b-42d3-a456-426614174000", 0))}, w.store)
	round()
	check(w.store.CollectGarbage(t.Context(), 3))
	check(w.store.mergeBase(t.Context(), slotsBelow(2048), func() {}))
	round()
	check(w.store.mergeBase(t.Context(), allSlots.Minus(slotsBelow(2048)), func() {}))
	round()
	check(w.store.db.Flush())
	w.mergeImports()
	round()
	var saved struct {
		Log       []change.Record
		Snapshots [][]tuple.Tuple
		Applied   tuple.Revision
	}
	w.load(w.randomParts(), w.store)
	w.write()
	saved.Log, saved.Applied = w.log, must(w.store.Sync())
	for _, snapshot := range w.snapshots {
		var tuples []tuple.Tuple
		for key, payload := range snapshot {
			tuples = append(tuples, tuple.Tuple{Key: key, Payload: payload})
		}
		saved.Snapshots = append(saved.Snapshots, tuples)
	}
	check(w.store.Close())

	out := must(os.Create(os.Getenv("OUT")))
	archive := zip.NewWriter(out)
	must(must(archive.Create("expected.json")).Write(must(json.Marshal(saved))))
	var add func(name string)
	add = func(name string) {
		if !must(w.fs.Stat(name)).IsDir() {
			must(must(archive.Create(name)).Write(must(disk.ReadFile(w.fs, name))))
			return
		}
		for _, entry := range must(w.fs.List(name)) {
			add(path.Join(name, entry))
		}
	}
	add("data")
	check(archive.Close())
	check(out.Close())
}
