package feed

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"
)

func TestAWriteWithAKeyGoesRoundAStalledConnectionToTheLeader(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.raiseFormat()
		n, stall := c.nodeIn("eu-north"), new(oneStall)
		c.network.Obstruct("eu-north", c.leader(), stall)
		var writers sync.WaitGroup
		for range 20 { // More than the node races.
			p := n.proposal(loadBytes)
			rand.Read(p.Metadata)
			rand.Read(p.Key[:])
			writers.Go(func() {
				began := time.Now()
				if _, err := n.Propose(c.Context(), p); err != nil || time.Since(began) > 1500*time.Millisecond {
					c.Errorf("a write took %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if writers.Wait(); !stall.spent.Load() {
			c.Error("no connection stalled")
		}
	})
}
