package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

func unchangedExpiry(t tuple.Time) tuple.Time { return t }

// spillParts adds parts to a spill, the last first, and returns the order to sort them.
func spillParts(t testing.TB, s *Store, name ImportID, parts ...[]tuple.Tuple) Sorting {
	order := Sorting{Spill: name, Parts: make([]ImportID, len(parts))}
	for i, tuples := range slices.Backward(parts) {
		order.Parts[i] = name
		order.Parts[i][8] = byte(i + 1)
		partition := Partition{ID: order.Parts[i], Slots: allSlots, Expires: 1 << 40}
		must.Do(s.Spill(t.Context(), name, partition, must.Get(deal(t, s, partition, tuples)).recv))
	}
	return order
}

func commitOf(order Sorting) change.Body {
	return change.Body{Kind: change.Import, Data: Load{Parts: []ImportID{order.Partition()}}.RecordData()}
}

func spillFilesOn(fs vfs.FS) (paths []string) {
	spills, err := fs.List("data/piles")
	must.Do(disk.IgnoreNotExist(err))
	for _, spill := range spills {
		for _, name := range must.Get(fs.List("data/piles/" + spill)) {
			paths = append(paths, "data/piles/"+spill+"/"+name)
		}
	}
	return paths
}

// loadSpilled is load for parts that are sorted together, in plenty of memory or in very little.
func (w *world) loadSpilled(paths *tally) {
	w.applyAll()
	parts := w.randomParts()
	order := spillParts(w, w.store, ImportID{1, byte(w.head())}, parts...)
	sortBytes, listBytes := w.store.sortBytes, w.store.listBytes
	w.store.sortBytes, w.store.listBytes = pick(w.random, sortBytes, 2000), 0
	must.Do(w.store.Sort(w.Context(), order, allSlots, 0))
	w.store.sortBytes, w.store.listBytes = sortBytes, listBytes
	paths.note("a slot does not fit in memory", depthOf(w.store.partitions.byID[order.Partition()].layers()) > 1)
	var updates []tuple.Update
	for _, t := range slices.Concat(parts...) {
		updates = append(updates, tuple.Update{Tuple: t})
	}
	w.record(commitOf(order), updates)
}

func TestSpilledLoadsMatchTheModel(t *testing.T) {
	paths := newTally(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, nil)
			for range 3 {
				if w.random.IntN(3) == 0 {
					w.write()
				}
				w.loadSpilled(paths)
				pick(w.random, func() {}, w.write, w.reshape, func() { w.loadSpilled(paths) })()
				w.applyAll()
				paths.note("a load becomes a base", w.store.layers.Load().promotable(w.head()) != nil)
				must.Do(w.store.merger.promote())
				paths.note("a load stays above other rows", slices.ContainsFunc(w.store.layers.Load().all, (*layer).isPart))
				pick(w.random, func() {}, w.crash, w.move, func() { must.Do(w.store.merger.mergeBase(t.Context(), w.slots(), func() {})) })()
				w.applyAll()
				w.compare()
				w.compareLists(w.head())
			}
		})
	}
}

func TestAFirstLoadIsWrittenOnceAndKeepsNoFileOpenMeanwhile(t *testing.T) {
	var written atomic.Int64
	s := newStore(t, beforeEachWrite(vfs.NewMem(), func(path string) error {
		if strings.HasSuffix(path, segmentSuffix) {
			written.Add(1)
		}
		return nil
	}))
	order := spillParts(t, s, ImportID{1}, slices.Collect(slices.Chunk(viewers(5000), 50))...)
	noStrayFiles(t, s)
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	applyOne(s, commitOf(order))
	must.Do(s.Abandon(order.Spill, 0))
	sorted := written.Load()
	for s.lastImport.Store(nil); must.Get(s.merger.mergeOnce(t.Context(), true)) != unneeded; {
	}
	if v := s.layers.Load(); written.Load() != sorted || slices.ContainsFunc(v.all, (*layer).isPart) || len(spillFilesOn(s.fs)) > 0 {
		t.Errorf("there were %d writes of segments after the sort, or a layer is no base, or %v are left", written.Load()-sorted, spillFilesOn(s.fs))
	}
	if n := must.Get(count(t, s)); n != 5000 {
		t.Errorf("the store has %d relationships", n)
	}
}

func TestASpillOutlastsACrashAndDamageLosesOnlyItsParts(t *testing.T) {
	parts := slices.Collect(slices.Chunk(viewers(5000), 1000))
	for name, test := range map[string]struct {
		suffix string
		damage func(fs vfs.FS, path string) error
		lost   int
	}{
		"no damage":      {"/parts", func(vfs.FS, string) error { return nil }, 0},
		"a flipped row":  {"/7.unsorted", flipLastByte, 1},
		"a flipped note": {"/parts", flipLastByte, 1},
		"a missing file": {"/7.unsorted", vfs.FS.Remove, len(parts)},
	} {
		fs := vfs.NewCrashableMem()
		order := spillParts(t, newStore(t, fs), ImportID{1}, parts...)
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		paths := spillFilesOn(fs)
		must.Do(test.damage(fs, paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, test.suffix) })]))
		s := openStore(t, fs)
		err := s.Sort(t.Context(), order, allSlots, 0)
		lost := slices.DeleteFunc(slices.Clone(order.Parts), func(id ImportID) bool { return must.Get(s.KeepSpilled(order.Spill, id, unchangedExpiry)) == allSlots })
		if len(lost) != test.lost || (err != nil) != (test.lost > 0) || s.Err() != nil {
			t.Fatalf("%s: the sort gave %v, and the store %v; %d parts are lost", name, err, s.Err(), len(lost))
		}
		// Staging them again under the same IDs adds only those that are lost.
		must.Do(s.Sort(t.Context(), spillParts(t, s, order.Spill, parts...), allSlots, 0))
		applyOne(s, commitOf(order))
		if n := must.Get(count(t, s)); n != 5000 {
			t.Errorf("%s: the store has %d relationships", name, n)
		}
	}
}

func flipLastByte(fs vfs.FS, path string) error {
	data, file := must.Get(disk.ReadFile(fs, path)), must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must.Get(file.WriteAt([]byte{^data[len(data)-1]}, int64(len(data)-1)))
	return file.Close()
}

func TestASortThatIsShortOfRoomFreesItsSpillAndGoesOnAfterACrash(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	fs := vfs.NewCrashableMem()
	s := newStore(t, beforeEachWrite(fs, func(path string) error {
		if strings.HasSuffix(path, segmentSuffix) && len(spillFilesOn(fs)) < spillFiles {
			stop()
		}
		return nil
	}))
	order := spillParts(t, s, ImportID{1}, viewers(10_000))
	s.sortBytes, s.listBytes = 20_000, 0 // About one shard at a time, however many workers share it.
	s.fs = &fullOnceFS{FS: s.fs}
	if err := s.Sort(ctx, order, allSlots, 0); !errors.Is(err, context.Canceled) || len(spillFilesOn(fs)) >= spillFiles {
		t.Fatalf("the sort gave %v, and left %d files of the spill", err, len(spillFilesOn(fs)))
	}
	s = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))}))
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	applyOne(s, commitOf(order))
	if n := must.Get(count(t, s)); n != 10_000 || s.layers.Load().Memory().Depth != 1 {
		t.Errorf("the store has %d relationships, in %d layers to a slot", n, s.layers.Load().Memory().Depth)
	}
}

// fullOnceFS is full at the first look, by which a sort decides whether to keep its spill.
type fullOnceFS struct {
	vfs.FS
	looked atomic.Bool
}

func (fs *fullOnceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.looked.Swap(true) {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30}, nil
}

func TestASpillGoesWithItsLastPartOrAtItsExpiry(t *testing.T) {
	for name, end := range map[string]func(*Store, Sorting){
		"abandoned": func(s *Store, order Sorting) { must.Do(s.Abandon(order.Parts[1], 0)) },
		"expired": func(s *Store, _ Sorting) {
			must.Do(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: 1<<40 + 1, Body: change.Body{Kind: change.Tick}}}))
		},
	} {
		fs := vfs.NewMem()
		s := newStore(t, fs)
		order := spillParts(t, s, ImportID{1}, viewers(10), viewers(10))
		must.Do(s.Sort(t.Context(), order, allSlots, 0))
		must.Do(s.Unstage(order.Parts[0]))
		must.Do(s.Close())
		s = openStore(t, fs)
		if s.FindRepeated([]ImportID{order.Partition()}) == nil || !must.Get(s.KeepSpilled(order.Spill, order.Parts[0], unchangedExpiry)).Empty() {
			t.Errorf("%s: a restart forgot the repeat, or brought a part back", name)
		}
		end(s, order)
		if must.Get(s.Sync()); s.Staged() != 0 || len(spillFilesOn(fs)) != 0 {
			t.Errorf("%s: %d stagings are left, and the files %v", name, s.Staged(), spillFilesOn(fs))
		}
		noStrayFiles(t, s)
	}
}

func TestASpillGoesAfterItsCommitThoughNobodySaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, vfs.NewMem())
		order := spillParts(t, s, ImportID{1}, viewers(10))
		must.Do(s.Sort(t.Context(), order, allSlots, 0))
		applyOne(s, commitOf(order))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		go func() {
			defer stop()
			for s.Staged() > 0 && pause.For(ctx, time.Millisecond) {
			}
		}()
		if err := s.Run(ctx); !errors.Is(err, context.Canceled) || len(spillFilesOn(s.fs)) > 0 {
			t.Errorf("the store ended with %v, and kept %v", err, spillFilesOn(s.fs))
		}
	})
}

func TestAStagedSetHasExactlyTheRowsOfItsSlots(t *testing.T) {
	s, slots, tuples := newStore(t, vfs.NewMem()), slotsBelow(2000), viewers(3000)
	order := spillParts(t, s, ImportID{1}, tuples[:1000])
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	must.Do(stage(t, s, Partition{ID: ImportID{2}, Slots: allSlots, Expires: 1 << 40}, tuples[1000:2000]))
	has := must.Get(s.StagedSet([]ImportID{order.Partition(), {2}}, slots))
	for i, row := range tuples {
		longer := row.Key
		longer.Subject.ID += "0"
		if want := i < 2000 && slots.Has(testCluster.Of(row.Resource).Slot()); must.Get(has(row.Key)) != want || must.Get(has(longer)) {
			t.Fatalf("%v should be found: %v, and %v should not", row, want, longer)
		}
	}
}

func TestASortThatOutlastsItsCommitLeavesTheCountedSlotsDurable(t *testing.T) {
	fs, tuples := vfs.NewCrashableMem(), viewers(200)
	s := newStore(t, fs)
	order := spillParts(t, s, ImportID{1}, tuples)
	must.Do(s.Sort(t.Context(), order, slotsBelow(2000), 0))
	records := []change.Record{{Revision: 2, Time: 1, Body: commitOf(order)}}
	must.Do(s.Advance(records))
	_ = s.Sort(t.Context(), order, allSlots.Minus(slotsBelow(2000)), 0) // As the rest of the same sort would.
	s = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	s.Hold(slotsBelow(2000), slotsBelow(0))
	must.Do(s.Apply(records))
	wantBelow(t, s, tuples, 2000)
}

func TestAMergeCopiesALoadsRowsWithItsRevision(t *testing.T) {
	var tuples []tuple.Tuple
	for i := range 6000 { // Some anchors take many records, and a table has more runs than a row's flags can number.
		id := fmt.Sprintf([]string{"%d", "user_with_a_long_name_%d", "QUJDREVGR0hJSktMTU5P%04d"}[i%3], i)
		tuples = append(tuples, tuple.MustParse(fmt.Sprintf("doc:%s#relation%d@user:%d", id, i%50, i%2)))
	}
	s := newStore(t, vfs.NewMem())
	for range 200 { // The revision takes two bytes.
		applyOne(s, change.Body{Kind: change.Tick})
	}
	order := spillParts(t, s, ImportID{1}, tuples)
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	applyOne(s, commitOf(order))
	must.Do(s.merger.promote())
	loaded := s.Applied()
	rows := func() (all []string) {
		c := must.Get(s.open(selection{at: loaded, slots: &allSlots, snapshot: true}))
		for c.seek(rowsStart); c.gather(); {
			all = append(all, fmt.Sprintf("%q %d %q", c.position, c.versions[0].Revision, c.versions[0].Value))
		}
		must.Do(c.close())
		return all
	}
	want := rows()
	applyOne(s, change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: tuples[77], Delete: true}}})
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	if got := rows(); len(want) != 2*len(tuples) || !slices.Equal(got, want) {
		t.Errorf("the %d rows of the load are not the %d that the merge has left", len(want), len(got))
	}
}

func TestRowsWithLongIDsTakeNoMoreThanTwiceTheirFinalSizeUnsorted(t *testing.T) {
	s, rows := newStore(t, vfs.NewMem()), make([]tuple.Tuple, 40_000)
	for i := range rows {
		rows[i] = tuple.MustParse(fmt.Sprintf("doc:tenants/acme-corporation/workspaces/w%d/documents/%d#viewer@user:directory/acme-corporation/people/%d", i/4%50, i/4, i*7919%5003))
	}
	order := spillParts(t, s, ImportID{1}, rows)
	var unsortedBytes, finalBytes int64
	for _, path := range spillFilesOn(s.fs) {
		unsortedBytes += must.Get(s.fs.Stat(path)).Size()
	}
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	for _, l := range s.openLayers() {
		finalBytes += l.segment.SizeBytes
	}
	if unsortedBytes > 2*finalBytes {
		t.Errorf("the rows take %d bytes unsorted, and %d in the end", unsortedBytes, finalBytes)
	}
}

func TestASpillThatWasNotCompressedIsSorted(t *testing.T) {
	fs := vfs.NewMem()
	s, partition := newStore(t, fs), Partition{ID: ImportID{2}, Slots: allSlots, Expires: 1 << 40}
	order := Sorting{Spill: ImportID{1}, Parts: []ImportID{partition.ID}}
	p, _ := s.joinSpill(order.Spill, partition)
	part := must.Get(s.receivePart(t.Context(), p, partition, must.Get(deal(t, s, partition, viewers(50))).recv))
	must.Do(fs.MkdirAll(p.dir, 0o700))
	for i, piece := range part.Pieces { // As the fifth release wrote it.
		part.Pieces[i].Extent = must.Get(s.appendToSpill(p, int(piece.Shard), piece.Extent.held))
	}
	must.Do(errors.Join(s.noteSpill(p, spillNote{Added: part}), s.Close()))
	s = openStore(t, fs)
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	if applyOne(s, commitOf(order)); must.Get(count(t, s)) != 50 {
		t.Error("rows were lost")
	}
}
