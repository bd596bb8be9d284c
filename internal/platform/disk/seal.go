package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Seal returns the file system on which to open the database in dir, or ErrCorrupt if its manifest is damaged.
// It keeps a small file at sealPath.
func Seal(fs vfs.FS, dir, sealPath string) (vfs.FS, error) {
	sealing := sealingFS{FS: fs, sealPath: sealPath}
	return sealing, sealing.verify(dir)
}

// sealingFS notes the length and checksum of Pebble's manifest each time that it is synced.
//
// Pebble takes damage in its manifest for a write torn by a crash, and opens with the tables that it
// knew of before that point. Rows would then be missing below the applied revision, and a missing ban
// allows. The seal tells the two cases apart. It is replaced whole, so a crash cannot tear it, and an
// unsound one is damage too. A crash may bring back an older one, which proves less, but nothing false.
type sealingFS struct {
	vfs.FS
	sealPath string
}

func (fs sealingFS) Unwrap() vfs.FS { return fs.FS }

func (fs sealingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		return file, err
	}
	return &sealedFile{File: file, fs: fs, name: fs.PathBase(name)}, nil
}

type sealedFile struct {
	vfs.File
	fs       sealingFS
	name     string
	length   uint64
	checksum uint32
}

func (f *sealedFile) Write(p []byte) (int, error) {
	f.length, f.checksum = f.length+uint64(len(p)), crc32.Update(f.checksum, crc32.IEEETable, p)
	return f.File.Write(p)
}

func (f *sealedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	seal := binary.AppendUvarint(binary.AppendUvarint(tuple.AppendString(nil, f.name), f.length), uint64(f.checksum))
	next := f.fs.sealPath + ".new"
	file, err := CreateChecked(f.fs.FS, next, seal)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.fs.Rename(next, f.fs.sealPath)
}

// verify compares the manifest in Pebble's directory with its seal, if it has one.
func (fs sealingFS) verify(dir string) error {
	if _, err := fs.Stat(fs.sealPath); err != nil {
		return IgnoreNotExist(err)
	}
	seal, err := ReadChecked(fs.FS, fs.sealPath)
	if seal == nil {
		return cmp.Or(err, fmt.Errorf("%w: %s is not as it was written", ErrCorrupt, fs.sealPath))
	}
	d := tuple.NewDecoder(string(seal))
	name, length, checksum := d.Text(), d.Uvarint(), uint32(d.Uvarint())
	manifest, err := ReadFile(fs.FS, fs.PathJoin(dir, name))
	if err != nil {
		// A crash may have come before Pebble made this manifest its current one.
		return IgnoreNotExist(err)
	}
	if uint64(len(manifest)) < length || crc32.ChecksumIEEE(manifest[:length]) != checksum {
		return fmt.Errorf("%w: %s is not as it was written", ErrCorrupt, name)
	}
	return nil
}
