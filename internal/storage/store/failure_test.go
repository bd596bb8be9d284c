package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

// grow adds 50 relationships at the next revision, by a write or an import, and makes them durable.
func grow(t *testing.T, s *Store) error {
	revision := s.Applied() + 1
	record := change.Record{Revision: revision, Time: 1, Body: change.Body{Kind: change.Write}}
	var tuples []tuple.Tuple
	for i := range 50 {
		tuples = append(tuples, tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:%d", revision, i)))
		record.Updates = append(record.Updates, tuple.Update{Tuple: tuples[i]})
	}
	if id := (ImportID{byte(revision)}); revision%3 == 0 {
		record.Body = change.Body{Kind: change.Import, Data: id.RecordData()}
		if err := stage(t, s, Partition{ID: id, Slots: ident.AllSlots(), Expires: 2}, tuples); err != nil {
			return err
		}
	}
	if err := s.Apply([]change.Record{record}); err != nil {
		return err
	}
	_, err := s.Sync()
	return err
}

func count(t *testing.T, s *Store) (n int, err error) {
	err = s.Scan(t.Context(), tuple.Filter{}, ident.AllSlots(), s.Applied(), nil, func(row.Position, tuple.Tuple) bool { n++; return true })
	return n, err
}

func newStore(t *testing.T, fs vfs.FS) *Store {
	s := openStore(t, fs)
	applyOne(s, change.Body{Kind: change.Genesis, Cluster: testCluster})
	must.Get(s.Sync())
	return s
}

func TestAFullDiskStopsTheStoreAndLosesNothingDurable(t *testing.T) {
	for fullAfter := range int64(150) {
		fs := vfs.NewCrashableMem()
		var left atomic.Int64
		left.Store(1 << 60)
		s := newStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		left.Store(fullAfter * 3)
		err := grow(t, s)
		for err == nil {
			err = grow(t, s)
		}
		if !errors.Is(err, syscall.ENOSPC) || IsCorrupt(err) {
			t.Fatalf("full after %d: %v", fullAfter, err)
		}
		<-s.Failed()
		if _, err := count(t, s); err == nil {
			t.Fatal("a failed store answered")
		}
		durable := s.Durable()
		if s.Close() == nil {
			t.Fatal("Close hid the failure")
		}
		s = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(fullAfter%2) * 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		if n := must.Get(count(t, s)); s.Applied() < durable || n != 50*int(s.Applied()-1) {
			t.Fatalf("full after %d: %d was durable; came back at %d with %d relationships", fullAfter, durable, s.Applied(), n)
		}
		must.Do(s.Close())
	}
}

// grownDisk has rows in the delta and in segments, and keys in Pebble's tables and in its write-ahead log.
func grownDisk(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	s := newStore(t, fs)
	for i := range 13 {
		if must.Do(grow(t, s)); i < 10 {
			must.Do(s.db.Flush())
		}
	}
	must.Do(s.Close())
	return fs
}

// pathsOn returns those of Pebble's files, the segments and the delta's files.
func pathsOn(fs vfs.FS) (paths []string) {
	for _, dir := range []string{"data/tuples/", "data/segments/", "data/delta/"} {
		for _, name := range slices.Sorted(slices.Values(must.Get(fs.List(dir)))) {
			paths = append(paths, dir+name)
		}
	}
	return paths
}

func TestDamageGivesAnErrorOrTheRightAnswer(t *testing.T) {
	sound := grownDisk(t)
	random, detected := rand.New(rand.NewPCG(1, 2)), 0
	for _, name := range pathsOn(sound) {
		for try := range 20 {
			fs := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			data, err := disk.ReadFile(fs, name)
			holdsData := func(part string) bool { return strings.Contains(name, part) }
			if err != nil || len(data) == 0 || !slices.ContainsFunc([]string{".sst", "/MANIFEST", ".log", ".rows", segmentSuffix}, holdsData) {
				break
			}
			at := random.IntN(len(data))
			for strings.HasSuffix(name, segmentSuffix) && data[at] == 0 { // Most of a small one is padding.
				at = random.IntN(len(data))
			}
			data[at] ^= 0x10
			file := must.Get(fs.Create(name, vfs.WriteCategoryUnspecified))
			must.Get(file.Write(data))
			must.Do(file.Close())
			s, err := Open(Config{FS: fs, Dir: "data"})
			if err == nil {
				var n int
				if n, err = count(t, s); err == nil && n != 50*int(max(s.Applied(), 1)-1) {
					t.Fatalf("%s, try %d: %d relationships at revision %d", name, try, n, s.Applied())
				}
				_ = s.Close() // It repeats the error.
			}
			if err != nil && !IsCorrupt(err) {
				t.Errorf("%s, try %d: not reported as damage: %v", name, try, err)
			}
			if err != nil {
				detected++
			}
		}
	}
	if detected == 0 {
		t.Fatal("no damage was noticed")
	}
}

// Pebble alone would open most of these with tables missing, or fail in a way that does not say why.
func TestDamageToTheSealOrToWholeTablesIsReported(t *testing.T) {
	sound := grownDisk(t)
	find := func(part string) string {
		names := slices.Sorted(slices.Values(must.Get(sound.List("data/tuples"))))
		return "data/tuples/" + names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, part) })]
	}
	edit := func(fs vfs.FS, path string, change func([]byte) []byte) {
		data := change(must.Get(disk.ReadFile(fs, path)))
		file := must.Get(fs.Create(path, vfs.WriteCategoryUnspecified))
		must.Get(file.Write(data))
		must.Do(file.Close())
	}
	damages := map[string]func(vfs.FS){
		"a lost table":   func(fs vfs.FS) { must.Do(fs.Remove(find(".sst"))) },
		"a lost segment": func(fs vfs.FS) { must.Do(fs.Remove("data/segments/1.segment")) },
		"a short segment": func(fs vfs.FS) {
			edit(fs, "data/segments/1.segment", func(data []byte) []byte { return data[:len(data)/2] })
		},
		"lost rows":     func(fs vfs.FS) { must.Do(fs.Remove("data/delta/0.rows")) },
		"short rows":    func(fs vfs.FS) { edit(fs, "data/delta/0.rows", func(data []byte) []byte { return data[:len(data)-1] }) },
		"a short table": func(fs vfs.FS) { edit(fs, find(".sst"), func(data []byte) []byte { return data[:len(data)/2] }) },
	}
	for tenth := range 10 {
		damages[fmt.Sprintf("the seal, and the manifest at %d/10", tenth)] = func(fs vfs.FS) {
			for _, path := range []string{"data/seal", find("MANIFEST")} {
				edit(fs, path, func(data []byte) []byte { data[len(data)*tenth/10] ^= 0x10; return data })
			}
		}
	}
	for name, damage := range damages {
		fs := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
		damage(fs)
		if s, err := Open(Config{FS: fs, Dir: "data"}); err == nil {
			t.Errorf("%s: opened at revision %d with %d relationships", name, s.Applied(), must.Get(count(t, s)))
			must.Do(s.Close())
		} else if !IsCorrupt(err) {
			t.Errorf("%s: not reported as damage: %v", name, err)
		}
	}
}

func TestALostFileGivesAnErrorOrTheRightAnswer(t *testing.T) {
	sound := grownDisk(t)
	for _, name := range pathsOn(sound) {
		fs := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
		must.Do(fs.Remove(name))
		s, err := Open(Config{FS: fs, Dir: "data"})
		if err != nil {
			if !IsCorrupt(err) {
				t.Errorf("without %s: not reported as damage: %v", name, err)
			}
			continue
		}
		if n := must.Get(count(t, s)); n != 50*int(max(s.Applied(), 1)-1) {
			t.Errorf("without %s: %d relationships at revision %d", name, n, s.Applied())
		}
		must.Do(s.Close())
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := newStore(t, fs)
	must.Do(s.db.Set(formatKey, uvarint(format+1), pebble.Sync))
	must.Do(s.Close())
	if _, err := Open(Config{FS: fs, Dir: "data"}); !errors.Is(err, ErrFormat) || IsCorrupt(err) {
		t.Fatal(err)
	}
}
