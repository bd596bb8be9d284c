package disk

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateChecked writes a small file with a checksum at its end, and leaves it open.
func CreateChecked(disk vfs.FS, path string, data []byte) (vfs.File, error) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err := file.Write(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ReadChecked returns the data that CreateChecked wrote, or nil if the file is absent or unsound.
func ReadChecked(disk vfs.FS, path string) ([]byte, error) {
	data, err := ReadFile(disk, path)
	end := len(data) - crc32.Size
	if err != nil || end <= 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, IgnoreNotExist(err)
	}
	return data[:end], nil
}

// ReadFile returns all of a file.
func ReadFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// SyncDir makes the names in a directory durable.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Trickle returns a file that leaves the kernel about a mebibyte at most to write back. More would delay the log's own syncs.
func Trickle(file vfs.File) vfs.File {
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
}

// IgnoreNotExist returns nil for a missing file, and any other error as it is.
func IgnoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
