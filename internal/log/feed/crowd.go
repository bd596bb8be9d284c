package feed

import (
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/relay"
)

// maxCrowding leaves 2 s between two searches, so a node whose voter fails just after one finds another while it is still fresh.
const maxCrowding = 8

// For unsettledTime after a node of a large region has changed voters, it calls no other unless
// its own is silent for most of unsettledTimeout. Overloaded voters are late in turn, so one of them
// always seems better. By staying, the nodes bring the load back to that of a calm cluster.
const unsettledTime, unsettledTimeout = 10 * time.Second, 2500 * time.Millisecond

// crowd spaces out the calls that a node makes because of trouble, by the size of its region.
//
// An election or an overload troubles every node at once, and a search of five voters is fifteen calls where there was one. From hundreds
// of nodes, those would keep the voters too busy to hold a leader, so the trouble would never end. So a large region searches about as
// often as one that its voter feeds alone.
type crowd struct{ nodes atomic.Int64 }

// place notes the region's size. A node at the top of its tree slows down by half at most, since the others' records come through it.
func (c *crowd) place(nodes int, topOfTree bool) {
	if topOfTree {
		nodes = min(nodes, 2*relay.FanOut)
	}
	c.nodes.Store(int64(nodes))
}

// factor returns how many times less often this node searches than one in a small region.
func (c *crowd) factor() int { return min(max(int(c.nodes.Load())/relay.FanOut, 1), maxCrowding) }

// retryPause separates two tries of a call that a voter has failed.
func (c *crowd) retryPause() time.Duration { return time.Duration(c.factor()) * retryPause }
