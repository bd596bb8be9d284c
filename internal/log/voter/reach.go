package voter

import "time"

// SetOnwardTrip tells the other voters of the round trip from this one to the farthest node that it feeds.
func (v *Voter) SetOnwardTrip(trip time.Duration) { v.onwardTrip.Store(int64(trip)) }

// reach is the round trip from this voter to the farthest node, by way of the voter that feeds it.
// Every voter reports its own, so that the others know a new leader's as soon as they know of the leader.
func (c *core) reach() time.Duration {
	farthest := time.Duration(c.onwardTrip.Load())
	for _, p := range c.soundVoters() {
		farthest = max(farthest, p.roundTrip()+p.report.OnwardTrip)
	}
	return farthest
}

// headStart is how long before the farthest node this voter hears of a commit. The news leaves the leader for
// all followers at once.
func (c *core) headStart() time.Duration {
	if c.leader == c.id {
		return c.reach() / 2
	}
	if p := c.peers[c.leader]; p != nil && p.report != nil {
		return max(p.report.Reach-p.roundTrip(), 0) / 2
	}
	return 0
}
