package hugepage

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlySlowPagesThatDelayChecksAreRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, slow = slowPageTime / 10, 5 * slowPageTime
		var r ration
		for i, step := range []struct {
			after, takes time.Duration
			busy, want   bool
		}{
			{0, slow, false, true},
			{0, fast, true, true},
			{0, slow, true, true},
			{slowPageShare * (slow - slowPageTime) / 2, fast, true, false},
			{0, fast, false, true},
			{slowPageShare * (slow - slowPageTime) / 2, fast, true, true},
		} {
			time.Sleep(step.after)
			r.apply(func() bool { return step.busy })
			called := false
			if got := r.take(func() { called = true; time.Sleep(step.takes) }); got != step.want || called != got {
				t.Fatalf("step %d: take returned %v and called %v, want %v", i, got, called, step.want)
			}
		}
	})
}
