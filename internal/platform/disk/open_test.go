package disk_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

func open(fs vfs.FS) (*pebble.DB, error) {
	must.Do(fs.MkdirAll("db", 0o700))
	must.Do(disk.SyncDir(fs, "/"))
	guard := disk.NewGuard()
	sealing, err := guard.Seal(fs, "db", "db/seal")
	if err != nil {
		return nil, err
	}
	options := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	guard.Watch(options, sealing, slog.New(slog.DiscardHandler))
	return disk.Open("db", options)
}

// withTable returns a database of one table, in which only the first of many values is as given.
func withTable(first string) vfs.FS {
	fs := vfs.NewMem()
	db := must.Get(open(fs))
	must.Do(db.Set([]byte("a"), []byte(first), pebble.NoSync))
	for i := range 100 {
		must.Do(db.Set(fmt.Append(nil, "b", i), make([]byte, 1000), pebble.NoSync))
	}
	must.Do(db.Flush())
	must.Do(db.Close())
	return fs
}

func find(fs vfs.FS, part string) (path string, content []byte) {
	names := must.Get(fs.List("db"))
	path = "db/" + names[slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, part) })]
	return path, must.Get(disk.ReadFile(fs, path))
}

func overwrite(fs vfs.FS, path string, content []byte) {
	file := must.Get(fs.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(file.Write(content))
	must.Do(file.Close())
}

func TestAnotherTableOfTheSameSizeIsCorruption(t *testing.T) {
	for name, unsealed := range map[string]bool{"a new table": false, "one that was found at a start": true} {
		fs := withTable("deny")
		if unsealed {
			must.Do(fs.Remove("db/seal"))
			must.Do(must.Get(open(fs)).Close())
		}
		path, own := find(fs, ".sst")
		var other []byte
		for len(other) != len(own) {
			_, other = find(withTable("pass"), ".sst")
		}
		overwrite(fs, path, other)
		if _, err := open(fs); !disk.IsCorrupt(err) {
			t.Errorf("in the place of %s, it gave %v", name, err)
		}
	}
}

func TestDamagedOptionsLoseNothing(t *testing.T) {
	for _, before := range []string{"comparer=", "merger=", "wal_dir=", "[Version"} {
		fs := withTable("kept")
		path, text := find(fs, "OPTIONS")
		text[bytes.Index(text, []byte(before))+len(before)] ^= 1
		overwrite(fs, path, text)
		db, err := open(fs)
		if err != nil {
			t.Errorf("with a bit flipped after %s: %v", before, err)
			continue
		}
		if value, closer, err := db.Get([]byte("a")); err != nil || string(value) != "kept" || closer.Close() != nil {
			t.Errorf("with a bit flipped after %s, it has %q: %v", before, value, err)
		}
		must.Do(db.Close())
	}
}

func TestALostOrCutJournalIsCorruption(t *testing.T) {
	sound := vfs.NewCrashableMem()
	db := must.Get(open(sound))
	for i := range 1000 {
		must.Do(db.Set(fmt.Append(nil, i), make([]byte, 1000), pebble.Sync))
	}
	crashed := sound.CrashClone(vfs.CrashCloneCfg{})
	must.Do(db.Close())
	must.Do(disk.SyncDir(sound, "db"))
	journals := slices.DeleteFunc(slices.Sorted(slices.Values(must.Get(sound.List("db")))), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if len(journals) < 2 {
		t.Fatalf("the journals are %v", journals)
	}
	for _, name := range journals {
		lost, cut := sound.CrashClone(vfs.CrashCloneCfg{}), sound.CrashClone(vfs.CrashCloneCfg{})
		must.Do(lost.Remove("db/" + name))
		if _, err := open(lost); !disk.IsCorrupt(err) {
			t.Errorf("without %s it gave %v", name, err)
		}
		overwrite(cut, "db/"+name, nil)
		if _, err := open(cut); !disk.IsCorrupt(err) {
			t.Errorf("with %s empty it gave %v", name, err)
		}
	}
	must.Do(must.Get(open(sound)).Close())
	must.Do(crashed.Remove("db/" + journals[len(journals)-1]))
	if _, err := open(crashed); !disk.IsCorrupt(err) {
		t.Errorf("without the journal that was being written it gave %v", err)
	}
}

func TestADatabaseThatIsOpenIsNotJudged(t *testing.T) {
	fs := withTable("kept")
	db := must.Get(open(fs))
	defer db.Close()
	// The newest, since Pebble is removing the others.
	journals := slices.DeleteFunc(must.Get(fs.List("db")), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	must.Do(fs.Remove("db/" + slices.Max(journals))) // As Pebble may do after another process has read the seal.
	if _, err := open(fs); err == nil || disk.IsCorrupt(err) {
		t.Errorf("opening it again gave %v", err)
	}
}

func TestATableThatWasSwappedBeforeAnySealListedItIsCorruption(t *testing.T) {
	fs, others := withTable("deny"), withTable("pass")
	path, own := find(fs, ".sst")
	for _, other := find(others, ".sst"); len(other) != len(own); _, other = find(others, ".sst") {
		others = withTable("pass")
	}
	recorded := func(fs vfs.FS) string {
		db := must.Get(open(fs))
		defer db.Close()
		table := must.Get(db.SSTables())[0][0]
		return fmt.Sprint(table.FileNum, table.Size, table.Smallest, table.Largest, table.SmallestSeqNum, table.LargestSeqNum)
	}
	if ours, theirs := recorded(fs), recorded(others); ours != theirs {
		t.Fatalf("Pebble's manifest tells the tables apart, as %s and %s", ours, theirs)
	}
	knownbug.Expect(t, "swapped-table", "went unnoticed", func(t *testing.T) {
		_, other := find(others, ".sst")
		must.Do(fs.Remove("db/seal"))
		overwrite(fs, path, other)
		if db, err := open(fs); !disk.IsCorrupt(err) {
			t.Errorf("the swap went unnoticed: %v", errors.Join(err, db.Close()))
		}
	})
}
