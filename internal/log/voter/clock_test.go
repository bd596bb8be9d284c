package voter

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// pause holds up the voters' cores, as SIGSTOP would, and returns just before they wake. Reports that were on their
// way lie in the inboxes meanwhile.
func (g *group) pause(period time.Duration, hosts ...*host) {
	for _, h := range hosts {
		h.post(g.Context(), func(*core) { time.Sleep(period) })
	}
	time.Sleep(period - time.Millisecond)
}

// wantCurrent makes a write and a read at once, and fails if either has an old time.
func (g *group) wantCurrent(h *host, id string, now time.Time) {
	g.Helper()
	read := make(chan tuple.Revision, 1)
	go func() {
		head, _ := h.ReadIndex(g.within(10 * time.Second))
		read <- head
	}()
	written := g.write(h, id)
	if behind := now.Sub(g.records(h, written-1)[0].Time.UTC()); behind > 10*time.Millisecond {
		g.Errorf("write %s bears a time %v before it was sent", id, behind)
	}
	if behind := now.Sub(g.records(h, <-read-1)[0].Time.UTC()); behind > maxReadLag {
		g.Errorf("the read beside %s was answered at a time %v before it was sent", id, behind)
	}
}

func TestALeaderThatWakesFromAPauseUsesNoOldTime(t *testing.T) {
	for _, voters := range []int{1, 3} {
		for _, period := range []time.Duration{1500 * time.Millisecond, 20 * time.Second} {
			withGroup(t, voters, func(g *group) {
				time.Sleep(10 * time.Second)
				for _, id := range []string{"a", "b", "c", "d", "e"} { // One for each tick between two pings.
					leader, _ := g.split()
					g.pause(period, g.hosts...)
					g.wantCurrent(leader, id, time.Now())
					time.Sleep(3*time.Second + tickInterval)
				}
			})
		}
	}
}

// A suspended machine's monotonic clock stops, so only its wall clock shows the time that has passed.
func TestALeaderThatWakesFromASuspensionUsesNoOldTime(t *testing.T) {
	for _, voters := range []int{1, 3} {
		withGroup(t, voters, func(g *group) {
			time.Sleep(10 * time.Second)
			leader, _ := g.split()
			if voters == 1 { // Its system tells it of the suspension, which it would otherwise take for a wrong clock.
				leader.post(g.Context(), func(c *core) {
					before := c.clock.suspended
					c.clock.suspendedTime = func() time.Duration { return before + time.Duration(leader.skew.Load()) }
				})
			}
			g.write(leader, "before")
			time.Sleep(time.Millisecond) // On a simulated clock the write and the jump would be at one instant, in no order.
			for _, h := range g.hosts {
				h.skew.Store(int64(20 * time.Second))
			}
			g.wantCurrent(leader, "after", time.Now().Add(20*time.Second))
		})
	}
}

func TestOneWrongClockOfTheTwoThatAreLeftNeitherStopsNorMovesTheTime(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		withGroup(t, 3, func(g *group) {
			time.Sleep(10 * time.Second)
			leader, others := g.split()
			others[0].skew.Store(int64(skew))
			g.kill(leader)
			time.Sleep(10 * time.Second)
			heal := g.cut(others[:1], others[1:]) // A batch is left under way, to be applied long after it was made.
			time.Sleep(20 * time.Second)
			heal()
			time.Sleep(10 * time.Second)
			revision := g.write(others[1], "later")
			if off := time.Since(g.records(others[1], revision-1)[0].Time.UTC()); off.Abs() > time.Second {
				g.Errorf("with a clock off by %v, the log's time is %v behind", skew, off)
			}
		})
	}
}

func TestAProposalIsRejectedIfItExpiresBetweenTheLastRecordAndItsOwn(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.write(h, "last")
		p := touch(h, "guarded")
		p.Until = tuple.TimeOf(time.Now().Add(idleInterval / 4))
		time.Sleep(idleInterval / 2)
		if _, err := h.Propose(g.within(time.Second), p); !errors.Is(err, change.ErrConflict) {
			g.Fatalf("got %v, want a conflict", err)
		}
		h.skew.Store(int64(-time.Hour))
		if _, err := h.Propose(g.within(time.Second), p); !errors.Is(err, change.ErrConflict) {
			g.Fatalf("after the clock went back, a second copy gave %v", err)
		}
	})
}

// wantTime fails unless a write now bears a time so far ahead of the true one, and the voter reports such an offset.
func (g *group) wantTime(h *host, id string, ahead, offset time.Duration) {
	g.Helper()
	time.Sleep(time.Second)
	if got := time.Until(g.records(h, g.write(h, id)-1)[0].Time.UTC()); (got - ahead).Abs() > maxOffset {
		g.Errorf("%s, the log's time is %v ahead, not %v", id, got, ahead)
	}
	head, err := h.Confirm(g.within(time.Second))
	g.must(err)
	if got := time.Duration(head.Offset) * time.Microsecond; (got - offset).Abs() > maxOffset {
		g.Errorf("%s, the offset is %v, not %v", id, got, offset)
	}
}

func TestALoneVoterFollowsALongStepOnlyAfterASuspensionOrARestart(t *testing.T) {
	const long = 60 * 24 * time.Hour
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		h.skew.Store(int64(long))
		g.wantTime(h, "stepped", 0, -long)
		h.skew.Store(0)
		g.wantTime(h, "corrected", 0, 0)

		h.post(g.Context(), func(c *core) {
			total := c.clock.suspended + long
			c.clock.suspendedTime = func() time.Duration { return total }
			h.skew.Store(int64(long))
		})
		g.wantTime(h, "suspended", long, 0)

		h.skew.Store(int64(2 * long))
		g.wantTime(h, "stepped-again", long, -long)
		g.kill(h)
		g.start(h)
		g.awaitServing(h)
		g.wantTime(h, "restarted", 2*long, 0)

		h.skew.Store(0)
		g.wantTime(h, "set-back", 2*long, 2*long)
		h.skew.Store(int64(2 * long))
		g.wantTime(h, "set-ahead", 2*long, 0)
	})
}

func TestOneClockOfTwoThatIsAheadDoesNotMoveTheTime(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		leader, _ := g.split()
		leader.skew.Store(int64(time.Hour))
		g.wantTime(leader, "stepped", 0, 0)
		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		// Two that have both restarted cannot tell this from an hour's outage and a slow clock.
		g.wantDispute(leader)
		if ahead := time.Until(g.records(leader, g.write(leader, "restarted")-1)[0].Time.UTC()); ahead.Abs() > maxOffset {
			g.Errorf("after a restart, the log's time is %v ahead", ahead)
		}
		g.wantDispute(leader)
	})
}

func TestALoneVoterFollowsAStepOfOverFiveSecondsOnlyOnceItIsAccepted(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h, admin := g.hosts[0], g.admin()
		wantAhead := func(id string, ahead time.Duration) {
			g.Helper()
			time.Sleep(time.Second)
			if got := time.Until(g.records(h, g.write(h, id)-1)[0].Time.UTC()); (got - ahead).Abs() > idleInterval {
				g.Errorf("%s, the log's time is %v ahead, not %v", id, got, ahead)
			}
		}
		accept := func(want string) {
			g.Helper()
			if outcome, err := admin.AcceptClock(g.Context()); err != nil || !strings.Contains(outcome, want) {
				g.Errorf("accepting the clock gave %q (%v)", outcome, err)
			}
		}
		h.skew.Store(int64(4 * time.Second))
		wantAhead("short", 4*time.Second)
		accept("nothing has changed") // Nor does it count for the next step.
		h.skew.Store(int64(10 * time.Second))
		wantAhead("long", 4*time.Second)
		accept("6s ahead")
		wantAhead("accepted", 10*time.Second)
		h.skew.Store(int64(time.Hour))
		wantAhead("again", 10*time.Second)

		h.skew.Store(int64(-time.Hour))
		if _, err := admin.AcceptClock(g.Context()); !refused(err) {
			g.Errorf("accepting a clock that is behind gave %v", err)
		}
	})
}

func TestALoneVoterFollowsAClockThatReturnsFromAStepBack(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.write(h, "before")
		h.skew.Store(int64(-time.Hour))
		time.Sleep(time.Minute)
		h.skew.Store(0)
		g.wantTime(h, "corrected", 0, 0)

		// The log's time has gone on by the clock that was set back, but nobody has vouched for that.
		h.skew.Store(int64(-time.Minute))
		time.Sleep(2 * time.Minute)
		g.wantDispute(h)
		h.skew.Store(0)
		g.wantTime(h, "late", 0, 0)
	})
}

func TestALeaderWhoseClockKeepsJumpingStillProvesItsTime(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		for _, h := range others {
			g.network.Delay(h.machine(), leader.machine(), 100*time.Millisecond)
		}
		ctx, stop := context.WithCancel(g.Context())
		var jumping sync.WaitGroup
		defer jumping.Wait()
		defer stop()
		jumping.Go(func() {
			for pause.For(ctx, 90*time.Millisecond) {
				leader.skew.Add(int64(time.Second))
			}
		})
		for proved, began := time.Now(), time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
			if head, err := leader.Confirm(g.within(time.Second)); err == nil && head.Lag < time.Second {
				proved = time.Now()
			}
			if time.Since(proved) > time.Second {
				g.Fatalf("after %v, the leader has proved nothing for a second", time.Since(began))
			}
		}
		g.wantTime(leader, "later", 0, 0)
	})
}
