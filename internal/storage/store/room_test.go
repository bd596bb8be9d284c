package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// crampedFS has too little free for any write but a revocation.
type crampedFS struct {
	*countingFS
	freeBytes atomic.Uint64
}

func (fs *crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: fs.freeBytes.Load()}, nil
}

// manyViewers make a history that dwarfs the few pages which any file takes.
const manyViewers = 100_000

// historyOnDisk adds up the files of the history, whether or not the store names them.
func historyOnDisk(s *Store) (sizeBytes int64) {
	for _, name := range must.Get(s.fs.List(s.segmentsDir())) {
		if strings.HasSuffix(name, historySuffix) {
			sizeBytes += must.Get(s.fs.Stat(s.fs.PathJoin(s.segmentsDir(), name))).Size()
		}
	}
	return sizeBytes
}

func pebbleWritten(s *Store) int64 {
	must.Do(s.db.Flush())
	m := s.db.Metrics()
	return int64(m.WAL.BytesIn + m.Levels[0].TableBytesFlushed)
}

// joinUntilDone does what Run would.
func joinUntilDone(t *testing.T, s *Store) {
	for before := (*Layers)(nil); before != s.Layers(); {
		before = s.Layers()
		must.Do(s.merger.joinAll(t.Context(), func() {}))
	}
}

func TestACrampedStoreFreesItsHistoryWithoutTakingMoreSpace(t *testing.T) { freeHistory(t, 100<<20) }

func TestAStoreWithNoRoomToMergeFreesItsHistory(t *testing.T) { freeHistory(t, 50<<20) }

func freeHistory(t *testing.T, freeBytes uint64) {
	s := groupsStore(t)
	cramped := &crampedFS{countingFS: s.fs.(*countingFS)}
	cramped.freeBytes.Store(100 << 20)
	s.fs = cramped
	writeRange(s, viewer, 0, manyViewers, false)
	writeRange(s, viewer, 100, manyViewers, true)
	oldest := s.Applied()
	writeRange(s, viewer, 0, 100, true)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	cramped.freeBytes.Store(freeBytes)
	had, before := historyOnDisk(s), cramped.writtenBytes.Load()+pebbleWritten(s)
	must.Do(s.CollectGarbage(t.Context(), oldest))
	joinUntilDone(t, s)
	logged, left := cramped.writtenBytes.Load()+pebbleWritten(s)-before, historyOnDisk(s)
	if logged > had/10 || left > had/10 {
		t.Errorf("to free a history of %d bytes it wrote %d, and left %d", had, logged, left)
	}
	if kept := listViewers(t, s, oldest); kept != 100 {
		t.Errorf("the oldest snapshot has %d viewers", kept)
	}
}

func TestAnAbandonedPartitionGoesAtOnceUnlessACommitMayCountOnIt(t *testing.T) {
	s := groupsStore(t)
	ids := stageViewers(t, s, 10, 1, 2)
	unchanged := func(expires tuple.Time) tuple.Time { return expires }
	must.Do(s.Renew(ids[0], unchanged))
	must.Get(s.Keep(ids[1], unchanged))
	for _, id := range ids {
		must.Do(s.Abandon(id, 1000))
	}
	if s.Staged() != 1 || must.Get(s.Keep(ids[1], unchanged)) != allSlots {
		t.Errorf("%d shares are left, or not the one that was counted", s.Staged())
	}
}

func TestAMergeStopsAtTheFloorThoughAllThatItWritesIsHistory(t *testing.T) {
	s := groupsStore(t)
	for i := range 40 {
		writeRange(s, viewer, 0, 1000, i%2 == 1)
	}
	must.Get(s.Sync())
	counted := s.fs.(*countingFS)
	// A merge that stops removes its files, so each try has the room afresh.
	written := func() int64 { return counted.writtenBytes.Load() + pebbleWritten(s) }
	const spareBytes = 230 << 10
	before := written()
	s.fs = shrinkingFS{s.fs, func() int64 { return 64<<20 + spareBytes - (written() - before) }}
	for range 3 {
		before = written()
		err := s.merger.mergeBase(t.Context(), allSlots, func() {})
		if !errors.Is(err, disk.ErrNoRoom) || written()-before > spareBytes || historyOnDisk(s) > 0 {
			t.Fatalf("with %d bytes to spare, a merge wrote %d and ended with %v", spareBytes, written()-before, err)
		}
	}
	s.fs = s.fs.(shrinkingFS).FS
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	for back, want := range []int{0, 1000, 0, 1000} {
		if got := listViewers(t, s, s.Applied()-tuple.Revision(back)); got != want {
			t.Errorf("%d revisions back there are %d viewers", back, got)
		}
	}
}

// shrinkingFS asks a function what is free.
type shrinkingFS struct {
	vfs.FS
	freeBytes func() int64
}

func (fs shrinkingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: uint64(fs.freeBytes())}, nil
}

func TestACrampedStoreFreesItsDeltaThoughRevocationsGoOn(t *testing.T) {
	s := groupsStore(t)
	s.mergeRowsAtLeast = DefaultMergeRows
	writeRange(s, "doc:"+strings.Repeat("x", 500)+"#viewer@user:0", 0, 2*crampedDeltaBytes/500, false)
	must.Get(s.Sync())
	s.fs = shrinkingFS{s.fs, func() int64 { return 100 << 20 }}
	s.room.gauge.Note(disk.Measure(s.fs, s.dir), 0)
	_, _, full := s.files.Span()
	for round := range 4 * shards {
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", round), 0, 1, true)
		must.Get(s.merger.mergeOnce(t.Context(), true))
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", round), 1, 2, true)
		must.Get(s.Sync())
	}
	if start, _, end := s.files.Span(); full < crampedDeltaBytes || end-start > crampedDeltaBytes {
		t.Errorf("the delta's files had %d bytes, and have %d", full, end-start)
	}
}

func TestACrampedStoreGetsBackTheSpaceOfDroppedSlots(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, viewer, 0, manyViewers, false)
	writeRange(s, viewer, 0, manyViewers, true)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	had := historyOnDisk(s)
	s.fs = shrinkingFS{s.fs, func() int64 { return 65 << 20 }}
	s.room.gauge.Note(disk.Measure(s.fs, s.dir), 0)
	s.Hold(ident.SlotSet{}, ident.SlotSet{})
	must.Do(s.Drop(slotsBelow(ident.Slots - slotsPerShard).Union(slotRange(int(refOf(s, "doc", "plan").ID.Slot()), 1))))
	joinUntilDone(t, s)
	if left := historyOnDisk(s); left == 0 || left > had/10 {
		t.Errorf("of a history of %d bytes, %d are left for one shard", had, left)
	}
	must.Do(s.Drop(allSlots))
	if left := historyOnDisk(s); left > 0 {
		t.Errorf("of a history of %d bytes, %d are left", had, left)
	}
}

func TestAJoinWaitsForRoomThatWritesDoNotNeed(t *testing.T) {
	s := groupsStore(t)
	for range 3 {
		writeRange(s, viewer, 0, 20_000, false)
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	}
	counted := s.fs.(*countingFS)
	before := counted.writtenBytes.Load()
	s.fs = smallFS{counted, disk.Space{TotalBytes: 1 << 20, FreeBytes: 200 << 10}}
	if joinUntilDone(t, s); counted.writtenBytes.Load() != before {
		t.Error("it joined within the disk's reserve")
	}
	s.fs = counted
	if joinUntilDone(t, s); counted.writtenBytes.Load() == before {
		t.Error("it did not join once it had room")
	}
}

// smallFS always reports the same space.
type smallFS struct {
	vfs.FS
	space disk.Space
}

func (fs smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(fs.space.TotalBytes), AvailBytes: uint64(fs.space.FreeBytes)}, nil
}

func TestJoinsThatHaveNoRoomStopAtTheirFloorAndGoOnLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := groupsStore(t)
		writeRange(s, viewer, 0, 1000, false)
		writeRange(s, viewer, 0, 1, true)
		oldest := s.Applied()
		writeRange(s, viewer, 0, 1000, true)
		must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
		must.Do(s.CollectGarbage(t.Context(), oldest))
		cramped := &crampedFS{countingFS: s.fs.(*countingFS)}
		cramped.freeBytes.Store(32 << 20)
		s.fs = cramped
		before := cramped.writtenBytes.Load()
		go func() {
			if err := s.merger.keepJoining(t.Context()); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		}()
		time.Sleep(disk.NoRoomPause / 2)
		if written := cramped.writtenBytes.Load() - before; written > 0 {
			t.Errorf("it wrote %d bytes below its floor", written)
		}
		cramped.freeBytes.Store(50 << 20)
		time.Sleep(disk.NoRoomPause)
		if s.Layers().oldestWithGarbage(allSlots, oldest) != nil || listViewers(t, s, oldest) != 999 {
			t.Error("garbage is left, or the oldest snapshot is not whole")
		}
	})
}

func TestGarbageWaitsForRoomThatWritesDoNotNeedUntilTheyAreRefusedAnyway(t *testing.T) {
	s := groupsStore(t)
	s.mergeRowsAtLeast = DefaultMergeRows // No tier fills.
	for range 10 {
		writeRange(s, viewer, 0, 2000, false)
	}
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	oldest := s.Layers().history[0].First
	must.Do(s.CollectGarbage(t.Context(), oldest))
	counted, crowded := s.fs, slotRange(int(refOf(s, "doc", "plan").ID.Slot()), 1)
	for _, cramped := range []bool{false, true} {
		space := disk.Space{TotalBytes: 2 << 20}
		space.FreeBytes = space.ReserveBytes() + s.mergeBytes() + 1<<10
		if cramped {
			space.FreeBytes = space.ReserveBytes() / 2
		}
		s.fs = smallFS{counted, space}
		s.room.gauge.Note(space, s.mergeBytes())
		err := s.merger.joinAll(t.Context(), func() {})
		freed := s.Layers().oldestWithGarbage(crowded, oldest) == nil
		if freed != cramped || s.Cramped() != cramped || errors.Is(err, disk.ErrNoRoom) == cramped {
			t.Errorf("writes are refused: %v, the file was written again: %v, and the joins gave %v", s.Cramped(), freed, err)
		}
	}
}

func TestAnImportNeedsNoRoomForTheHistory(t *testing.T) {
	s := groupsStore(t)
	for range 2 {
		writeRange(s, viewer, 0, 1000, false)
	}
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	space := disk.Space{TotalBytes: 1 << 30}
	space.FreeBytes = space.ReserveBytes() + s.mergeBytes() + historyOnDisk(s)
	s.fs = smallFS{s.fs, space}
	if err := s.checkRoom(forImports, 1); err != nil {
		t.Error(err)
	}
}
