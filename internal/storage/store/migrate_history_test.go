package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// storeWithOldHistory returns a closed store whose disk is mostly history, which is in Pebble, and each of its snapshots.
func storeWithOldHistory(t *testing.T) (*vfs.MemFS, map[tuple.Revision]any) {
	s, random := groupsStore(t), rand.NewChaCha8([32]byte{})
	must.Do(s.Close())
	config := testConfig(s.fs, 0)
	config.CacheBytes = 1 << 20 // Pebble's journals are then small, so the next start frees little by removing them.
	s = must.Get(Open(config))
	s.Hold(allSlots, ident.SlotSet{})
	snapshots := map[tuple.Revision]any{}
	for range 12 {
		updates, noise := make([]tuple.Update, 500), make([]byte, 500)
		for i := range updates {
			must.Get(random.Read(noise))
			updates[i].Tuple = tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:%d", i, i))
			updates[i].Caveat, updates[i].Context = "note", fmt.Sprintf(`{"text":"%x"}`, noise)
		}
		applyOne(s, change.Body{Kind: change.Write, Updates: updates})
		snapshots[s.Applied()] = must.Get(scanAll(t, s, allSlots, s.Applied()))
	}
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	var frames pipe
	must.Get(s.Export(t.Context(), allSlots, frames.send))
	must.Get(receive(t.Context(), frames.recv, io.Discard, func(key, value []byte) error { return s.db.Set(key, value, pebble.NoSync) }))
	must.Do(s.install(func(v *Layers) []*layer { return withdraw(&v.history, allSlots, anyLayer) }))
	must.Do(s.db.Set(formatKey, uvarint(3), pebble.Sync))
	must.Do(s.compact(t.Context(), formatKey, oldHistoryEnd))
	must.Do(s.Close())
	return s.fs.(*countingFS).FS.(*vfs.MemFS), snapshots
}

func usedBytes(fs vfs.FS, dir string) (sizeBytes int64) {
	names, _ := fs.List(dir) // Files are being removed meanwhile.
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil && info.IsDir() {
			sizeBytes += usedBytes(fs, fs.PathJoin(dir, name))
		} else if err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// boundedFS refuses a write that its size has no room for.
type boundedFS struct {
	vfs.FS
	totalBytes atomic.Int64
}

func (fs *boundedFS) freeBytes() int64 { return max(0, fs.totalBytes.Load()-usedBytes(fs.FS, "data")) }

func (fs *boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(fs.totalBytes.Load()), AvailBytes: uint64(fs.freeBytes())}, nil
}

func (fs *boundedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return boundedFile{file, fs}, err
}

type boundedFile struct {
	vfs.File
	fs *boundedFS
}

func (f boundedFile) Write(p []byte) (int, error) {
	if int64(len(p)) > f.fs.freeBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func TestAHistoryThatHasNoRoomToMoveIsKeptUntilItHas(t *testing.T) {
	t.Parallel()
	mem, snapshots := storeWithOldHistory(t)
	fs, used, history := &boundedFS{FS: mem}, usedBytes(mem, "data"), usedBytes(mem, "data/tuples")
	fs.totalBytes.Store(used + history/32)
	for range 2 {
		if _, err := tryOpen(fs); !errors.Is(err, syscall.ENOSPC) || IsCorrupt(err) || !strings.Contains(err.Error(), "and start again") {
			t.Fatalf("with no room it gave %v", err)
		}
	}
	fs.totalBytes.Store(used + history*3/4) // The history does not fit twice.
	s := openStore(t, fs)
	for at, want := range snapshots {
		if !reflect.DeepEqual(must.Get(scanAll(t, s, allSlots, at)), want) {
			t.Errorf("revision %d differs", at)
		}
	}
	noStrayFiles(t, s)
}
