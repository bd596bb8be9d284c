package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// A leader hands over to a voter that would make a better one, by its distance from a majority and its health.

// cost is what a write from the farthest region would take if this voter led: the trip to it, and its trip
// to a majority. It is rounded so that noise does not reorder voters.
func (c *core) cost() time.Duration {
	trips := []time.Duration{0}
	for _, p := range c.healthyVoters() {
		trips = append(trips, p.distance.get())
	}
	slices.Sort(trips)
	missing := max(c.life.Membership().Voters()-len(trips), 0)
	if c.unfitToLead() {
		missing = c.life.Membership().Voters()
	}
	cost := trips[len(trips)-1] + trips[min(c.life.Membership().Quorum(), len(trips))-1] + time.Duration(missing)*unreachableCost
	return cost.Round(yieldMargin / 2)
}

func (c *core) unfitToLead() bool {
	return c.election.resigned || c.outrun() || c.syncTime() > slowDiskTime || c.onProbation()
}

// successor returns the best voter that this one could hand over to, or nil if there is none or it does not lead.
func (c *core) successor() *peer { return c.successorAmong(c.soundVoters()) }

func (c *core) successorAmong(sound []*peer) (best *peer) {
	if !c.leads() {
		return nil
	}
	for _, p := range sound {
		better := best == nil || c.costOf(p) < c.costOf(best)
		if best != nil && p.report.ShortHanded != best.report.ShortHanded {
			better = best.report.ShortHanded
		}
		if c.keepsUp(p.id) && c.isUp(p.id) && !c.members.Replacing(p.id) && better {
			best = p
		}
	}
	return best
}

// yieldLeadership hands over to a clearly better voter, or to any if this one is about to be replaced.
func (c *core) yieldLeadership() {
	best := c.successor()
	leaving := c.members.Replacing(c.id)
	margin := yieldMargin
	if syncTime, _ := c.majoritysSyncTime(); syncTime > slowElectionSync {
		margin = unreachableCost / 2
	}
	deserves := func(p *peer) bool { return leaving || c.outshoneBy(p, margin) }
	if best == nil || !deserves(best) {
		c.outshoneTicks = 0
	} else if c.outshoneTicks++; c.outshoneTicks >= yieldTicks || (leaving && !c.handedOver && c.transferee == raft.None) {
		c.config.Logger.Info("handing over the lead", "to", best.Name, "its write", best.report.Cost, "this voter's", c.cost())
		c.outshoneTicks, c.transferee = 0, best.id
	}
}

// outshoneBy goes by costs, which hold the distances of the last minutes. So a sound leader also looks at the present trip.
func (c *core) outshoneBy(p *peer, margin time.Duration) bool {
	// A load that makes commits late also delays reports to whoever leads. Only the followers' trials can show that another would do better.
	if (c.fitness.Late() && !c.unfitToLead()) || p.report.ShortHanded {
		return false
	}
	if sound := c.cost() < unreachableCost; sound && p.roundTrip() > p.distance.get()+slowedTrip {
		return false
	}
	return c.costOf(p)+margin <= c.cost()
}

// handOver passes the lead to the transferee once every batch is committed and the followers have been told. News
// of a commit that reached them in the next term would be ignored, and its tokens unusable until the election ended.
func (c *core) handOver() {
	if c.transferee != raft.None && c.inFlightBytes == 0 {
		c.raft.TransferLeader(c.transferee)
		c.transferee, c.handedOver = raft.None, true
	}
}

// transferring reports whether Raft is passing on the lead, and so takes no entries.
func (c *core) transferring() bool { return c.raft.BasicStatus().LeadTransferee != raft.None }
