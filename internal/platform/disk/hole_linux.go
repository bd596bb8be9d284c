package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PunchHole makes a range of a file read as zeros, and frees its whole blocks. Not every file system can.
func PunchHole(file vfs.File, start, end int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
}
