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

func TestOnlyAClockThatWasHeardBeforeCanJump(t *testing.T) {
	own := func(age time.Duration) Reading { return Reading{Clock: 99, Age: age} }
	var all Leads
	for clock := range uint64(len(all) + 1) {
		all.Note(Reading{Clock: 1 + clock, Age: time.Hour}, own(time.Minute+time.Duration(clock)))
	}
	all = DecodeLeads(all.Append(nil))
	for name, c := range map[string]struct {
		clock           uint64
		elapsed, gained time.Duration
		jumped          bool
	}{
		"a jump":               {2, 0, MaxJump + time.Second, true},
		"one of the newest":    {13, time.Minute, MaxJump + time.Second, true},
		"a small one":          {2, 0, MaxJump - time.Second, false},
		"a day's drift":        {2, 24 * time.Hour, time.Minute, false},
		"a delay, or a freeze": {2, time.Hour, -time.Hour, false},
		"the oldest clock":     {1, 0, time.Hour, false},
		"an unknown clock":     {0, 0, time.Hour, false},
	} {
		if all.Jumped(Reading{Clock: c.clock, Age: time.Hour + c.elapsed + c.gained}, own(time.Minute+c.elapsed)) != c.jumped {
			t.Errorf("%s is misjudged", name)
		}
	}
	if DecodeLeads(nil) != (Leads{}) {
		t.Error("an earlier release's watermark has leads")
	}
}
