package store

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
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
