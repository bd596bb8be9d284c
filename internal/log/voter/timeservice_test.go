package voter

import (
	"testing"
	"time"
)

// rebootUnset starts a host's machine with a wrong clock, which a time service sets after a while.
func (g *group) rebootUnset(h *host, skew, setAfter time.Duration) (waited time.Duration) {
	if h.Voter != nil {
		h.Close()
		h.endpoint.Close()
	}
	booted := time.Now()
	h.skew.Store(int64(skew))
	h.boot = func() Boot {
		isSet := time.Since(booted) >= setAfter
		if isSet {
			h.skew.Store(0)
		}
		return Boot{ID: booted.String(), Age: time.Since(booted), Synchronized: isSet}
	}
	g.start(h)
	g.awaitServing(h)
	return time.Since(booted)
}

func TestALoneVoterGivesItsMachinesTimeServiceAMinuteAfterABoot(t *testing.T) {
	const never = 1000 * time.Hour
	for name, c := range map[string]struct{ setBefore, setNow, waits, ahead time.Duration }{
		"the service sets the clock":  {time.Minute, 20 * time.Second, 20 * time.Second, 0},
		"the service is out of reach": {0, never, time.Minute, time.Hour},
		"there is no service":         {never, never, 0, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 1, func(g *group) {
				h := g.hosts[0]
				g.rebootUnset(h, 0, c.setBefore)
				time.Sleep(3 * time.Minute)
				waited := g.rebootUnset(h, time.Hour, c.setNow)
				time.Sleep(time.Minute)
				if g.wantTime(h, "rebooted", c.ahead, 0); waited < c.waits || waited > c.waits+5*time.Second {
					g.Errorf("the voter served after %v, want %v", waited, c.waits)
				}
			})
		})
	}
}

func TestALoneVoterNeverForgetsItsMachinesTimeService(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		then   func(*group, *host)
	}{
		"the power is cut":     {1, func(g *group, h *host) { g.kill(h) }},
		"a boot is without it": {1, func(g *group, h *host) { g.rebootUnset(h, 0, time.Hour) }},
		"its config lists a voter that has left": {2, func(g *group, _ *host) {
			g.must(g.admin().ChangeMembers(g.Context(), MemberChange{Remove: g.hosts[1].member.Name}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, c.voters, func(g *group) {
				h := g.hosts[0]
				g.rebootUnset(h, 0, 10*time.Second)
				time.Sleep(15 * time.Second)
				c.then(g, h)
				time.Sleep(time.Second)
				g.rebootUnset(h, time.Hour, 20*time.Second)
				g.wantTime(h, "rebooted", 0, 0)
			})
		})
	}
}
