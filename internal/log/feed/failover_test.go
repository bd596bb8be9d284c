package feed

import (
	"slices"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
)

// expectUsableEverywhere writes from every node at once, and fails if one is told of a revision that another lacks.
func (c *cluster) expectUsableEverywhere(when string) {
	var writers sync.WaitGroup
	for _, writer := range c.nodes {
		writers.Go(func() {
			revision := c.write(writer)
			for _, n := range c.nodes {
				if n.head() < revision {
					c.Errorf("%s, %s was told of revision %d while %s was at %d", when, writer.name, revision, n.name, n.head())
				}
			}
		})
	}
	writers.Wait()
}

func TestTokensStayUsableEverywhereWhenAVoterIsKilled(t *testing.T) {
	for _, victim := range netem.Regions() {
		t.Run(victim, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				c.keepWriting(c.nodes[0], 5*time.Millisecond)
				time.Sleep(time.Second)
				c.kill[victim]()
				orphan := c.nodeIn(victim)
				time.Sleep(10 * time.Millisecond)
				if orphan.voters.current().addr == victim {
					c.Error("the node has not left its dead voter")
				}
				time.Sleep(time.Second)
				for range 20 {
					c.expectUsableEverywhere("with a voter dead")
				}
			})
		})
	}
}

func TestAnElectionMovesNoNodeWhoseVoterLives(t *testing.T) {
	simulate(t, func(c *cluster) {
		leader := c.leader()
		others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == c.nodeIn(leader) })
		var choices []choice
		for _, n := range others {
			choices = append(choices, n.voters.current())
		}
		c.isolate(leader) // Silence takes longest to notice, so every proof of health lapses.
		time.Sleep(10 * time.Second)
		for i, n := range others {
			if choices[i].ctx.Err() != nil {
				c.Errorf("%s left its own voter", n.name)
			}
		}
	})
}

func TestABusyFeedOutlastsAVoterThatFallsSilent(t *testing.T) {
	simulate(t, func(c *cluster) {
		const region = "eu-north"
		orphan := c.nodeIn(region)
		c.keepWriting(c.nodes[0], 5*time.Millisecond)
		time.Sleep(time.Second)
		c.isolate(region)
		time.Sleep(2*stallTime + 100*time.Millisecond)
		for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
			if acked := c.acked.Load(); orphan.applied.Load() < acked {
				c.Fatalf("after %v the node is at %d, and %d has been acknowledged", time.Since(start), orphan.head(), acked)
			}
		}
	})
}
