package store

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/disk"
)

// Each use of the disk leaves a part of its reserve free (see package disk). Imports, and all writes but revocations,
// also leave room for merges, and imports twice the size of those that are yet to be merged.

// use is what space is wanted for.
type use int

const (
	// forMigration may take all that there is, since the store is of no use until it ends.
	forMigration use = iota
	// forFreeing writes a file of the history again without its garbage. Nothing else frees a disk on which merges have
	// stopped, so it may take half of their floor.
	forFreeing
	forUpkeep
	forImports
)

// room is the state of the store's checks on space.
type room struct {
	// arrivingBytes is the size of the partitions that are being written.
	arrivingBytes atomic.Int64
	gauge         disk.Gauge
	// looking is set during a look in the background.
	looking atomic.Bool
}

// checkRoom returns disk.ErrNoRoom if the disk is too full for a use, or would be after so many bytes more.
func (s *Store) checkRoom(wanted use, moreBytes int) error {
	if wanted == forMigration {
		return nil
	}
	space := disk.Measure(s.fs, s.dir)
	space.FreeBytes -= int64(moreBytes)
	if wanted == forFreeing {
		return space.Leaves(space.UpkeepFloor() / 2)
	}
	if wanted == forUpkeep {
		return space.Leaves(space.UpkeepFloor())
	}
	return space.Leaves(space.ReserveBytes() + s.mergeBytes() + 2*(s.importedBytes()+s.room.arrivingBytes.Load()))
}

// hasRoomToJoin reports whether files of a size may be joined. That can wait, so it must not
// be the reason why writes are refused. A small join is held only to the floor of merges, since it keeps the number of open files down.
func (s *Store) hasRoomToJoin(sizeBytes int64) bool {
	space := disk.Measure(s.fs, s.dir)
	if sizeBytes <= space.UpkeepFloor()/4 {
		return space.Leaves(space.UpkeepFloor()+sizeBytes) == nil
	}
	return space.Leaves(space.ReserveBytes()+s.mergeBytes()+sizeBytes) == nil
}

// mergeBytes is the room that merges need. A file is removed only once all its shards have been merged, so that is room
// for the delta's rows, and for the largest base or twice an average shard.
func (s *Store) mergeBytes() int64 {
	var all, largest int64
	v := s.layers.Load()
	for _, l := range v.all {
		if all += l.segment.SizeBytes; l.isBase() || l.Final {
			largest = max(largest, l.segment.SizeBytes)
		}
	}
	return max(2*all/shards, largest) + int64(v.rows.FileBytes()+2*v.rows.UnwrittenBytes())
}

// importedBytes measures the segments of imports, staged or committed, that are freed only once every shard has been merged.
func (s *Store) importedBytes() (size int64) {
	for _, l := range s.openLayers() {
		if unmerged := l.Staged || !l.isBase(); unmerged && !l.History && !l.Final {
			size += l.segment.SizeBytes
		}
	}
	return size
}

// gauge returns the store's, with a recent look at the disk.
func (s *Store) gauge() *disk.Gauge {
	if s.room.gauge.Due() {
		s.lookAtDisk()
	}
	return &s.room.gauge
}

func (s *Store) lookAtDisk() { s.room.gauge.Note(disk.Measure(s.fs, s.dir), s.mergeBytes()) }

// KnowsRoom reports whether the last look at the disk still serves Admit. If it soon will not, the next begins in
// the background, so that no write of a steady flow needs a goroutine to wait for one.
func (s *Store) KnowsRoom() bool {
	age := s.room.gauge.Age()
	if disk.LookLife*3/4 <= age && age < disk.LookLife && s.room.looking.CompareAndSwap(false, true) {
		go func() {
			defer s.room.looking.Store(false)
			s.lookAtDisk()
		}()
	}
	return age < disk.LookLife
}

// Admit returns disk.ErrNoRoom if the node should not make a proposal. It is cheap.
func (s *Store) Admit(p *change.Proposal) error {
	return s.gauge().Admit(p.Need(), p.SizeBytes(), change.Adding)
}

// Cramped reports whether writes are being refused for lack of space, so that all which can be freed should be.
func (s *Store) Cramped() bool { return s.gauge().Least() > change.Adding }

// wasCramped is Cramped as of the last look. A look taken just before the log is replayed would admit too much after it.
func (s *Store) wasCramped() bool { return s.room.gauge.Least() > change.Adding }

// checkRoomForPartition bounds the open files of partitions, which last for a day if their client goes away.
func (st *staging) checkRoomForPartition() error {
	if limit := config.MaxOpenFiles() / 4; st.Staged() >= limit {
		return fmt.Errorf("%w: %d parts of imports are staged, which is a quarter of the limit on open files", disk.ErrNoRoom, limit)
	}
	return nil
}

// meteredFile writes a segment or a file of the history while there is room for it, and tells the guard of a failed write.
type meteredFile struct {
	vfs.File
	store                      *Store
	use                        use
	writtenBytes, checkedBytes int64
}

func (f *meteredFile) Write(p []byte) (int, error) {
	if err := f.checkRoom(len(p)); err != nil {
		return 0, err
	}
	n, err := f.File.Write(p)
	f.count(int64(n))
	return n, f.store.failure.Check(err)
}

// checkRoom looks at the disk before each write. An import's look costs more, and its floor is high, so it looks less often.
func (f *meteredFile) checkRoom(moreBytes int) error {
	if f.use != forImports {
		return f.store.checkRoom(f.use, moreBytes)
	}
	if f.writtenBytes+int64(moreBytes) <= f.checkedBytes {
		return nil
	}
	f.checkedBytes = f.writtenBytes + disk.LookBytes
	return f.store.checkRoom(forImports, 0)
}

func (f *meteredFile) count(bytes int64) {
	f.writtenBytes += bytes
	if f.use == forImports {
		f.store.room.arrivingBytes.Add(bytes)
	}
}
