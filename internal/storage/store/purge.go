package store

import (
	"maps"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A row that was deleted or has expired leaves the disk soon after the last snapshot that has it, however idle the store is.
// Joins see to the history. Merges take the delta's rows that are older than the oldest snapshot, and rewrite any older
// segment that has expired rows, or that still has the rows of a slot which has another base.
//
// Purged is a proof, so every file in the store's folder must be accounted for. The store vouches for
// those that it names (vouchedThrough). Any other may have any row: a segment that is being written or
// removed, a scratch file, or a file of a kind that unaccountedFiles has never heard of. A claim waits
// until those that were there when it was made have gone or are named. Later ones are made from the rest.

type purge struct {
	// oldestInDelta is the lowest revision that the delta's files may have, or zero until the first Sync.
	oldestInDelta atomic.Uint64
	// unstagedAt is a revision at which no import was staged, so any that is staged now began later.
	unstagedAt atomic.Uint64
	// isScrubbed is set while the store opens, if no file of Pebble's has rows (migrate_scrub.go).
	isScrubbed bool

	mu     sync.Mutex // guards changes to the rest, and is held while folders are listed
	purged atomic.Uint64
	// claimed is proved once no file in awaited is unaccounted for.
	claimed tuple.Revision
	awaited map[string]bool
}

func (l *layer) hasLostSlots() bool { return l.Slots.Len() < l.SlotCount }

// aliveAt returns a revision by which none of the segment's rows had been deleted. A merge of a base
// reads the deletions up to its revision, but a merge of imports reads none.
func (l *layer) aliveAt() tuple.Revision {
	if l.isBase() {
		return l.Last
	}
	return l.First
}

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
	p := &s.purge
	if p.mu.TryLock() { // A disk that hangs holds up only one caller.
		defer p.mu.Unlock()
		p.purged.Store(uint64(s.provePurged(tuple.Revision(p.purged.Load()))))
	}
	return tuple.Revision(p.purged.Load())
}

// provePurged lists the folders only if that could raise what has been proved. The caller holds purge.mu.
func (s *Store) provePurged(proved tuple.Revision) tuple.Revision {
	p, vouched := &s.purge, s.vouchedThrough()
	if p.claimed = min(p.claimed, vouched); vouched <= proved {
		return vouched
	}
	unaccounted, strays, err := s.unaccountedFiles()
	if err != nil {
		return proved
	}
	maps.DeleteFunc(p.awaited, func(path string, _ bool) bool { return !unaccounted[path] })
	if len(p.awaited) == 0 {
		proved, p.claimed, p.awaited = max(proved, p.claimed), vouched, unaccounted
		if len(strays) > 0 {
			s.logger.Warn("no erasure is confirmed while the store's folder has files that are not its own; remove them", "files", strays)
		}
	}
	if len(unaccounted) == 0 {
		proved = vouched
	}
	return min(proved, s.vouchedThrough()) // A file may have been named since the first look.
}

// vouchedThrough is Purged, for the files that the store names.
func (s *Store) vouchedThrough() tuple.Revision {
	inDelta := max(tuple.Revision(s.purge.oldestInDelta.Load()), 1)
	vouched := min(s.Oldest(), inDelta-1, tuple.Revision(s.purge.unstagedAt.Load()))
	oldestTime, err := s.oldestTime()
	if err != nil || oldestTime == 0 || !s.purge.isScrubbed {
		return 0
	}
	v := s.layers.Load()
	for _, l := range v.history {
		vouched = min(vouched, l.First-1)
	}
	for _, l := range v.all {
		if l.hasLostSlots() {
			vouched = min(vouched, l.aliveAt())
		}
		if l.hasExpired(oldestTime) {
			vouched = min(vouched, l.Swept)
		}
	}
	return vouched
}
