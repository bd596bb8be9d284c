package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

func hasOldSegments(s *Store) bool {
	return slices.ContainsFunc(s.openLayers(), func(l *layer) bool { return l.segment.IsOld() })
}

func TestAStoreOfFormat2OpensWholeAndIsWrittenAgain(t *testing.T) {
	r := loadReleased("format2")
	w := r.open(t, r.disk)
	if s := w.store; s.Applied() != r.Applied || s.Oldest() != 3 || s.Staged() == 0 || !hasOldSegments(s) {
		t.Fatalf("it opened at %d, from revision %d, with %d shares", s.Applied(), s.Oldest(), s.Staged())
	}
	w.compareAll()
	w.restart()
	w.applyAll()
	w.compareAll()
	w.store.mergeRowsAtLeast = 1 << 30
	for must.Get(w.store.merger.mergeOnce(t.Context(), true)) != unneeded {
	}
	if w.restart(); hasOldSegments(w.store) {
		t.Error("a segment of the old format is left")
	}
	w.compareAll()
	noStrayFiles(t, w.store)
}

// noticedSwaps copies each segment over each other in turn, and counts how often the store is then found corrupt.
func noticedSwaps(sound *vfs.MemFS) (noticed, swaps int) {
	names := must.Get(sound.List("data/segments"))
	for _, from := range names {
		for _, to := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == from }) {
			fs := afterCrash(sound, 100)
			file := must.Get(fs.Create("data/segments/"+to, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(must.Get(disk.ReadFile(fs, "data/segments/"+from))))
			must.Do(file.Close())
			if s, err := tryOpen(fs); IsCorrupt(err) {
				noticed++
			} else {
				must.Do(must.Get(s, err).Close())
			}
			swaps++
		}
	}
	return noticed, swaps
}

func TestASoundSegmentInTheWrongPlaceIsNotBelieved(t *testing.T) {
	t.Parallel()
	t.Run("imports that are alike", func(t *testing.T) {
		w := newWorld(t, 1, nil)
		for i := range 3 {
			if w.load([][]tuple.Tuple{{relationship(fmt.Sprint("doc:a#own@doc:", i), 0)}}, w.store); i < 2 {
				w.applyAll() // The last stays a partition.
			}
		}
		must.Do(w.store.Close())
		if noticed, swaps := noticedSwaps(w.fs); noticed != 6 {
			t.Errorf("%d of %d swaps were noticed", noticed, swaps)
		}
	})
	t.Run("the files of the second release", func(t *testing.T) {
		r := loadReleased("format2")
		if noticed, _ := noticedSwaps(r.disk); noticed == 0 {
			t.Error("not even a base was told from an import, before the store was first opened")
		}
		must.Do(openStore(t, r.disk).Close())
		if noticed, swaps := noticedSwaps(r.disk); noticed != swaps {
			t.Errorf("%d of %d swaps were noticed", noticed, swaps)
		}
	})
}

func TestACopyIsSentInTheNewestFormatAndTakenOnlyWhereItBelongs(t *testing.T) {
	for _, level := range []byte{1, 2, 3, 4, 5} {
		source := newStore(t, vfs.NewMem())
		applyOne(source, change.Body{Kind: change.Placement, Data: []byte{level}})
		importTuples(t, source, viewers(200))
		var frames pipe
		must.Get(source.Export(t.Context(), slotsBelow(2000), frames.send))
		ingest := func(cluster ident.Cluster, slots ident.SlotSet) (*Store, error) {
			s := openStore(t, vfs.NewMem())
			must.Do(s.Reset(change.Checkpoint{Revision: source.Applied(), Cluster: cluster}))
			_, err := s.Ingest(t.Context(), slots, new(frames).recv, atOnce)
			return s, err
		}
		if s := must.Get(ingest(*testCluster, slotsBelow(2000))); hasOldSegments(s) || !s.Layers().all[0].segment.IsCurrent() {
			t.Errorf("at level %d, the copy has the wrong format", level)
		}
		if s, err := ingest(*testCluster, allSlots.Minus(slotsBelow(2000))); err == nil || s.Err() != nil {
			t.Errorf("at level %d, a copy of other slots gave %v, and left the store with %v", level, err, s.Err())
		}
		if s, err := ingest(ident.Cluster{Name: [8]byte{9}}, slotsBelow(2000)); err == nil || s.Err() != nil {
			t.Errorf("at level %d, another cluster's copy gave %v, and left the store with %v", level, err, s.Err())
		}
	}
}
