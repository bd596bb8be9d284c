package voter

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func TestALeaderThatWasOnlyLateIsSentNothingAgain(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(10 * time.Second)
		leader, others := g.split()
		const sizeBytes = 500 << 10
		h := others[0]
		leader.SetLimits([]int{sizeBytes / 3})
		time.Sleep(time.Second)
		before := h.sent.Load()
		var writers sync.WaitGroup
		for _, id := range []string{"first", "second"} { // The limit keeps the second waiting at the leader.
			p := touch(h, id)
			p.Metadata, p.Author = make([]byte, sizeBytes), id
			_, _ = rand.NewChaCha8([32]byte{id[0]}).Read(p.Metadata)
			writers.Go(func() {
				if _, err := h.Propose(g.within(10*time.Second), p); err != nil {
					g.Error(err)
				}
			})
		}
		time.Sleep(time.Second / 2)
		g.network.Cut(leader.member.Name, h.member.Name)
		g.eventually("the leader is forgotten", func() bool { return h.Status().Leader == "" })
		g.network.Heal(leader.member.Name, h.member.Name)
		writers.Wait()
		if sent := h.sent.Load() - before; sent > 5*sizeBytes/2 {
			g.Errorf("%d bytes were sent for two writes of %d", sent, sizeBytes)
		}
	})
}
