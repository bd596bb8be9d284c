package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Seal returns the file system on which to open the database in dir, or ErrCorrupt if its manifest is damaged, or one of
// its tables or journals is not the one that was written. It keeps a small file at sealPath, and leaves that alone once the guard has seen an error.
func (g *Guard) Seal(fs vfs.FS, dir, sealPath string) (vfs.FS, error) {
	// This is Pebble's own lock. The files of a database that is open change, which would look like damage.
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if errors.Is(err, os.ErrNotExist) {
		lock, err = io.NopCloser(nil), nil
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", dir, err)
	}
	sealing := &sealingFS{FS: fs, guard: g, sealPath: sealPath, turn: make(chan struct{}, 1), listed: map[string]uint32{}, found: map[string]uint32{}}
	err = sealing.verify(dir)
	if err == nil {
		err = sealing.verifyListed(dir)
	}
	return sealing, errors.Join(err, lock.Close())
}

// sealingFS notes the length and checksum of Pebble's manifest each time that it is synced.
//
// Pebble takes damage in its manifest for a write torn by a crash, and opens with the tables that it
// knew of before that point. Rows would then be missing below the applied revision, and a missing ban
// allows. The seal tells the two cases apart. It is replaced whole, so a crash cannot tear it, and an
// unsound one is damage too. A crash may bring back an older one, which proves less, but nothing false.
//
// The seal also lists the tables and the journals (listed.go, journal.go).
type sealingFS struct {
	vfs.FS
	guard    *Guard
	sealPath string

	// turn orders writes of the seal. It is a channel because it is held while the disk syncs.
	turn chan struct{}

	mu       sync.Mutex // guards manifest, listed and found
	manifest manifestSeal
	listed   map[string]uint32
	// found has the checksums of the tables that were there at the start, and not listed.
	found map[string]uint32

	// spare is the path of a journal that Pebble has given up, or "". Pebble begins one journal at a time.
	spare string
	// renewing has old journals removed, and not reused. renewingMu is held while one is reused.
	renewing   bool
	renewingMu sync.Mutex
}

type manifestSeal struct {
	name     string
	length   uint64
	checksum uint32
}

func (fs *sealingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *sealingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err == nil && strings.HasSuffix(path, tableSuffix) {
		return &listedFile{File: file, fs: fs, path: path}, nil
	}
	if err == nil && strings.HasSuffix(path, journalSuffix) {
		return fs.beginJournal(file, path), nil
	}
	if err != nil || !strings.HasPrefix(fs.PathBase(path), "MANIFEST-") {
		return file, err
	}
	return &sealedFile{File: file, fs: fs, manifestSeal: manifestSeal{name: fs.PathBase(path)}}, nil
}

type sealedFile struct {
	vfs.File
	fs *sealingFS
	manifestSeal
}

func (f *sealedFile) Write(p []byte) (int, error) {
	f.length, f.checksum = f.length+uint64(len(p)), crc32.Update(f.checksum, crc32.IEEETable, p)
	return f.File.Write(p)
}

func (f *sealedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	f.fs.mu.Lock()
	f.fs.manifest = f.manifestSeal
	f.fs.mu.Unlock()
	return f.fs.save(nil)
}

// save replaces the seal. It lists a new journal too, if it is given one.
func (fs *sealingFS) save(begun *journal) error {
	fs.turn <- struct{}{}
	defer func() { <-fs.turn }()
	if err := fs.guard.Err(); err != nil {
		return err
	}
	if begun != nil {
		fs.note(begun.path, unfinished)
	}
	next := fs.sealPath + ".new"
	file, err := CreateChecked(fs.FS, next, fs.encode())
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if begun != nil {
		if err = errors.Join(err, begun.named()); err != nil {
			fs.forget(fs.PathBase(begun.path))
		}
	}
	if err != nil {
		return err
	}
	return fs.Rename(next, fs.sealPath)
}

func (fs *sealingFS) encode() []byte {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	seal := binary.AppendUvarint(binary.AppendUvarint(tuple.AppendString(nil, fs.manifest.name), fs.manifest.length), uint64(fs.manifest.checksum))
	for name, sum := range fs.listed {
		seal = binary.AppendUvarint(tuple.AppendString(seal, name), uint64(sum))
	}
	return seal
}

// verify reads the seal, if there is one, and compares the manifest in Pebble's directory with it.
func (fs *sealingFS) verify(dir string) error {
	if _, err := fs.Stat(fs.sealPath); err != nil {
		return IgnoreNotExist(err)
	}
	seal, err := ReadChecked(fs.FS, fs.sealPath)
	if seal == nil {
		return cmp.Or(err, fmt.Errorf("%w: %s is not as it was written", ErrCorrupt, fs.sealPath))
	}
	d := tuple.NewDecoder(string(seal))
	name, length, checksum := d.Text(), d.Uvarint(), uint32(d.Uvarint())
	fs.manifest = manifestSeal{name, length, checksum}
	for d.Len() > 0 && d.Err() == nil {
		file := d.Text()
		fs.listed[file] = uint32(d.Uvarint())
	}
	if name == "" { // Pebble has not written its manifest since there has been a seal.
		return nil
	}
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
