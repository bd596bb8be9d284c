package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write reaches every voter and every node at once, so writes must stop before the disks are full. Each use of a disk
// leaves a part of its reserve free, and stops before the next:
//
//	imports                         all of it
//	writes that add relationships   1/2
//	other writes                    1/4
//	merges, copies and compactions  1/8
//	revocations                     1/32, and below 1/4 they are rationed
//
// What cannot wait for room takes none of those turns: following the log, and Pebble's flushes.
const (
	// The reserve is a fifth of the disk, up to maxReserveBytes.
	maxReserveBytes = 512 << 20
	// LookBytes is how much of a file is written between two looks at the free space.
	LookBytes = 1 << 20
	// NoRoomPause is how long merges and compactions wait after one did not fit.
	NoRoomPause = 10 * time.Second
)

// ErrNoRoom refuses what would leave the disk too full. The data is unharmed.
var ErrNoRoom = errors.New("the disk is short of space")

// Space is one look at a disk. The zero value is that of a disk that does not report its space, and never lacks any.
type Space struct{ TotalBytes, FreeBytes int64 }

// Measure looks at the disk that a directory is on, or will be. A disk that has failed is found out by writing.
func Measure(disk vfs.FS, dir string) Space {
	usage, err := disk.GetDiskUsage(dir)
	if parent := disk.PathDir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return Measure(disk, parent)
	}
	if err != nil {
		return Space{}
	}
	return Space{TotalBytes: int64(usage.TotalBytes), FreeBytes: int64(usage.AvailBytes)}
}

// ReserveBytes is what the uses of the disk leave parts of.
func (s Space) ReserveBytes() int64 { return min(s.TotalBytes/5, maxReserveBytes) }

// UpkeepFloor is what merges, copies and compactions leave free.
func (s Space) UpkeepFloor() int64 { return s.ReserveBytes() / 8 }

// Leaves returns ErrNoRoom unless so much is free.
func (s Space) Leaves(floorBytes int64) error {
	if s.TotalBytes != 0 && s.FreeBytes < floorBytes {
		return fmt.Errorf("%w: it has %d MiB free, and must keep %d", ErrNoRoom, s.FreeBytes>>20, (floorBytes+1<<20-1)>>20)
	}
	return nil
}
