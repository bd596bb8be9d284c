package voter

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// A running voter stands for one that has just been put back, and the tokens that it would give next for those that it forgot.
func TestALeaderGivesNoForgottenTokenOnceItsHardwareClockShowsAGap(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		var aheadSeconds atomic.Int64
		h := g.hosts[0]
		h.hardware = func() int64 { return time.Now().Unix() - 7200 + aheadSeconds.Load() }
		g.raiseFormat(format.Newest)
		g.restartAfter(h, 0)
		for id, gapSeconds := range map[string]int64{"steady": 0, "corrected": 3, "set-back": -60, "put-back": 60} {
			g.write(h, "before-"+id)
			before := h.Checkpoint()
			aheadSeconds.Add(gapSeconds)
			time.Sleep(2 * tickInterval)
			next := g.write(h, id)
			after := h.Checkpoint()
			if passes := after.AllTerms().Has(before.AllTerms().Stamp(next)); passes != (id != "put-back") {
				g.Errorf("%s, the next token of the earlier term passes: %v", id, passes)
			}
			if id == "put-back" {
				g.wantStopped(h, id)
				_, err := h.AcceptClock(g.Context())
				g.must(err)
			}
			g.wantTrueTime(h, "after-"+id)
		}
	})
}

// wantStopped fails unless the very next probe tells of a pause, and a write casts doubt on its own time alone.
func (g *group) wantStopped(h *host, id string) {
	g.Helper()
	head, err := h.Confirm(g.within(time.Second))
	if g.must(err); !strings.Contains(head.Offset.Problem(), "hardware clock") {
		g.Fatalf("%s, nodes are told %q", id, head.Offset.Problem())
	}
	if record := g.records(h, g.write(h, "stopped-"+id)-1)[0]; record.Latest != change.Unbounded {
		g.Fatalf("%s, a record may be as late as %v", id, record.Latest)
	}
}

// withHardwareClock runs a test on a lone voter whose hardware clock is ahead by so many seconds.
func withHardwareClock(t *testing.T, startsAhead int64, test func(g *group, h *host, aheadSeconds *atomic.Int64)) {
	withGroup(t, 1, func(g *group) {
		var aheadSeconds atomic.Int64
		aheadSeconds.Store(startsAhead)
		h := g.hosts[0]
		h.hardware = func() int64 { return time.Now().Unix() + aheadSeconds.Load() }
		g.onOneBoot(h)
		g.raiseFormat(format.Newest)
		g.restartAfter(h, 0)
		time.Sleep(2 * time.Second)
		test(g, h, &aheadSeconds)
	})
}

func TestALoneVoterJudgesNoExpiryOnceItsHardwareClockShowsAPause(t *testing.T) {
	for _, zoneSeconds := range []int64{0, -7200} {
		withHardwareClock(t, zoneSeconds, func(g *group, h *host, aheadSeconds *atomic.Int64) {
			aheadSeconds.Add(6)
			g.wantStopped(h, "woken")
			aheadSeconds.Store(0) // The kernel copies its own time there.
			time.Sleep(time.Minute)
			g.restartAfter(h, time.Second)
			g.wantStopped(h, "restarted")
			_, err := h.AcceptClock(g.Context())
			g.must(err)
			g.wantTrueTime(h, "accepted")
			time.Sleep(time.Second)
			g.restartAfter(h, time.Second)
			g.wantTrueTime(h, "restarted-again")
		})
	}
}

func TestALoneVoterTakesNoCorrectionOrSleepForAPause(t *testing.T) {
	withHardwareClock(t, -3600, func(g *group, h *host, aheadSeconds *atomic.Int64) {
		const sleep = 10 * time.Minute
		g.inCore(h, func(c *core) {
			total := c.clock.suspended + sleep
			c.clock.suspendedTime = func() time.Duration { return total }
			h.skew.Store(int64(sleep))
			aheadSeconds.Add(int64(sleep.Seconds()))
		})
		g.wantTime(h, "slept", sleep, 0)
		aheadSeconds.Store(int64(sleep.Seconds()))
		g.wantTime(h, "corrected", sleep, 0)
	})
}

func TestAVoterStopsThoughItsHardwareClockHangs(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		const hang = time.Minute
		h := g.hosts[0]
		h.hardware = func() int64 { time.Sleep(hang); return 0 }
		g.restartAfter(h, 0)
		g.write(h, "meanwhile")
		h.hardware = nil
		began := time.Now()
		if g.restartAfter(h, 0); time.Since(began) > hang/2 {
			g.Errorf("the stop took %v", time.Since(began))
		}
		time.Sleep(hang)
	})
}
