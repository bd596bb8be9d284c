package lapse

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALongPauseIsCountedOnceByEitherClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Watch
		sinceBoot := time.Hour
		w.LookAt(sinceBoot)
		for _, c := range []struct {
			paused, suspended time.Duration
			looksFirst        bool
			pauses            int
		}{{Time - 1, 0, true, 0}, {Time, 0, true, 1}, {Time, 0, false, 2}, {0, Time - 1, true, 2}, {0, Time, true, 3}} {
			time.Sleep(c.paused)
			if sinceBoot += c.paused + c.suspended; c.looksFirst {
				w.Look()
			}
			if pauses := w.LookAt(sinceBoot); pauses != c.pauses {
				t.Errorf("after %+v, it counts %d pauses", c, pauses)
			}
		}
	})
}

func TestOnlyAClockThatWasHeardBeforeCanHaveLostTime(t *testing.T) {
	var witness Clocks
	for clock := range uint64(len(witness.Heard) + 1) {
		witness.Note(Reading{Clock: 1 + clock, Age: time.Hour}, time.Minute+time.Duration(clock))
	}
	witness = DecodeClocks(witness.Append(nil))
	for name, c := range map[string]struct {
		clock         uint64
		elapsed, lost time.Duration
		lapses        bool
	}{
		"a loss":                 {2, 0, MaxJump + time.Second, true},
		"one of the newest":      {13, time.Minute, MaxJump + time.Second, true},
		"a small one":            {2, 0, MaxJump - time.Second, false},
		"a day's drift":          {2, 24 * time.Hour, time.Minute, false},
		"the witness's own loss": {2, time.Hour, -time.Hour, false},
		"the oldest clock":       {1, 0, time.Minute, false},
		"an unknown clock":       {0, 0, time.Minute, false},
	} {
		var own Clocks
		expected, now := witness.Expect(c.clock, time.Minute+c.elapsed), time.Hour+c.elapsed-c.lost
		if own.CatchUp(expected, now) != c.lapses || own.CatchUp(expected, now) {
			t.Errorf("%s is misjudged", name)
		}
	}
	if DecodeClocks(nil) != (Clocks{}) {
		t.Error("an earlier release's watermark has clocks")
	}
}
