package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// PaceCompactions has each of Pebble's compactions call a pacer of its own between the blocks that it writes.
// Flushes are left alone, since writes wait for those.
func PaceCompactions(fs vfs.FS, newPacer func() func()) vfs.FS { return &pacedFS{fs, newPacer} }

type pacedFS struct {
	vfs.FS
	newPacer func() func()
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return &pacedFile{file, fs.newPacer()}, nil
}

type pacedFile struct {
	vfs.File
	giveWay func()
}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.giveWay()
	return f.File.Write(p)
}
