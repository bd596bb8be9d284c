package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// crampedFS has too little free for any write but a revocation.
type crampedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (fs *crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: fs.freeBytes.Load()}, nil
}

func TestACrampedStoreFreesItsHistoryWithoutTakingMoreSpace(t *testing.T) { freeHistory(t, 100<<20) }

func TestAStoreWithNoRoomToMergeFreesItsHistory(t *testing.T) { freeHistory(t, 50<<20) }

func freeHistory(t *testing.T, freeBytes uint64) {
	s := groupsStore(t)
	cramped := &crampedFS{FS: s.fs}
	cramped.freeBytes.Store(100 << 20)
	s.fs = cramped
	writeRange(s, viewer, 0, 20_000, false)
	writeRange(s, viewer, 100, 20_000, true)
	oldest := s.Applied()
	writeRange(s, viewer, 0, 100, true)
	must.Do(s.mergeBase(t.Context(), allSlots, func() {}))
	must.Do(s.db.Flush())
	cramped.freeBytes.Store(freeBytes)
	before := s.db.Metrics()
	must.Do(s.CollectGarbage(t.Context(), oldest))
	after := s.db.Metrics()
	had, logged, left := before.Total().TablesSize, int64(after.WAL.BytesIn-before.WAL.BytesIn), after.Total().TablesSize
	if logged > had/10 || left > had/10 {
		t.Errorf("to free a history of %d bytes it wrote %d, and left %d", had, logged, left)
	}
	if kept := listViewers(t, s, oldest); kept != 100 {
		t.Errorf("the oldest snapshot has %d viewers", kept)
	}
}

func TestAnAbandonedShareGoesAtOnceUnlessACommitMayCountOnIt(t *testing.T) {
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
	must.Do(s.db.Flush())
	written := func() int64 {
		m := s.db.Metrics()
		return int64(m.WAL.BytesIn + m.Levels[0].TableBytesFlushed)
	}
	const spareBytes = 230 << 10
	before := written()
	s.fs = shrinkingFS{s.fs, func() int64 { return 64<<20 + spareBytes - (written() - before) }}
	for range 3 {
		err := s.mergeBase(t.Context(), allSlots, func() {})
		if must.Do(s.db.Flush()); !errors.Is(err, disk.ErrNoRoom) || written()-before > spareBytes+8<<10 {
			t.Fatalf("with %d bytes to spare, a merge wrote %d and ended with %v", spareBytes, written()-before, err)
		}
	}
	s.fs = s.fs.(shrinkingFS).FS
	must.Do(s.mergeBase(t.Context(), allSlots, func() {}))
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
		must.Get(s.mergeOnce(t.Context(), true))
		writeRange(s, fmt.Sprintf("doc:%d#viewer@user:0", round), 1, 2, true)
		must.Get(s.Sync())
	}
	if start, _, end := s.files.Span(); full < crampedDeltaBytes || end-start > crampedDeltaBytes {
		t.Errorf("the delta's files had %d bytes, and have %d", full, end-start)
	}
}

func TestACrampedStoreGetsBackTheSpaceOfDroppedSlots(t *testing.T) {
	s := groupsStore(t)
	writeRange(s, viewer, 0, 20_000, false)
	writeRange(s, viewer, 0, 20_000, true)
	must.Do(s.mergeBase(t.Context(), allSlots, func() {}))
	must.Do(s.db.Flush())
	had := s.db.Metrics().Total().TablesSize
	s.fs = shrinkingFS{s.fs, func() int64 { return 65 << 20 }}
	s.room.gauge.Note(disk.Measure(s.fs, s.dir), 0)
	s.Hold(ident.SlotSet{}, ident.SlotSet{})
	must.Do(s.Drop(allSlots))
	must.Do(s.FreeDropped(t.Context()))
	if left := s.db.Metrics().Total().TablesSize; left > had/10 {
		t.Errorf("of a history of %d bytes, %d are left", had, left)
	}
}
