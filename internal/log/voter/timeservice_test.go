package voter

import (
	"testing"
	"time"
)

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
				reboot := func(skew, setAfter time.Duration) (waited time.Duration) {
					h.Close()
					h.endpoint.Close()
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
				reboot(0, c.setBefore)
				time.Sleep(3 * time.Minute)
				waited := reboot(time.Hour, c.setNow)
				time.Sleep(time.Minute)
				if g.wantTime(h, "rebooted", c.ahead, 0); waited < c.waits || waited > c.waits+5*time.Second {
					g.Errorf("the voter served after %v, want %v", waited, c.waits)
				}
			})
		})
	}
}
