package disk_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

// before returns a disk that calls visit before each operation.
func before(fs vfs.FS, visit func(errorfs.Op)) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		visit(op)
		return nil
	}))
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func journalsOf(fs vfs.FS) []string {
	return slices.DeleteFunc(slices.Sorted(slices.Values(must.Get(fs.List("db")))), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

// It makes Pebble's calls itself, since Pebble syncs under mutexes, which would stop a simulated clock.
func TestTheSealAddsNoSyncToTheWaitForANewJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		must.Do(memory.MkdirAll("db", 0o700))
		fs := must.Get(disk.NewGuard().Seal(before(memory, func(op errorfs.Op) {
			if isSync(op) {
				time.Sleep(time.Second)
			}
		}), "db", "db/seal"))
		name := func(i int) string { return fmt.Sprintf("db/%06d.log", i) }
		for i := range 6 {
			began := time.Now()
			var journal vfs.File
			if i < 2 {
				journal = must.Get(fs.Create(name(i), vfs.WriteCategoryUnspecified))
			} else {
				journal = must.Get(fs.ReuseForWrite(name(i-2), name(i), vfs.WriteCategoryUnspecified))
			}
			must.Do(disk.SyncDir(fs, "db"))
			must.Get(journal.Write([]byte("a commit")))
			must.Do(journal.SyncData())
			must.Do(journal.Close())
			if took := time.Since(began); took != 2*time.Second {
				t.Errorf("journal %d took %v for two syncs of a second", i, took)
			}
		}
	})
}

func TestAJournalIsListedByTheTimeThatItIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		must.Do(memory.MkdirAll("db", 0o700))
		must.Do(disk.SyncDir(memory, "/"))
		fs := must.Get(disk.NewGuard().Seal(before(memory, func(op errorfs.Op) {
			if isSync(op) && !strings.HasSuffix(op.Path, ".log") {
				time.Sleep(time.Second)
			}
		}), "db", "seal"))
		journal := must.Get(fs.Create("db/000001.log", vfs.WriteCategoryUnspecified))
		defer journal.Close()
		must.Do(disk.SyncDir(memory, "db"))
		must.Do(journal.SyncData())
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		must.Do(crashed.Remove("db/000001.log"))
		if _, err := disk.NewGuard().Seal(crashed, "db", "seal"); !disk.IsCorrupt(err) {
			t.Errorf("without the journal it gave %v", err)
		}
	})
}

// Power is lost before each change to the disk, with none, some or all of what was not synced surviving.
func TestALossOfPowerAtAnyStepLosesNoCommitAndHidesNoLostJournal(t *testing.T) {
	type crash struct {
		disk      *vfs.MemFS
		committed int
	}
	var (
		mu        sync.Mutex // guards crashes and random
		crashes   []crash
		committed atomic.Int64
		reuses    atomic.Int64
	)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	db := must.Get(open(before(memory, func(op errorfs.Op) {
		if op.Kind == errorfs.OpReuseForWrite {
			reuses.Add(1)
		}
		if n := int(committed.Load()); n > 0 && (isSync(op) || op.Kind.ReadOrWrite() == errorfs.OpIsWrite) {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{}), n})
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (1 + random.IntN(2)), RNG: random}), n})
		}
	})))
	for i := 0; reuses.Load() < 2; i++ {
		must.Do(db.Set(fmt.Append(nil, i), nil, pebble.Sync))
		committed.Add(1)
		must.Do(db.Flush())
	}
	must.Do(db.Close())

	// check opens a disk, which must hold every commit unless it may be found corrupt.
	check := func(fs vfs.FS, committed int, what string, damaged bool) {
		db, err := open(fs)
		if err != nil {
			if !damaged || !disk.IsCorrupt(err) {
				t.Fatalf("%s: %v", what, err)
			}
			return
		}
		defer db.Close()
		for i := range committed {
			if _, closer, err := db.Get(fmt.Append(nil, i)); err != nil || closer.Close() != nil {
				t.Fatalf("%s, commit %d of %d: %v", what, i, committed, err)
			}
		}
	}
	for step, c := range crashes {
		for _, name := range journalsOf(c.disk) {
			lost := c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			must.Do(lost.Remove("db/" + name))
			check(lost, c.committed, fmt.Sprintf("after crash %d and without %s", step, name), true)
		}
		check(c.disk, c.committed, fmt.Sprint("after crash ", step), false)
	}
}

// As on Linux, the sync fails only once, and what it did not write can be read until the machine restarts.
func TestAJournalWhoseSyncFailedOpensWithoutWhatThatLost(t *testing.T) {
	var failing atomic.Bool
	memory := vfs.NewMem()
	db := must.Get(open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) && strings.HasSuffix(op.Path, ".log") && failing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	must.Do(db.Set([]byte("saved"), nil, pebble.Sync))
	path, synced := find(memory, ".log")
	failing.Store(true)
	must.Do(db.Set([]byte("lost"), nil, pebble.Sync))
	_ = db.Close() // The disk has failed.
	journal := must.Get(memory.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(journal.Write(synced))
	must.Do(journal.Close())

	db, err := open(memory)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, closer, err := db.Get([]byte("saved")); err != nil || closer.Close() != nil {
		t.Fatal(err)
	}
}

func TestNoSyncOutlastsAJournalOnADiskThatHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var synced atomic.Bool
		memory, guard := vfs.NewMem(), disk.NewGuard()
		must.Do(memory.MkdirAll("db", 0o700))
		fs := must.Get(guard.Seal(before(memory, func(op errorfs.Op) {
			if isSync(op) {
				time.Sleep(time.Second)
				synced.Store(true)
			}
		}), "db", "db/seal"))
		_ = guard.Check(errorfs.ErrInjected) // It returns that.
		err := must.Get(fs.Create("db/000001.log", vfs.WriteCategoryUnspecified)).Close()
		synced.Store(false)
		if time.Sleep(time.Minute); err == nil || synced.Load() {
			t.Errorf("Close gave %v, and that the disk was in use after it is %v", err, synced.Load())
		}
	})
}
