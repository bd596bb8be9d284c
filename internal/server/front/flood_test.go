package front

import (
	"testing"
	"time"
)

// traffic models one connection, a millisecond at a time.
type traffic struct {
	// offered and capacity are the calls that arrive in a millisecond, and that the server can answer in it.
	offered, capacity func(milli int) int
	timeout           time.Duration
}

// second is what became of the calls that were read in one.
type second struct{ inTime, tooLate, refused int }

func (m traffic) play(seconds int) []second {
	const ack, callsInRead, refusalsForAnswer = -1, 200, 20
	b, began, outcome := backlog{timeout: m.timeout}, time.Unix(1e6, 0), make([]second, seconds)
	var queue []int // It holds the times of arrival.
	credit := 0
	for milli := range 1000 * seconds {
		now, s := began.Add(time.Duration(milli)*time.Millisecond), &outcome[milli/1000]
		for range m.offered(milli) {
			queue = append(queue, milli)
		}
		for credit = min(credit, 0) + m.capacity(milli)*refusalsForAnswer; credit > 0 && len(queue) > 0; {
			read := queue[:min(len(queue), callsInRead)]
			if queue = queue[len(read):]; b.read(now, len(read) >= callsInRead/2, wideStreams) {
				queue = append(queue, ack)
			}
			for _, arrived := range read {
				switch {
				case arrived == ack:
					b.answered(now)
					continue
				case b.late && !b.spares(m.timeout):
					s.refused, credit = s.refused+1, credit-1
				case time.Duration(milli-arrived)*time.Millisecond < m.timeout:
					s.inTime, credit = s.inTime+1, credit-refusalsForAnswer
				default:
					s.tooLate, credit = s.tooLate+1, credit-refusalsForAnswer
				}
				b.calls++
			}
		}
	}
	return outcome
}

func steady(calls int) func(int) int { return func(int) int { return calls } }

// stopping is the capacity of a server that runs for some milliseconds, and is then stopped for 100 to 400.
func stopping(runs, capacity int) func(int) int {
	until, stops := 1000, 0
	return func(milli int) int {
		if milli >= until+100*(1+stops%4) {
			until, stops = milli+runs, stops+1
		}
		if milli < until {
			return capacity
		}
		return 0
	}
}

func TestInAFloodChecksAreAnsweredBeforeTheirDeadlinesAndRefusalsEndWithIt(t *testing.T) {
	const capacity = 100
	for _, flood := range []int{150, 200, 400} {
		for _, timeout := range []time.Duration{100 * time.Millisecond, 3 * time.Second} {
			offered := func(milli int) int {
				if milli >= 1000 && milli < 5900 {
					return flood
				}
				return 80
			}
			seconds := traffic{offered, steady(capacity), timeout}.play(8)
			possible := 1000 * (20*capacity - flood) / 19 // The refusals take the rest.
			for _, s := range seconds[2:5] {
				if s.inTime < possible*9/10 {
					t.Errorf("offered %d with a timeout of %v: %+v, where %d could be answered", flood, timeout, s, possible)
				}
			}
			if s := seconds[7]; s.refused+s.tooLate > 0 {
				t.Errorf("offered %d with a timeout of %v, a second later: %+v", flood, timeout, s)
			}
		}
	}
}

// Its callers each wait for an answer, and call again at once if they are refused.
func TestAClientThatKeepsManyCallsOpenIsSoonSparedAfterAFlood(t *testing.T) {
	var b backlog
	now := time.Unix(1e6, 0)
	if drive(&b, &now, 0, wideStreams); !drive(&b, &now, wideStreams, wideStreams) {
		t.Fatal("the flood was not refused")
	}
	if drive(&b, &now, 8000, wideStreams) {
		t.Error("its checks are still refused")
	}
}

func TestAQueueThatIsLongOnlyForHastyCallsSparesTheOthers(t *testing.T) {
	const hasty, patient = 30 * time.Millisecond, 3 * time.Second
	for name, queue := range map[string]func(b *backlog, now time.Time, took time.Duration){
		"on its connection": func(b *backlog, now time.Time, took time.Duration) {
			b.read(now, true, wideStreams)
			b.calls = 2000
			b.read(now.Add(took), true, wideStreams)
			b.answered(now.Add(took))
		},
		"in the loop": func(b *backlog, now time.Time, took time.Duration) {
			b.read(now, false, wideStreams)
			b.queued(wait{took: took, calls: 2 * overdueCalls})
		},
	} {
		b, now := backlog{timeout: hasty, roundTrip: time.Microsecond}, time.Unix(1e6, 0)
		// The last shows that a flood for all ends, though the hasty calls go on being late.
		for _, took := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, 50 * time.Millisecond} {
			for end := now.Add(3 * floodTime); now.Before(end); now = now.Add(took) {
				queue(&b, now, took)
			}
			if isShort := took < overdueDelay; !b.late || b.spares(hasty) || b.spares(patient) != isShort || b.spares(0) != isShort {
				t.Errorf("after waits of %v %s: %+v", took, name, b)
			}
		}
	}
}

func TestOnlyTheHastyCallsOfAReadAreRefusedForTheirTimeouts(t *testing.T) {
	read := prepareCalls(t, 100, func(i int) string { return map[bool]string{true: "30m", false: "3S"}[i%10 == 9] })
	answered, refused := read(func(queue *backlog) {
		queue.timeout, queue.reads = 30*time.Millisecond, trend{long: 2}
		queue.queued(wait{took: 50 * time.Millisecond, calls: 2 * overdueCalls})
	})
	if answered != 90 || refused != 10 {
		t.Errorf("%d calls were answered and %d refused", answered, refused)
	}
}

// With refusals taking most of the time, answering even a few expired checks would keep the queue from ever draining.
func TestAQueueThatIsLongerThanItsChecksDeadlinesIsCleared(t *testing.T) {
	const flood, timeout = 1750, 40 * time.Millisecond
	offered := func(milli int) int { return min(flood, 50+milli) }
	if s := (traffic{offered, steady(100), timeout}).play(4)[3]; s.inTime < 1000*(2000-flood)/19/2 {
		t.Errorf("%+v", s)
	}
}

func TestAServerThatIsStoppedAndCatchesUpRefusesNothing(t *testing.T) {
	for name, m := range map[string]traffic{
		"again and again": {steady(10), stopping(30, 200), 3 * time.Second},
		"once, when busy": {steady(100), func(milli int) int { return 200 * min(1, max(1000-milli, milli-1400, 0)) }, 3 * time.Second},
	} {
		for _, s := range m.play(6) {
			if s.refused+s.tooLate > 0 {
				t.Errorf("%s: %+v", name, s)
			}
		}
	}
}

func TestAServerThatIsStoppedAndNeverCatchesUpRefusesBeforeCallsExpire(t *testing.T) {
	for _, s := range (traffic{steady(25), stopping(10, 200), 3 * time.Second}).play(12)[6:] {
		if s.tooLate > 0 || s.refused == 0 {
			t.Errorf("%+v", s)
		}
	}
}
