package voter

import (
	"time"
)

// On its way a write waits several times for others to join it, and its acknowledgement allows for those waits. They
// gather nothing while writes come one at a time. So the leader counts the requests that overlap an earlier one, which
// the farther apart the voters are, the more do. While those are few, and no node needs its cores, all the waits shrink.

// Haste is the part of each wait that is left out, from 0 to 1.
type Haste float32

// Shorten returns what is left of a wait.
func (h Haste) Shorten(wait time.Duration) time.Duration {
	return wait - time.Duration(float64(h)*float64(wait))
}

// busyOverlaps a second end all haste. At 125, 200 writes a second took more CPU time: see journal/write-latency.md.
const busyOverlaps = 50

// overlaps follows the rate of requests that reach the leader before an earlier one has been committed.
type overlaps struct{ perSecond float64 }

// add counts at once, so that a burst is gathered from its first moment.
func (o *overlaps) add() {
	o.perSecond = min(o.perSecond+rateGain/tickInterval.Seconds(), 4*busyOverlaps)
}

func (o *overlaps) tick() { o.perSecond *= 1 - rateGain }

func (o *overlaps) haste() Haste { return Haste(max(1-o.perSecond/busyOverlaps, 0)) }

// haste is the leader's, as last heard.
func (c *core) haste() Haste {
	switch leader := c.peers[c.leader]; {
	case c.nodeIsStrained:
		return 0
	case c.leader == c.id:
		return c.overlaps.haste()
	case c.healthy(leader):
		return leader.report.Haste
	}
	return 0
}

// Beside a trip of farReach, what an acknowledgement allows for busy nodes hardly counts. In one region it would be
// most of a write's time, so only leastAllowed of it is kept there, unless a node is strained.
const (
	farReach     = 16 * time.Millisecond
	leastAllowed = 1.0 / 8
)

// deliveryHaste applies to a commit's way to the nodes.
func (c *core) deliveryHaste() Haste {
	if c.nodeIsStrained {
		return 0
	}
	return max(c.haste(), 1-leastAllowed-Haste(c.reach())/Haste(farReach))
}
