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

func TestAWatcherThatHasBegunALargeCommitFinishesIt(t *testing.T) {
	const recordBytes, messageBytes, messages, work = 4 << 20, 25 << 20, 4, 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		b := New(1, 0)
		var watchers sync.WaitGroup
		var ended atomic.Int64
		for range 100 {
			watchers.Go(func() {
				g := b.Open("key", Watches)
				defer g.Close()
				for g.Await(t.Context(), Copies*recordBytes) != nil { // It has lost nothing, and resumes.
					time.Sleep(work)
				}
				time.Sleep(work)
				g.Return((Copies - 2) * recordBytes)
				for range messages {
					if g.Await(t.Context(), messageBytes) != nil {
						ended.Add(1)
						return
					}
					time.Sleep(work)
					g.Return(messageBytes)
				}
			})
		}
		if watchers.Wait(); ended.Load() > 0 {
			t.Errorf("%d watchers were ended inside the commit", ended.Load())
		}
	})
}
