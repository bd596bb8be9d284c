package keyindex

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// fed is an index, and the log that feeds it.
type fed struct {
	testing.TB
	*Index
	state sequence.State
}

func open(t testing.TB, fs vfs.FS, dir string) *Index {
	x, err := Open(Config{FS: fs, Dir: dir, MemoryBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(x.Close)
	return x
}

func keyOf(n uint64) (i change.Idempotency) {
	random := rand.NewPCG(n, 1)
	binary.BigEndian.PutUint64(i.Key[:], random.Uint64())
	binary.BigEndian.PutUint64(i.Digest[:], random.Uint64())
	binary.BigEndian.PutUint32(i.Key[8:], uint32(random.Uint64()))
	return i
}

// commit adds a batch with a record for each of count keys, and a last one with none.
func (f *fed) commit(elapsed time.Duration, first, count uint64) {
	b := &sequence.Batch{Format: format.Level3, After: f.state.Revision}
	for n := range count {
		b.Keys = append(b.Keys, sequence.Keyed{Idempotency: keyOf(first + n), Receipt: change.Receipt{Revision: b.After + 1 + tuple.Revision(n)}})
	}
	before := f.state.Uptime
	f.state.Revision, f.state.Uptime = b.After+tuple.Revision(count)+1, before+elapsed
	if err := f.Add(b, before, &f.state); err != nil {
		f.Fatal(err)
	}
}

func (f *fed) find(n uint64) tuple.Revision {
	receipt, err := f.Find(f.Context(), keyOf(n))
	if err != nil {
		f.Fatal(err)
	}
	return receipt.Revision
}

func TestEveryKeyIsKeptForADayAndThenItsSpaceIsFreed(t *testing.T) {
	f := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	const hours = 100
	for hour := range uint64(hours) {
		f.commit(time.Hour, hour, 1)
		for earlier := range hour {
			want := tuple.Revision(2*earlier + 1)
			if time.Duration(hour-earlier)*time.Hour >= sequence.KeyAge {
				want = 0
			}
			if got := f.find(earlier); got != want {
				t.Fatalf("in hour %d, the key of hour %d has revision %d, want %d", hour, earlier, got, want)
			}
		}
	}
	stored, _, err := f.tables.page(nil, func(*Row) bool { return true })
	if err != nil || len(stored) > 53 {
		t.Errorf("%d rows are stored: %v", len(stored), err)
	}
}

func TestTheKeyOfALostRecordIsNotFound(t *testing.T) {
	f := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	f.commit(time.Hour, 1, 1)
	copied := f.state
	f.commit(time.Hour, 2, 5)
	if f.find(2) == 0 {
		t.Fatal("the key was not added")
	}
	f.state = copied
	f.state.PlacementRevision = copied.Revision + 1
	f.state.Placement = change.MarkPlacement([]byte{byte(format.Level3)}, token.Epochs("").Then(token.Epoch{First: copied.Revision + 1, ID: 9}))
	f.commit(time.Second, 100, 1)
	f.commit(time.Hour, 200, 10)
	if f.find(1) == 0 || f.find(2) != 0 || f.find(100) == 0 {
		t.Errorf("the keys from before, within and after the loss have revisions %d, %d and %d", f.find(1), f.find(2), f.find(100))
	}
}

func TestPagesCompleteAnIndexThatMissedRecords(t *testing.T) {
	source := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	const count = 2*pageRows + 1
	source.commit(time.Second, 0, count)
	disk := vfs.NewCrashableMem()
	f := &fed{TB: t, Index: open(t, disk, "keys"), state: source.state}
	f.commit(time.Second, count, 1)
	missed := f.Incomplete()
	for from, more := []byte(nil), true; more; more = len(from) > 0 {
		rows, next, err := source.Page(t.Context(), from)
		if err != nil || f.Merge(t.Context(), rows) != nil {
			t.Fatal(err, f.Err())
		}
		from = next
	}
	if again := open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "keys").Incomplete(); missed != source.state.Revision || again != missed {
		t.Errorf("it has missed through revision %d, and after a crash through %d", missed, again)
	}
	for n := uint64(0); n < count; n += 64 {
		if f.find(n) != tuple.Revision(n+1) {
			t.Fatalf("key %d has revision %d", n, f.find(n))
		}
	}
}

func TestACopyDoesNotStoreAKeyTwice(t *testing.T) {
	f := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	for n, elapsed := range []time.Duration{20 * time.Hour, 10 * time.Hour} { // The second begins a generation.
		f.commit(elapsed, uint64(n), 1)
		f.find(0)
	}
	rows, _, err := f.Page(t.Context(), nil)
	if err != nil || len(rows) != 2 || f.written.Generation != 1 || f.Merge(t.Context(), rows) != nil {
		t.Fatal(err, rows, f.written, f.Err())
	}
	if rows, _, err = f.Page(t.Context(), nil); err != nil || len(rows) != 2 {
		t.Errorf("%d rows are stored: %v", len(rows), err)
	}
}

// full is a disk with too little free for writes.
type full struct {
	vfs.FS
	totalBytes, freeBytes uint64
}

func (d full) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.totalBytes, AvailBytes: d.freeBytes}, nil
}

func TestNoLackOfSpaceShortensTheLifeOfAKey(t *testing.T) {
	for _, totalBytes := range []uint64{1, 1 << 30} {
		f := &fed{TB: t, Index: open(t, full{vfs.NewMem(), totalBytes, 0}, "keys")}
		for n := range uint64(4) {
			f.commit(time.Hour, n, 1)
			if f.find(0) == 0 || f.find(n) == 0 || f.tables.db.Flush() != nil {
				t.Fatalf("on a disk of %d bytes, in hour %d, a key is not found", totalBytes, n)
			}
		}
	}
}

// Keys that have filled a disk stop nearly all writes, so their space must come back without any.
func TestAFullDiskGetsTheSpaceOfOldKeysBackThoughNothingIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		f := &fed{TB: t, Index: open(t, full{disk, 1 << 30, 30 << 20}, "keys")}
		tableBytes := func() (size int64) {
			for _, name := range must.Get(disk.List("keys")) {
				if info, err := disk.Stat("keys/" + name); err == nil && strings.HasSuffix(name, ".sst") {
					size += info.Size()
				}
			}
			return size
		}
		const count = 30_000
		for hour := range uint64(3) {
			f.commit(time.Hour, hour*count, count)
			f.find(0)
		}
		time.Sleep(time.Minute)
		had := tableBytes()
		for range 2 {
			f.commit(sequence.KeyAge, 0, 0)
			f.find(0)
		}
		time.Sleep(time.Minute)
		if left := tableBytes(); had < 33*count || left > had/4 {
			t.Errorf("the keys took %d bytes, and two days later %d", had, left)
		}
	})
}

// BenchmarkIndex adds keys at 20,000 a second of the log's time, and looks for a fifth as many, as one voter of five does.
func BenchmarkIndex(b *testing.B) {
	f := &fed{TB: b, Index: open(b, vfs.Default, b.TempDir())}
	const rate = 20_000
	var n uint64
	var finding time.Duration
	for ; b.Loop(); n += rate {
		f.commit(time.Second, n, rate)
		if n/rate%6 == 0 && f.write(b.Context()) != nil {
			b.Fatal(f.Err())
		}
		began := time.Now()
		for i := range uint64(rate / 5) {
			f.find(1<<40 + n + i)
		}
		finding += time.Since(began)
	}
	b.ReportMetric(float64(f.tables.db.Metrics().Total().TablesSize)/float64(n), "B/key")
	b.ReportMetric(float64(finding.Microseconds())/float64(n/5), "µs/find")
}
