package voter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/model/format"
)

// copyHosts lists new machines in the place of some, with copies of their disks. It starts and stops nothing.
func (g *group) copyHosts(originals ...*host) (copies []*host) {
	for _, h := range originals {
		twin := g.addHost(h.machine()+"-copy", h.member.Region)
		twin.member.Name, twin.disk = h.member.Name, h.copyDisk()
		g.members[slices.Index(g.members, h.member)] = twin.member
		copies = append(copies, twin)
	}
	return copies
}

// forbidCalls stops hosts, and fails the test if anything calls their addresses before the returned function is.
func (g *group) forbidCalls(hosts ...*host) (allow func()) {
	g.kill(hosts...)
	var closers []func() error
	for _, h := range hosts {
		listener, err := g.network.Host(h.machine()).Listen(h.member.Addr)
		g.must(err)
		closers = append(closers, listener.Close)
		go func() {
			if conn, err := listener.Accept(); err == nil {
				g.Errorf("%s called %s", conn.RemoteAddr(), h.member.Addr)
				conn.Close()
			}
		}()
	}
	return func() {
		for _, stop := range closers {
			g.must(stop())
		}
	}
}

func (g *group) mustMove(voters int) {
	g.Helper()
	moved, err := g.admin().Move(g.within(time.Minute))
	if g.must(err); len(moved) != voters {
		g.Fatalf("the command moved %v, and not %d voters", moved, voters)
	}
}

func (g *group) mustAwaitTheCommand(hosts ...*host) {
	g.Helper()
	g.mustStayDown(hosts...)
	for _, h := range hosts {
		if problem := h.Status().Problem; !strings.Contains(problem, "`pemba voter move`") {
			g.Fatalf("%s says: %s", h.machine(), problem)
		}
	}
}

// unbind stops hosts, and leaves their notes as an earlier release wrote them.
func (g *group) unbind(hosts ...*host) {
	for _, h := range hosts {
		config := h.config
		g.kill(h)
		log, err := raftlog.Open(h.disk, config.Dir, config.bufferBytes(), config.Logger)
		g.must(err)
		var fields map[string]any
		g.must(decode(log.Note(), &fields))
		delete(fields, "Binding")
		g.must(log.Commit(raftlog.Write{Note: encode(fields), Sync: true}))
		log.Close()
	}
}

func TestASwapInACopyOfTheClusterStopsNoRealVoter(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		originals := slices.Clone(g.hosts)
		g.write(originals[0], "kept")
		copies := g.copyHosts(originals...)
		g.start(copies...)
		g.mustMove(3)
		g.awaitServing(copies...)
		fresh := g.addHost("fresh", copies[2].member.Region)
		g.members[2] = fresh.member
		g.start(fresh)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: copies[2].member.Name}))
		time.Sleep(30 * time.Second)
		for _, h := range originals {
			if h.Err() != nil {
				g.Errorf("%s has stopped: %v", h.member.Name, h.Err())
			}
		}
	})
}

func TestAMovedMajorityWaitsForTheCommandOnce(t *testing.T) {
	for _, c := range []struct {
		voters, moved int
		oldRelease    bool
	}{{1, 1, false}, {2, 2, false}, {3, 2, false}, {3, 3, true}, {5, 3, true}, {5, 5, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				first := slices.Clone(g.hosts)
				revision := g.write(first[0], "kept")
				if c.oldRelease {
					g.unbind(first...)
				}
				g.kill(first...)
				defer g.forbidCalls(first[:c.moved]...)()
				moved := g.copyHosts(first[:c.moved]...)
				all := slices.Concat(moved, first[c.moved:])
				g.start(all...)
				g.mustAwaitTheCommand(moved...)
				if _, err := g.admin().Override(g.within(time.Minute), true); err == nil || !strings.Contains(err.Error(), MoveAdvice) {
					g.Fatalf("an override gave %v", err)
				}
				g.mustMove(c.moved)
				g.awaitServing(all...)
				g.kill(all...)
				g.start(all...)
				g.mustHold(moved[0], revision, "kept")
				g.mustMove(0)
			})
		})
	}
}

// The config leaves a member out, so only the log says where that is. A new voter hears of it before the command, or after.
func TestACopyNeverCallsAnAddressFromItsLog(t *testing.T) {
	for _, early := range []bool{false, true} {
		withGroup(t, 3, func(g *group) {
			originals := slices.Clone(g.hosts)
			revision := g.write(originals[0], "kept")
			time.Sleep(time.Second)
			g.kill(originals...)
			defer g.forbidCalls(originals...)()
			copies, fresh := g.copyHosts(originals[:2]...), g.addHost("fresh", originals[2].member.Region)
			g.members[2] = fresh.member
			g.start(copies...)
			if early {
				g.start(fresh)
			}
			g.mustAwaitTheCommand(copies...)
			if _, err := g.admin().Move(g.within(time.Minute)); err == nil || !strings.Contains(err.Error(), "is recorded, but") {
				g.Fatalf("with a voter missing, the command gave %v", err)
			}
			g.kill(copies...)
			g.start(copies...)
			time.Sleep(3 * time.Second)
			_, err := g.admin().Override(g.within(time.Minute), false)
			if g.must(err); !early {
				g.start(fresh)
			}
			g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: originals[2].member.Name}))
			g.mustHold(fresh, revision, "kept")
		})
	}
}

func TestVotersThatMoveOneAtATimeNeedNoCommand(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		for _, old := range slices.Clone(g.hosts) {
			g.kill(old)
			moved := g.copyHosts(old)[0]
			g.start(moved)
			g.mustHold(moved, revision, "kept")
		}
		// The log has their addresses, so each needs only its own.
		moved := g.hosts[3:]
		time.Sleep(time.Second)
		g.kill(moved...)
		defer g.forbidCalls(g.hosts[:3]...)()
		for _, h := range moved {
			g.members = []Member{h.member}
			g.start(h)
		}
		g.awaitServing(moved...)
	})
}

// Only the moved voters and one other have the last write, and that one's disk is old.
func TestAMovedMinorityNeedsNoCommandInAColdStart(t *testing.T) {
	for _, voters := range []int{3, 5} {
		withGroup(t, voters, func(g *group) {
			first := slices.Clone(g.hosts)
			moving, forgetful, resting := first[:voters/2], first[voters/2], first[voters/2+1:]
			old := forgetful.copyDisk()
			g.kill(resting...)
			revision := g.write(moving[0], "kept")
			g.kill(first...)
			forgetful.disk = old
			all := slices.Concat(g.copyHosts(moving...), first[voters/2:])
			g.start(all...)
			for _, h := range all {
				g.mustHold(h, revision, "kept")
			}
		})
	}
}

func TestAMovedVoterFindsAMemberThatItsConfigLacks(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.kill(g.hosts[0])
		moved := g.copyHosts(g.hosts[0])
		g.members = g.members[:2]
		g.start(moved...)
		g.awaitServing(moved...)
	})
}

func TestDisksThatGoBackToTheirAddressesNeedNoCommand(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		first, listed := slices.Clone(g.hosts), slices.Clone(g.members)
		revision := g.write(first[0], "kept")
		g.unbind(first...)
		mistaken := g.copyHosts(first...)
		g.start(mistaken...)
		time.Sleep(5 * time.Second)
		g.kill(mistaken...)
		for i, h := range first {
			h.disk = mistaken[i].disk
		}
		g.members = listed
		g.start(first...)
		g.mustHold(first[0], revision, "kept")
	})
}

func TestTheCommandRefusesACopyThatListsARealVoter(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		originals := slices.Clone(g.hosts)
		g.write(originals[0], "kept")
		g.start(g.copyHosts(originals[:2]...)...)
		time.Sleep(2 * time.Second)
		if _, err := g.admin().Move(g.within(time.Minute)); err == nil || !strings.Contains(err.Error(), originals[2].member.Addr) {
			g.Fatalf("the command gave %v", err)
		}
		time.Sleep(20 * time.Second)
		g.awaitServing(originals...)
	})
}

func TestAPrivateVoterIsBoundToNoAddress(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		moved := g.copyHosts(g.hosts[0])[0]
		moved.private = true
		g.start(moved)
		g.mustHold(moved, revision, "kept")
	})
}

// The real voters are starting, or the real one that the copy lists cannot hear the others, so none of them knows that those live.
func TestACopyOfMostVotersTakesNoRealOne(t *testing.T) {
	for _, declared := range []bool{false, true} {
		t.Run(fmt.Sprint("declared=", declared), func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				originals, listed := slices.Clone(g.hosts), slices.Clone(g.members)
				shared := originals[2]
				g.write(shared, "early")
				copies := g.copyHosts(originals[:2]...)
				if declared {
					heal := g.cut(copies, originals)
					g.network.Cut("operator", shared.machine())
					g.start(copies...)
					_, _ = g.admin().Move(g.within(time.Minute)) // It is recorded, though the log has no leader.
					g.overrideAmong(copies...)
					g.write(copies[0], "staged")
					defer g.cut(copies, originals[:2])()
					heal()
				}
				revision := g.write(shared, "kept")
				heal := g.cut(originals[:2], originals[2:])
				time.Sleep(5 * time.Second)
				if !declared {
					g.start(copies...)
					time.Sleep(2 * time.Second)
					if _, err := g.admin().Move(g.within(time.Minute)); err == nil {
						g.Error("the copy has moved, with a real voter")
					}
				}
				time.Sleep(15 * time.Second)
				g.members = listed
				heal()
				time.Sleep(10 * time.Second)
				for _, h := range originals {
					g.must(h.Err())
					g.mustHold(h, revision, "kept")
				}
			})
		})
	}
}

func TestARestartStraightAfterAMoveOfTwoVotesNeedsNoOverride(t *testing.T) {
	for moving := 1; moving <= 2; moving++ {
		for restarting := range 2 {
			for _, wait := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
				test := func(g *group, voters []*host) {
					revision := g.write(voters[0], "kept")
					g.kill(voters...)
					all := slices.Concat(g.copyHosts(voters[:moving]...), voters[moving:])
					g.start(all...)
					time.Sleep(3 * time.Second)
					g.mustMove(moving)
					time.Sleep(wait)
					g.kill(all[restarting])
					g.start(all[restarting])
					g.mustHold(all[restarting], revision, "kept")
				}
				t.Run(fmt.Sprint(moving, " move, ", restarting, " restarts after ", wait), func(t *testing.T) {
					withGroup(t, 2, func(g *group) { test(g, slices.Clone(g.hosts)) })
					withOutage(t, 3, func(g *group, alive, _ []*host) { test(g, slices.Clone(alive)) })
				})
			}
		}
	}
}

// The voter that stays runs on with its old config file.
func TestARestartStraightAfterOneOfTwoHasMovedNeedsNoOverride(t *testing.T) {
	for restarting := range 2 {
		for _, wait := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(restarting, " restarts after ", wait), func(t *testing.T) {
				withGroup(t, 2, func(g *group) {
					revision := g.write(g.hosts[0], "kept")
					g.kill(g.hosts[0])
					all := append(g.copyHosts(g.hosts[0]), g.hosts[1])
					g.start(all[0])
					time.Sleep(6 * time.Second)
					g.mustMove(1)
					time.Sleep(wait)
					g.kill(all[restarting])
					g.start(all[restarting])
					g.mustHold(all[restarting], revision, "kept")
				})
			})
		}
	}
}

func TestAPowerCutIsNoForkThoughAVoterIsAtAnAddressThatAMoveLeft(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Newest)
		originals := slices.Clone(g.hosts)
		g.kill(originals...)
		moved := g.copyHosts(originals...)
		g.start(moved...)
		g.mustAwaitTheCommand(moved...)
		g.mustMove(3)
		g.awaitServing(moved...)
		time.Sleep(5 * time.Second)

		g.kill(moved[2])
		originals[2].disk, g.members[2] = moved[2].copyDisk(), originals[2].member
		present := []*host{moved[0], moved[1], originals[2]}
		g.start(originals[2])
		g.awaitServing(present...)
		time.Sleep(5 * time.Second)
		g.kill(present...)
		g.start(present...)
		g.awaitServing(present...)
		g.write(moved[0], "resumed")
		if forks := new(moved[0].Checkpoint()).Epochs().ForksAfter(0); len(forks) != 1 {
			g.Errorf("the log has the forks %v, and clients must wait for a promotion just once", forks)
		}
	})
}
