package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// On a simulated clock, a flush takes time only if it rests.
func TestAFlushRestsOnlyWhileTheNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := must(Open(Config{FS: vfs.NewMem(), Dir: "store", ColumnBlocks: true}))
		defer func() { check(s.Close()) }()
		applyOne(s, change.Body{Kind: change.Genesis, Cluster: testCluster})
		for _, busy := range []bool{false, true} {
			applyOne(s, change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: viewers(1)[0]}}})
			s.GiveWay(busy)
			start := time.Now()
			check(s.db.Flush())
			if took := time.Since(start); took > 0 != busy {
				t.Errorf("busy is %v, and the flush rested for %v", busy, took)
			}
		}
	})
}
