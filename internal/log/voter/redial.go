package voter

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
)

// redialTime is how long a peer is silent, beyond two round trips, before an election doubts the links to it.
// A new connection must open within as long to count as better.
const redialTime = time.Second

// redialSilentPeers tries once in each silence. After a few losses in a row TCP waits seconds before it sends again,
// though a new connection would pass at once. Only an election may have no other voter to turn to.
func (c *core) redialSilentPeers() {
	if c.leader != raft.None || !c.life.Sound() {
		return
	}
	for _, p := range c.peers {
		answeredAt := c.reportedAt(p)
		if p.report != nil && p.redialledAt < answeredAt && p.control.up.Load() && c.uptime()-answeredAt > redialTime+2*p.roundTrip() {
			p.redialledAt = c.uptime()
			addr := p.Addr
			c.workers.Go(func() { c.redial(p, addr, answeredAt) })
		}
	}
}

// redial keeps the links if the way itself is slow, since new ones might then never open.
func (v *Voter) redial(p *peer, addr string, answeredAt time.Duration) {
	ctx, cancel := context.WithTimeout(v.running, redialTime)
	defer cancel()
	trial, err := v.config.Endpoint.OpenStream(ctx, addr, raftService)
	if err != nil {
		return
	}
	trial.Close()
	v.post(v.running, func(c *core) {
		if c.peers[p.id] == p && c.reportedAt(p) == answeredAt {
			c.openLinks(p)
		}
	})
}
