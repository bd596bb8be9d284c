package voter

import (
	"testing"
	"time"
)

func TestVotesThatTakeVeryLongToSyncStillElectALeader(t *testing.T) {
	for _, syncTime := range []time.Duration{15 * time.Second, 20 * time.Second, time.Minute} {
		t.Run(syncTime.String(), func(t *testing.T) {
			withFrailGroup(t, 3, func(g frailGroup) {
				leader, others := g.split()
				g.disks[others[0]].syncTime.Store(int64(syncTime))
				time.Sleep(10 * time.Second)
				g.kill(leader)
				time.Sleep(time.Second)
				before := others[1].Status().Revision
				if time.Sleep(10 * syncTime); others[1].Status().Revision == before {
					g.Errorf("nothing has been committed, by term %d", others[1].term())
				}
			})
		})
	}
}

func TestNoElectionWaitsForASlowDiskOnceASoundVoterIsBack(t *testing.T) {
	for _, away := range []time.Duration{45 * time.Second, 2 * time.Minute} {
		withFrailGroup(t, 3, func(g frailGroup) {
			leader, others := g.split()
			g.disks[others[0]].hang()
			time.Sleep(10 * time.Second)
			heal := g.cut([]*host{leader}, others)
			time.Sleep(away)
			heal()
			before := others[1].Status().Revision
			if time.Sleep(maxVoteTime + 5*time.Second); others[1].Status().Revision == before {
				g.Errorf("nothing has been committed since a cut of %v ended", away)
			}
		})
	}
}

func TestAVoteIsNotCastBeforeItIsOnTheDisk(t *testing.T) {
	withFrailGroup(t, 3, func(g frailGroup) {
		leader, others := g.split()
		hung, sound := others[0], others[1]
		g.kill(leader)
		time.Sleep(100 * time.Millisecond) // Its last entries are synced, so the vote waits for nothing else.
		g.disks[hung].hang()
		term := sound.term()
		for range 400 {
			if time.Sleep(tickInterval); sound.Status().Leader == sound.member.Name || sound.Status().Leader == hung.member.Name {
				g.Fatal("a voter leads by a vote that a crash would forget")
			}
		}
		if sound.term() == term {
			g.Fatal("nobody asked for a vote")
		}
	})
}
