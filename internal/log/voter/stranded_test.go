package voter

import (
	"testing"
	"time"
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
