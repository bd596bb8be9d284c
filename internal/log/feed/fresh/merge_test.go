package fresh

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALoneAskerDoesNotWaitAndACrowdSharesProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probes atomic.Int64
		mergerAt := func(trip time.Duration) *Merger[time.Time] {
			return NewMerger(t.Context(), func(context.Context) (time.Time, error) {
				probes.Add(1)
				defer time.Sleep(trip)
				return time.Now(), nil
			})
		}
		waitOf := func(m *Merger[time.Time]) time.Duration {
			asked := time.Now()
			sent, _ := m.Ask(t.Context(), 0)
			return sent.Sub(asked)
		}
		near, far := mergerAt(idleGap), mergerAt(30*time.Millisecond)
		for range 10 {
			if wait := waitOf(near); wait != 0 {
				t.Fatalf("a lone asker's probe left after %v", wait)
			}
		}
		probes.Store(0)
		var crowd sync.WaitGroup
		for range 1000 {
			crowd.Go(func() {
				if wait := waitOf(far); wait < 0 || wait > probeGap {
					t.Errorf("a probe left %v after its asker came", wait)
				}
			})
			time.Sleep(probeGap / 20)
		}
		if crowd.Wait(); probes.Load() > 52 {
			t.Errorf("1,000 askers took %d probes", probes.Load())
		}
	})
}
