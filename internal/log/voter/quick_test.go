package voter

import (
	"testing"
	"time"
)

func TestALeaderWhoseMajorityNeedsASlowDiskGivesWay(t *testing.T) {
	withFrailGroup(t, 5, func(g frailGroup) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		g.disks[others[3]].syncTime.Store(int64(5 * time.Second))
		time.Sleep(12 * time.Second)
		g.kill(others[0])
		g.cut([]*host{leader}, others[1:2])
		time.Sleep(15 * time.Second)
		_, err := others[2].Propose(g.within(time.Second), touch(others[2], "prompt"))
		g.must(err)
	})
}

// As such a stall ends, a follower may hear of that before the leader does.
func TestALeaderStaysThroughStallsOfEveryMajority(t *testing.T) {
	withFrailGroup(t, 5, func(g frailGroup) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		term := leader.term()
		for stall := 2 * time.Second; stall < 3*time.Second; stall += 70 * time.Millisecond {
			for _, syncTime := range []time.Duration{stall, 0} {
				for _, h := range others {
					g.disks[h].syncTime.Store(int64(syncTime))
				}
				time.Sleep(2 * time.Second)
			}
		}
		if leader.term() != term {
			g.Errorf("there were %d elections", leader.term()-term)
		}
	})
}
