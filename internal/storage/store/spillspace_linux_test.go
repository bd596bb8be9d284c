package store

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

func TestAPartThatStaysDoesNotKeepTheSpaceOfThoseThatGo(t *testing.T) {
	t.Chdir(t.TempDir())
	probe := must.Get(vfs.Default.Create("probe", vfs.WriteCategoryUnspecified))
	defer probe.Close()
	if err := disk.PunchHole(probe, 0, 1); err != nil {
		t.Skip("this file system makes no holes:", err)
	}
	random, many := rand.New(rand.NewPCG(1, 2)), make([]tuple.Tuple, 100_000)
	for i := range many {
		many[i] = tuple.MustParse(fmt.Sprintf("doc:%x#viewer@user:%x", random.Uint64(), random.Uint64()))
	}
	s := newStore(t, vfs.Default)
	order := spillParts(t, s, ImportID{1}, viewers(500), many)
	requireFreed := func(when string) {
		var usedBytes int64
		must.Do(filepath.Walk("data/piles", func(_ string, info fs.FileInfo, err error) error {
			usedBytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
			return err
		}))
		if usedBytes > 1<<20 {
			t.Errorf("after %s, a spill of 500 rows takes %d bytes", when, usedBytes)
		}
	}
	must.Do(s.Abandon(order.Parts[1], 0))
	requireFreed("a part was abandoned")

	s.sortBytes = 1 << 20
	cut := Partition{ID: ImportID{2}, Slots: allSlots}
	frames := *must.Get(deal(t, s, cut, many))
	if frames = frames[:len(frames)-1]; s.Spill(t.Context(), order.Spill, cut, frames.recv) == nil {
		t.Fatal("a part with no end was taken")
	}
	requireFreed("a part was cut short")

	order.Parts = order.Parts[:1]
	must.Do(s.Sort(t.Context(), order, allSlots, 0))
	if applyOne(s, commitOf(order)); must.Get(count(t, s)) != 500 {
		t.Error("the part that stayed has lost rows")
	}
}
