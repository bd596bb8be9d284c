package voter

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
)

// The two that are left both ask for pre-votes while the third is down, and it may come back at any point of their rounds.
func TestTheReturnOfABareMajoritysThirdVoterSplitsNoVote(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		g.raiseFormat(format.Oldest)
		third, others := g.hosts[0], []*host{g.hosts[2], g.hosts[4]}
		g.kill(g.hosts[1], g.hosts[3])
		time.Sleep(life.DemotionTime + 5*time.Second)
		for offset := time.Duration(0); offset < staggerTicks*tickInterval; offset += tickInterval / 2 {
			term := others[0].Status().Testimony.Term
			g.kill(third)
			time.Sleep(2*time.Second + offset)
			g.start(third)
			g.awaitServing(append(others, third)...)
			if terms := others[0].Status().Testimony.Term - term; terms != 1 {
				g.Errorf("a return at %v took %d elections", offset, terms)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestTheLeadDoesNotMoveToAVoterWhoseLinksHaveJustSlowed(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		nearer, others := []*host{g.hosts[0], g.hosts[2]}, []*host{g.hosts[1], g.hosts[3], g.hosts[4]}
		g.kill(nearer...)
		time.Sleep(3 * time.Second)
		leader := others[0].Status().Leader
		g.start(nearer...)
		g.awaitServing(nearer...)
		for _, from := range nearer {
			for _, to := range others {
				g.network.Obstruct(from.member.Name, to.member.Name, netem.NewBottleneck(netem.Slowness{Delay: 200 * time.Millisecond}, 1))
			}
		}
		if time.Sleep(8 * time.Second); others[0].Status().Leader != leader {
			g.Errorf("the lead went from %s to %s", leader, others[0].Status().Leader)
		}
	})
}
