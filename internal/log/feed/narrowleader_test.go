package feed

import (
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
)

// Such a leader answers probes until it is dismissed, so its own nodes search for no other voter, and the other nodes
// take it for their best second one.
func TestWritesAreHedgedPastALeaderWhoseLinksAreNarrow(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.raiseFormat()
		leader, narrow := []string{c.leader()}, netem.Slowness{BytesPerSecond: int(2.7 * loadBytes / loadInterval.Seconds())}
		c.load(c.nodes[0])
		time.Sleep(1140 * time.Millisecond)
		c.slow(leader, c.hosts(), narrow)
		c.slow(c.hosts(), leader, narrow)
		var writers sync.WaitGroup
		defer writers.Wait()
		for range 14 {
			for _, n := range c.nodes {
				writers.Go(func() {
					began := time.Now()
					if _, err := n.Propose(c.Context(), n.proposal(100)); err != nil || time.Since(began) > 2950*time.Millisecond {
						c.Errorf("a write at %s took %v: %v", n.name, time.Since(began), err)
					}
				})
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}
