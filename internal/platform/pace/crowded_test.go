package pace

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestALoneJobKeepsGoingWhereThreadsWakeLateUnlessTheNodeIsBusy(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	synctest.Test(t, func(t *testing.T) {
		g := New(drowsy(7 * time.Millisecond))
		go func() { must.Do(g.Run(t.Context())) }()
		t.Cleanup(func() { time.Sleep(probeInterval) })
		for _, phase := range []struct {
			busy        bool
			least, most float64
		}{{false, 0.4, 0.55}, {true, 0.02, 0.05}} {
			g.SetBusy(phase.busy)
			for _, used := range coresUsed(g, []crew{{Owner{Class: Upkeep}, 1, slice}, {Owner{Class: Watches}, 1, slice}}) {
				if used < phase.least || used > phase.most {
					t.Errorf("%+v: a job got %.3f cores", phase, used)
				}
			}
		}
	})
}

func TestSlicesAreShortAgainOnceProcessorsComeQuickly(t *testing.T) {
	simulate(t, time.Second, func(t *testing.T, g *Governor, q *queueing) {
		g.SetBusy(false)
		for _, delay := range []time.Duration{time.Second, slice} {
			q.delay.Store(int64(delay))
			coresUsed(g, []crew{{Owner{Key: "a"}, 8, slice}})
			if length := g.sliceLength(); (length > slice) != (delay == time.Second) || length > mostCharged {
				t.Errorf("with waits of %v, slices last %v", delay, length)
			}
		}
	})
}

// read does so many slices of work, and reports whether it ended in time.
func read(g *Governor, slices int, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for step := Pacer(g.Begin(ctx, Owner{Reads, "a"})); slices > 0 && ctx.Err() == nil; slices-- {
		step()
		time.Sleep(slice)
	}
	return slices == 0
}

func TestAnExportDoesNotWaitBehindReadsThatAreTimingOut(t *testing.T) {
	// The node has 2,000 slices a second, and the flood asks for twice as many.
	const floodSlices, gap, timeout = 400, time.Second / 10, 2 * time.Second
	simulate(t, 2*slice, func(t *testing.T, g *Governor, _ *queueing) {
		var reading sync.WaitGroup
		reading.Go(func() {
			time.Sleep(2 * timeout)
			began := time.Now()
			if !read(g, floodSlices, time.Minute) || time.Since(began) > timeout/2 {
				t.Errorf("the export took %v", time.Since(began))
			}
		})
		for range 3 * timeout / gap {
			reading.Go(func() { read(g, floodSlices, timeout) })
			time.Sleep(gap)
		}
		reading.Wait()
	})
}

func TestOnlyARecentTimeoutChangesTheOrderOfLongReads(t *testing.T) {
	const timeout = 8 * time.Second
	for name, c := range map[string]struct {
		deadline, leftAt, since time.Duration
		oldestFirst             bool
	}{
		"a timeout":                     {timeout, timeout, time.Second, false},
		"a client's own timeout":        {timeout, timeout - time.Second/10, time.Second, false},
		"a timeout long ago":            {timeout, timeout, overloadTime, true},
		"a call that was cancelled":     {timeout, timeout / 2, time.Second, true},
		"a call that had no time limit": {never, time.Hour, time.Second, true},
	} {
		var q queue
		wait := func(began, deadline, now time.Duration) *waiter {
			j := &job{began: began, deadline: deadline}
			j.worked.Store(int64(longWork))
			return q.resume(j, slice, now)
		}
		q.abandon(wait(0, c.deadline, 0), c.leftAt)
		now := c.leftAt + c.since
		wait(now, now+timeout, now)
		oldest := wait(now-time.Second, now-time.Second+timeout, now)
		if got := oldest.account.choose() == oldest; got != c.oldestFirst {
			t.Errorf("after %s, that the oldest goes first is %t", name, got)
		}
	}
}
