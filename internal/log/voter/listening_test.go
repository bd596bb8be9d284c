package voter

import (
	"testing"
	"time"
)

func TestALoneVotersOldDiskListensForTheGrownLogHoweverItStarts(t *testing.T) {
	pauseAfter := func(running, paused time.Duration) func(*group, *host) {
		return func(g *group, h *host) {
			g.start(h)
			time.Sleep(running)
			heal := g.cut(g.hosts[:1], g.hosts[1:]) // A process that is paused answers no handshake.
			h.post(g.Context(), func(*core) { time.Sleep(paused) })
			time.Sleep(paused)
			heal()
		}
	}
	behind := func(delay time.Duration) func(*group, *host) {
		return func(g *group, h *host) {
			for _, other := range g.hosts[1:] {
				g.network.Delay(h.machine(), other.machine(), delay)
				g.network.Delay(other.machine(), h.machine(), delay)
			}
			g.start(h)
		}
	}
	for name, start := range map[string]func(*group, *host){
		"it waits for its time service": func(g *group, h *host) {
			g.must(saveAnchor(h.disk, h.disk.PathJoin("log", anchorFile), anchor{Boot: Boot{ID: "earlier", Synchronized: true}}))
			booted := time.Now()
			h.boot = func() Boot {
				return Boot{ID: "later", Age: time.Since(booted), Synchronized: time.Since(booted) > 4*time.Second}
			}
			g.start(h)
		},
		"it is paused briefly":           pauseAfter(0, 1200*time.Millisecond),
		"it is paused for long":          pauseAfter(100*time.Millisecond, 15*time.Second),
		"the others are far away":        behind(350 * time.Millisecond),
		"their calls are still arriving": behind(600 * time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 1, func(g *group) {
				first, mustHaveWrite := g.putBackLoneDisk()
				g.members = g.members[:1]
				start(g, first)
				time.Sleep(10 * time.Second)
				g.must(first.Err())
				mustHaveWrite()
			})
		})
	}
}
