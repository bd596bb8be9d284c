package store

import (
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A row that was deleted or has expired leaves the disk soon after the last snapshot that has it, however idle the store is.
// Joins see to the history. Merges take the delta's rows that are older than the oldest snapshot, and rewrite any older
// segment that has expired rows, or that still has the rows of a slot which has another base.

type purge struct {
	// oldestInDelta is the lowest revision that the delta's files may have, or zero until the first Sync.
	oldestInDelta atomic.Uint64
	// unstagedAt is a revision at which no import was staged, so any that is staged now began later.
	unstagedAt atomic.Uint64
	// installs counts the changes of the layers that have yet to remove their files. Meanwhile Purged repeats itself.
	installs atomic.Int32
	purged   atomic.Uint64
}

func (l *layer) hasLostSlots() bool { return l.Slots.Len() < l.SlotCount }

// noteSync is called once a Sync has removed the files that it can.
func (s *Store) noteSync(head tuple.Revision) {
	s.purge.oldestInDelta.Store(uint64(min(s.files.Oldest(), head+1)))
	s.partitions.mu.Lock()
	defer s.partitions.mu.Unlock()
	if len(s.partitions.byID)+len(s.partitions.spills) == 0 {
		s.purge.unstagedAt.Store(uint64(head))
	}
}

func (s *Store) deltaHasOldRows() bool {
	inDelta := tuple.Revision(s.purge.oldestInDelta.Load())
	return inDelta != 0 && inDelta <= s.Oldest()
}

// Purged returns a revision such that no file has a row which had been deleted, or had expired, by then,
// and no import that was staged by then still is.
func (s *Store) Purged() tuple.Revision {
	purged := min(s.Oldest()+1, max(tuple.Revision(s.purge.oldestInDelta.Load()), 1)) - 1
	purged = min(purged, tuple.Revision(s.purge.unstagedAt.Load()))
	oldestTime, err := s.oldestTime()
	v := s.layers.Load()
	for _, l := range v.history {
		purged = min(purged, l.First-1)
	}
	for _, l := range v.all {
		if l.hasLostSlots() {
			purged = min(purged, l.Last)
		}
		if l.hasExpired(oldestTime) {
			purged = min(purged, l.Swept)
		}
	}
	if err == nil && oldestTime != 0 && s.purge.installs.Load() == 0 {
		s.purge.purged.Store(uint64(purged))
	}
	return tuple.Revision(s.purge.purged.Load())
}
