package front

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

// Go's monitor polls at most every 10 ms. So however busy the machine is, only a timer can end two sleeps in a row sooner.
func TestABusyLoopWakesBesideAGoroutineThatStaysRunnable(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	defer done.Store(true)
	go func() {
		for !done.Load() {
			runtime.Gosched()
		}
	}()
	for _, delay := range []time.Duration{tick / 2, untilReady} {
		l, w := newLoop(nil, nil, nil), newWorker(nil)
		l.poller = must.Get(newPoller())
		defer l.poller.close()
		defer time.AfterFunc(time.Minute, l.poller.close).Stop()
		fastest := time.Hour
		for try := 0; try < 100 && fastest >= 10*time.Millisecond; try++ {
			began := time.Now()
			for range 3 {
				l.mu.Lock()
				l.ticker.freeRate = minTickRate
				l.poll(w, delay)
				l.mu.Unlock()
			}
			fastest = min(fastest, time.Since(began))
		}
		if fastest >= 10*time.Millisecond || w.restedAt.Before(l.polledAt) {
			t.Errorf("three sleeps of %v took at least %v, or were no rest", delay, fastest)
		}
	}
}
