package voter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

func (g *group) raiseFormat(level format.Level) {
	g.Helper()
	time.Sleep(6 * time.Second)
	_, err := g.hosts[0].Propose(g.within(time.Second), change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Placement, Data: []byte{byte(level)}}})
	g.must(err)
}

// demoted returns the hosts that a host takes to be demoted.
func (g *group) demoted(judge *host) []*host {
	return slices.DeleteFunc(slices.Clone(g.hosts), func(h *host) bool {
		return !slices.ContainsFunc(judge.Status().Peers, func(p Peer) bool { return p.Name == h.member.Name && p.Demoted })
	})
}

// withOutage runs a test against a log that has had a bare majority for 35 s. The first of the dead is demoted.
func withOutage(t *testing.T, voters int, test func(g *group, alive, dead []*host)) {
	t.Run(fmt.Sprint(voters), func(t *testing.T) {
		withGroup(t, voters, func(g *group) {
			g.raiseFormat(format.Oldest)
			alive, dead := g.hosts[:voters/2+1], slices.Clone(g.hosts[voters/2+1:])
			g.kill(dead...)
			time.Sleep(life.DemotionTime + 5*time.Second)
			demoted := g.demoted(alive[0])
			if len(demoted) != 1 || !slices.Contains(dead, demoted[0]) {
				g.Fatalf("the members are %+v", alive[0].Status().Peers)
			}
			if dead[0] != demoted[0] {
				slices.Reverse(dead)
			}
			test(g, alive, dead)
		})
	})
}

func TestABareMajorityResumesAfterEachRestart(t *testing.T) {
	for _, voters := range []int{3, 5} {
		withOutage(t, voters, func(g *group, alive, _ []*host) {
			for _, disk := range []string{"own", "old", "empty"} {
				for i, h := range alive {
					id, old := fmt.Sprint(disk, i), h.copyDisk()
					revision := g.write(h, id)
					switch g.kill(h); disk {
					case "old":
						h.disk = old
					case "empty":
						wipe(h)
					}
					time.Sleep(time.Duration(i) * 3 * time.Second)
					began := time.Now()
					g.start(h)
					if g.mustHold(h, revision, id); time.Since(began) > 5*time.Second {
						g.Errorf("%s took %v to resume with its %s disk", h.member.Name, time.Since(began), disk)
					}
				}
			}
		})
	}
}

func TestADemotedVoterGetsItsVoteBackWhileAnotherIsDown(t *testing.T) {
	withOutage(t, 5, func(g *group, alive, dead []*host) {
		g.start(dead[0])
		g.eventually("it votes", func() bool { return dead[0].Status().Ready() && len(g.demoted(alive[1])) == 0 })
		g.kill(alive[0])
		g.mustHold(dead[0], g.write(alive[1], "kept"), "kept")
	})
}

// Two of five disks may be old, although only four voters vote.
func TestADemotedVoterCountsAmongThoseWhoseDisksMayBeOld(t *testing.T) {
	withOutage(t, 5, func(g *group, alive, dead []*host) {
		old := []*vfs.MemFS{alive[0].copyDisk(), alive[1].copyDisk()}
		revision := g.write(alive[0], "kept")
		g.kill(alive...)
		alive[0].disk, alive[1].disk = old[0], old[1]
		g.start(alive[0], alive[1], dead[0], dead[1])
		g.mustStayDown(alive[0], alive[1], dead[0], dead[1])
		g.start(alive[2])
		g.mustHold(alive[0], revision, "kept")
	})
}

func TestAnEmptyDiskEndsTheWaitOfADemotedVoterThatReturnsTooLate(t *testing.T) {
	for _, voters := range []int{3, 5} {
		withOutage(t, voters, func(g *group, alive, dead []*host) {
			revision := g.write(alive[0], "kept")
			g.kill(alive[0])
			g.start(dead[0])
			time.Sleep(5 * time.Second)
			g.mustStayDown(alive[1], dead[0])
			wipe(alive[0])
			g.start(alive[0])
			g.mustHold(dead[0], revision, "kept")
		})
	}
}

func TestADemotedVoterThatWasOnlyCutOffStandsInForALostOne(t *testing.T) {
	knownbug.Expect(t, "demoted-voter-cannot-stand-in", "never happened", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			g.raiseFormat(format.Oldest)
			heal := g.cut(g.hosts[:2], g.hosts[2:])
			time.Sleep(life.DemotionTime + 15*time.Second)
			g.kill(g.hosts[1])
			heal()
			time.Sleep(5 * time.Second)
			g.awaitServing(g.hosts[0], g.hosts[2])
		})
	})
}

func TestAnyVoterCanBeSwappedWhileOneIsDemoted(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, leaver := range []int{0, voters - 2, voters - 1} {
			withOutage(t, voters, func(g *group, alive, dead []*host) {
				old, judge := slices.Concat(alive, dead)[leaver], alive[(leaver+1)%2]
				fresh := g.addHost("fresh", old.member.Region)
				g.members[slices.Index(g.members, old.member)] = fresh.member
				g.start(fresh)
				done := make(chan error, 1)
				admin, ctx := g.admin(), g.within(time.Minute)
				go func() { done <- admin.ChangeMembers(ctx, MemberChange{Add: &fresh.member, Remove: old.member.Name}) }()
				for ; len(done) == 0; time.Sleep(5 * time.Millisecond) {
					peers := judge.Status().Peers
					bothVote := len(peers) > voters && old != dead[0] && !slices.ContainsFunc(peers, func(p Peer) bool { return p.Learner })
					if bothVote && slices.ContainsFunc(peers, func(p Peer) bool { return p.Demoted }) {
						g.Fatalf("a minority of the regions is a majority of %+v", peers)
					}
				}
				g.must(<-done)
				g.mustHold(fresh, g.write(judge, "kept"), "kept")
			})
		}
	}
}

func TestNobodyIsDemoted(t *testing.T) {
	for name, voters := range map[string]int{"of an even number": 4, "with one to spare": 5} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, voters, func(g *group) {
				g.raiseFormat(format.Oldest)
				g.kill(g.hosts[1])
				if time.Sleep(2 * life.DemotionTime); g.hosts[0].Status().MembersChanged {
					g.Errorf("the members have changed to %+v", g.hosts[0].Status().Peers)
				}
			})
		})
	}
}

// The demoted voter returns when the log has no leader, so it hears of its demotion and never applies it.
func TestEmptyVotersFoundNoClusterBesideADemotedOne(t *testing.T) {
	for _, voters := range []int{3, 5} {
		withOutage(t, voters, loseAllButTheDemoted)
	}
}

// The history that survives is of a format without epochs, so none shows that the demotion is not part of it.
func TestADemotionIsForgottenWhenTheRiseOfFormatIsLostWithIt(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(5 * time.Second)
		alive, dead := g.hosts[:3], slices.Clone(g.hosts[3:])
		g.kill(dead[0])
		g.raiseFormat(format.Oldest)
		g.kill(dead[1])
		time.Sleep(life.DemotionTime + 5*time.Second)
		loseAllButTheDemoted(g, alive, dead)
	})
}

func loseAllButTheDemoted(g *group, alive, dead []*host) {
	demoted, lost := dead[0], slices.Concat(alive, dead[1:])
	cluster := alive[0].Status().Cluster
	g.kill(alive[1:]...)
	time.Sleep(5 * time.Second)
	g.start(demoted)
	g.eventually("it hears of its demotion", func() bool { return len(g.demoted(demoted)) == 1 })
	g.kill(lost...)
	wipe(lost...)
	g.start(lost...)
	g.mustStayDown(g.hosts...)
	if _, err := g.admin().Override(g.within(time.Minute), false); !refused(err) {
		g.Fatalf("an override that accepts no loss gave %v", err)
	}
	_, err := g.admin().Override(g.within(time.Minute), true)
	g.must(err)
	g.awaitServing(g.hosts...)
	g.mustHold(demoted, g.write(lost[0], "later"), "later")
	g.eventually("it votes", func() bool { return demoted.Status().Ready() && len(g.demoted(lost[0])) == 0 })
	if lost[0].Status().Cluster != cluster {
		g.Error("the demoted voter's records were passed over")
	}
}

func TestADemotedVoterReturnsWithAnyDiskToATrimmedLog(t *testing.T) {
	for _, disk := range []string{"own", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				first, second, demoted := g.hosts[0], g.hosts[1], g.hosts[2]
				old := demoted.copyDisk()
				g.raiseFormat(format.Oldest)
				switch g.kill(demoted); disk {
				case "old":
					demoted.disk = old
				case "empty":
					wipe(demoted)
				}
				time.Sleep(100 * time.Second)
				g.must(first.Trim(g.within(time.Second), g.write(first, "trimmed"), first.Checkpoint().PlacementRevision))
				time.Sleep(12 * time.Second)
				g.start(demoted)
				g.eventually("it votes", func() bool { return demoted.Status().Ready() && len(g.demoted(second)) == 0 })
				if demoted.tail.resets.Load() < 2 { // The first is its start.
					g.Error("it needed no snapshot")
				}
				g.kill(second)
				revision := g.write(first, "kept")
				g.kill(first)
				wipe(first)
				g.start(first, second)
				g.mustHold(second, revision, "kept")
			})
		})
	}
}

func TestAColdStartWhileOneIsDemotedSurvivesAnOldDisk(t *testing.T) {
	for putBack := range 2 {
		withOutage(t, 3, func(g *group, alive, dead []*host) {
			old := alive[putBack].copyDisk()
			revision := g.write(alive[0], "kept")
			g.kill(alive...)
			alive[putBack].disk = old
			g.start(alive[putBack], dead[0])
			g.mustStayDown(alive[putBack], dead[0])
			if _, err := g.admin().Override(g.within(time.Minute), false); !refused(err) {
				g.Fatalf("an override that counts on the demoted voter gave %v", err)
			}
			g.kill(dead[0])
			g.start(alive[1-putBack])
			g.mustHold(alive[putBack], revision, "kept")
		})
	}
}

// Two clocks cannot outvote each other, so the voter that stayed up must say how long the log stood still.
func TestAVoterThatRestartsWithASlowClockHoldsNoTimeBack(t *testing.T) {
	withOutage(t, 3, func(g *group, alive, _ []*host) {
		restarted, _ := g.split()
		heal := g.cut([]*host{restarted}, slices.DeleteFunc(slices.Clone(alive), func(h *host) bool { return h == restarted }))
		g.mayWrite(restarted, "unsent", 100*time.Millisecond) // Its log is then the longer, so it leads again.
		g.kill(restarted)
		time.Sleep(time.Minute)
		heal()
		restarted.skew.Store(int64(-time.Hour))
		g.start(restarted)
		g.awaitServing(alive...)
		if time.Sleep(2 * time.Second); time.Since(restarted.Status().Time.UTC()) > time.Second {
			g.Errorf("the log's time is %v behind", time.Since(restarted.Status().Time.UTC()))
		}
	})
}

func TestTwoVotersThatStartWithDifferentClocksDoubtTheTime(t *testing.T) {
	withOutage(t, 3, func(g *group, alive, dead []*host) {
		doubted := func() bool {
			head, err := alive[0].Confirm(g.within(5 * time.Second))
			g.must(err)
			return head.Offset.TooLarge()
		}
		g.kill(alive...)
		time.Sleep(time.Minute)
		alive[1].skew.Store(int64(-time.Hour))
		g.start(alive...)
		if g.awaitServing(alive...); !doubted() {
			g.Error("the voters vouch for a time that is a minute behind")
		}
		if _, err := g.admin().AcceptClock(g.within(time.Minute)); !refused(err) {
			g.Errorf("accepting one of the two clocks gave %v", err)
		}
		g.start(dead[0])
		g.eventually("a third clock decides", func() bool { return !doubted() && time.Since(alive[0].Status().Time.UTC()) < time.Second })
	})
}

// The last answer of a voter that has died waits for the leader through a long pause. That of the one that lives is lost.
func TestALeaderThatWakesDemotesNoVoterOnOldAnswers(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Oldest)
		time.Sleep(time.Minute)
		leader, others := g.split()
		living, dying := others[0], others[1]
		heal := g.cut([]*host{living}, []*host{leader})
		time.Sleep(200 * time.Millisecond)
		leader.post(g.Context(), func(c *core) {
			c.ping(c.peers[dying.member.ID()])
			c.flushPeers()
			time.Sleep(time.Minute)
		})
		time.Sleep(150 * time.Millisecond)
		g.kill(dying)
		time.Sleep(time.Minute)
		heal()
		time.Sleep(5 * time.Second)
		g.write(living, "later")
	})
}

// Until it is trimmed, a record may be on no node's disk, so a refill must not skip it to resume sooner.
func TestVotersThatAreEmptiedInTurnBesideADemotedOneKeepEveryUntrimmedRecord(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		first, second := g.hosts[0], g.hosts[1]
		revision := g.write(first, "kept")
		g.kill(g.hosts[2])
		time.Sleep(3 * time.Minute)
		for _, h := range []*host{second, first} {
			g.kill(h)
			wipe(h)
			g.start(h)
			g.awaitServing(first, second)
			g.write(first, "beside-"+h.member.Name)
			time.Sleep(10 * time.Second)
		}
		g.mustHold(first, revision, "kept")
	})
}
