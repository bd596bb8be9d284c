package check

import "testing"

func TestOnlyChecksOfOneRoundWidenTheWindow(t *testing.T) {
	for _, c := range []struct{ total, rounds, mostUnderWay, mostStarts int }{
		{1, 1, 1, 1}, {1000, 1, maxWindow, 6}, {10_000, 1, maxWindow, 42}, {1000, 0, firstWindow, 15}, {1000, 2, firstWindow, 15},
	} {
		started, starts := 0, 0
		for w, ended := newWindow(c.total), 0; !w.isDone(); ended++ {
			from, to := w.advance()
			if from != started || to == ended || to-ended > c.mostUnderWay {
				t.Fatalf("%+v: after %d started and %d ended, it starts %d to %d", c, started, ended, from, to)
			}
			if started = to; to > from {
				starts++
			}
			w.end(c.rounds)
		}
		if started != c.total || starts > c.mostStarts {
			t.Errorf("%+v: it started %d, at %d times", c, started, starts)
		}
	}
}
