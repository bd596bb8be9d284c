package front

import (
	"testing"
	"time"
)

func TestGatheredMessagesWaitForTicksOnlyIfTheyAreManyOrTheLoopIsBusy(t *testing.T) {
	for name, c := range map[string]struct {
		perTick   arrivals
		load      float64
		wantTicks bool
	}{
		"single calls":     {arrivals{messages: 5, calls: 5}, 0.1, true},
		"a few proxies":    {arrivals{messages: 4, calls: 50}, 0.1, false},
		"many proxies":     {arrivals{messages: 12, calls: 50}, 0.1, true},
		"a busy loop":      {arrivals{messages: 2, calls: 100}, 0.6, true},
		"one busy gateway": {arrivals{messages: 1, calls: 100}, 0.6, false},
	} {
		var total arrivals
		now, ticked := time.Now(), 0
		decider := ticker{since: now, slack: 1}
		const ticks = 10_000
		for i := range ticks {
			switch {
			case i%1000 == 0:
				decider.noteLoad(3) // A stall.
			case i%int(sampleTime/tick) == 0:
				decider.noteLoad(c.load)
			}
			now = now.Add(tick)
			total.add(c.perTick)
			if decider.update(now, total); decider.on {
				ticked++
			}
		}
		if c.wantTicks && ticked < ticks*9/10 {
			t.Errorf("%s: only %d ticks of %d", name, ticked, ticks)
		}
		if !c.wantTicks && ticked > 0 {
			t.Errorf("%s: %d ticks", name, ticked)
		}
	}
}
