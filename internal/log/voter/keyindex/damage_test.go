package keyindex

import (
	"log/slog"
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
