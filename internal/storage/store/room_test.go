package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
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
