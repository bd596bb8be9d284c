package api

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
)

func TestWatchersShareTheReadingOfTheLogAndItsMemory(t *testing.T) {
	const watchers, head, perRead = 300, 20_000, 2000
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		ss := newStretches(func(ctx context.Context, after tuple.Revision) ([]change.Record, error) {
			reads.Add(1)
			time.Sleep(time.Millisecond)
			records := make([]change.Record, perRead)
			for i := range records {
				records[i].Revision = after + 1 + tuple.Revision(i)
			}
			return records, ctx.Err()
		}, func() tuple.Revision { return head })
		memory, caughtUp := budget.New(0), errors.New("caught up")
		var watching sync.WaitGroup
		for i := range watchers {
			watching.Go(func() {
				// The first gives up during the read that the others wait for.
				ctx, cancel := context.WithTimeout(budget.NewContext(t.Context(), memory.Open("key", budget.Watches)), time.Duration(i)*time.Hour+time.Microsecond)
				defer cancel()
				time.Sleep(time.Duration(min(i, 1)))
				at := tuple.Revision(i % 3)
				err := ss.follow(ctx, "key", at, func(records []change.Record) error {
					if records[0].Revision != at+1 {
						t.Errorf("revision %d came after %d", records[0].Revision, at)
					}
					time.Sleep(time.Millisecond)
					if held := memory.Usage().HeldBytes[budget.Watches]; held == 0 || held > 6*perRead*updateBytes {
						t.Errorf("the key pays for %d bytes", held)
					}
					at = records[len(records)-1].Revision
					if at >= head {
						return caughtUp
					}
					return nil
				})
				if errors.Is(err, caughtUp) != (i > 0) {
					t.Errorf("watcher %d ended with %v", i, err)
				}
			})
		}
		watching.Wait()
		if held := memory.Usage().HeldBytes[budget.Watches]; reads.Load() > 3*head/perRead+1 || held != 0 || ss.kept != nil {
			t.Errorf("there were %d reads, and %d bytes and %d stretches are still held", reads.Load(), held, len(ss.kept))
		}
	})
}
