package keyindex

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The index begins as an earlier release left it. Over three days the power is cut at random steps of its commits,
// and any part of what had not been synced is lost.
func TestAPowerCutAtAnyStepLosesNoKeyThatTheIndexClaims(t *testing.T) {
	const perBatch, elapsed = 25, 3 * time.Hour
	for seed := range uint64(3) {
		random, fs := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
		f := &fed{TB: t}
		f.commitToPebble(fs, elapsed, 0, perBatch)
		var mu sync.Mutex // Pebble has goroutines of its own.
		var crashes []vfs.FS
		f.Index = openSmall(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if committing := op.Kind == errorfs.OpRename || op.Kind == errorfs.OpOpenDir; committing || random.IntN(60) == 0 {
				crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		})))
		for batch := uint64(1); batch < 24; batch++ {
			f.commit(elapsed, batch*perBatch, perBatch)
			f.find(0)
			mu.Lock()
			cut := append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}))
			crashes = nil
			mu.Unlock()
			for i, crashed := range cut {
				again := &fed{TB: t, Index: openSmall(t, crashed), state: f.state}
				if again.added.Through != f.state.Revision && i < len(cut)-1 { // The log applies the last batch again.
					again.state.Revision, again.state.Uptime = f.state.Revision-perBatch-1, f.state.Uptime-elapsed
					again.commit(elapsed, batch*perBatch, perBatch)
				}
				again.commit(time.Second, 0, 0)
				for n := range (batch + 1) * perBatch {
					want := tuple.Revision(n + n/perBatch + 1)
					if time.Duration(batch-n/perBatch)*elapsed >= sequence.KeyAge {
						want = 0
					}
					if got := again.find(n); got != want || again.Incomplete() != 0 {
						t.Fatalf("seed %d, batch %d: key %d has revision %d, want %d; the gap is %+v", seed, batch, n, got, want, again.Gap())
					}
				}
				again.Close()
			}
		}
	}
}

func TestKeysAreFoundWhileTheirTablesAreReplaced(t *testing.T) {
	f := &fed{TB: t, Index: openSmall(t, vfs.NewMem())}
	const perBatch, batches = 100, 100
	var stored atomic.Uint64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for n := uint64(0); stored.Load() < perBatch*batches && !t.Failed(); n += 7 {
				if count := stored.Load(); count > 0 {
					f.Prefetch(keyOf(n % count))
					if receipt, err := f.Find(t.Context(), keyOf(n%count)); receipt.Revision == 0 {
						t.Errorf("key %d of %d is absent: %v", n%count, count, err)
					}
				}
			}
		})
	}
	for range batches {
		f.commit(time.Second, stored.Load(), perBatch)
		must.Do(f.write(t.Context()))
		stored.Add(perBatch)
	}
	readers.Wait()
}

// Some hashes are crowded into a few pages, and some are equal, as no real keys would be.
func TestATableFindsExactlyItsLiveEntries(t *testing.T) {
	for seed := range uint64(20) {
		random, d := rand.New(rand.NewPCG(seed, 2)), &folder{fs: vfs.NewMem(), secret: seed}
		live := blockRange{3*blockMask - 50, 3*blockMask + 50} // The low bits wrap round.
		want := map[uint64][]entry{}
		var merged *table
		for number := range uint64(3) {
			entries := make([]entry, random.IntN(1<<random.IntN(16)))
			for i := range entries {
				hash := random.Uint64() >> (shardBits + random.IntN(3)*(int(seed)%14)) &^ blockMask
				block := live.first - 20 + random.Uint64N(120)
				entries[i] = entry(hash | block&blockMask)
				if matches := want[entries[i].hash()]; block >= live.first {
					want[entries[i].hash()] = append(matches, entries[i])
				} else {
					want[entries[i].hash()] = matches
				}
			}
			half := len(entries) / 2
			entries = mergeInto(slices.Sorted(slices.Values(entries[:half])), slices.Sorted(slices.Values(entries[half:])))
			merged = must.Get(d.writeTable(number, sourceOf(entries), uint64(len(entries)), merged, live))
		}
		for hash, matches := range want {
			slices.Sort(matches)
			if got := must.Get(merged.appendMatches(nil, entry(hash<<blockBits))); !slices.Equal(got, matches) {
				t.Fatalf("seed %d: hash %x has the entries %x, want %x", seed, hash, got, matches)
			}
		}
	}
}

func TestANewKeyCostsTwoReadsAndNoGarbageHoweverManyAreStored(t *testing.T) {
	var reads int
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	}))
	f := &fed{TB: t, Index: openSmall(t, fs)}
	for count, next := uint64(2000), uint64(0); count <= 200_000; count, next = 10*count, next+count {
		f.commit(time.Hour, next, count)
		f.find(0)
		const lookups = 1000
		reads = 0
		absent := keyOf(1 << 40)
		allocations := testing.AllocsPerRun(lookups, func() {
			absent.Key[0], absent.Key[1] = absent.Key[1]+1, absent.Key[0]
			must.Get(f.Find(t.Context(), absent))
		})
		if reads > 2.1*lookups || (allocations > 0 && !invariants.Enabled) {
			t.Errorf("with %d keys, %d lookups made %d reads, and each made %v allocations", next+count, lookups, reads, allocations)
		}
	}
}

func FuzzDecodeBlock(f *testing.F) {
	block := make([]byte, blockBytes)
	fillBlock(block, []Row{{Key: keyOf(1).Key, Result: 7, Uptime: time.Hour}, {Key: keyOf(2).Key}})
	f.Add(block[checksumBytes:64])
	f.Fuzz(func(t *testing.T, content []byte) {
		block := make([]byte, blockBytes)
		copy(block[checksumBytes:], content)
		var rows, again []Row
		if decodeBlock(block, func(r Row) { rows = append(rows, r) }) != nil {
			return
		}
		for i := range rows {
			rows[i].Uptime = (rows[i].Uptime.Abs() % (1 << 60)).Truncate(time.Second)
		}
		count := fillBlock(block, rows)
		if err := decodeBlock(block, func(r Row) { again = append(again, r) }); err != nil || !slices.Equal(again, rows[:count]) {
			t.Errorf("%v came back as %v: %v", rows[:count], again, err)
		}
	})
}
