package budget

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func newWatcher(b *Budget, client string) *Part {
	p := &Part{Grant: b.Open(client, Watches)}
	p.Grant.TakeTurns()
	return p
}

// runWatchers has some watchers do one round each, all at once, and fails the test if any is refused.
func runWatchers(t *testing.T, b *Budget, count int, round func(*Part) error) {
	var watchers sync.WaitGroup
	var refused atomic.Int64
	for range count {
		watchers.Go(func() {
			p := newWatcher(b, "key")
			defer p.Grant.Close()
			if round(p) != nil {
				refused.Add(1)
			}
		})
	}
	if watchers.Wait(); refused.Load() > 0 {
		t.Errorf("%d watchers were refused", refused.Load())
	}
}

func TestWatchersWaitWhileTheirQueueMoves(t *testing.T) {
	for _, work := range []time.Duration{100 * time.Millisecond, Patience} {
		synctest.Test(t, func(t *testing.T) {
			runWatchers(t, New(1, 0), 2000, func(p *Part) error {
				err := p.AwaitTurn(t.Context(), 1<<20)
				time.Sleep(work)
				return err
			})
		})
	}
}

func TestAWatcherIsRefusedIfItsQueueStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := New(1, 0), time.Now()
		if !newWatcher(b, "key").TryGrow(leastBytes) {
			t.Fatal("a watcher that is alone had to wait")
		}
		if err := newWatcher(b, "key").AwaitTurn(t.Context(), leastBytes); status.Code(err) != codes.Unavailable || time.Since(began) != turnPatience {
			t.Errorf("after %v, got %v", time.Since(began), err)
		}
	})
}

func TestAWatcherThatHasBegunALargeCommitFinishesIt(t *testing.T) {
	const recordBytes, messageBytes, messages, work = 4 << 20, 25 << 20, 4, 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		runWatchers(t, New(1, 0), 100, func(p *Part) error {
			err := p.AwaitTurn(t.Context(), Copies*recordBytes)
			time.Sleep(work)
			err = errors.Join(err, p.Resize(t.Context(), 2*recordBytes))
			for message, i := (Part{Grant: p.Grant}), 0; i < messages; i++ {
				asked := time.Now()
				err = errors.Join(err, message.Resize(t.Context(), messageBytes))
				if waited := time.Since(asked); waited > 2*time.Second {
					t.Errorf("it waited %v inside the commit", waited)
				}
				time.Sleep(work)
				message.Release()
			}
			return err
		})
	})
}

func TestWatchersThatFillTheirAccountAndAllNeedALittleMoreFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runWatchers(t, New(1, 0), 1000, func(p *Part) error {
			err := p.AwaitTurn(t.Context(), 100<<10)
			time.Sleep(time.Millisecond)
			return errors.Join(err, p.Resize(t.Context(), 800<<10))
		})
	})
}

func TestWatchersThatOverdrawInTurnLeaveChecksTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, 0)
		for range 200 { // Each decodes a batch, and its client then reads nothing.
			if p := newWatcher(b, "key"); p.TryGrow(Copies << 20) {
				_ = p.Resize(t.Context(), 1<<20) // Shrinking cannot fail.
			}
		}
		if checks := fill(t, b, "key", Checks); checks < leastBytes/4 {
			t.Errorf("checks had %d MiB", checks>>20)
		}
	})
}

func TestKeysTakeTurnsAtTheOverdraft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := New(1, 0), time.Now()
		var other sync.WaitGroup
		other.Go(func() {
			time.Sleep(time.Millisecond)
			p := newWatcher(b, "other")
			defer p.Release()
			if err := p.AwaitTurn(t.Context(), leastBytes); err != nil || time.Since(began) > 2*time.Second {
				t.Errorf("after %v, the other key got %v", time.Since(began), err)
			}
		})
		runWatchers(t, b, 20, func(p *Part) error {
			err := p.AwaitTurn(t.Context(), leastBytes)
			time.Sleep(time.Second)
			return err
		})
		other.Wait()
	})
}
