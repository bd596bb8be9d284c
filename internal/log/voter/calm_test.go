package voter

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
)

// dismissBestVoter makes the best placed of three voters lose the lead, and then mends it.
func (g *group) dismissBestVoter() (best, leader, third *host) {
	time.Sleep(10 * time.Second)
	best, _ = g.split()
	mend := g.slowUplink(best, netem.Slowness{Delay: time.Second, Ramp: 4 * time.Second})
	time.Sleep(20 * time.Second)
	mend()
	leader, others := g.split()
	if leader == best {
		g.Fatal("the slow voter still leads")
	}
	if third = others[0]; third == best {
		third = others[1]
	}
	return best, leader, third
}

func TestTheLeadIsHandedBackOnlyOnceTheClusterIsCalm(t *testing.T) {
	for name, disturb := range map[string]func(g *group, third *host){
		"a node asks for fewer writes": func(_ *group, third *host) {
			third.SetLimits([]int{64 << 20})
			time.Sleep(time.Second)
			third.SetLimits([]int{NoLimit})
		},
		"another voter is slow": func(g *group, third *host) {
			defer g.slowUplink(third, netem.Slowness{Delay: 2500 * time.Millisecond})()
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				best, leader, third := g.dismissBestVoter()
				term := leader.term()
				for range 5 {
					disturb(g, third)
					time.Sleep(calmTime * 2 / 3)
				}
				if now := leader.term(); now != term {
					g.Errorf("the term went from %d to %d in the disturbances", term, now)
				}
				g.eventually("it leads again", func() bool { return best.Status().Leader == best.member.Name })
			})
		})
	}
}

func TestTheLeadIsHandedBackUnderALoadThatNeverEases(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		best, _, third := g.dismissBestVoter()
		third.SetLimits([]int{64 << 20})
		time.Sleep(maxCalmWait + time.Minute)
		if leader, _ := g.split(); leader != best {
			g.Errorf("%s leads", leader.member.Name)
		}
	})
}

// It may be elected as the best of several that wait. To hand over whenever another's wait ends would gain nothing.
func TestAVoterThatHasProvedItselfKeepsALeadThatFallsToIt(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		best, leader, third := g.dismissBestVoter()
		third.SetLimits([]int{64 << 20})
		time.Sleep(time.Minute)
		if !best.Status().OnProbation {
			g.Fatal("it is not waiting for calm")
		}
		g.inCore(leader, func(c *core) { c.transferee = best.member.ID() })
		g.eventually("it leads again", func() bool { return best.Status().Leader == best.member.Name })
		term := best.term()
		time.Sleep(time.Minute)
		if now := best.term(); now != term {
			g.Errorf("the term went from %d to %d", term, now)
		}
	})
}
