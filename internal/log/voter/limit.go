package voter

import (
	"math"
	"slices"
	"time"
)

// Each node says how many bytes of writes a second it can take, by weight, without delaying its checks or outgrowing
// its memory. The leader appends no faster, in each lane, so debt slows writers and never readers. It heeds the second
// lowest of the limits that the voters pass on. So one slow node slows nobody: it falls behind, and others answer for it.

// NoLimit is the limit of a node that can take whatever the lanes admit.
const NoLimit = math.MaxInt32

const (
	// burstTime is how much of its limit a lane may save up.
	burstTime = 250 * time.Millisecond
	// Each lane but the small one leaves it ordinaryBytes of the limit, which is 30,000 ordinary writes a second. Of a lower
	// limit it has 1/heavyShare. The limit's floor is set so that ordinary writes are never cut.
	ordinaryBytes, heavyShare = 21 << 20, 3
	// A voter refuses a small write that would wait for longer than maxQueueTime. A larger one may wait heavyShare times as long.
	maxQueueTime = 2 * time.Second
)

// SetLimits tells the log the limits of the nodes that use this voter. It takes over the slice.
func (v *Voter) SetLimits(limits []int) {
	// Two stand for all, from about a quarter of the way up: the more nodes there are, the more are slow at any time.
	slices.Sort(limits)
	limits = limits[max(len(limits)-2, 0)/4:]
	v.limitsHere.Store(new(limits[:min(2, len(limits))]))
}

func (v *Voter) nodesLimits() []int {
	if limits := v.limitsHere.Load(); limits != nil {
		return *limits
	}
	return nil
}

// tickLimit takes the cluster's limit from the voters' last reports.
func (c *core) tickLimit() {
	limits := slices.Clone(c.nodesLimits())
	for _, p := range c.soundVoters() {
		limits = append(limits, p.report.Limits...)
	}
	if c.limit = NoLimit; len(limits) > 0 {
		slices.Sort(limits)
		c.limit = limits[min(1, len(limits)-1)]
	}
	c.nodeIsStrained = len(limits) > 0 && limits[0] != NoLimit
}

func (c *core) bytesIn(d time.Duration) int { return int(math.Ceil(float64(c.limit) * d.Seconds())) }

// grantCredit gives the lanes what they may append for the time that has passed.
func (c *core) grantCredit() {
	now := c.uptime()
	for lane := range c.queues {
		q, limit := &c.queues[lane], float64(c.limit)
		if Lane(lane) != Small {
			limit = max(limit/heavyShare, limit-ordinaryBytes)
		}
		q.creditBytes += int(math.Ceil(limit * (now - c.creditedAt).Seconds()))
		if burst := max(int(limit*burstTime.Seconds()), 1); q.creditBytes > burst || c.limit == NoLimit {
			q.creditBytes = burst
		}
	}
	c.creditedAt = now
}

// overLimit reports whether a write would wait too long behind this voter's others of the same key.
// It is not asked about a stream, whose node's door has done that.
func (rs *requests) overLimit(r request) bool {
	return rs.outboxes[r.lane()].authorsBytes[r.author] > rs.core.bytesIn(maxQueueTime)
}
