package budget

import (
	"errors"
	"strconv"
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

func TestStalledKeysHoldUpAnotherForOneStallEach(t *testing.T) {
	for _, c := range []struct {
		stalledKeys, watchers, changes int
		stall                          time.Duration
	}{{1, 20, 1, Patience}, {1, 1, 20, Patience}, {2, 20, 5, Patience}, {1, 20, 5, 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			b, began := New(1, 0), time.Now()
			var stalled sync.WaitGroup
			defer stalled.Wait()
			for i := range 10 * c.stalledKeys {
				stalled.Go(func() {
					p := newWatcher(b, strconv.Itoa(i%c.stalledKeys))
					defer p.Grant.Close()
					if p.AwaitTurn(t.Context(), leastBytes) == nil {
						time.Sleep(c.stall)
					}
				})
			}
			time.Sleep(time.Second)
			runWatchers(t, b, c.watchers, func(p *Part) (err error) {
				for range c.changes {
					err = errors.Join(err, p.AwaitTurn(t.Context(), leastBytes))
					time.Sleep(10 * time.Millisecond)
					p.Release()
					time.Sleep(10 * time.Millisecond)
				}
				return err
			})
			if took := time.Since(began); took > time.Duration(c.stalledKeys)*c.stall+2*time.Second {
				t.Errorf("%+v: the prompt key took %v", c, took)
			}
		})
	}
}

func TestAKeyThatHasRestedOverdrawsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, 0)
		var other sync.WaitGroup
		defer other.Wait()
		other.Go(func() {
			time.Sleep(time.Second)
			p := newWatcher(b, "other")
			defer p.Grant.Close()
			if err := p.AwaitTurn(t.Context(), leastBytes); err != nil {
				t.Error(err)
			}
		})
		began := time.Now()
		runWatchers(t, b, 3, func(p *Part) error {
			err := p.AwaitTurn(t.Context(), leastBytes)
			time.Sleep(10 * time.Second)
			return err
		})
		if took := time.Since(began); took > 40*time.Second {
			t.Errorf("three turns of 10 s and one rest took %v", took)
		}
	})
}

// connectWatchers opens watchers that each have a connection.
func connectWatchers(t *testing.T, b *Budget, count int) (parts []*Part) {
	for range count {
		g := b.Open("key", Watches)
		if !b.Connect(96<<10) || g.Take(CallBytes+StreamBytes) != nil {
			t.Fatal("no room to connect")
		}
		g.TakeTurns()
		parts = append(parts, &Part{Grant: g})
	}
	return parts
}

func TestAWatcherDoesNotWaitForRoomThatNoRoundWillGiveBack(t *testing.T) {
	const roundBytes = 90 << 20
	synctest.Test(t, func(t *testing.T) {
		b, began := New(1, LeastRoomFor(1)), time.Now()
		parts := connectWatchers(t, b, 700)
		if err := parts[0].AwaitTurn(t.Context(), roundBytes); status.Code(err) != codes.Unavailable || time.Since(began) > 2*time.Second {
			t.Errorf("after %v, got %v", time.Since(began), err)
		}
		for _, p := range parts[600:] {
			p.Grant.Close()
			b.Disconnect(96 << 10)
		}
		if !parts[1].TryGrow(20 << 20) {
			t.Fatal("no room for a round")
		}
		time.AfterFunc(Patience, parts[1].Release)
		if err := parts[0].AwaitTurn(t.Context(), roundBytes); err != nil {
			t.Errorf("behind a round that ends, got %v", err)
		}
	})
}
