package voter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/format"
)

func TestSwapUnderLoad(t *testing.T) {
	for _, c := range []struct {
		name string
		lost int
	}{{"the leader, alive", 0}, {"one of two lost regions", 2}} {
		t.Run(c.name, func(t *testing.T) {
			withGroup(t, 5, func(g *group) {
				time.Sleep(6 * time.Second)
				old, others := g.split()
				admin, writer := g.admin(), others[3]
				revision := g.write(writer, "kept")
				g.kill([]*host{old, others[0]}[:c.lost]...)
				g.write(writer, "after-the-loss")

				fresh := g.addHost("fresh", old.member.Region)
				g.members = []Member{fresh.member, writer.member}
				g.start(fresh)
				if err := admin.ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}); !refused(err) {
					g.Fatalf("a second voter in one region gave %v", err)
				}
				done := make(chan error, 1)
				go func() {
					done <- admin.ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name})
				}()
				for i := 0; len(done) == 0; i++ {
					_, err := writer.Propose(g.within(1500*time.Millisecond), touch(writer, fmt.Sprint("w", i)))
					g.must(err)
				}
				g.must(<-done)
				g.mustHold(fresh, revision, "kept")

				// The new member counts: the log goes on with it and two others, and it recovers like any voter.
				g.kill(old, fresh)
				g.start(fresh)
				g.awaitServing(fresh)
				g.kill(others[0])
				if g.write(fresh, "last"); len(fresh.Status().Peers) != 5 {
					g.Fatalf("the members are %+v", fresh.Status().Peers)
				}
				g.must(admin.ChangeMembers(g.within(time.Minute), MemberChange{Remove: others[0].member.Name}))
				g.kill(others[1])
				g.write(fresh, "three-of-four")
			})
		})
	}
}

// Two of the three that are left are a majority, though two of the four that the others know of are not.
func TestARemovalThatIsHeldButNotKnownToBeCommittedLosesNoWrite(t *testing.T) {
	for name, restart := range map[string]bool{"cut off": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 4, func(g *group) {
				time.Sleep(6 * time.Second)
				leader, others := g.split()
				holder, unaware := others[0], others[1:]
				leader.post(g.Context(), func(c *core) { c.removeMember(unaware[0].member.Name) })
				for len(leader.Status().Peers) == 4 {
					time.Sleep(time.Millisecond)
				}
				emptied := g.addTwin(leader)
				g.cut([]*host{leader}, unaware)
				heal := g.cut([]*host{holder}, append(slices.Clone(unaware), emptied))
				if restart {
					g.kill(unaware...)
					g.start(unaware...)
				}
				revision := g.write(leader, "kept")
				g.kill(leader)
				time.Sleep(2 * time.Second)
				g.start(emptied)
				g.mustStayDown(emptied, unaware[1])
				if status := emptied.Status(); !status.Awaiting || !strings.Contains(status.Problem, "must hear from "+holder.member.Name) {
					g.Errorf("the status does not say whom it waits for: %s", status.Problem)
				}
				heal()
				g.mustHold(emptied, revision, "kept")
			})
		})
	}
}

func TestTwoSwapsAtOnceNeverGiveTwoRegionsAQuorum(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		done := make(chan error, 2)
		for _, old := range []*host{leader, others[0]} {
			fresh, admin := g.addHost("new-"+old.member.Name, old.member.Region), g.admin()
			g.members = append(g.members, fresh.member)
			g.start(fresh)
			go func() {
				done <- admin.ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name})
			}()
			g.eventually("the new voter is seated", func() bool {
				return slices.ContainsFunc(leader.Status().Peers, func(p Peer) bool { return p.Name == fresh.member.Name })
			})
		}
		most := 0
		for ; len(done) < 2; time.Sleep(10 * time.Millisecond) {
			most = max(most, len(slices.DeleteFunc(slices.Clone(others[1].Status().Peers), func(p Peer) bool { return p.Learner })))
		}
		if g.must(errors.Join(<-done, <-done)); most != 6 {
			g.Errorf("five regions had %d voters", most)
		}
	})
}

func TestAChangeOfMembersThatFailsSaysWhetherItHadBegun(t *testing.T) {
	const warning = "may still take effect"
	withGroup(t, 3, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		leaver, last := others[0], others[1]
		g.cut([]*host{leaver}, []*host{leader, last})
		heal := g.cut([]*host{leader}, []*host{last})
		err := g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: leaver.member.Name})
		if !refused(err) || !strings.Contains(err.Error(), warning) {
			g.Fatalf("a removal that the leader had proposed ended with: %v", err)
		}
		heal()
		g.eventually("the removal takes effect", func() bool { return !leader.seesVoting(leaver) })

		g.kill(last)
		time.Sleep(10 * time.Second)
		err = g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: leader.member.Name})
		if err == nil || strings.Contains(err.Error(), warning) {
			g.Fatalf("a removal that no leader had seen ended with: %v", err)
		}
	})
}

func TestARegionCanBeLostAtAnyMomentOfItsVotersSwap(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, whom := range []string{"leader", "follower"} {
			for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 70 * time.Millisecond {
				t.Run(fmt.Sprint(voters, " ", whom, " ", delay), func(t *testing.T) {
					withGroup(t, voters, func(g *group) { loseARegionInASwap(g, whom == "leader", delay) })
				})
			}
		}
	}
}

// loseARegionInASwap cuts both voters off, some time after the new one's vote has been proposed.
func loseARegionInASwap(g *group, ofLeader bool, delay time.Duration) {
	g.raiseFormat(format.Oldest)
	leader, others := g.split()
	old := leader
	if !ofLeader {
		old, others[0] = others[0], leader
	}
	fresh := g.startSuccessor(old)
	swap := MemberChange{Add: &fresh.member, Remove: old.member.Name}
	g.inCore(leader, func(c *core) { _ = c.changeMembers(swap) })
	g.eventually("the vote is proposed", func() (proposed bool) {
		g.inCore(leader, func(c *core) { proposed = c.proposed.Votes(fresh.member.ID()) })
		return proposed
	})
	time.Sleep(delay)
	heal := g.cut([]*host{old, fresh}, others)
	time.Sleep(4 * time.Second)
	revision := g.mayWrite(others[0], "kept", 2*time.Second)
	if revision == 0 {
		g.Fatalf("the other regions commit nothing: %+v", others[0].Status())
	}
	heal()
	g.mustHold(fresh, revision, "kept")
	g.must(g.admin().ChangeMembers(g.within(time.Minute), swap))
}

func TestAnAddThatStillRunsDoesNotUndoTheRemovalOfItsLearner(t *testing.T) {
	for name, c := range map[string]struct {
		delay, learning time.Duration
	}{
		"it has seen the learner":          {learning: 3 * time.Second},
		"its next request is on its way":   {delay: 600 * time.Millisecond, learning: 3 * time.Second},
		"it has just looked for a learner": {delay: 600 * time.Millisecond, learning: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				time.Sleep(10 * time.Second)
				leader, _ := g.split()
				fresh := g.startNewcomer()
				g.cut(g.hosts[:3], g.hosts[3:])
				for _, h := range g.hosts[:3] {
					g.network.Delay("operator", h.machine(), c.delay)
				}
				done := make(chan error, 1)
				go func() { done <- g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}) }()
				g.eventually("a learner", func() bool { return len(leader.Status().Peers) == 4 })
				time.Sleep(c.learning)
				_, err := leader.await(g.Context(), func(c *core, w waiter) { w.answer(0, c.changeMembers(MemberChange{Remove: fresh.member.Name})) })
				g.must(err)
				if err := <-done; !refused(err) || len(leader.Status().Peers) != 3 {
					g.Errorf("the add gave %v, and left %d members", err, len(leader.Status().Peers))
				}
			})
		})
	}
}

func TestAnAddAndARemovalThatRunInStepBothEnd(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.separate(g.hosts, g.hosts, time.Millisecond)
		time.Sleep(10 * time.Second)
		fresh := g.startNewcomer()
		g.cut(g.hosts[:3], g.hosts[3:])
		added := make(chan error, 1)
		go func() { added <- g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}) }()
		time.Sleep(adminPause / 2)
		err := g.admin().ChangeMembers(g.within(10*time.Second), MemberChange{Remove: fresh.member.Name})
		if addErr := <-added; err != nil || !refused(addErr) {
			g.Errorf("the removal gave %v, and the add %v", err, addErr)
		}
	})
}

func TestOnlyOneOfTwoSwapsForOneVoterSucceeds(t *testing.T) {
	for _, isDead := range []bool{true, false} {
		withGroup(t, 3, func(g *group) {
			time.Sleep(10 * time.Second)
			leader, others := g.split()
			if isDead {
				g.kill(others[0])
			}
			done := make(chan error, 2)
			for _, fresh := range []*host{g.startNewcomer(), g.startNewcomer()} {
				admin, ctx := g.admin(), g.within(time.Minute)
				go func() {
					done <- admin.ChangeMembers(ctx, MemberChange{Add: &fresh.member, Remove: others[0].member.Name})
				}()
			}
			first, second := <-done, <-done
			time.Sleep(10 * time.Second)
			if err := cmp.Or(first, second); !refused(err) || (first != nil && second != nil) || len(leader.Status().Peers) != 3 {
				g.Errorf("the swaps gave %v and %v, and left %d members", first, second, len(leader.Status().Peers))
			}
		})
	}
}

func TestAnAddSeesARemovalThatFallsBetweenTwoOfItsLooks(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, _ := g.split()
		fresh, admin := g.startNewcomer(), g.admin()
		heal := g.cut(g.hosts[:3], g.hosts[3:])
		for _, h := range g.hosts[:3] {
			g.network.Delay(h.machine(), "operator", 500*time.Millisecond)
		}
		for range 2 { // The second time, the name is a former voter's from the start.
			done := make(chan error, 1)
			go func() { done <- admin.ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}) }()
			g.eventually("a learner", func() bool { return len(leader.Status().Peers) == 4 })
			g.inCore(leader, func(c *core) { g.must(c.changeMembers(MemberChange{Remove: fresh.member.Name})) })
			if err := <-done; !refused(err) || len(leader.Status().Peers) != 3 {
				g.Fatalf("the add gave %v, and left %d members", err, len(leader.Status().Peers))
			}
		}
		heal()
		g.must(admin.ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}))
	})
}
