package voter

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter/life"
)

func TestALeaderWhoseMajorityNeedsAHungVoterGivesWayToOneThatHasAnother(t *testing.T) {
	withFrailGroup(t, 5, func(g frailGroup) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		hung, lost, beyond, between := others[3], others[0], others[1], others[2]
		g.disks[hung].hang()
		time.Sleep(12 * time.Second)
		g.kill(lost)
		g.cut([]*host{leader}, []*host{beyond})
		for _, wait := range []time.Duration{4 * time.Second, time.Minute} {
			time.Sleep(wait)
			_, err := between.Propose(g.within(time.Second), touch(between, wait.String()))
			g.must(err)
		}
	})
}

func TestADemotedVoterGetsItsVoteBackBesideAVerySlowDisk(t *testing.T) {
	withFrailGroup(t, 3, func(g frailGroup) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		g.kill(others[1])
		time.Sleep(45 * time.Second)
		g.disks[others[0]].syncTime.Store(int64(12 * time.Second))
		time.Sleep(15 * time.Second)
		g.start(others[1])
		time.Sleep(2 * time.Minute)
		_, err := leader.Propose(g.within(2*time.Second), touch(leader, "quick"))
		g.must(err)
	})
}

func TestANewLeaderDemotesNoVoterThatOnlyItCannotHear(t *testing.T) {
	withFrailGroup(t, 5, func(g frailGroup) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		heir, beyond, between, hung := others[0], others[1], others[2], others[3]
		g.disks[hung].hang()
		g.cut([]*host{heir}, []*host{beyond})
		time.Sleep(40 * time.Second)
		leader.post(g.Context(), func(c *core) {
			for _, p := range c.otherVoters(func(p *peer) bool { return p.Name == heir.Status().Name }) {
				c.raft.TransferLeader(p.id)
			}
		})
		time.Sleep(time.Second)
		g.kill(leader)
		time.Sleep(time.Minute)
		if _, err := between.Propose(g.within(time.Second), touch(between, "later")); err != nil {
			g.Errorf("three sound voters take no write: %v", err)
		}
	})
}

func TestALeaderThatCommitsNothingDemotesNobody(t *testing.T) {
	for _, hangsAfter := range []time.Duration{5 * time.Second, 25 * time.Second} {
		withFrailGroup(t, 3, func(g frailGroup) {
			time.Sleep(life.DemotionTime)
			leader, others := g.split()
			heal := g.cut(others[1:], []*host{leader, others[0]})
			time.Sleep(hangsAfter)
			g.disks[others[0]].hang()
			time.Sleep(life.DemotionTime + 3*time.Second - hangsAfter)
			heal()
			time.Sleep(5 * time.Second)
			g.write(others[1], "resumed")
		})
	}
}
