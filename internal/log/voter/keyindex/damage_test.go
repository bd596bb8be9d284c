package keyindex

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/disk"
)

// A voter that is killed while it discards a damaged index leaves any of them.
func TestNoPartOfAnIndexsFilesPassesForTheWhole(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		loseFilesOfPebble(t, upgraded)
	}
}

func loseFilesOfPebble(t *testing.T, upgraded bool) {
	whole := vfs.NewCrashableMem()
	f := &fed{TB: t}
	for key := range uint64(2) { // The first key ends in a table, and the second in a journal.
		f.commitToPebble(whole, time.Hour, key, 1)
	}
	if upgraded {
		f.Index = open(t, whole, "keys")
		f.pages()
		f.Close()
	}
	must.Do(disk.SyncDir(whole, "keys"))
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
		f.commitToPebble(whole, time.Hour, key, 1)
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

func TestDamageToAnyFileIsAnErrorAndNeverAnAbsentKey(t *testing.T) {
	whole := vfs.NewCrashableMem()
	f := &fed{TB: t, Index: openSmall(t, whole)}
	const count = 120
	for first := uint64(0); first < count; first += 20 {
		f.commit(time.Hour, first, 20)
		f.find(0)
	}
	f.Close()
	names := slices.Sorted(slices.Values(must.Get(whole.List("keys"))))
	harms := map[string]func(sound []byte, neighbour string) []byte{
		"lost":           func([]byte, string) []byte { return nil },
		"cut short":      func(b []byte, _ string) []byte { return b[:len(b)-1] },
		"zeroed":         func(b []byte, _ string) []byte { return make([]byte, len(b)) },
		"with a bad bit": func(b []byte, _ string) []byte { b[pageHeaderBytes+7] ^= 1; return b },
		"replaced":       func(_ []byte, neighbour string) []byte { return must.Get(disk.ReadFile(whole, "keys/"+neighbour)) },
	}
	for i, name := range names {
		for harm, apply := range harms {
			fs := whole.CrashClone(vfs.CrashCloneCfg{})
			damaged := apply(must.Get(disk.ReadFile(fs, "keys/"+name)), names[(i+1)%len(names)])
			if must.Do(fs.Remove("keys/" + name)); damaged != nil {
				file := must.Get(fs.Create("keys/"+name, vfs.WriteCategoryUnspecified))
				must.Get(file.Write(damaged))
				must.Do(file.Close())
			}
			x, err := Open(small(fs))
			if err == nil {
				reopened := &fed{TB: t, Index: x, state: f.state}
				reopened.commit(time.Second, 0, 0)
				for n := uint64(0); n < count && err == nil; n++ {
					var receipt change.Receipt
					if receipt, err = x.Find(t.Context(), keyOf(n)); err == nil && receipt.Revision == 0 {
						t.Fatalf("with %s %s, key %d is absent", name, harm, n)
					}
				}
				x.Close()
			}
			if !disk.IsCorrupt(err) {
				t.Fatalf("with %s %s, the error is %v", name, harm, err)
			}
		}
	}
}
