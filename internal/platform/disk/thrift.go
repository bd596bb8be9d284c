package disk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// CompactionCategory marks a file that only rewrites others, and so may wait. It is Pebble's, which does not export it.
	CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// Pebble tries a cancelled compaction again at once, so each try is held for retryGap.
	retryGap = 250 * time.Millisecond
	// CompactTimeout is how long Compact waits for room.
	CompactTimeout = time.Minute
	// On a disk that is nearly full, a journal sets aside idleJournalBytes, or 1/idleJournalShare of what
	// is free. An idle log then goes on committing if another program takes the rest.
	idleJournalBytes, idleJournalShare = 1 << 20, 8
	// newJournalBytes covers the small files that are written as a journal is begun.
	newJournalBytes = 64 << 10
)

// keepWithinDisk has a database leave the floor of upkeep free. A flush cannot be refused, so its write buffers are
// made small enough for one to fit below that, with the next journal.
func keepWithinDisk(dir string, o *pebble.Options) {
	space := Measure(o.FS, dir)
	if space.TotalBytes != 0 {
		o.MemTableSize = min(o.MemTableSize, uint64(max(space.UpkeepFloor()/2, 256<<10)))
		o.L0StopWritesThreshold = 1 << 20 // A compaction may wait for room, so no write may wait for one.
		o.FS = &thriftyFS{FS: o.FS, dir: dir}
	}
}

// thriftyFS cancels a compaction that does not fit, and sets little space aside for a journal on a disk that is nearly full.
type thriftyFS struct {
	vfs.FS
	dir         string
	cancelledAt atomic.Pointer[time.Time]
}

func (fs *thriftyFS) Unwrap() vfs.FS { return fs.FS }

var errCompactionWaits = fmt.Errorf("%w: %w", pebble.ErrCancelledCompaction, ErrNoRoom)

func (fs *thriftyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	compacting := category == CompactionCategory
	if at := fs.cancelledAt.Load(); compacting && at != nil && time.Since(*at) < NoRoomPause {
		time.Sleep(retryGap)
		return nil, errCompactionWaits
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &thriftyFile{File: file, fs: fs, compacting: compacting}, nil
}

func (fs *thriftyFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, category)
	if err != nil {
		return nil, err
	}
	return &thriftyFile{File: file, fs: fs}, nil
}

type thriftyFile struct {
	vfs.File
	fs         *thriftyFS
	compacting bool
	// roomBytes may be written before the next look at the free space.
	roomBytes    int
	writtenBytes int64
}

// fits reports whether a compaction may write more. A small file may take half of the floor, which leaves room for one flush:
// to drop what has been deleted, a compaction must write what is left, and nothing else frees a disk that is so full.
func (f *thriftyFile) fits(sizeBytes int) bool {
	space := Measure(f.fs, f.fs.dir)
	if space.Leaves(space.UpkeepFloor()+int64(max(sizeBytes, LookBytes))) == nil {
		f.roomBytes = LookBytes
		return true
	}
	return f.writtenBytes+int64(sizeBytes) <= min(LookBytes, space.UpkeepFloor()/8) && space.Leaves(space.UpkeepFloor()/2+int64(sizeBytes)) == nil
}

func (f *thriftyFile) Write(p []byte) (int, error) {
	if f.compacting && f.roomBytes < len(p) && !f.fits(len(p)) {
		f.fs.cancelledAt.Store(new(time.Now()))
		return 0, errCompactionWaits
	}
	f.roomBytes, f.writtenBytes = f.roomBytes-len(p), f.writtenBytes+int64(len(p))
	return f.File.Write(p)
}

// Preallocate takes only a little of a disk that is nearly full. The file grows past that as it is written.
func (f *thriftyFile) Preallocate(offset, length int64) error {
	if space := Measure(f.fs, f.fs.dir); space.Leaves(space.ReserveBytes()+length) != nil {
		length = min(length, idleJournalBytes, space.FreeBytes/idleJournalShare)
	}
	if length == 0 {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

// FitsJournal reports whether a database could begin a new journal, as it does for every flush.
// Until one that is begun has room, all commits wait, even if the last journal had room for them.
func (s Space) FitsJournal() bool { return s.Leaves(newJournalBytes) == nil }

// Compact frees the space of what has been deleted between two keys, which Pebble otherwise does only as more is written.
// It gives up, without an error, if the context ends or the disk has no room for what is left.
func Compact(ctx context.Context, db *pebble.DB, start, end []byte) error {
	ctx, cancel := context.WithTimeout(ctx, CompactTimeout)
	defer cancel()
	if err := db.Compact(ctx, start, end, true); !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}
