package voter

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter/lapse"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

var lapseSeeds = flag.Uint64("lapse-seeds", 4, "how many seeds TestLapsesUnderWritesLoseNothing runs")

// withBootClocks is withWatermarks, on machines whose clocks the voters can compare. loseTime takes
// some time from all of one machine's clocks, as a freeze or the return to a snapshot does.
func withBootClocks(t *testing.T, n int, test func(g *group, loseTime func(*host, time.Duration))) {
	t.Helper()
	withHosts(t, n, func(g *group) {
		for i, h := range g.hosts {
			booted := time.Now().Add(-time.Duration(i+1) * time.Hour)
			h.shared, h.boot = new(sharedMemory), func() Boot { return Boot{ID: "boot", Age: time.Since(booted) + time.Duration(h.skew.Load())} }
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		g.raiseFormat(format.Newest)
		time.Sleep(6 * time.Second)
		test(g, func(h *host, lost time.Duration) { h.skew.Add(-int64(lost)) })
	})
}

// wake has a running voter find that it was paused for long.
func wake(h *host) { h.watch.LookAt(h.config.Boot().Age + 2*lapse.Time) }

func TestAVoterThatIsPutBackWithItsMemoryAndItsClocksDoesNotResume(t *testing.T) {
	for name, witnessRestarts := range map[string]bool{"beside a running voter": false, "beside one that resumes": true} {
		t.Run(name, func(t *testing.T) {
			withBootClocks(t, 3, func(g *group, loseTime func(*host, time.Duration)) {
				forgetful, holder, ignorant, revision := g.putBack(true)
				g.crash(holder)
				time.Sleep(5 * time.Second)
				loseTime(forgetful, 5*time.Second)
				if witnessRestarts {
					g.crash(ignorant)
					g.start(ignorant)
				}
				for range 2 { // Its first run must not leave a proof for its second.
					g.crash(forgetful)
					g.start(forgetful)
					time.Sleep(time.Second)
				}
				g.mustStayDown(ignorant, forgetful)
				g.start(holder)
				g.mustHold(ignorant, revision, "kept")
			})
		})
	}
}

// No test can put a process back, so this one has only lost the time. It must act as if it had forgotten.
func TestALeaderWhoseClockHasLostTimeSendsNoEntryOnANewStream(t *testing.T) {
	withBootClocks(t, 3, func(g *group, loseTime func(*host, time.Duration)) {
		leader, others := g.split()
		revision := g.write(leader, "kept")
		g.crash(others[1])
		time.Sleep(time.Second)
		g.inCore(leader, func(c *core) { c.peers[others[0].member.ID()].disconnect() })
		g.inCore(others[0], func(c *core) { c.peers[leader.member.ID()].disconnect() }) // It will not call first.
		time.Sleep(3 * tickInterval)
		last := others[0].Status().Testimony.Last.Index
		loseTime(leader, 5*time.Second)
		g.inCore(leader, func(c *core) { c.openLinks(c.peers[others[0].member.ID()]) })
		for i := range 8 {
			g.mayWrite(leader, fmt.Sprint("rival", i), tickInterval)
		}
		time.Sleep(500 * time.Millisecond)
		if got := others[0].Status().Testimony.Last.Index; got > last || !leader.Status().Recovering {
			g.Fatalf("the follower has entry %d after %d, and the leader says %q", got, last, leader.Status().Problem)
		}
		g.inCore(others[0], func(c *core) { c.openLinks(c.peers[leader.member.ID()]) })
		g.mustNotWrite(leader, others[0])
		g.start(others[1])
		g.mustHold(leader, revision, "kept")
	})
}

func TestNoDelayOrRestartPassesForLostTime(t *testing.T) {
	withBootClocks(t, 3, func(g *group, loseTime func(*host, time.Duration)) {
		left := g.hosts[:2]
		g.crash(g.hosts[2], left[1])
		time.Sleep(10 * time.Second)
		g.start(left[1])
		g.mustHold(left[1], g.write(left[0], "later"), "later")
		g.start(g.hosts[2])
		for _, delay := range []time.Duration{time.Second, 3500 * time.Millisecond} {
			mend := g.slowUplink(left[0], netem.Slowness{Delay: delay})
			time.Sleep(20 * time.Second)
			mend()
			time.Sleep(5 * time.Second)
		}
		for range 100 { // A time service slews the clock.
			loseTime(left[1], 80*time.Millisecond)
			time.Sleep(time.Second)
		}
		for _, h := range g.hosts {
			if uptime := h.Status().Uptime; uptime < 149*time.Second {
				g.Errorf("%s lapsed %v ago", h.member.Name, uptime)
			}
		}
	})
}

// overrideBeside has a voter go on elsewhere from a copy of its disk, while it and a third are cut off.
func (g *group) overrideBeside(old, holder, ignorant *host) (replacement *host, heal func()) {
	replacement = g.addHost("replacement", old.member.Region)
	replacement.member, replacement.bind = old.member, "replacement:1"
	holder.resolves.Store(old.member.Addr, replacement.bind)
	heal = g.cut([]*host{ignorant, old}, []*host{holder, replacement})
	time.Sleep(time.Second)
	replacement.disk = old.copyDisk()
	g.start(replacement)
	time.Sleep(OverrideDelay)
	admin := g.admin()
	for _, addr := range []string{holder.member.Addr, replacement.bind} {
		_, err := adminCall[struct{}](g.Context(), admin, addr, overrideMethod, false)
		g.must(err)
	}
	g.awaitServing(holder, replacement)
	return replacement, heal
}

func TestAVoterThatWasPausedThroughAnOverrideNeverCountsAgain(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		holder, others := g.split()
		old, ignorant := others[0], others[1]
		unpause := g.cut([]*host{old}, []*host{ignorant})
		replacement, heal := g.overrideBeside(old, holder, ignorant)
		revision := g.write(holder, "kept")
		wake(old)
		unpause()
		time.Sleep(10 * time.Second)
		g.mustNotWrite(ignorant, old)
		heal()
		g.mustStop(old, "has taken its place")
		g.must(replacement.Err())
		g.kill(old)
		ignorant.resolves.Store(old.member.Addr, replacement.bind)
		g.mustHold(ignorant, revision, "kept")
	})
}

// The old process runs beside the third voter, so each side of the cut has a majority.
func TestAVoterThatRanThroughAnOverrideStopsOnceItsSideReachesTheOther(t *testing.T) {
	for name, direct := range map[string]bool{"itself": true, "through the third voter": false} {
		t.Run(name, func(t *testing.T) {
			withWatermarks(t, 3, func(g *group) {
				holder, others := g.split()
				old, ignorant := others[0], others[1]
				replacement, _ := g.overrideBeside(old, holder, ignorant)
				revision := g.write(holder, "kept")
				g.write(ignorant, "lost")
				reaching := map[bool]*host{true: old, false: ignorant}[direct]
				g.cut([]*host{reaching}, []*host{holder})()
				g.mustStop(old, "has taken its place")
				g.mustNotWrite(ignorant)
				g.mustHold(holder, revision, "kept")
				g.mustHold(replacement, g.write(holder, "later"), "later")
			})
		})
	}
}

func TestVotersThatWakeTogetherGoOnByThemselves(t *testing.T) {
	for _, c := range []struct{ voters, woken int }{{1, 1}, {2, 1}, {2, 2}, {3, 1}, {3, 2}, {3, 3}, {5, 3}, {5, 5}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			withWatermarks(t, c.voters, func(g *group) {
				leader, others := g.split()
				revision, cluster := g.write(leader, "kept"), leader.Checkpoint().Cluster
				for _, h := range slices.Concat([]*host{leader}, others)[:c.woken] {
					wake(h)
				}
				began := time.Now()
				time.Sleep(2 * tickInterval)
				g.mustHold(leader, revision, "kept")
				if g.write(leader, "later"); time.Since(began) > 5*time.Second || leader.Checkpoint().Cluster != cluster {
					g.Errorf("writes resumed after %v", time.Since(began))
				}
				g.eventually("it has a watermark", func() bool { return leader.Status().NoWatermark == "" })
			})
		})
	}
}

func TestAVoterThatWakesBesideADemotedOneGoesOn(t *testing.T) {
	for _, voters := range []int{3, 5} {
		withOutage(t, voters, func(g *group, alive, _ []*host) {
			for i, h := range alive {
				revision := g.write(h, fmt.Sprint("kept", i))
				h.watch.LookAt(1)
				wake(h)
				time.Sleep(2 * tickInterval)
				g.mustHold(h, revision, fmt.Sprint("kept", i))
			}
		})
	}
}

// A lapse stops Raft in the midst of whatever it is doing.
func TestLapsesUnderWritesLoseNothing(t *testing.T) {
	for seed := range *lapseSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withBootClocks(t, 3+2*int(seed%2), func(g *group, _ func(*host, time.Duration)) {
				var done atomic.Bool
				var writers sync.WaitGroup
				saved := make([]map[string]tuple.Revision, len(g.hosts))
				for i, h := range g.hosts {
					saved[i] = map[string]tuple.Revision{}
					writers.Go(func() {
						for n := 0; !done.Load(); n++ {
							id := fmt.Sprint(i, "-", n)
							if receipt, err := h.Propose(g.Context(), touch(h, id)); err == nil {
								saved[i][id] = receipt.Revision
							}
							time.Sleep(20 * time.Millisecond)
						}
					})
				}
				random, heal := rand.New(rand.NewPCG(seed, 0)), func() {}
				for range 30 {
					i := random.IntN(len(g.hosts))
					switch h := g.hosts[i]; random.IntN(4) {
					case 0:
						heal()
						heal = g.cut([]*host{h}, slices.Concat(g.hosts[:i], g.hosts[i+1:]))
					case 1:
						heal()
					default:
						g.inCore(h, (*core).lapse)
					}
					time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
				}
				heal()
				g.awaitServing(g.hosts...)
				done.Store(true)
				writers.Wait()
				for _, h := range g.hosts {
					g.must(h.Err())
					records := g.records(h, 0)
					for _, ids := range saved {
						for id, revision := range ids {
							if updates := records[revision-1].Updates; len(updates) != 1 || updates[0].Key != keyOf(id) {
								g.Fatalf("%s lost write %s", h.member.Name, id)
							}
						}
					}
				}
			})
		})
	}
}

func TestVotersThatWereFrozenTogetherThroughAnOverrideDoNotGoOn(t *testing.T) {
	withPauses(t, 3, time.Minute, func(g *group, freeze func(...*host)) {
		holder, others := g.split()
		thaw := g.cut(others[:1], others[1:])
		g.overrideBeside(others[0], holder, others[1])
		g.write(holder, "kept")
		freeze(others...)
		thaw()
		time.Sleep(time.Second)
		g.mustStayDown(others...)
	})
}

func TestHardwareClocksThatKeepJumpingKeepNoVoterOut(t *testing.T) {
	withPauses(t, 3, time.Minute, func(g *group, freeze func(...*host)) {
		for i := range 40 {
			freeze(g.hosts...)
			if time.Sleep(time.Second); i >= 5 {
				g.write(g.hosts[0], fmt.Sprint(i))
			}
		}
	})
}

func TestAVoterThatIsPutBackToBeforeItsWitnessBootedDoesNotResume(t *testing.T) {
	withBootClocks(t, 3, func(g *group, loseTime func(*host, time.Duration)) {
		holder, others := g.split()
		forgetful, rebooted := others[0], others[1]
		g.crash(forgetful)
		disk, memory, taken := forgetful.copyDisk(), &sharedMemory{forgetful.shared.Load()}, time.Now()
		g.start(forgetful)
		g.crash(rebooted)
		rebooted.shared, rebooted.boot = new(sharedMemory), func() Boot { return Boot{ID: "later", Age: time.Since(taken)} }
		g.start(rebooted)
		time.Sleep(10 * time.Second)
		g.crash(rebooted) // It forgets how long the other's log was.
		revision := g.write(holder, "kept")
		g.crash(holder, forgetful)
		forgetful.disk, forgetful.shared = disk, memory
		loseTime(forgetful, time.Since(taken))
		g.start(rebooted, forgetful)
		g.mustStayDown(rebooted, forgetful)
		g.start(holder)
		g.mustHold(rebooted, revision, "kept")
	})
}

func TestOneLossOfTimeIsOneLapse(t *testing.T) {
	withBootClocks(t, 5, func(g *group, loseTime func(*host, time.Duration)) {
		frozen, late := g.hosts[0], g.hosts[4]
		heal := g.cut(g.hosts[:1], g.hosts[1:4])
		healLate := g.cut(g.hosts[:1], g.hosts[4:])
		time.Sleep(10 * time.Second)
		loseTime(frozen, 10*time.Second)
		heal()
		time.Sleep(10 * time.Second)
		lapsedFor := frozen.Status().Uptime
		healLate()
		time.Sleep(10 * time.Second)
		if s := frozen.Status(); lapsedFor > 10*time.Second || s.Uptime < 10*time.Second || !s.Serving || late.judges(frozen) != Able {
			g.Errorf("it lapsed %v before it met the last voter, and %v ago, and says %q", lapsedFor, s.Uptime, s.Problem)
		}
	})
}

func TestAnOverrideOutwaitsAPauseOnlyIfAnEarlierProcessMayLiveOn(t *testing.T) {
	for name, c := range map[string]struct {
		replaced           bool
		after, least, most time.Duration
	}{
		"a restart":          {false, 4 * time.Second, OverrideDelay, lapse.Time / 2},
		"a new replacement":  {true, 4 * time.Second, lapse.Time - 4*time.Second, lapse.Time + 5*time.Second},
		"an old replacement": {true, lapse.Time, OverrideDelay, lapse.Time / 2},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				time.Sleep(2 * time.Second)
				restarted := g.hosts[1]
				g.kill(g.hosts[1:]...)
				if c.replaced { // Its address leads to another machine, which has its disk.
					restarted.bind = "replacement:1"
					g.hosts[0].resolves.Store(restarted.member.Addr, restarted.bind)
				}
				g.start(restarted)
				time.Sleep(c.after)
				admin, began := g.admin(), time.Now()
				admin.Endpoint = g.hosts[0].endpoint
				_, err := admin.Override(g.within(time.Minute), false)
				if took := time.Since(began); err != nil || took < c.least || took > c.most {
					g.Errorf("it took %v, and gave %v", took, err)
				}
			})
		})
	}
}

func TestABareMajorityGoesOnAfterAShorterPause(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		g.crash(g.hosts[2])
		g.hosts[0].watch.LookAt(g.hosts[0].config.Boot().Age + lapse.Time - 2*time.Second)
		time.Sleep(time.Second)
		g.write(g.hosts[0], "later")
	})
}

func TestAMajorityGoesOnAfterALongCutBesideADeadVoter(t *testing.T) {
	withWatermarks(t, 5, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		g.crash(g.hosts[4])
		heal := g.cut(g.hosts[:2], g.hosts[2:])
		time.Sleep(2 * lapse.Time)
		heal()
		time.Sleep(time.Second)
		g.mustHold(g.hosts[2], revision, "kept")
	})
}

// The other voters need no restart after a change of members, so they keep the config file with which they started.
func TestALapseDoesNotGoByAConfigThatTheLogHasSinceChanged(t *testing.T) {
	replace := func(g *group, i int, machine string) {
		old := g.hosts[i]
		fresh := g.addHost(machine, old.member.Region)
		fresh.member.Name = old.member.Name
		g.kill(old)
		time.Sleep(2 * healthyTime)
		g.members[i], g.hosts[i], g.hosts[len(g.hosts)-1] = fresh.member, fresh, old
		g.start(fresh)
		g.awaitServing(fresh)
		time.Sleep(5 * time.Second)
	}
	// Each case returns the voters that then die.
	for name, change := range map[string]func(g *group) []*host{
		"a new address": func(g *group) []*host {
			replace(g, 1, "second")
			return g.hosts[2:3]
		},
		"two new addresses in turn": func(g *group) []*host {
			replace(g, 1, "second")
			g.kill(g.hosts[0])
			g.start(g.hosts[0])
			g.awaitServing(g.hosts[0])
			replace(g, 1, "third")
			return g.hosts[2:3]
		},
		"growth": func(g *group) []*host {
			for _, region := range netem.Regions()[3:5] {
				fresh := g.addHost(region, region)
				g.members = append(g.members, fresh.member)
				g.start(fresh)
				g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}))
			}
			time.Sleep(5 * time.Second)
			return g.hosts[1:3]
		},
	} {
		t.Run(name, func(t *testing.T) {
			withWatermarks(t, 3, func(g *group) {
				paused := g.hosts[0]
				g.crash(change(g)...)
				time.Sleep(life.DemotionTime + 10*time.Second)
				for range 2 {
					revision := g.write(paused, "kept")
					wake(paused)
					began := time.Now()
					time.Sleep(time.Second)
					if g.mustHold(paused, revision, "kept"); time.Since(began) > 5*time.Second {
						g.Errorf("it resumed after %v", time.Since(began))
					}
				}
			})
		})
	}
}

// The file is then the voter's only word that the old process has been given up.
func TestALapseStillHeedsAConfigThatIsAheadOfTheLog(t *testing.T) {
	withWatermarks(t, 3, func(g *group) {
		paused, old := g.hosts[0], g.hosts[1]
		g.members[1].Addr = "replacement:1"
		g.kill(paused)
		g.start(paused)
		g.awaitServing(paused)
		g.crash(g.hosts[2])
		time.Sleep(life.DemotionTime + 10*time.Second)
		g.write(old, "kept")
		wake(paused)
		time.Sleep(time.Second)
		if g.mustStayDown(paused); !paused.Status().DoubtsAddress {
			g.Errorf("it says: %s", paused.Status().Problem)
		}
	})
}
