package keyindex

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// commitToPebble is commit as the sixth release did it. A generation lasts a day.
func (f *fed) commitToPebble(fs vfs.FS, elapsed time.Duration, first, count uint64) {
	must.Do(fs.MkdirAll("keys", 0o700))
	must.Do(disk.SyncDir(fs, ""))
	k := must.Get(openPebbleKeys(Config{FS: fs, Dir: "keys", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, disk.NewGuard()))
	defer k.close()
	f.state.Uptime += elapsed
	generation, b := uint64(f.state.Uptime/sequence.KeyAge), k.db.NewBatch()
	for n := range count {
		i := keyOf(first + n)
		value := i.Digest[:]
		for _, number := range []uint64{uint64(f.state.Revision) + 1 + n, 0, 0, uint64(f.state.Uptime / time.Second)} {
			value = binary.AppendUvarint(value, number)
		}
		must.Do(b.Set(append(generationKey(generation), i.Key[:]...), value, nil))
	}
	f.state.Revision += tuple.Revision(count) + 1
	must.Do(b.Set(progressKey, must.Get(cbor.Marshal(map[string]any{
		"Version": 1, "Through": f.state.Revision, "Cluster": [8]byte{}, "Epochs": nil, "Uptime": f.state.Uptime, "Missed": 0,
		"Generation": generation, "Began": time.Duration(generation) * sequence.KeyAge,
	})), nil))
	must.Do(b.Commit(pebble.Sync))
}

func TestTheKeysOfAnEarlierReleaseCountForTheirDayAndThenGo(t *testing.T) {
	fs, f := vfs.NewCrashableMem(), &fed{TB: t}
	const count = pageRows + 10
	f.commitToPebble(fs, 20*time.Hour, 0, count)
	f.commitToPebble(fs, 10*time.Hour, count, 1) // That begins a generation.
	for hour := range uint64(28) {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		f.Index = open(t, fs, "keys")
		f.commit(time.Hour, count+1+hour, 1)
		hasOlder, hasNewer := hour < 15, hour < 25
		if (f.find(0) != 0) != hasOlder || (f.find(count) != 0) != hasNewer || f.find(count+1+hour) == 0 || f.Incomplete() != 0 {
			t.Fatalf("in hour %d the old keys have revisions %d and %d, and the gap is %+v", hour, f.find(0), f.find(count), f.Gap())
		}
		if hour == 3 && len(f.pages()) != count+5 {
			t.Fatalf("the pages have %d keys, want %d", len(f.pages()), count+5)
		}
		f.Close()
	}
	if left := slices.DeleteFunc(must.Get(fs.List("keys")), isDataFile); !slices.Equal(left, []string{manifestName}) {
		t.Errorf("the folder still has %v", left)
	}
}

// The earlier release ignores the new files, and so adds the same batches to its database.
func TestAVoterMayGoBackToTheEarlierReleaseAndForwardAgain(t *testing.T) {
	fs, f := vfs.NewCrashableMem(), &fed{TB: t}
	f.commitToPebble(fs, time.Hour, 0, 1)
	upgraded := &fed{TB: t, Index: open(t, fs, "keys"), state: f.state}
	upgraded.commit(time.Hour, 1, 1)
	upgraded.find(1)
	upgraded.Close()
	f.commitToPebble(fs, time.Hour, 1, 1)
	f.commitToPebble(fs, time.Hour, 2, 1)
	f.Index = open(t, fs, "keys")
	f.commit(time.Hour, 3, 1)
	for n := range uint64(4) {
		if f.find(n) != tuple.Revision(2*n+1) || f.Incomplete() != 0 {
			t.Errorf("key %d has revision %d, and the gap is %+v", n, f.find(n), f.Gap())
		}
	}
}
