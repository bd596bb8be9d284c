package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/config"
)

// Imports and writes reach every node at once, so they must stop before the disks are full. Each use of the disk leaves
// more free than the next, in this order:
//
//	imports            the reserve, room for the merge of a shard, and twice the imports that are yet to be merged
//	writes that add    half of the reserve, and room for the merge of a shard
//	merges and copies  an eighth of the reserve, which is for following the log and for deletions
const (
	// The reserve is a fifth of the disk, up to maxReserveBytes.
	maxReserveBytes = 512 << 20
	// A file that is being written looks at the free space once in each roomCheckBytes.
	roomCheckBytes = 1 << 20
	// roomCheckLife is how long one look serves for writes.
	roomCheckLife = 100 * time.Millisecond
	// noRoomPause is how long merges wait after one did not fit.
	noRoomPause = 10 * time.Second
)

// ErrNoRoom refuses what would leave the disk too full. The store is unharmed.
var ErrNoRoom = errors.New("the disk is short of space")

// use is what space is wanted for.
type use int

const (
	// forMigration may take all that there is, since the store is of no use until it ends.
	forMigration use = iota
	forUpkeep
	forWrites
	forImports
)

// room is the state of the store's checks on space.
type room struct {
	// arrivingBytes is the size of the shares that are being written.
	arrivingBytes atomic.Int64
	lastLook      atomic.Pointer[look]
}

type look struct {
	at      time.Time
	verdict error
}

// checkRoom returns ErrNoRoom if the disk is too full for a use. A disk that does not report its space never is.
func (s *Store) checkRoom(wanted use) error {
	if wanted == forMigration {
		return nil
	}
	disk, err := s.fs.GetDiskUsage(s.dir)
	if err != nil || disk.TotalBytes == 0 {
		return nil //nolint:nilerr // A disk that has failed is found out by writing.
	}
	reserve := int64(min(disk.TotalBytes/5, maxReserveBytes))
	needed := reserve / 8
	if wanted != forUpkeep {
		all, unmerged := s.segmentBytes()
		needed = reserve/2 + 2*all/shards
		if wanted == forImports {
			needed += reserve/2 + 2*(unmerged+s.room.arrivingBytes.Load())
		}
	}
	if disk.AvailBytes < uint64(needed) {
		return fmt.Errorf("%w: it has %d MiB free, and must keep %d", ErrNoRoom, disk.AvailBytes>>20, needed>>20)
	}
	return nil
}

// segmentBytes measures all the segments, and those of imports, staged or committed.
func (s *Store) segmentBytes() (all, unmerged int64) {
	for _, l := range s.openLayers() {
		all += l.segment.SizeBytes
		if l.Staged || !l.isBase() {
			unmerged += l.segment.SizeBytes
		}
	}
	return all, unmerged
}

// CheckRoomForWrites returns ErrNoRoom if the node should take no write that adds relationships. It is cheap.
func (s *Store) CheckRoomForWrites() error {
	last := s.room.lastLook.Load()
	if last == nil || time.Since(last.at) > roomCheckLife {
		last = &look{at: time.Now(), verdict: s.checkRoom(forWrites)}
		s.room.lastLook.Store(last)
	}
	return last.verdict
}

// checkRoomForShare bounds the open files of shares, which last for a day if their client goes away.
func (s *Store) checkRoomForShare() error {
	if limit := config.MaxOpenFiles() / 4; s.Staged() >= limit {
		return fmt.Errorf("%w: %d parts of imports are staged, which is a quarter of the limit on open files", ErrNoRoom, limit)
	}
	return nil
}

// meteredFile writes a segment while there is room for it, and tells the guard of a failed write.
type meteredFile struct {
	vfs.File
	store                      *Store
	use                        use
	writtenBytes, checkedBytes int64
}

func (f *meteredFile) Write(p []byte) (int, error) {
	if f.writtenBytes+int64(len(p)) > f.checkedBytes {
		if err := f.store.checkRoom(f.use); err != nil {
			return 0, err
		}
		f.checkedBytes = f.writtenBytes + roomCheckBytes
	}
	n, err := f.File.Write(p)
	f.count(int64(n))
	return n, f.store.failure.Check(err)
}

func (f *meteredFile) count(bytes int64) {
	f.writtenBytes += bytes
	if f.use == forImports {
		f.store.room.arrivingBytes.Add(bytes)
	}
}
