package disk_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/platform/disk"
)

func TestTheLastOfADiskIsRationedToRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g disk.Gauge
		g.Note(disk.Space{TotalBytes: 100 << 30, FreeBytes: 100 << 20}, 0)
		taken := 0
		for taken < 100 && g.Admit(change.Revoking, 1<<20, change.Adding) == nil {
			taken++
		}
		time.Sleep(time.Second)
		if err := g.Admit(change.Revoking, 300, change.Adding); taken != 8 || err != nil || g.Least() != change.Revoking {
			t.Errorf("it took %d MiB at once, then gave %v, and has room for need %d", taken, err, g.Least())
		}
		g.Note(disk.Space{TotalBytes: 100 << 30, FreeBytes: 10 << 20}, 0)
		if err := g.Admit(change.Revoking, 300, change.Adding); !errors.Is(err, disk.ErrNoRoom) || g.Admit(change.Essential, 300, change.Essential) != nil {
			t.Errorf("a revocation got %v at the last floor, or a placement was refused", err)
		}
	})
}

func TestACompactionThatDoesNotFitWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var overfull atomic.Bool
		fs := storefault.Sized{FS: vfs.NewMem(), TotalBytes: 12 << 20, Overfull: &overfull}
		db, random, value := must.Get(open(fs)), rand.NewChaCha8([32]byte{}), make([]byte, 100<<10)
		defer db.Close()
		const rows = 90
		for i := range rows {
			must.Get(random.Read(value))
			must.Do(db.Set(fmt.Append(nil, i*37%rows), value, pebble.NoSync)) // Every table spans the keys.
			synctest.Wait()                                                   // No gauge holds these writes back while a compaction has the space.
			must.Get(fs.GetDiskUsage(""))
		}
		must.Do(disk.Compact(t.Context(), db, []byte("0"), []byte("a")))
		cancelled := db.Metrics().Compact.CancelledCount
		must.Do(db.DeleteRange([]byte("0"), []byte("a"), pebble.Sync))
		must.Do(disk.Compact(t.Context(), db, []byte("0"), []byte("a")))
		synctest.Wait()
		if used := storefault.UsedBytes(fs, "/"); overfull.Load() || cancelled == 0 || used > 4<<20 {
			t.Errorf("the disk was full (%v), %d compactions were cancelled, and %d bytes are left", overfull.Load(), cancelled, used)
		}
	})
}

func TestWhatIsDeletedIsFreedEvenBelowTheFloorOfCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var overfull atomic.Bool
		fs := storefault.Sized{FS: vfs.NewMem(), TotalBytes: 100 << 20, Overfull: &overfull}
		db, random, value := must.Get(open(fs)), rand.NewChaCha8([32]byte{}), make([]byte, 10<<10)
		defer db.Close()
		const rows = 2000
		for i := range rows {
			must.Get(random.Read(value))
			must.Do(db.Set(fmt.Appendf(nil, "%04d", i*37%rows), value, pebble.NoSync))
		}
		must.Do(db.Flush())
		synctest.Wait()
		space := disk.Measure(fs, "db")
		must.Get(must.Get(fs.Create("ballast", vfs.WriteCategoryUnspecified)).Write(make([]byte, space.FreeBytes-space.UpkeepFloor()*3/4)))
		for i := 0; i < rows; i += 100 { // One row in a hundred stays.
			must.Do(db.DeleteRange(fmt.Appendf(nil, "%04d", i+1), fmt.Appendf(nil, "%04d", i+100), pebble.NoSync))
		}
		must.Do(disk.Compact(t.Context(), db, []byte("0"), []byte("a")))
		synctest.Wait()
		if free := disk.Measure(fs, "db").FreeBytes; overfull.Load() || free < 15<<20 {
			t.Errorf("the disk was full (%v), and %d bytes are free", overfull.Load(), free)
		}
	})
}
