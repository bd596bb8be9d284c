package disk

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCompactionsArePacedAndFlushesAreNot(t *testing.T) {
	var steps atomic.Int64
	fs := PaceCompactions(vfs.NewMem(), func() func() { return func() { steps.Add(1) } })
	db, err := pebble.Open("log", &pebble.Options{FS: fs, DisableAutomaticCompactions: true})
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		err = errors.Join(err, db.Set([]byte("a"), nil, pebble.Sync), db.Flush())
	}
	flushing := steps.Load()
	if err := errors.Join(err, db.Compact(t.Context(), []byte("a"), []byte("b"), false), db.Close()); err != nil {
		t.Fatal(err)
	}
	if flushing != 0 || steps.Load() == 0 {
		t.Errorf("the pacer was called %d times by commits and flushes, and %d in all", flushing, steps.Load())
	}
}

// slowBlocks makes each write to a table take a slice of the simulated clock.
func slowBlocks(fs vfs.FS, blocks *atomic.Int64) vfs.FS {
	return &pacedFS{fs, func() func() {
		return func() {
			blocks.Add(1)
			time.Sleep(SpreadSlice)
		}
	}, []vfs.DiskWriteCategory{flushCategory}}
}

func TestAFlushRestsUnlessSomebodyWouldWaitForIt(t *testing.T) {
	const bufferBytes = 4 << 20
	for name, c := range map[string]struct {
		meanwhile func(*Spreader)
		rests     bool
	}{
		"a few more writes":    {func(s *Spreader) { s.Committing(bufferBytes / 4) }, true},
		"a hurry that is over": {func(s *Spreader) { s.Hurry()() }, true},
		"half a buffer":        {func(s *Spreader) { s.Committing(bufferBytes / 2) }, false},
		"a hurry":              {func(s *Spreader) { s.Hurry() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var blocks atomic.Int64
				options := &pebble.Options{MemTableSize: bufferBytes, FormatMajorVersion: pebble.FormatTableFormatV6}
				NewGuard().Watch(options, slowBlocks(vfs.NewMem(), &blocks), slog.New(slog.DiscardHandler))
				s := Spread(options)
				db, err := pebble.Open("log", options)
				if err != nil {
					t.Fatal(err)
				}
				defer db.Close()
				value, random := make([]byte, 8<<10), rand.NewChaCha8([32]byte{})
				for i := range byte(16) {
					_, _ = random.Read(value)
					s.Committing(bufferBytes) // What came before the flush does not count.
					err = errors.Join(err, db.Set([]byte{i}, value, pebble.NoSync))
				}
				began := time.Now()
				flushed, flushErr := db.AsyncFlush()
				if err := errors.Join(err, flushErr); err != nil {
					t.Fatal(err)
				}
				synctest.Wait()
				c.meanwhile(s)
				<-flushed
				rested := time.Since(began) - time.Duration(blocks.Load())*SpreadSlice
				if (rested >= 8*SpreadRest) != c.rests || (rested == 0) == c.rests {
					t.Errorf("a flush of %d blocks rested for %v", blocks.Load(), rested)
				}
			})
		})
	}
}
