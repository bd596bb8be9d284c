package peers

import (
	"testing"
	"time"
)

func TestProbationDoublesOnlyAfterARelapse(t *testing.T) {
	rule := Rule{Verdict: time.Second, Forgiveness: 4}
	var s Standing
	for i, step := range []struct{ trustedFor, want int }{
		{0, 5}, {0, 10}, {50, 20}, {0, 40}, {0, 80}, {0, 80}, {60, 5},
	} {
		s.Note(rule, time.Duration(step.trustedFor)*time.Second, false)
		s.Note(rule, time.Second, true)
		s.Note(rule, time.Second, false)
		s.Note(rule, time.Second, true)
		var seconds int
		for ; s.Slow; seconds++ {
			s.Note(rule, time.Second, false)
		}
		if seconds != step.want {
			t.Errorf("probation %d took %d s, not %d", i, seconds, step.want)
		}
	}
}

func TestASuspectIsTrustedAgainHoweverOftenItFails(t *testing.T) {
	var s Suspects
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	s.Add("a", at(0), 2*time.Second)
	s.Add("a", at(1), 2*time.Second)
	if !s.Has("a", at(1)) || s.Has("b", at(1)) || s.Has("a", at(2)) {
		t.Error("it is not suspected for just 2 s")
	}
	if s.Clear("a"); s.Has("a", at(1)) {
		t.Error("it was not cleared")
	}
}
