package voter

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

// onOneBoot has a host's processes share a machine that is not restarted, until what it returns is called.
func (g *group) onOneBoot(h *host) (reboot func()) {
	reboot = func() {
		booted := time.Now()
		h.boot = func() Boot { return Boot{ID: booted.String(), Age: time.Since(booted)} }
	}
	reboot()
	g.restartAfter(h, 0)
	synctest.Wait() // Until its first record, a lone voter takes any step for its clock's setting at the boot.
	return reboot
}

func (g *group) restartAfter(h *host, outage time.Duration) {
	time.Sleep(time.Second)
	h.Close()
	h.endpoint.Close()
	time.Sleep(outage)
	g.start(h)
	g.awaitServing(h)
}

func TestALoneVoterThatRestartsFollowsNoStepOfItsClock(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		g.onOneBoot(h)
		g.restartAfter(h, 24*time.Hour)
		g.wantTime(h, "after-an-outage", 0, 0)

		h.skew.Store(int64(time.Hour))
		for _, id := range []string{"stepped", "still-stepped"} {
			g.restartAfter(h, time.Minute)
			g.wantTime(h, id, 0, -time.Hour)
		}
		h.skew.Store(0)
		g.wantTime(h, "corrected", 0, 0)

		h.skew.Store(int64(-time.Hour))
		g.restartAfter(h, time.Minute)
		h.skew.Store(0)
		g.wantTime(h, "back-from-a-step-back", 0, 0)

		h.skew.Store(int64(time.Hour))
		_, err := h.AcceptClock(g.Context())
		g.must(err)
		g.restartAfter(h, time.Minute)
		g.wantTime(h, "accepted", time.Hour, 0)
	})
}

func TestALoneVoterFollowsNoClockThatCreepsAhead(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		withGroup(t, 1, func(g *group) {
			h := g.hosts[0]
			g.onOneBoot(h)
			for range 30 {
				if h.skew.Add(int64(2 * time.Second)); restarts {
					g.restartAfter(h, 0)
				}
				time.Sleep(time.Second)
			}
			g.wantTime(h, "crept", 0, -time.Minute)
		})
	}
}

func TestALoneVoterVouchesForNoClockThatWasSetBackUntilItIsAccepted(t *testing.T) {
	for name, setBack := range map[string]func(*group, *host){
		"while it ran": func(_ *group, h *host) {
			h.skew.Store(int64(-time.Minute))
		},
		"bit by bit": func(_ *group, h *host) {
			for range 30 {
				h.skew.Add(int64(-2 * time.Second))
				time.Sleep(3 * time.Second)
			}
		},
		"while it was down": func(g *group, h *host) {
			time.AfterFunc(time.Minute, func() { h.skew.Store(int64(-time.Minute)) })
			g.restartAfter(h, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 1, func(g *group) {
				h := g.hosts[0]
				g.onOneBoot(h)
				setBack(g, h)
				time.Sleep(2 * time.Minute)
				g.wantDispute(h)
				g.restartAfter(h, time.Second)
				g.wantDispute(h)
				_, err := h.AcceptClock(g.Context())
				g.must(err)
				g.wantTime(h, "accepted", -time.Minute, 0)
			})
		})
	}
}

func TestALoneVoterFollowsOrdinaryCorrections(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		for range 21 { // A clock that is set to and fro gains nothing.
			h.skew.Store(int64(-3*time.Second) - h.skew.Load())
			time.Sleep(5 * time.Second)
		}
		g.wantTime(h, "to-and-fro", 0, 0)
		for range 60 {
			h.skew.Add(int64(100 * time.Millisecond))
			time.Sleep(30 * time.Second) // So the first 1.8 s are forgiven by the end.
		}
		g.wantTime(h, "drifted", 3*time.Second, 0)
		if off := h.Status().Offset; off != 0 {
			g.Errorf("the offset is %v", off)
		}
	})
}

func TestARestartRevivesNoStepThatALoneVoterHadForgiven(t *testing.T) {
	for _, c := range []struct{ old, next, followed time.Duration }{
		{4 * time.Second, 2 * time.Second, 2 * time.Second},
		{-3 * time.Second, 7 * time.Second, 0},
	} {
		t.Run(c.old.String(), func(t *testing.T) {
			withGroup(t, 1, func(g *group) {
				h := g.hosts[0]
				g.onOneBoot(h)
				h.skew.Store(int64(c.old))
				time.Sleep(10 * time.Second)
				g.restartAfter(h, 2*time.Hour)
				h.skew.Add(int64(c.next))
				g.wantTime(h, "stepped", c.old+c.followed, c.followed-c.next)
			})
		})
	}
}

func TestALoneVoterFollowsNoWrongClockAfterItsMachineRestarts(t *testing.T) {
	knownbug.Expect(t, "lone-voter-clock-ahead", "rebooted, the log's time is 1h", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			h := g.hosts[0]
			reboot := g.onOneBoot(h)
			time.Sleep(time.Second)
			reboot()
			h.skew.Store(int64(time.Hour + time.Minute))
			g.restartAfter(h, time.Minute)
			g.wantTime(h, "rebooted", 0, -time.Hour-time.Minute)
		})
	})
}

// Both of the machine's clocks stood still for an hour, and the wall clock has just been put right.
func TestALoneVoterWhoseMachineWasPausedResumesByItself(t *testing.T) {
	knownbug.Expect(t, "resumed-vm-refuses-checks", "resumed, the offset is", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			g.write(g.hosts[0], "before")
			g.hosts[0].skew.Store(int64(time.Hour))
			g.wantTime(g.hosts[0], "resumed", time.Hour, 0)
		})
	})
}

func TestTheBootClockRunsOnOneBoot(t *testing.T) {
	first := machineBoot()
	if first.ID == "" {
		t.Skip("this system does not name its boots")
	}
	time.Sleep(time.Millisecond)
	if next := machineBoot(); next.ID != first.ID || next.Age <= first.Age {
		t.Errorf("%+v was followed by %+v", first, next)
	}
}

func TestALoneVoterAdmitsAShortStepBack(t *testing.T) {
	for _, step := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 4500 * time.Millisecond} {
		withGroup(t, 1, func(g *group) {
			g.write(g.hosts[0], "before")
			time.Sleep(time.Second)
			g.hosts[0].skew.Store(int64(-step))
			time.Sleep(10 * time.Second)
			g.wantHonestTime(g.hosts[0])
		})
	}
}

// Each of these reads the same as a correction.
func TestALoneVoterFollowsNoShortStepThatIsWrong(t *testing.T) {
	for name, step := range map[string]time.Duration{"ahead": 3 * time.Second, "back": -3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "lone-voter-clock-ahead", "the voters admit 0s", func(t *testing.T) {
				withGroup(t, 1, func(g *group) {
					g.write(g.hosts[0], "before")
					time.Sleep(time.Second)
					g.hosts[0].skew.Store(int64(step))
					time.Sleep(time.Minute + max(-step, 0)*1000)
					g.wantHonestTime(g.hosts[0])
				})
			})
		})
	}
}

// The clock is right at each boot. In between, the true time is known to within a thousandth of the machine's age.
func TestAnyStepsRestartsAndBootsLeaveALoneVotersTimeHonest(t *testing.T) {
	skews := []int{0, 0, 0, 0, 300, 2000, 4000, 4800, 7000, 8000, 3600_000, -300, -2000, -3200, -4800, -7000, -3600_000}
	for seed := range uint64(16) {
		withGroup(t, 1, func(g *group) {
			h, random, booted := g.hosts[0], rand.New(rand.NewPCG(seed, 0)), time.Now()
			reboot, skew := g.onOneBoot(h), time.Duration(0)
			for round := range 30 {
				restarts := random.IntN(3) == 0
				if skew = time.Duration(skews[random.IntN(len(skews))]) * time.Millisecond; restarts {
					time.Sleep(time.Millisecond) // For the file to be written.
					h.Close()
					h.endpoint.Close()
					if time.Sleep(time.Duration(random.IntN(3)) * time.Second); random.IntN(4) == 0 {
						reboot()
						booted, skew = time.Now(), 0
					}
				}
				if h.skew.Store(int64(skew)); restarts {
					g.start(h)
					g.awaitServing(h)
					_, err := h.ConfirmRecent(g.within(time.Second)) // In doubt, it takes no write that was prepared before its first record.
					g.must(err)
				}
				time.Sleep(time.Duration(random.IntN(1<<random.IntN(14))) * time.Millisecond)
				at := g.records(h, g.write(h, fmt.Sprint(round))-1)[0].Time.UTC()
				head, err := h.Confirm(g.within(time.Second))
				g.must(err)

				ahead, margin := time.Until(at), 20*time.Millisecond+time.Since(booted)/1000
				fail := func(what string) {
					g.Fatalf("seed %d, round %d: %s. The clock is %v ahead, the log's time %v, and the offset is %d", seed, round, what, skew, ahead, head.Offset)
				}
				isShort := skew > margin-maxStepBack && skew < maxStep-margin
				switch vouches := !head.Offset.TooLarge(); {
				case ahead > maxStep+margin:
					fail("a long step was followed")
				case vouches && -ahead > head.Offset.Behind()+margin:
					fail("the time is further behind than is admitted")
				case head.Offset.Behind() > max(-skew, 0)+margin:
					fail("a step that was undone still counts")
				case isShort && (time.Until(head.Now.UTC())-skew).Abs() > 20*time.Millisecond:
					fail("the clock does not give the time")
				case isShort && !vouches && ahead-skew < maxOffset-margin:
					fail("the clock is doubted")
				}
			}
		})
	}
}

func TestALoneVoterKeepsNothingOfStepsAheadThatAreUndone(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		withGroup(t, 1, func(g *group) {
			h := g.hosts[0]
			g.onOneBoot(h)
			for _, id := range []string{"first", "second", "third"} {
				h.skew.Store(int64(4 * time.Second))
				g.write(h, id)
				time.Sleep(time.Second)
				if h.skew.Store(0); restarts {
					g.restartAfter(h, 0)
				}
				time.Sleep(2 * time.Second)
			}
			time.Sleep(10 * time.Second)
			g.wantTrueTime(h, "undone")
		})
	}
}
