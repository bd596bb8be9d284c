package storefault

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sized is a disk in memory that reports the space which its files leave. It refuses no write, but notes an excess.
type Sized struct {
	vfs.FS
	TotalBytes int64
	// Overfull is set once the files have been seen to take more than that.
	Overfull *atomic.Bool
}

// GetDiskUsage implements vfs.FS.
func (s Sized) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := s.TotalBytes - UsedBytes(s.FS, "/")
	if free < 0 {
		s.Overfull.Store(true)
	}
	return vfs.DiskUsage{TotalBytes: uint64(s.TotalBytes), AvailBytes: uint64(max(free, 0))}, nil
}

// UsedBytes adds up the files under a path. It passes over those that are removed meanwhile.
func UsedBytes(fs vfs.FS, path string) (size int64) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		size += UsedBytes(fs, fs.PathJoin(path, name))
	}
	return size
}
