package voter

import (
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// inCore runs a step on a host's core, and waits for it.
func (g *group) inCore(h *host, step func(*core)) {
	g.Helper()
	_, err := h.await(g.Context(), func(c *core, w waiter) {
		step(c)
		w.answer(0, nil)
	})
	g.must(err)
}

// mayWrite returns a write's revision, or zero if it is not acknowledged within a time.
func (g *group) mayWrite(h *host, id string, limit time.Duration) tuple.Revision {
	receipt, _ := h.Propose(g.within(limit), touch(h, id))
	return receipt.Revision
}

// mustResumeWith checks that a host serves, and holds a write if that was acknowledged.
func (g *group) mustResumeWith(h *host, revision tuple.Revision, id string) {
	g.Helper()
	if g.awaitServing(h); revision != 0 {
		g.mustHold(h, revision, id)
	}
}

// The voter that leaves and one that stays are a majority of three. If they could commit the removal, the second would
// have the only copy that counts of all that the third has missed.
func TestARemovalLeavesNoWriteOnOneDisk(t *testing.T) {
	for name, leaderLeaves := range map[string]bool{"the leader": true, "a follower": false} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				time.Sleep(6 * time.Second)
				leader, others := g.split()
				holder, leaver, behind := leader, others[0], others[1]
				if leaderLeaves {
					holder, leaver = leaver, holder
				}
				heal := g.cut([]*host{leader}, []*host{behind})
				revision := g.write(leader, "kept")
				g.inCore(leader, func(c *core) { c.removeMember(leaver.member.Name) })
				time.Sleep(600 * time.Millisecond)
				g.kill(holder, leaver)
				time.Sleep(5 * time.Second)
				heal()
				wipe(holder)
				all := g.members
				g.members = []Member{holder.member, behind.member}
				g.start(holder)
				g.mustStayDown(holder, behind)
				g.members = all
				g.start(leaver)
				g.mustHold(behind, revision, "kept")
			})
		})
	}
}

// The new voter is near the leader, and the other is far. If the new one could acknowledge a write before it knew of its
// vote, that write would be committed along with the vote, on no disk that the old voters would ask but the leader's.
func TestAVoterThatDoesNotKnowOfItsVoteCommitsNothing(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		far, fresh := others[0], g.startNewcomer()
		g.network.Delay(far.machine(), leader.machine(), 400*time.Millisecond)
		g.inCore(leader, func(c *core) { _ = c.changeMembers(MemberChange{Add: &fresh.member}) })
		g.eventually("the far voter holds the promotion", func() (holds bool) {
			g.inCore(far, func(c *core) {
				holds = slices.ContainsFunc(c.unapplied, func(r membership) bool { return r.Voters() == 3 })
			})
			return holds
		})
		g.network.Cut(leader.machine(), far.machine())
		time.AfterFunc(300*time.Millisecond, func() { g.network.Cut(leader.machine(), fresh.machine()) })
		revision := g.mayWrite(leader, "kept", time.Second)
		g.kill(leader)
		time.Sleep(2 * time.Minute) // Its connections end, so that nothing which the cuts have held back arrives.
		g.network.Heal(leader.machine(), far.machine())
		g.network.Heal(leader.machine(), fresh.machine())
		g.network.Delay(far.machine(), leader.machine(), 0)
		wipe(leader)
		g.start(leader)
		g.mustResumeWith(far, revision, "kept")
	})
}
