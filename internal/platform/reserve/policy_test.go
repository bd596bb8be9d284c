package reserve

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestProcessorsAreHeldOnlyWhereThatPays(t *testing.T) {
	const played = 10 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name string
		// rest returns the time from one of the loop's rests to the next, and whether it is alone then.
		rest                  func(number int) (time.Duration, bool)
		leastShare, mostShare float64
		mostHolds             int
	}{
		{"a steady tick", func(int) (time.Duration, bool) { return time.Millisecond, true }, 0.99, 1, 1},
		{"callers that wait", func(int) (time.Duration, bool) { return 50 * time.Microsecond, true }, 0.99, 1, 1},
		{"a few calls", func(int) (time.Duration, bool) { return 3 * time.Millisecond, true }, 0, 0, 0},
		{"a merge beside a tick", func(int) (time.Duration, bool) { return time.Millisecond, false }, 0, 0, 0},
		{"random calls", func(int) (time.Duration, bool) {
			return time.Duration(random.ExpFloat64() * float64(2*time.Millisecond)), true
		}, 0, 0.05, 150},
		{"bursts of the log", func(number int) (time.Duration, bool) {
			if number%20 == 0 {
				return 3 * time.Millisecond, false
			}
			return time.Millisecond, true
		}, 0.8, 1, 500},
	} {
		var p policy
		var held time.Duration
		start, holds, holding := time.Unix(1, 0), 0, false
		for number, now := 0, start; now.Sub(start) < played; number++ {
			gap, alone := c.rest(number)
			now = now.Add(gap)
			if holding {
				held += min(gap, lateAfter)
			}
			was := holding
			if p.isDue(now) {
				holding = p.rested(now, alone)
			}
			if holding && !was {
				holds++
			}
		}
		if share := held.Seconds() / played.Seconds(); share < c.leastShare || share > c.mostShare || holds > c.mostHolds {
			t.Errorf("%s: held %d times, for %.3f of the time", c.name, holds, share)
		}
	}
}

func TestNapsBeginOnceAndOnlyAtAHighRateOfPackets(t *testing.T) {
	var n naps
	now := time.Unix(1, 0)
	for i, step := range []struct {
		gap            time.Duration
		begins, goesOn bool
	}{{0, false, false}, {2 * sampleTime, false, false}, {sampleTime, true, true}, {sampleTime, false, true}, {napsTime + 1, false, false}} {
		now = now.Add(step.gap)
		if begins := n.sample(now); begins != step.begins || now.Before(n.until) != step.goesOn {
			t.Errorf("at step %d naps begin: %t, and last until %v", i, begins, n.until)
		}
	}
}
