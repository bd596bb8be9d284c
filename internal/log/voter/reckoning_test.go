package voter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// wantTrueTime fails unless the voters vouch for their time, and a write bears one from while it was being made.
func (g *group) wantTrueTime(h *host, id string) {
	g.Helper()
	const slack = 20 * time.Millisecond
	sent, revision := time.Now(), g.write(h, id)
	acknowledged := time.Now()
	if at := g.records(h, revision-1)[0].Time.UTC(); at.Before(sent.Add(-slack)) || at.After(acknowledged.Add(slack)) {
		g.Fatalf("write %s bears a time %v from when it was sent", id, at.Sub(sent))
	}
	head, err := h.Confirm(g.within(5 * time.Second))
	if g.must(err); head.Offset.TooLarge() {
		g.Fatalf("after write %s, %s", id, head.Offset.Problem())
	}
}

func (g *group) wantDispute(h *host) {
	g.Helper()
	head, err := h.ConfirmRecent(g.within(5 * time.Second))
	if g.must(err); !head.Offset.TooLarge() {
		g.Fatalf("the voters vouch for a time that is %v behind", time.Since(head.Now.UTC()))
	}
}

func TestTwoWrongClocksOfFiveDoNotMoveTheTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for accomplice := range 4 {
			withGroup(t, 5, func(g *group) {
				time.Sleep(10 * time.Second)
				leader, others := g.split()
				for _, h := range []*host{others[accomplice], leader} {
					h.skew.Store(int64(skew))
					time.Sleep(3 * time.Second)
				}
				g.wantTrueTime(leader, "all")
				g.kill(slices.Delete(others, accomplice, accomplice+1)[:2]...)
				time.Sleep(10 * time.Second)
				g.wantTrueTime(leader, "bare")
			})
		}
	}
}

func TestElectionsBetweenTwoClocksLoseNoTime(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -3 * time.Second, time.Hour} {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			if skew > 0 { // After a power cut, a fast clock looks like a right one beside a voter that was frozen.
				g.onOneBoot(alive[0])
				g.onOneBoot(alive[1])
			}
			alive[1].skew.Store(int64(skew))
			for round := range 6 {
				leader := g.keepLeaderBusy(round)
				disk := leader.disk
				if g.kill(leader); skew > 0 {
					leader.disk = disk
				}
				g.start(leader)
				g.awaitServing(alive...)
				g.wantTrueTime(leader, fmt.Sprint(round))
			}
		})
	}
}

func (g *group) keepLeaderBusy(round int) *host {
	leader, _ := g.split()
	busy := g.within(2 * time.Second)
	for i := 0; pause.For(busy, 10*time.Millisecond); i++ {
		go leader.Propose(busy, touch(leader, fmt.Sprint(round, "-", i))) //nolint:errcheck // Only the batches matter.
	}
	return leader
}

func TestPowerCutsBesideAFastClockLeaveTheTimeTrueOrDisputed(t *testing.T) {
	for fast := range 2 {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			alive[fast].skew.Store(int64(time.Hour))
			for round := range 6 {
				leader := g.keepLeaderBusy(round)
				g.kill(leader)
				g.start(leader)
				g.awaitServing(alive...)
				head, err := leader.Confirm(g.within(5 * time.Second))
				if g.must(err); head.Offset != Disputed {
					g.wantTrueTime(leader, fmt.Sprint(round))
				}
			}
			alive[fast].skew.Store(0)
			time.Sleep(time.Second)
			g.wantTrueTime(alive[0], "corrected")
		})
	}
}

// Each has then kept a time that its own clock bears out.
func TestTwoVotersDoubtTheTimeOnceTheClocksOfOneHaveStoodStill(t *testing.T) {
	for frozen := range 2 {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			alive[frozen].post(g.Context(), func(c *core) {
				alive[frozen].skew.Store(int64(-time.Minute))
				c.clock.logAtStart -= micros(time.Minute)
			})
			time.Sleep(time.Second)
			g.wantDispute(alive[0])

			g.kill(alive[1-frozen])
			g.start(alive[1-frozen])
			g.awaitServing(alive...)
			g.wantDispute(alive[0])

			alive[frozen].skew.Store(0)
			time.Sleep(time.Second)
			g.wantTrueTime(alive[0], "corrected")
		})
	}
}

// freezeDuringRestart stops both clocks of one voter for a minute, in which the other one that is left restarts.
func freezeDuringRestart(t *testing.T, reboots bool) {
	for frozen := range 2 {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			woken, restarted := alive[frozen], alive[1-frozen]
			reboot := g.onOneBoot(restarted)
			time.Sleep(time.Second)
			restarted.Close()
			restarted.endpoint.Close()
			time.Sleep(2 * healthyTime)
			woken.post(g.Context(), func(c *core) {
				woken.skew.Store(int64(-time.Minute))
				c.clock.logAtStart -= micros(time.Minute)
			})
			if time.Sleep(2 * time.Minute); reboots {
				reboot()
			}
			g.start(restarted)
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
				if head, err := woken.Confirm(g.within(10 * time.Millisecond)); err == nil && !head.Offset.TooLarge() && head.Lag < maxOffset {
					g.Fatalf("the voters vouch for a time that is %v behind", time.Since(head.Now.UTC()))
				}
			}
			g.wantDispute(woken)
			woken.skew.Store(0)
			time.Sleep(time.Second)
			g.wantTrueTime(woken, "corrected")
		})
	}
}

func TestAVoterThatRestartsContradictsOneWhoseClocksStoodStill(t *testing.T) {
	freezeDuringRestart(t, false)
	freezeDuringRestart(t, true)
}

func TestAVoterThatRestartsOnOneBootStillTakesTheTimePastAWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			g.onOneBoot(alive[0])
			g.onOneBoot(alive[1])
			alive[1].skew.Store(int64(skew))
			for i := range 4 {
				g.restartAfter(alive[i%2], time.Minute)
				time.Sleep(time.Second)
				g.wantTrueTime(alive[0], fmt.Sprint(i))
			}
		})
	}
}

func TestAFastClockThatBootsDoesNotDisputeWhatAMajorityHasKept(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		g.raiseFormat(format.Newest)
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		g.kill(others[0], others[1])
		others[1].skew.Store(int64(time.Hour))
		others[2].skew.Store(int64(time.Hour))
		g.start(others[1])
		for range 300 {
			head, err := leader.Confirm(g.within(time.Second))
			if g.must(err); head.Offset.TooLarge() {
				g.Fatal(head.Offset.Problem())
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestTheSlowClockOfTwoVotersHoldsNoTimeBackInTheFirstFormat(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		time.Sleep(time.Second)
		restarted, others := g.split()
		heal := g.cut([]*host{restarted}, others)
		g.mayWrite(restarted, "unsent", 100*time.Millisecond) // Its log is then the longer, so it leads again.
		g.kill(restarted)
		time.Sleep(time.Minute)
		heal()
		restarted.skew.Store(int64(-time.Hour))
		g.start(restarted)
		g.awaitServing(g.hosts...)
		g.wantTrueTime(restarted, "later")
	})
}

// withDispute runs a test against two voters that have been down for a minute, of which one has a slow clock.
func withDispute(t *testing.T, slow int, test func(g *group, alive []*host)) {
	withOutage(t, 3, func(g *group, alive, _ []*host) {
		g.kill(alive...)
		time.Sleep(time.Minute)
		alive[slow].skew.Store(int64(-time.Hour))
		g.start(alive...)
		g.awaitServing(alive...)
		g.wantDispute(alive[0])
		test(g, alive)
	})
}

func TestNothingThatDependsOnAnExpiryCommitsAtADisputedTime(t *testing.T) {
	withDispute(t, 1, func(g *group, alive []*host) {
		expired, lasting := touch(alive[0], "expired"), touch(alive[0], "lasting")
		expired.Until, lasting.Until = tuple.TimeOf(time.Now().Add(-15*time.Second)), tuple.TimeOf(time.Now().Add(time.Hour))
		expired.Present, lasting.Present = []tuple.Key{keyOf("short")}, []tuple.Key{keyOf("long")}
		for _, p := range []change.Proposal{expired, lasting} {
			if _, err := alive[0].Propose(g.within(5*time.Second), p); !errors.Is(err, change.ErrConflict) {
				g.Errorf("a proposal that lasts for %v gave %v", time.Until(p.Until.UTC()), err)
			}
		}
		g.write(alive[0], "plain")
		alive[1].skew.Store(0)
		time.Sleep(time.Second)
		g.wantTrueTime(alive[0], "corrected")
		if _, err := alive[0].Propose(g.within(5*time.Second), lasting); !errors.Is(err, change.ErrConflict) && !errors.Is(err, change.ErrTooOld) {
			g.Errorf("a late copy of a proposal that was rejected gave %v", err)
		}
	})
}

// A node that has just started has not heard of the dispute, so each answer must be safe by itself.
func TestNoAnswerVouchesForARecordOfADisputedTime(t *testing.T) {
	for slow := range 2 {
		withDispute(t, slow, func(g *group, alive []*host) {
			leader, _ := g.split()
			g.write(leader, "last")
			alive[slow].skew.Store(0)
			for range 1000 {
				leader.post(g.Context(), func(c *core) {
					timing, behind := c.timingNow(), time.Since(c.machine.Time.UTC())
					if !timing.Offset.TooLarge() && behind > timing.Lag+time.Second {
						g.Errorf("a record whose time is %v behind is said to lag by %v", behind, timing.Lag)
					}
				})
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func TestAMinorityOfWrongClocksNeverMovesAKeptTimeFromTheTruth(t *testing.T) {
	const truth = tuple.Time(1 << 50)
	random := rand.New(rand.NewPCG(1, 2))
	someError := func() tuple.Time {
		return tuple.Time(random.Int64N(1<<random.IntN(40))) * tuple.Time(1-2*random.IntN(2))
	}
	for range 20_000 {
		all := make([]witness, 2+random.IntN(6))
		majority := len(all)/2 + 1
		for i := range all {
			clock := truth
			if i >= majority {
				clock += someError()
			}
			all[i].clock = estimate{clock - tuple.Time(random.IntN(2e6)), clock + tuple.Time(random.IntN(2e6))}
		}
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		heard, kept := all[:majority+random.IntN(len(all)-majority+1)], truth+someError()
		var r reckoning
		if r.settled = random.IntN(2) == 0; r.settled {
			kept = truth + someError()%micros(maxOffset)
		}
		if now, _ := r.correct(kept, heard, majority); now < min(kept, truth) || now > max(kept, truth) {
			t.Fatalf("%d of %d clocks, %v, moved a time that was off by %d to one off by %d", len(heard), len(all), heard, kept-truth, now-truth)
		}
	}
}

func TestAProposalFromBeforeALongOutageIsTooOld(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		h := g.hosts[0]
		time.Sleep(3 * time.Second)
		held := touch(h, "held")
		g.kill(g.hosts...)
		time.Sleep(80 * time.Second)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		time.Sleep(time.Second)
		g.write(h, "later")
		if _, err := h.Propose(g.within(5*time.Second), held); !errors.Is(err, change.ErrTooOld) {
			g.Errorf("got %v", err)
		}
	})
}

// Rounds may outlast life.DemotionTime, and any voters may be down in them.
func TestAnyMinorityOfWrongClocksGivesTheTrueTimeOrADispute(t *testing.T) {
	for seed := range uint64(8) {
		random, voters, vouched := rand.New(rand.NewPCG(seed, 0)), 3+2*int(seed%2), 0
		skews := []time.Duration{time.Hour, -time.Hour, 10 * time.Second, -10 * time.Second, 3 * time.Second, -3 * time.Second, 0}
		withGroup(t, voters, func(g *group) {
			g.raiseFormat(format.Newest)
			wrong := random.Perm(voters)[:voters/2]
			for round := range 8 {
				for _, i := range wrong {
					g.hosts[i].skew.Store(int64(skews[random.IntN(len(skews))]))
				}
				for _, h := range g.hosts {
					if random.IntN(3) == 0 && round > 0 {
						g.kill(h)
					}
					if h.Voter == nil && random.IntN(2) == 0 {
						time.Sleep(time.Duration(random.IntN(10)) * time.Second)
						g.start(h)
					}
				}
				time.Sleep(time.Duration(random.IntN(40)) * time.Second)
				for _, h := range g.hosts {
					if h.Voter == nil {
						continue
					}
					asked := time.Now()
					head, err := h.ConfirmRecent(g.within(2 * time.Second))
					at, vouches := h.Checkpoint().Time.UTC(), err == nil && !head.Offset.TooLarge()
					if time.Until(at) > jumpTime || (vouches && asked.Sub(at) > maxReadLag+jumpTime) {
						g.Fatalf("seed %d: the log's time is %v from the true one", seed, time.Until(at))
					}
					if vouches {
						vouched++
					}
				}
			}
			if vouched == 0 {
				g.Errorf("seed %d: the voters never vouched for their time", seed)
			}
		})
	}
}

// restartInTurn has each voter take the time from the other. After each start it calls a function with the leader.
func (g *group) restartInTurn(alive []*host, times int, then func(leader *host)) {
	for i := range times {
		g.kill(alive[i%2])
		time.Sleep(time.Second)
		g.start(alive[i%2])
		g.awaitServing(alive...)
		time.Sleep(time.Second)
		then(alive[0])
	}
}

// wantHonestTime fails if the log's time is ahead, or further behind than the voters admit.
func (g *group) wantHonestTime(h *host) {
	g.Helper()
	head, err := h.Confirm(g.within(5 * time.Second))
	g.must(err)
	behind, admitted := time.Since(head.Now.UTC()), time.Duration(max(-head.Offset, 0))*time.Microsecond
	if !head.Offset.TooLarge() && (behind < -jumpTime || behind > admitted+jumpTime) {
		g.Fatalf("the log's time is %v behind, and the voters admit %v", behind, admitted)
	}
}

func TestVotersAdmitHowFarASlightlySlowClockMayHaveHeldTheTime(t *testing.T) {
	withOutage(t, 3, func(g *group, alive, _ []*host) {
		alive[1].skew.Store(int64(-900 * time.Millisecond))
		g.restartInTurn(alive, 2, g.wantHonestTime)
		alive[1].skew.Store(int64(-time.Hour))
		g.restartInTurn(alive, 2, g.wantHonestTime)
	})
}

func TestAClockThatDriftsBetweenRestartsDoesNotWalkTheTimeAway(t *testing.T) {
	for _, drift := range []time.Duration{-400 * time.Millisecond, -150 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		withOutage(t, 3, func(g *group, alive, _ []*host) {
			g.restartInTurn(alive, 16, func(leader *host) {
				g.wantHonestTime(leader)
				alive[1].skew.Add(int64(drift))
			})
		})
	}
}
