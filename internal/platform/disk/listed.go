package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a sound table from another database for its own, if that has the right size, and replays whichever journals
// it finds. So the seal lists both, each with a checksum of its size and its two ends. A table has a random number among
// its properties, which are at its end.
//
// A crash may bring back any seal since the last sync of its directory, and each must still be true. So a file is listed
// only once it is durable, and durably unlisted before a journal is removed, or a table's name is used again.

const (
	tableSuffix, journalSuffix = ".sst", ".log"
	endBytes                   = 16 << 10
	// unfinished is the checksum of a journal that is being written. It may hold anything.
	unfinished = 0
)

// verifyListed compares the tables and journals with the seal. It takes on trust the tables that are not listed: an
// earlier release wrote them, or a crash came first.
func (fs *sealingFS) verifyListed(dir string) error {
	names, err := fs.List(dir)
	if IgnoreNotExist(err) != nil {
		return err
	}
	absent := maps.Clone(fs.listed)
	for _, name := range names {
		want, isListed := absent[name]
		delete(absent, name)
		if want == unfinished && !strings.HasSuffix(name, tableSuffix) {
			continue
		}
		if err := fs.list(fs.PathJoin(dir, name), !isListed); err != nil {
			return err
		}
		if isListed && fs.listed[name] != want {
			return fmt.Errorf("%w: %s is not as it was written", ErrCorrupt, name)
		}
	}
	for name := range absent {
		// Pebble itself misses a table that it needs.
		if strings.HasSuffix(name, journalSuffix) {
			return fmt.Errorf("%w: the journal %s is missing", ErrCorrupt, name)
		}
	}
	return fs.unlist(slices.Collect(maps.Keys(absent))...)
}

// list notes the checksum of a finished file, for the next seal.
func (fs *sealingFS) list(path string, syncFirst bool) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	if syncFirst {
		err = file.Sync()
	}
	sum, sumErr := sumOfEnds(file)
	if err := errors.Join(err, sumErr, file.Close()); err != nil {
		return err
	}
	fs.lock()
	defer fs.unlock()
	fs.listed[fs.PathBase(path)] = sum
	return nil
}

func sumOfEnds(file vfs.File) (uint32, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	sum, end := crc32.NewIEEE(), min(info.Size(), endBytes)
	size := bytes.NewReader(binary.AppendVarint(nil, info.Size()))
	_, err = io.Copy(sum, io.MultiReader(size, io.NewSectionReader(file, 0, end), io.NewSectionReader(file, info.Size()-end, end)))
	return max(sum.Sum32(), unfinished+1), err
}

// unlist durably takes files from the seal.
func (fs *sealingFS) unlist(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	fs.lock()
	defer fs.unlock()
	for _, name := range names {
		delete(fs.listed, name)
	}
	if err := fs.save(); err != nil {
		return err
	}
	return SyncDir(fs.FS, fs.PathDir(fs.sealPath))
}

func (fs *sealingFS) Remove(path string) error {
	if strings.HasSuffix(path, journalSuffix) {
		if err := fs.unlist(fs.PathBase(path)); err != nil {
			return err
		}
	}
	fs.lock()
	delete(fs.listed, fs.PathBase(path))
	fs.unlock()
	return fs.FS.Remove(path)
}

// ReuseForWrite is how Pebble makes a journal of an old one.
func (fs *sealingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.unlist(fs.PathBase(from)); err != nil {
		return nil, err
	}
	file, err := fs.FS.ReuseForWrite(from, to, category)
	if err != nil {
		return nil, err
	}
	return fs.beginJournal(file, to)
}

// beginJournal lists a new journal.
func (fs *sealingFS) beginJournal(file vfs.File, path string) (vfs.File, error) {
	err := SyncDir(fs.FS, fs.PathDir(path))
	fs.lock()
	defer fs.unlock()
	if err == nil {
		fs.listed[fs.PathBase(path)] = unfinished
		err = fs.save()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &listedFile{File: file, fs: fs, path: path}, nil
}

// listedFile is a table or a journal that is being written.
type listedFile struct {
	vfs.File
	fs   *sealingFS
	path string
}

func (f *listedFile) Close() error {
	if err := f.File.Close(); err != nil {
		return err
	}
	// Pebble has synced it already, unless it gave the file up.
	if err := f.fs.list(f.path, true); err != nil || strings.HasSuffix(f.path, tableSuffix) {
		return err // A table is of no use until the manifest is synced, which saves the seal.
	}
	f.fs.lock()
	defer f.fs.unlock()
	return f.fs.save()
}

// nonce is a property of a whole table, and of none of its blocks.
type nonce struct{}

func newNonce() pebble.BlockPropertyCollector { return nonce{} }

func (nonce) FinishTable(b []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(b, rand.Uint64()), nil
}

func (nonce) Name() string                                           { return "pemba.nonce" }
func (nonce) AddPointKey(sstable.InternalKey, []byte) error          { return nil }
func (nonce) AddRangeKeys(sstable.Span) error                        { return nil }
func (nonce) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (nonce) SupportsSuffixReplacement() bool                        { return false }
func (nonce) FinishDataBlock(b []byte) ([]byte, error)               { return b, nil }
func (nonce) AddPrevDataBlockToIndexBlock()                          {}
func (nonce) FinishIndexBlock(b []byte) ([]byte, error)              { return b, nil }
