package disk

import (
	"errors"
	"sync/atomic"
	"testing"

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
