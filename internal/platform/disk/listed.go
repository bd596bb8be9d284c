package disk

import (
	"bytes"
	"cmp"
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
// earlier release wrote them, or a crash came first. Those are only set by for listLive.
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
		if !isListed {
			fs.found[name] = fs.listed[name]
			delete(fs.listed, name)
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

// listLive lists those of the tables that were found at the start which the database uses. The sync of any other may
// have failed in an earlier run, so its checksum may be of pages that the disk lacks.
func (fs *sealingFS) listLive(db *pebble.DB) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	fs.mu.Lock()
	before := len(fs.listed)
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + tableSuffix
		if sum, found := fs.found[name]; found {
			fs.listed[name] = sum
		}
	}
	added := len(fs.listed) > before
	fs.mu.Unlock()
	if !added {
		return nil
	}
	return fs.saveDurably()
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
	fs.note(path, sum)
	return nil
}

func (fs *sealingFS) note(path string, sum uint32) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.listed[fs.PathBase(path)] = sum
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
	fs.forget(names...)
	return fs.saveDurably()
}

func (fs *sealingFS) saveDurably() error {
	if err := fs.save(nil); err != nil {
		return err
	}
	return SyncDir(fs.FS, fs.PathDir(fs.sealPath))
}

// forget takes files from the next seal.
func (fs *sealingFS) forget(names ...string) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, name := range names {
		delete(fs.listed, name)
		delete(fs.found, name)
	}
}

func (fs *sealingFS) Remove(path string) error {
	if !strings.HasSuffix(path, journalSuffix) {
		fs.forget(fs.PathBase(path))
	} else if err := fs.unlist(fs.PathBase(path)); err != nil {
		return err
	}
	return fs.FS.Remove(path)
}

// listedFile is a table or a journal that is being written. The next seal after it is closed has its checksum.
// A table is of no use until the manifest is synced, which saves one.
type listedFile struct {
	vfs.File
	fs   *sealingFS
	path string
	// synced says that nothing has been written since the last sync.
	synced bool
}

func (f *listedFile) Write(p []byte) (int, error) {
	f.synced = false
	return f.File.Write(p)
}

func (f *listedFile) Sync() error { return f.noteSync(f.File.Sync()) }

func (f *listedFile) SyncData() error { return f.noteSync(f.File.SyncData()) }

func (f *listedFile) noteSync(err error) error {
	f.synced = err == nil
	return err
}

// Close lists nothing on a disk that has failed. Linux reports a failed sync only once, and goes on showing what it could not write.
func (f *listedFile) Close() error {
	if err := cmp.Or(f.File.Close(), f.fs.guard.Err()); err != nil {
		return err
	}
	return f.fs.list(f.path, !f.synced)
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
