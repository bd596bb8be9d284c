package feed

import (
	"context"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const staleAnswer = "a node counts as fresh with data that is over 5 s old"

// slowNodesClocks has the true time run half as fast again as the nodes' clocks, until the test ends.
func (c *cluster) slowNodesClocks() {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for pause.For(ctx, 10*time.Millisecond) {
			c.missed.Add(int64(5 * time.Millisecond))
		}
	})
	c.Cleanup(running.Wait)
	c.Cleanup(cancel)
}

func (c *cluster) expectStaleWithinFiveSecondsOfACut(n *node) {
	c.isolate(n.name)
	for cut := c.trueTime(); c.trueTime().Sub(cut) < 5*time.Second; {
		time.Sleep(time.Millisecond)
	}
	if n.fresh() {
		c.Error(staleAnswer)
	}
}

func TestANodeWhoseClockRunsSlowShortensItsProofs(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.slowNodesClocks()
		c.expectFresh(3*fresh.DriftTime, c.nodes...)
		c.expectStaleWithinFiveSecondsOfACut(c.nodes[0])
	})
}

// freeze leaves a node as it wakes from 20 s with its clocks stopped: behind the log, and slow to catch up.
// It returns the revision of the write that the node lacks.
func (c *cluster) freeze(n *node) tuple.Revision {
	n.perMiB.Store(int64(3 * time.Second))
	revision, err := c.nodes[1].Propose(c.Context(), c.nodes[1].proposal(1<<20))
	c.must(err)
	c.missed.Add(int64(20 * time.Second))
	return revision
}

func TestANodeThatWasFrozenTrustsNoOldProofOnceItHasProbed(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		c.freeze(n)
		time.Sleep(time.Second)
		if n.fresh() {
			c.Error(staleAnswer)
		}
		time.Sleep(3 * time.Second)
		c.expectFresh(3*fresh.DriftTime, c.nodes...)
	})
}

// A proof assumes a running clock. The probe of a fully consistent check does not.
func TestANodeThatHasJustWokenTrustsItsProofButProbesPastIt(t *testing.T) {
	simulate(t, func(c *cluster) {
		n := c.nodes[0]
		missed := c.freeze(n)
		if !n.fresh() || n.head() >= missed {
			c.Fatalf("the node is at revision %d of %d, and fresh: %v", n.head(), missed, n.fresh())
		}
		if probed, err := n.Probe(c.Context()); err != nil || probed < missed {
			c.Errorf("after the write at revision %d, a probe gave %d and %v", missed, probed, err)
		}
	})
}

func TestANodeThatHasJustWokenIsNotFresh(t *testing.T) {
	knownbug.Expect(t, "stopped-node-clock", "passes for fresh", func(t *testing.T) {
		simulate(t, func(c *cluster) {
			n := c.nodes[0]
			if missed := c.freeze(n); n.fresh() && n.head() < missed {
				c.Errorf("revision %d of %d passes for fresh", n.head(), missed)
			}
		})
	})
}
