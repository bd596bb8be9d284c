package keyindex

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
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

// openSmall opens an index with so little memory that a few hundred keys reach every kind of table.
func openSmall(t testing.TB, fs vfs.FS) *Index {
	x := must.Get(Open(small(fs)))
	t.Cleanup(x.Close)
	return x
}

func small(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "keys", MemoryBytes: 1 << 10, Logger: slog.New(slog.DiscardHandler)}
}

// sizeBytes adds up the files of rows and the tables.
func sizeBytes(fs vfs.FS) (size int64) {
	for _, name := range must.Get(fs.List("keys")) {
		if isDataFile(name) {
			size += must.Get(fs.Stat("keys/" + name)).Size()
		}
	}
	return size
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

func (f *fed) pages() (all []Row) {
	for from, more := []byte(nil), true; more; more = len(from) > 0 {
		rows, next, err := f.Page(f.Context(), from)
		if err != nil {
			f.Fatal(err)
		}
		all, from = append(all, rows...), next
	}
	return all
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
	stored := 0
	if _, err := f.store.page(nil, func(Row) { stored++ }); err != nil || stored > 27 {
		t.Errorf("%d rows are stored: %v", stored, err)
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
	source := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	f := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	for n := range uint64(5) { // The gap spans the second and the fourth, and so the third too.
		if f.state = source.state; n%2 == 0 {
			f.commit(time.Hour, n, 1)
		}
		source.commit(time.Hour, n, 1)
	}
	for range 2 {
		must.Do(f.Merge(t.Context(), source.pages()))
		if rows := f.pages(); len(rows) != 5 {
			t.Errorf("%d rows are stored", len(rows))
		}
	}
}

func TestAPositionOfAnotherIndexOrVersionIsRefused(t *testing.T) {
	f, other := &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}, &fed{TB: t, Index: open(t, vfs.NewMem(), "keys")}
	other.commit(time.Second, 0, 2*pageRows)
	_, next, err := other.Page(t.Context(), nil)
	if must.Do(err); len(next) == 0 {
		t.Fatal("there is only one page")
	}
	for _, from := range [][]byte{next, append(generationKey(0), make([]byte, 12)...)} {
		if _, _, err := f.Page(t.Context(), from); !errors.Is(err, errForeignPosition) || f.Err() != nil {
			t.Errorf("the position %x gave %v, and the index has the error %v", from, err, f.Err())
		}
	}
}

func TestTheKeysOfAnotherClusterGoAtOnce(t *testing.T) {
	fs := vfs.NewMem()
	f := &fed{TB: t, Index: openSmall(t, fs)}
	f.commit(1000*time.Hour, 0, 1000)
	f.find(0)
	f.state = sequence.State{}
	f.state.Cluster.Name[0] = 1
	f.commit(time.Hour, 0, 0)
	if rows, left := f.pages(), sizeBytes(fs); f.find(0) != 0 || len(rows) != 0 || left != 0 {
		t.Errorf("%d rows and %d bytes are left", len(rows), left)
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
		f := &fed{TB: t, Index: openSmall(t, full{vfs.NewMem(), totalBytes, 0})}
		for n := range uint64(4) {
			f.commit(time.Hour, 100*n, 100)
			if f.find(0) == 0 || f.find(100*n) == 0 {
				t.Fatalf("on a disk of %d bytes, in hour %d, a key is not found", totalBytes, n)
			}
		}
	}
}

// Keys that have filled a disk stop nearly all writes, so their space must come back without any.
func TestAFullDiskGetsTheSpaceOfOldKeysBackThoughNothingIsWritten(t *testing.T) {
	disk := vfs.NewMem()
	f := &fed{TB: t, Index: openSmall(t, full{disk, 1 << 30, 100 << 20})}
	const count = 3000
	for hour := range uint64(3) {
		f.commit(time.Hour, hour*count, count)
		f.find(0)
	}
	had := sizeBytes(disk)
	f.store.fs = full{disk, 1 << 30, 0}
	f.commit(sequence.KeyAge+time.Second, 0, 0)
	f.find(0)
	if left := sizeBytes(disk); had < 3*32*count || left != 0 {
		t.Errorf("the keys took %d bytes, and a day later %d", had, left)
	}
}

func TestAGapLastsUntilItsKeysWouldNoLongerCount(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f := &fed{TB: t, Index: open(t, disk, "keys")}
	f.commit(time.Second, 0, 1)
	held := f.state.Revision
	f.state.Revision, f.state.Uptime = held+100, time.Hour
	f.commit(sequence.KeyAge-time.Second, 1, 1)
	f.find(1) // That writes the index.
	f.Index = open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "keys")
	if want := (Gap{After: held, Through: held + 100, Uptime: time.Hour}); f.Gap() != want {
		t.Errorf("after a crash the gap is %+v, want %+v", f.Gap(), want)
	}
	if f.commit(time.Second, 2, 1); !f.Gap().Empty() {
		t.Errorf("after a day the gap is %+v", f.Gap())
	}
}
