package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type measuredFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: fs.freeBytes}, nil
}

type preallocatedFile struct {
	vfs.File
	bytes int64
}

func (f *preallocatedFile) Preallocate(_, length int64) error {
	f.bytes += length
	return nil
}

func TestAJournalSetsALittleAsideOnADiskThatIsNearlyFull(t *testing.T) {
	for freeBytes, want := range map[uint64]int64{50 << 30: 64 << 20, 100 << 20: 1 << 20, 1 << 20: 128 << 10, 0: 0} {
		file := new(preallocatedFile)
		thrifty := &thriftyFile{File: file, fs: &thriftyFS{FS: measuredFS{vfs.NewMem(), freeBytes}}}
		if err := thrifty.Preallocate(0, 64<<20); err != nil || file.bytes != want {
			t.Errorf("with %d bytes free, it took %d: %v", freeBytes, file.bytes, err)
		}
	}
}
