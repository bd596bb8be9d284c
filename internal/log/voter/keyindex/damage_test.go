package keyindex

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

// A voter that is killed while it discards a damaged index leaves any of them.
func TestNoPartOfAnIndexsFilesPassesForTheWhole(t *testing.T) {
	whole := vfs.NewCrashableMem()
	f := &fed{TB: t}
	for key := range uint64(2) { // The first key ends in a table, and the second in a journal.
		f.Index = open(t, whole, "keys")
		f.commit(time.Hour, key, 1)
		f.find(key)
		f.Close()
	}
	names := must.Get(whole.List("keys"))
	for lost := range 1 << len(names) {
		fs := whole.CrashClone(vfs.CrashCloneCfg{})
		for i, name := range names {
			if lost>>i&1 == 1 {
				must.Do(disk.IgnoreNotExist(fs.Remove(fs.PathJoin("keys", name))))
			}
		}
		left := must.Get(fs.List("keys"))
		x, err := Open(Config{FS: fs, Dir: "keys", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
		if disk.IsCorrupt(err) && lost != 0 {
			continue
		}
		reopened := &fed{TB: t, Index: must.Get(x, err), state: f.state}
		reopened.commit(time.Second, 0, 0)
		forgot := x.Incomplete() == 0 && (reopened.find(0) == 0 || reopened.find(1) == 0)
		if x.Close(); forgot {
			t.Fatalf("with only %v, the index lacks a key and calls itself complete", left)
		}
	}
}

// The fifth release kept no seal, and its manifest may have been damaged since it last read that.
func TestADamagedManifestIsNotSealedAsFound(t *testing.T) {
	whole := vfs.NewCrashableMem()
	f := &fed{TB: t}
	for key := range uint64(2) {
		f.Index = open(t, whole, "keys")
		f.commit(time.Hour, key, 1)
		f.find(key)
		f.Close()
	}
	must.Do(whole.Remove("keys/seal"))
	must.Do(disk.SyncDir(whole, "keys"))
	for _, name := range must.Get(whole.List("keys")) {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		sound := must.Get(disk.ReadFile(whole, "keys/"+name))
		for at := -1; at < len(sound); at++ {
			fs, damaged := whole.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(sound)
			if at >= 0 {
				damaged[at] ^= 4
			}
			file := must.Get(fs.Create("keys/"+name, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(damaged))
			must.Do(file.Close())
			x, err := Open(Config{FS: fs, Dir: "keys", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
			if disk.IsCorrupt(err) && at >= 0 {
				continue
			}
			reopened := &fed{TB: t, Index: must.Get(x, err), state: f.state}
			reopened.commit(time.Second, 0, 0)
			forgot := x.Incomplete() == 0 && (reopened.find(0) == 0 || reopened.find(1) == 0)
			if x.Close(); forgot {
				t.Fatalf("with byte %d of %s damaged, the index lacks a key and calls itself complete", at, name)
			}
		}
	}
}
