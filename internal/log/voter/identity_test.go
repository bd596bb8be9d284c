package voter

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// addTwin returns a host with an empty disk that has another's name, at a new address.
func (g *group) addTwin(of *host) *host {
	twin := g.addHost(of.member.Name+"-twin", of.member.Region)
	twin.member.Name = of.member.Name
	return twin
}

func (g *group) mustStop(h *host, why string) {
	g.Helper()
	g.eventually(h.machine()+" stops", func() bool { return h.Err() != nil })
	if !strings.Contains(h.Err().Error(), why) {
		g.Fatalf("%s stopped with: %v", h.machine(), h.Err())
	}
}

func (g *group) mustNotWrite(hosts ...*host) {
	g.Helper()
	for i, h := range hosts {
		if _, err := h.Propose(g.within(8*time.Second), touch(h, fmt.Sprint("split", i))); err == nil {
			g.Fatalf("%s acknowledged a write", h.machine())
		}
	}
}

// A voter is cut off and replaced under its name. Then it finds enough of the others to make a majority with it.
func TestReplacedVoterNeverCountsAgain(t *testing.T) {
	for name, c := range map[string]struct {
		voters        int
		restart, slow bool
	}{
		"of three":                   {voters: 3},
		"of five":                    {voters: 5},
		"after its witness restarts": {voters: 3, restart: true},
		"by one with a slow clock":   {voters: 3, slow: true},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				old, others := g.hosts[0], slices.Clone(g.hosts[1:])
				near, far := others[:c.voters/2], others[c.voters/2:]
				twin := g.addTwin(old)
				g.cut([]*host{old}, append([]*host{twin}, far...))
				heal := g.cut([]*host{old}, near)
				if c.slow {
					twin.skew.Store(int64(-time.Hour))
				}
				g.start(twin)
				g.awaitServing(twin)

				mend := g.cut(near, append([]*host{twin}, far...))
				if c.restart {
					g.kill(near...)
					g.start(near...)
				}
				heal()
				revision := g.write(twin, "kept")
				g.mustNotWrite(near...)
				g.mustStop(old, "has taken its place")
				mend()
				g.mustHold(near[0], revision, "kept")
			})
		})
	}
}

func TestOldMachineThatBootsLeavesItsReplacementAlone(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		old := g.hosts[2]
		g.kill(old)
		twin := g.addTwin(old)
		g.start(twin)
		g.awaitServing(twin)
		g.start(old)
		g.mustStop(old, "is running at "+twin.member.Addr)
		g.mustHold(twin, g.write(g.hosts[0], "kept"), "kept")

		// With the replacement gone, its disk is just an old one.
		g.kill(old, twin)
		g.start(old)
		g.mustHold(old, g.write(g.hosts[0], "later"), "later")
	})
}

// The address is a name, or floats, and now leads to the replacement.
func TestOldMachineLeavesAReplacementThatHasItsAddressAlone(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		replaced, old := g.hosts[2], g.addHost("old", g.hosts[2].member.Region)
		g.kill(replaced)
		old.disk = replaced.disk
		wipe(replaced)
		g.start(replaced)
		g.awaitServing(replaced)

		var err error
		old.endpoint, err = mesh.Listen(g.network.Host(old.machine()), old.member.Addr, nil)
		g.must(err)
		old.Voter, err = Open(Config{Name: replaced.member.Name, Members: g.members, FS: old.disk, Dir: "log", Endpoint: old.endpoint})
		g.must(err)
		g.mustStop(old, "has been replaced")
		g.mustHold(replaced, g.write(g.hosts[0], "kept"), "kept")
	})
}

func TestOldMachineNeverUnseatsItsReplacement(t *testing.T) {
	replace := func(g *group) (old, twin *host) {
		old = g.hosts[2]
		g.kill(old)
		twin = g.addTwin(old)
		g.start(twin)
		g.awaitServing(twin)
		return old, twin
	}
	t.Run("through a voter that restarts", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			old, twin := replace(g)
			g.start(old)
			for range 4 {
				time.Sleep(2 * time.Second)
				g.kill(g.hosts[1])
				g.start(g.hosts[1])
			}
			g.mustStop(old, "is running at "+twin.member.Addr)
			g.mustHold(twin, g.write(g.hosts[0], "kept"), "kept")
		})
	})
	for name, twinRestarts := range map[string]bool{"that has the only copy of a write": false, "in a cold start": true} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				old, twin := replace(g)
				resting, lost := g.hosts[0], g.hosts[1]
				g.kill(resting)
				revision := g.write(twin, "kept")
				g.kill(lost)
				wipe(lost)
				if twinRestarts {
					g.kill(twin)
				}
				g.start(old)
				time.Sleep(3 * time.Second)
				g.start(lost, resting)
				if twinRestarts {
					time.Sleep(time.Second)
					g.start(twin)
				}
				g.mustHold(resting, revision, "kept")
				g.mustHold(twin, revision, "kept")
			})
		})
	}
}

func TestDisksOfTwoVotersDoNotLeadALogOfFive(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		first := slices.Clone(g.hosts)
		old := []*vfs.MemFS{first[0].copyDisk(), first[1].copyDisk()}
		g.grow(5)
		revision := g.write(g.hosts[4], "kept")
		time.Sleep(time.Second)
		g.kill(g.hosts...)
		first[0].disk, first[1].disk = old[0], old[1]
		g.start(first...)
		time.Sleep(5 * time.Second)
		g.mustNotWrite(first...)
		g.start(g.hosts[2:]...)
		g.mustHold(first[0], revision, "kept")
	})
}

// A voter that was down while the log grew has a sound disk, and knows of it no more than the two old ones do.
func TestOldDisksAndAVoterThatMissedTheGrowthDoNotLead(t *testing.T) {
	for _, before := range []int{3, 4} {
		withGroup(t, before, func(g *group) {
			first := slices.Clone(g.hosts[:3])
			old := []*vfs.MemFS{first[0].copyDisk(), first[1].copyDisk()}
			g.kill(first[2])
			g.growUnchecked(5)
			revision := g.write(g.hosts[4], "kept")
			time.Sleep(time.Second)
			g.kill(g.hosts...)
			first[0].disk, first[1].disk = old[0], old[1]
			g.start(first...)
			time.Sleep(5 * time.Second)
			g.mustNotWrite(first...)
			g.start(g.hosts[3:]...)
			g.mustHold(first[0], revision, "kept")
		})
	}
}

// The leader of the first three is frozen with its machine, and wakes believing that it leads.
func TestAFrozenLeaderOfThePastDoesNotVouchForOldDisks(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(6 * time.Second)
		frozen, others := g.split()
		old := []*vfs.MemFS{others[0].copyDisk(), others[1].copyDisk()}
		g.members = []Member{others[0].member, frozen.member, others[1].member} // The operator asks the first and the last.
		asleep, wake := context.WithCancel(g.Context())
		defer wake()
		frozen.post(g.Context(), func(c *core) {
			<-asleep.Done()
			for _, p := range c.peers {
				p.epoch++ // Its connections were dropped, with all that was on its way.
			}
		})
		heal := g.cut([]*host{frozen}, others)
		for _, newcomer := range netem.Regions()[3:] {
			g.network.Cut(newcomer, frozen.machine())
		}
		time.Sleep(10 * time.Second)
		g.growUnchecked(5)
		revision := g.write(g.hosts[4], "kept")
		time.Sleep(time.Second)
		g.kill(others[0], others[1], g.hosts[3], g.hosts[4])
		others[0].disk, others[1].disk = old[0], old[1]
		g.start(others...)
		heal()
		time.Sleep(2 * time.Second)
		wake()
		time.Sleep(5 * time.Second)
		g.mustNotWrite(others...)
		for _, newcomer := range g.hosts[3:] {
			g.network.Heal(newcomer.machine(), frozen.machine())
			g.start(newcomer)
		}
		g.mustHold(others[0], revision, "kept")
	})
}

// Only the empty voter has been told of the two that were added, and the others must wait with it.
func TestAVoterThatWaitsForOthersHoldsBackThoseThatItWouldVouchFor(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		stale, emptied, resting := g.hosts[0], g.hosts[1], g.hosts[2]
		old := stale.copyDisk()
		g.kill(resting)
		g.growUnchecked(5)
		revision := g.write(g.hosts[4], "kept")
		time.Sleep(time.Second)
		g.kill(g.hosts...)
		stale.disk = old
		wipe(emptied)
		g.start(emptied)
		all := g.members
		g.members = all[:3]
		g.start(stale, resting)
		g.members = all
		time.Sleep(5 * time.Second)
		g.mustNotWrite(stale, resting)
		g.start(g.hosts[3:]...)
		g.mustHold(stale, revision, "kept")
	})
}

// The first report of an empty voter has its config's membership, by which it waits for nobody.
func TestAVoterThatKnowsOnlyALongerListIsNoWitness(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		for listed, want := range map[int]int{3: 2, 4: 1} {
			members := append(slices.Clone(g.members), Member{Name: "added"})[:listed]
			present, err := g.hosts[0].await(g.Context(), func(c *core, w waiter) {
				said := life.Testimony{Membership: life.MembershipOf(members), Cold: true, Report: recovery.Report{Standing: recovery.Sound}}
				c.tell(life.Answered{From: g.hosts[1].member.ID(), Testimony: said})
				if c.life.Survey().Witnesses(recovery.Sound) > 1 {
					g.Error("a voter that has not heard of the roster counts as sound")
				}
				w.answer(tuple.Revision(len(c.life.Survey().Others)), nil)
			})
			if g.must(err); int(present.Revision) != want {
				g.Errorf("with %d voters listed, %d others count", listed, present.Revision)
			}
		}
	})
}

// One machine is put back from when the log had two voters, with its list of them, and the other of those has lost its disk.
func TestAVoterThatOldMembersVouchedForIsASuspectAgain(t *testing.T) {
	for _, oldList := range []int{0, 1} {
		withGroup(t, 2, func(g *group) {
			first := slices.Clone(g.hosts)
			old := first[0].copyDisk()
			g.grow(5)
			all, resting, holder := g.members, g.hosts[2:4], g.hosts[4]
			heal := g.cut(resting, append([]*host{holder}, first...))
			time.Sleep(5 * time.Second)
			revision := g.write(holder, "kept")
			g.kill(holder, first[0], first[1])
			first[0].disk = old
			wipe(first[1])
			g.start(first[1-oldList])
			g.members = all[:2]
			g.start(first[oldList])
			g.members = all
			time.Sleep(5 * time.Second)
			heal()
			g.mustNotWrite(g.hosts[:4]...)
			g.start(holder)
			g.mustHold(first[0], revision, "kept")
		})
	}
}

func TestAStartOnEmptyFoldersThatCameToNothingLeavesTheDisksSound(t *testing.T) {
	for _, voters := range []int{3, 5} {
		withGroup(t, voters, func(g *group) {
			revision := g.write(g.hosts[0], "kept")
			g.kill(g.hosts...)
			mistaken, disks := g.hosts[:voters/2+1], map[*host]*vfs.MemFS{}
			for _, h := range mistaken {
				disks[h] = h.disk
				wipe(h)
			}
			g.start(g.hosts...)
			time.Sleep(3 * time.Second)
			g.kill(mistaken...)
			for _, h := range mistaken {
				h.disk = disks[h]
			}
			g.start(mistaken...)
			g.mustHold(mistaken[0], revision, "kept")
		})
	}
}

func TestFoundersOnEmptyFoldersLeaveTheRealDisksSound(t *testing.T) {
	for after := 300 * time.Millisecond; after < time.Second; after += 200 * time.Millisecond {
		withGroup(t, 3, func(g *group) {
			revision := g.write(g.hosts[0], "kept")
			g.kill(g.hosts...)
			disks := []*vfs.MemFS{g.hosts[0].disk, g.hosts[1].disk, g.hosts[2].disk}
			wipe(g.hosts...)
			g.start(g.hosts...)
			time.Sleep(after)
			for i, h := range g.hosts {
				g.kill(h)
				h.disk = disks[i]
				g.start(h)
				time.Sleep(300 * time.Millisecond)
			}
			g.mustHold(g.hosts[0], revision, "kept")
		})
	}
}

func TestAColdStartDoesNotWaitForARemovedVoterThatOnlyAnOldRosterNames(t *testing.T) {
	withGroup(t, 4, func(g *group) {
		lagging, removed := g.hosts[1], g.hosts[2]
		g.kill(lagging)
		fresh := g.addHost("fresh", removed.member.Region)
		g.members[2] = fresh.member
		g.start(fresh)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: removed.member.Name}))
		revision := g.write(g.hosts[0], "kept")
		time.Sleep(time.Second)
		g.kill(g.hosts...)
		g.start(g.hosts[0], lagging, fresh)
		g.mustHold(lagging, revision, "kept")
	})
}

// The voter dies as it stands for election, before anyone has heard of its term. Its config still lists a removed voter.
func TestAVoterWhoseTermNobodyKnowsRejoinsALiveLog(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		candidate := others[0]
		heal := g.cut([]*host{candidate}, []*host{leader, others[1]})
		candidate.post(g.Context(), func(c *core) {
			c.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(c.leader), To: new(c.id), Term: new(c.term)})
		})
		time.Sleep(time.Second)
		if own, led := candidate.Status().Testimony.Term, leader.Status().Testimony.Term; own <= led {
			g.Fatalf("the candidate is in term %d, and the leader in %d", own, led)
		}
		g.kill(candidate)
		time.Sleep(time.Minute) // What it had sent is lost.
		heal()
		revision := g.write(leader, "kept")
		g.members = append(g.members, Member{Name: "removed", Addr: "removed:1"})
		g.start(candidate)
		g.mustHold(candidate, revision, "kept")
	})
}

// The replacement is lost at the moment when the leader first counts on it.
func TestADiskIsKnownToBeUsedOnceItHasAcknowledged(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		replaced := others[0]
		g.kill(replaced)
		old := replaced.disk
		g.write(leader, "kept")
		var head uint64
		inLeader := func(step func(*core)) {
			_, err := leader.await(g.Context(), func(c *core, w waiter) {
				step(c)
				w.answer(0, nil)
			})
			g.must(err)
		}
		inLeader(func(c *core) { head = c.appliedIndex })
		wipe(replaced)
		g.start(replaced)
		for counted := false; !counted; time.Sleep(time.Millisecond) {
			inLeader(func(c *core) {
				counted = c.progressOf(replaced.member.ID()).Match >= head
				if held := c.life.Note().Claims.Of(replaced.member.ID()); counted && held.Used != held.Disk {
					g.Error("the leader counts on a disk that it does not know to be used")
				}
			})
		}
		g.kill(replaced)
		replaced.disk = old
		g.start(replaced)
		g.mustHold(replaced, g.write(leader, "later"), "later")
	})
}

// Only the replacement has a write. The disk that it replaced must not stand in for it, whatever has had the name since.
func TestAReplacedDiskCountsAsEmpty(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		resting, lost, replaced := g.hosts[0], g.hosts[1], g.hosts[2]
		g.kill(replaced)
		old := replaced.disk
		wipe(replaced)
		g.start(replaced)
		g.awaitServing(replaced)
		time.Sleep(time.Second)
		g.kill(resting)
		revision := g.write(replaced, "kept")
		g.kill(lost, replaced)
		holder := replaced.disk
		wipe(lost)
		for _, disk := range []*vfs.MemFS{vfs.NewCrashableMem(), old} {
			replaced.disk = disk
			g.start(g.hosts...)
			time.Sleep(10 * time.Second)
			g.mustNotWrite(resting)
			g.kill(g.hosts...)
		}
		replaced.disk = holder
		g.start(g.hosts...)
		g.mustHold(resting, revision, "kept")
	})
}

// grow adds voters in the next regions.
func (g *group) grow(to int) {
	g.Helper()
	for len(g.hosts) < to {
		h := g.startNewcomer()
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &h.member}))
	}
}

// putBackLoneDisk grows a log of one to three, and gives the first voter its disk from before, which lacks a write.
func (g *group) putBackLoneDisk() (first *host, mustHaveWrite func()) {
	first = g.hosts[0]
	old := first.copyDisk()
	g.grow(3)
	g.kill(first)
	first.disk = old
	revision := g.write(g.hosts[1], "kept")
	return first, func() { g.mustHold(first, revision, "kept") }
}

func TestDiskOfALoneVoterDoesNotLeadAGrownLog(t *testing.T) {
	t.Run("it is told of the others, and cut off", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			first, mustHaveWrite := g.putBackLoneDisk()
			heal := g.cut(g.hosts[:1], g.hosts[1:])
			g.start(first)
			g.mustStayDown(first)
			heal()
			mustHaveWrite()
		})
	})
	t.Run("its list of voters is as old", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			first, mustHaveWrite := g.putBackLoneDisk()
			g.members = g.members[:1]
			g.start(first)
			mustHaveWrite()
		})
	})
	t.Run("it is both, and stops once it learns", func(t *testing.T) {
		withGroup(t, 1, func(g *group) {
			first, mustHaveWrite := g.putBackLoneDisk()
			heal := g.cut(g.hosts[:1], g.hosts[1:])
			g.members = g.members[:1]
			g.start(first)
			time.Sleep(10 * time.Second)
			heal()
			g.mustStop(first, "has led alone")
			g.kill(first)
			g.start(first)
			g.mustStop(first, "has led alone")
			g.kill(first)
			wipe(first)
			g.members = append(g.members, g.hosts[1].member, g.hosts[2].member)
			g.start(first)
			mustHaveWrite()
		})
	})
}

// An operator has accepted a loss, and the voter that has the lost write returns. Without epochs, only its terms show that.
func TestVoterThatHoldsALostWriteStops(t *testing.T) {
	for name, c := range map[string]struct {
		level          format.Level
		laterElections int
	}{
		"from an earlier term": {format.Level2, 0},
		"from a later term":    {format.Level3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				holder, emptied, ignorant := g.hosts[0], g.hosts[1], g.hosts[2]
				_, err := holder.Propose(g.within(time.Second), change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Placement, Data: []byte{byte(c.level)}}})
				g.must(err)
				time.Sleep(2 * time.Second)
				old := ignorant.copyDisk()
				for range c.laterElections {
					g.kill(g.hosts...)
					g.start(g.hosts...)
					g.awaitServing(g.hosts...)
				}
				time.Sleep(2 * time.Second)
				g.write(holder, "lost")
				time.Sleep(2 * time.Second)
				g.kill(g.hosts...)
				emptied.disk, ignorant.disk = vfs.NewCrashableMem(), old
				g.start(emptied, ignorant)
				time.Sleep(time.Second)
				_, err = g.admin().Override(g.within(time.Minute), true)
				g.must(err)
				time.Sleep(time.Second)
				revision := g.write(ignorant, "kept")
				g.start(holder)
				g.mustStop(holder, "that the log does not have")
				g.mustHold(emptied, revision, "kept")
			})
		})
	}
}

func TestReplacingALoneVoter(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		old := g.hosts[0]
		revision := g.write(old, "kept")
		fresh := g.addHost("fresh", netem.Regions()[1])
		swap := MemberChange{Add: &fresh.member, Remove: old.member.Name}
		g.members = []Member{fresh.member}
		g.start(fresh)
		time.Sleep(time.Second)
		if err := g.admin().ChangeMembers(g.within(time.Minute), swap); err == nil {
			g.Fatal("a voter that founded a log of its own was said to have replaced the old one")
		}
		g.members = []Member{fresh.member, old.member}
		if err := g.admin().ChangeMembers(g.within(time.Minute), swap); err == nil || !strings.Contains(err.Error(), "different clusters") {
			g.Fatalf("a swap between two clusters gave %v", err)
		}

		g.kill(fresh)
		wipe(fresh)
		g.start(fresh)
		for range 2 {
			g.must(g.admin().ChangeMembers(g.within(time.Minute), swap))
		}
		g.kill(old, fresh)
		g.members = g.members[:1]
		g.start(fresh)
		g.mustHold(fresh, revision, "kept")
	})
}

// The followers get the leader's removal, and then nothing more of what it sent while it led.
func TestLogGoesOnIfNobodyHearsThatTheLeadersRemovalIsCommitted(t *testing.T) {
	for _, voters := range []int{2, 4} {
		withGroup(t, voters, func(g *group) {
			time.Sleep(6 * time.Second)
			leader, others := g.split()
			if voters == 4 {
				g.kill(others[2])
				others = others[:2]
				time.Sleep(healthyTime)
			}
			inLeader := func(step func(*core) error) {
				_, err := leader.await(g.Context(), func(c *core, w waiter) { w.answer(0, step(c)) })
				g.must(err)
			}
			carryEntries := func(carry bool) {
				inLeader(func(c *core) error {
					for _, p := range c.peers {
						p.bulk.up.Store(carry)
					}
					return nil
				})
			}
			inLeader(func(c *core) error { return c.changeMembers(MemberChange{Remove: leader.member.Name}) })
			time.Sleep(time.Millisecond)
			carryEntries(false)
			_, _ = leader.Propose(g.within(2*shortestCadence), touch(leader, "unsent")) // It makes the leader's log the longest.
			g.eventually("the removal", func() bool { return len(leader.Status().Peers) < voters })
			carryEntries(true)
			g.write(others[0], "after")
		})
	}
}

// The leader has a read confirmed by itself and the old voter. A third confirmation arrives behind the news of the
// replacement, with whose vote the other two may have elected another leader.
func TestReplacedVoterConfirmsNoRead(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		old, witness, far := others[0], others[1], others[2:]
		twin := g.addTwin(old)
		g.cut([]*host{old}, append([]*host{twin, witness}, far...))
		g.cut([]*host{leader}, append([]*host{twin}, far...))
		g.cut([]*host{witness}, far)
		time.Sleep(3 * time.Second)
		g.network.Cut(witness.machine(), leader.machine())
		g.start(twin)
		g.eventually("the witness hears the replacement", func() bool {
			return slices.ContainsFunc(witness.Status().Peers, func(p Peer) bool { return p.Addr == twin.member.Addr })
		})
		confirmed := make(chan error, 1)
		go func() {
			_, err := leader.Confirm(g.within(5 * time.Second))
			confirmed <- err
		}()
		time.Sleep(400 * time.Millisecond)
		g.network.Cut(leader.machine(), witness.machine())
		g.network.Heal(witness.machine(), leader.machine())
		if err := <-confirmed; err == nil {
			g.Fatal("a read was confirmed by a majority that included a replaced voter")
		}
	})
}
