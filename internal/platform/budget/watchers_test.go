package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

func TestWatchersWaitWhileTheirQueueMoves(t *testing.T) {
	knownbug.Expect(t, "many-watchers-starve-each-other", "watchers were refused", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			b := New(1, 0)
			var watchers sync.WaitGroup
			var refused atomic.Int64
			for range 2000 {
				watchers.Go(func() {
					g := b.Open("key", Watches)
					defer g.Close()
					if g.Await(t.Context(), 1<<20) != nil {
						refused.Add(1)
						return
					}
					time.Sleep(100 * time.Millisecond) // It queues for its turn, and decodes the batch.
				})
			}
			if watchers.Wait(); refused.Load() > 0 {
				t.Errorf("%d watchers were refused", refused.Load())
			}
		})
	})
}
