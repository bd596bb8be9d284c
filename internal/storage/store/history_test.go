package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

const toggled = "doc:a#own@doc:b"

// toggle writes a relationship anew or deletes it, so many times, and then merges.
func (w *world) toggle(times int) {
	for range times {
		w.update(tuple.Update{Tuple: relationship(toggled, 1<<40+tuple.Time(w.head())), Delete: w.head()%3 == 0})
	}
	w.applyAll()
	w.mergeAll()
}

func TestAFaultAtAnyWriteOfJoiningOrDroppingTheHistoryLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, nil)
	for range 5 {
		w.toggle(2)
	}
	below := w.head() - 5
	must.Do(w.store.Close())
	eachFault(t, w.fs, func(d *faultyDisk, writes int) error {
		s := openStore(t, d)
		d.arm(writes)
		err := errors.Join(s.CollectGarbage(t.Context(), below), s.merger.joinAll(t.Context(), func() {}), s.merger.joinAll(t.Context(), func() {}))
		if left := s.Layers().history; err == nil && (len(left) > 4 || slices.ContainsFunc(left, func(l *layer) bool { return l.First <= below })) {
			t.Errorf("%d files are left, or one has garbage", len(left))
		}
		return errors.Join(err, s.Close())
	}, func(t *testing.T, fs *vfs.MemFS) {
		after := w.on(t, openStore(t, fs))
		noStrayFiles(t, after.store)
		after.compareAll()
		must.Do(after.store.Close())
	})
}

func TestAFaultAtAnyWriteOfMovingTheHistoryFromPebbleLosesNothing(t *testing.T) {
	t.Parallel()
	r, paths := loadReleased("format3"), newTally(t)
	_, keys := isFormat(3, r.disk)
	eachFault(t, r.disk, func(d *faultyDisk, writes int) error {
		d.arm(writes)
		s, err := tryOpen(d)
		if err == nil {
			err = s.Close()
		}
		return err
	}, func(t *testing.T, mem *vfs.MemFS) {
		is, left := isFormat(3, mem)
		if is && !slices.Equal(left, keys) {
			t.Error("the release would open a store that the migration has changed")
		}
		paths.note("the release would refuse the store", !is)
		w := r.open(t, mem)
		s := w.store
		if s.Applied() != r.Applied || s.Oldest() != 3 || s.Staged() == 0 || len(must.Get(s.rangesOf(allSlots, rowsStart, []byte{historyMark + 1}))) > 0 {
			t.Errorf("it opened at %d, from %d, with %d shares, or Pebble has rows", s.Applied(), s.Oldest(), s.Staged())
		}
		history := s.Layers().history
		paths.note("versions were moved twice", slices.ContainsFunc(history, func(l *layer) bool { return len(s.Layers().historyAfter(0, l.Slots)) > 1 }))
		w.joinAll()
		w.applyAll()
		noStrayFiles(t, s)
		w.compareAll()
		must.Do(s.Close())
	})
}

func TestDamageToTheHistoryIsAnError(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.toggle(4)
	w.toggle(4)
	first, second := w.store.pathOf(w.store.Layers().history[0]), w.store.pathOf(w.store.Layers().history[1])
	must.Do(w.store.Close())
	sound := must.Get(disk.ReadFile(w.fs, first))
	rotten := bytes.Clone(sound)
	rotten[bytes.LastIndex(rotten, []byte{1 << 2, 'b'})+1]++ // The subject's name, in the second table.
	for name, data := range map[string][]byte{"lost": nil, "short": sound[:len(sound)-1], "rotten": rotten, "swapped": must.Get(disk.ReadFile(w.fs, second))} {
		fs := afterCrash(w.fs, 100)
		must.Do(fs.Remove(first))
		if data != nil {
			file := must.Get(fs.Create(first, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(data))
			must.Do(file.Close())
		}
		s, err := tryOpen(fs)
		if err == nil {
			err = s.Scan(t.Context(), tuple.Filter{SubjectType: "doc", SubjectID: "b"}, allSlots, 4, nil, func(row.Position, tuple.Tuple) bool { return true })
			_ = s.Close() // It repeats the error.
		}
		if !IsCorrupt(err) {
			t.Errorf("a %s file gave %v", name, err)
		}
	}
}

func TestAJoinDoesNotBringBackSlotsThatWereDroppedDuringIt(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.toggle(rowsPerPace + 10)
	w.toggle(rowsPerPace + 10)
	s := w.store
	s.Hold(ident.SlotSet{}, ident.SlotSet{})
	must.Do(s.merger.joinAll(t.Context(), sync.OnceFunc(func() { must.Do(s.Drop(allSlots)) })))
	if noStrayFiles(t, s); len(s.Layers().history) > 0 {
		t.Error("the history has a file")
	}
}

func TestAShardThatIsMergedInPartsKeepsItsPast(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.toggle(3)
	w.update(tuple.Update{Tuple: relationship(toggled, 1<<41)})
	w.applyAll()
	shard := slotsOfShard(shardOf(refOf(w.store, "doc", "a").ID.Slot()))
	must.Do(w.store.merger.mergeInParts(t.Context(), shard, 4, func() {}))
	for slot := range shard.All() {
		if base := w.store.Layers().stacks[slot].layers[0]; base.Last != w.head() || base.SlotCount != slotsPerShard/4 {
			t.Fatalf("slot %d has a base of %d slots, at revision %d", slot, base.SlotCount, base.Last)
		}
	}
	w.restart()
	w.compareAll()
}

func TestFewRowsWithLongContextsAreMergedIntoTablesThatCanBeResident(t *testing.T) {
	s, updates := groupsStore(t), make([]tuple.Update, 2000)
	s.merger.largeListBytes = 256 << 10
	for i := range updates {
		u := &updates[i]
		u.Tuple = tuple.MustParse(viewer)
		u.Resource.ID, u.Caveat, u.Context = strconv.Itoa(i), "note", strings.Repeat("x", 1<<10)
	}
	applyOne(s, change.Body{Kind: change.Write, Updates: updates})
	backlogs := s.merger.backlogs(s.Layers(), s.Applied(), 0)
	must.Do(s.merger.mergeBases(t.Context(), backlogs, backlogs[0].urgency))
	for _, l := range s.Layers().all {
		if size := l.listBytesIn(allSlots); size > 2*s.merger.largeListBytes {
			t.Errorf("a file has %d bytes of lists, which is over twice the %d that merges aim for", size, s.merger.largeListBytes)
		}
	}
	if size := s.Layers().Memory().ListBytes; size < 4*s.merger.largeListBytes {
		t.Errorf("only %d bytes of lists were merged", size)
	}
}

func TestOneRowsHistoryIsHeldAPieceAtATimeThoughManyFilesHaveIt(t *testing.T) {
	const versions = 400
	s, u := groupsStore(t), tuple.Update{Tuple: tuple.MustParse(viewer)}
	u.Caveat, u.Context = "note", strings.Repeat("x", 4<<10)
	for i := range versions {
		applyOne(s, change.Body{Kind: change.Write, Updates: []tuple.Update{u}})
		if i%90 == 89 {
			must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		}
	}
	twice := func(v *Layers) []*layer { return slices.Repeat(v.history, 2) } // As after a migration that was cut short.
	c := must.Get(s.open(selection{at: s.Applied(), slots: &allSlots, snapshot: true, history: twice}))
	replaced, mostBytes := 0, 0
	count := func(row.Position, row.Version) error {
		replaced, mostBytes = replaced+1, max(mostBytes, len(c.value))
		return nil
	}
	must.Do(errors.Join(c.divide(t.Context(), s.newWriter(io.Discard), archiver{history: count}, func() {}), c.close()))
	if replaced != 2*(versions-1) || mostBytes > versions*len(u.Context)/5 {
		t.Errorf("it found %d versions of two rows, and held %d bytes at once", replaced, mostBytes)
	}
}

func TestManyMergesLeaveFewFiles(t *testing.T) {
	t.Parallel()
	s := groupsStore(t)
	s.mergeRowsAtLeast = 4
	const merges = 100
	for range merges {
		writeRange(s, viewer, 0, 1, false)
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		must.Do(s.merger.joinAll(t.Context(), func() {}))
	}
	// The relationship has rows in two sectors. Each has up to three files in each of three tiers.
	if files := len(s.Layers().history); files > 2*3*3 || listViewers(t, s, 3) != 1 {
		t.Errorf("%d merges left %d files, or lost the first version", merges, files)
	}
}

func TestAReadOfThePastDoesNotPassThroughEveryVersion(t *testing.T) {
	t.Parallel()
	s := groupsStore(t)
	for range 30_000 {
		writeRange(s, viewer, 0, 1, s.Applied()%2 == 1)
	}
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	fs, sizeBytes := s.fs.(*countingFS), s.Layers().history[0].segment.SizeBytes
	for _, at := range []tuple.Revision{3, 4, 15_001, 15_002, s.Applied() - 1} {
		listViewers(t, s, at) // The table remembers where the blocks on its way start.
		before := fs.readBytes.Load()
		if got, read := listViewers(t, s, at), fs.readBytes.Load()-before; got != int(at%2) || read > sizeBytes/8 {
			t.Errorf("at %d it found %d viewers, and read %d bytes of %d", at, got, read, sizeBytes)
		}
	}
}

func BenchmarkReadThePast(b *testing.B) {
	for _, files := range []int{1, 20} {
		s := groupsStore(b)
		const docs = 2000
		for range files + 1 {
			for doc := range docs {
				writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", doc), 0, 3, false)
			}
			must.Do(s.merger.mergeBase(b.Context(), allSlots, func() {}))
		}
		b.Run(fmt.Sprint("files=", files), func(b *testing.B) {
			for doc := 0; b.Loop(); doc++ {
				f := tuple.Filter{ResourceType: "doc", ResourceID: fmt.Sprint(doc % docs)}
				must.Do(s.Scan(b.Context(), f, allSlots, docs+2, nil, func(row.Position, tuple.Tuple) bool { return true }))
			}
		})
	}
}
