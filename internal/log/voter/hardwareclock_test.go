package voter

import (
	"fmt"
	"slices"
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

// withPauses runs a test on voters that have hardware clocks. Their system clocks cannot be made to
// stand still, so freeze has those hardware clocks gain its length, which is all that the voters see.
func withPauses(t *testing.T, n int, length time.Duration, test func(g *group, freeze func(...*host))) {
	withHosts(t, n, func(g *group) {
		aheadSeconds, booted := map[*host]*atomic.Int64{}, time.Now()
		for _, h := range g.hosts {
			aheadSeconds[h] = new(atomic.Int64)
			h.hardware = func() int64 { return time.Now().Unix() + aheadSeconds[h].Load() }
			h.boot = func() Boot { return Boot{ID: "boot", Age: time.Since(booted)} }
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		g.raiseFormat(format.Newest)
		time.Sleep(2*time.Second + time.Millisecond)
		test(g, func(hosts ...*host) {
			for _, h := range hosts {
				aheadSeconds[h].Add(int64(length.Seconds()))
			}
		})
	})
}

// mustJudgeNoExpiry fails if any probe of the next seconds would let a node do so.
func (g *group) mustJudgeNoExpiry(hosts ...*host) {
	g.Helper()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
		for _, h := range hosts {
			if head, err := h.Confirm(g.within(5 * time.Second)); err == nil && head.Lag < maxOffset && !head.Offset.TooLarge() {
				g.Fatalf("%v after the pause, %s vouches for the time", time.Since(began), h.member.Name)
			}
		}
	}
}

func TestVotersThatWerePausedTogetherJudgeNoExpiry(t *testing.T) {
	for _, c := range []struct{ voters, paused, seconds int }{{2, 2, 6}, {3, 2, 6}, {3, 3, 6}, {3, 3, 60}, {5, 3, 6}, {5, 3, 60}, {5, 5, 6}} {
		for first := range c.paused {
			t.Run(fmt.Sprintf("%+v %d", c, first), func(t *testing.T) {
				withPauses(t, c.voters, time.Duration(c.seconds)*time.Second, func(g *group, freeze func(...*host)) {
					paused := g.hosts[:c.paused]
					freeze(paused...)
					g.mustJudgeNoExpiry(paused[first])
					g.wantStopped(g.hosts[c.voters-1], "woken")
					for _, h := range paused {
						g.restartAfter(h, 0)
					}
					g.mustJudgeNoExpiry(g.hosts...)
					_, err := g.admin().AcceptClock(g.within(time.Minute))
					g.must(err)
					time.Sleep(time.Second)
					g.wantTrueTime(paused[first], "accepted")
				})
			})
		}
	}
}

func TestVotersThatWerePausedTogetherGoOnOnceTheirClocksHaveCaughtUp(t *testing.T) {
	withPauses(t, 3, time.Minute, func(g *group, freeze func(...*host)) {
		freeze(g.hosts...)
		g.mustJudgeNoExpiry(g.hosts...)
		g.hosts[0].skew.Store(int64(time.Minute))
		g.mustJudgeNoExpiry(g.hosts...)
		g.hosts[1].skew.Store(int64(time.Minute))
		time.Sleep(time.Second)
		g.wantTime(g.hosts[2], "stepped", time.Minute, 0)
	})
}

func TestOneHardwareClockThatJumpsPutsNoTimeInDoubt(t *testing.T) {
	withPauses(t, 3, 10*time.Second, func(g *group, freeze func(...*host)) {
		for i, h := range slices.Concat(g.hosts, g.hosts) {
			freeze(h)
			for range 10 {
				if head, err := h.ConfirmRecent(g.within(2 * time.Second)); err != nil || head.Offset.TooLarge() {
					g.Fatalf("%s says %q: %v", h.member.Name, head.Offset.Problem(), err)
				}
				time.Sleep(100 * time.Millisecond)
			}
			g.wantTrueTime(h, fmt.Sprint(i))
		}
	})
}
