package hardwareclock

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var quiet = slog.New(slog.DiscardHandler)

// machine has a hardware clock that is ahead of the system's by its offset. A freeze adds to that.
type machine struct {
	offset, readTime atomic.Int64
	fails            atomic.Bool
	readings         atomic.Int64
}

func (m *machine) read() int64 {
	m.readings.Add(1)
	seconds := time.Now().Add(time.Duration(m.offset.Load())).Unix()
	time.Sleep(time.Duration(m.readTime.Load()))
	if m.fails.Load() {
		return 0
	}
	return seconds
}

func withClock(t *testing.T, test func(*testing.T, *machine, *Clock)) {
	synctest.Test(t, func(t *testing.T) {
		m := new(machine)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // Until a reading that hangs has ended.
		test(t, m, Start(t.Context(), m.read, quiet))
	})
}

func TestADeadlineThatHasPassedIsNeverMissed(t *testing.T) {
	withClock(t, func(t *testing.T, m *machine, c *Clock) {
		random := rand.New(rand.NewPCG(1, 1))
		upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		for range 2000 {
			m.readTime.Store(int64(upTo(time.Millisecond)))
			m.offset.Add(int64(upTo(2*time.Hour) - time.Hour))
			time.Sleep(2*time.Second + upTo(time.Second))
			mark, allowed := c.Mark(), upTo(5*time.Second)
			deadline, awake, frozen := time.Now().Add(allowed), upTo(3*time.Second), upTo(3*time.Second)
			time.Sleep(awake)
			m.offset.Add(int64(frozen))
			c.Refresh()
			left := allowed - awake - frozen
			if got := c.MayHavePassed(deadline, mark); (left < 0 && !got) || (left > time.Second+2*Interval && got) {
				t.Fatalf("after a freeze of %v, with %v left, the deadline may have passed: %v", frozen, left, got)
			}
		}
	})
}

func TestAClockThatIsSetBackHidesNoLaterFreeze(t *testing.T) {
	withClock(t, func(t *testing.T, m *machine, c *Clock) {
		mark, deadline := c.Mark(), time.Now().Add(5*time.Second)
		m.offset.Add(int64(-time.Hour))
		if c.Refresh(); c.MayHavePassed(deadline, mark) {
			t.Error("the step back counts as a freeze")
		}
		m.offset.Add(int64(6 * time.Second))
		if c.Refresh(); !c.MayHavePassed(deadline, mark) {
			t.Error("the freeze was missed")
		}
	})
}

func TestAReadingThatBeganBeforeTheCallDoesNotCount(t *testing.T) {
	for _, readTime := range []time.Duration{time.Millisecond, time.Second} {
		withClock(t, func(t *testing.T, m *machine, c *Clock) {
			mark, deadline := c.Mark(), time.Now().Add(5*time.Second)
			m.readTime.Store(int64(readTime))
			go c.Refresh()
			synctest.Wait()
			m.offset.Add(int64(time.Minute))
			c.Refresh()
			for range 3000 {
				if time.Sleep(time.Millisecond); !c.MayHavePassed(deadline, mark) {
					t.Fatalf("with readings that take %v, the freeze was missed", readTime)
				}
			}
		})
	}
}

func TestADeviceThatHangsOrFailsProvesNothingUntilItIsMended(t *testing.T) {
	for name, harm := range map[string]func(m *machine, on bool){
		"fails": func(m *machine, on bool) { m.fails.Store(on) },
		"hangs": func(m *machine, on bool) { m.readTime.Store(map[bool]int64{true: int64(time.Minute)}[on]) },
	} {
		withClock(t, func(t *testing.T, m *machine, c *Clock) {
			harm(m, true)
			began := time.Now()
			for range 10 {
				c.Refresh()
			}
			if time.Since(began) > HungTime || !c.MayHavePassed(began.Add(time.Hour), c.Mark()) {
				t.Errorf("a device that %s was waited for %v, or proved something", name, time.Since(began))
			}
			harm(m, false)
			time.Sleep(2 * time.Minute)
			if c.Refresh(); c.MayHavePassed(time.Now().Add(2*time.Second), c.Mark()) {
				t.Errorf("a device that %s no longer proves nothing", name)
			}
		})
	}
}

func TestAMissingOrStuckClockPassesNoDeadlineEarly(t *testing.T) {
	for name, read := range map[string]func() int64{"not given": nil, "missing": func() int64 { return 0 }, "stuck": func() int64 { return 7 }} {
		synctest.Test(t, func(t *testing.T) {
			c := Start(t.Context(), read, quiet)
			for range 100 {
				mark, deadline := c.Mark(), time.Now().Add(2*time.Second)
				time.Sleep(time.Second / 2)
				if c.Refresh(); c.MayHavePassed(deadline, mark) {
					t.Fatalf("a clock that is %s has passed a deadline", name)
				}
			}
		})
	}
}

func TestConcurrentCallersShareAReading(t *testing.T) {
	withClock(t, func(t *testing.T, m *machine, c *Clock) {
		m.readTime.Store(int64(time.Millisecond))
		synctest.Wait()
		before := m.readings.Load()
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(c.Refresh)
		}
		if callers.Wait(); m.readings.Load()-before > 3 {
			t.Errorf("they took %d readings", m.readings.Load()-before)
		}
	})
}

func BenchmarkRefresh(b *testing.B) {
	for name, read := range map[string]func() int64{"this machine": Read, "a device that takes no time": func() int64 { return 1 }} {
		b.Run(name, func(b *testing.B) {
			c := Start(b.Context(), read, quiet)
			for b.Loop() {
				c.Refresh()
			}
		})
	}
}
