package voter

import (
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/format"
)

// A running voter stands for one that has just been put back, and the tokens that it would give next for those that it forgot.
func TestALeaderGivesNoForgottenTokenOnceItsHardwareClockShowsAGap(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		var aheadSeconds atomic.Int64
		h := g.hosts[0]
		h.hardware = func() int64 { return time.Now().Unix() - 7200 + aheadSeconds.Load() }
		g.raiseFormat(format.Newest)
		g.restartAfter(h, 0)
		for id, gapSeconds := range map[string]int64{"steady": 0, "corrected": 3, "set-back": -60, "put-back": 60} {
			g.write(h, "before-"+id)
			before := h.Checkpoint()
			aheadSeconds.Add(gapSeconds)
			time.Sleep(2 * tickInterval)
			next := g.write(h, id)
			after := h.Checkpoint()
			if passes := after.AllTerms().Has(before.AllTerms().Stamp(next)); passes != (id != "put-back") {
				g.Errorf("%s, the next token of the earlier term passes: %v", id, passes)
			}
			g.wantTrueTime(h, "after-"+id)
		}
	})
}

func TestAVoterStopsThoughItsHardwareClockHangs(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		const hang = time.Minute
		h := g.hosts[0]
		h.hardware = func() int64 { time.Sleep(hang); return 0 }
		g.restartAfter(h, 0)
		g.write(h, "meanwhile")
		h.hardware = nil
		began := time.Now()
		if g.restartAfter(h, 0); time.Since(began) > hang/2 {
			g.Errorf("the stop took %v", time.Since(began))
		}
		time.Sleep(hang)
	})
}
