package voter

import (
	"cmp"
	"slices"
)

// Loss stalls one connection at a time, and for twice as long with each loss in a row. So the link that carries small
// writes to the leader can stand still for seconds while probes pass, and nobody finds the leader slow. A follower
// therefore hedges: it sends an overdue write once more, by another link. The write's id makes that safe.

const (
	// hedgeTicks is longer than any commit takes in a sound log.
	hedgeTicks = 12
	// A voter that awaits more than maxHedgeBytes takes the log to be busy, and copies would only make it busier.
	maxHedgeBytes = 256 << 10
)

func (rs *requests) hedge() {
	leader := rs.core.peers[rs.core.leader]
	busy := rs.outboxes[Small].sentBytes > min(maxHedgeBytes, rs.core.bytesIn(shortQueueTime))
	if leader == nil || busy || rs.core.excusesSilence() {
		return
	}
	var overdue []*pending
	for _, p := range rs.pending {
		if sentAt := p.resendAt - lostTicks[Small]; p.mayHedge() && rs.core.ticks-sentAt >= hedgeTicks {
			overdue = append(overdue, p)
		}
	}
	slices.SortFunc(overdue, func(a, b *pending) int { return cmp.Compare(a.place, b.place) })
	for _, p := range overdue {
		p.hedged, p.repeated = true, true
		rs.core.sendRequest(leader, leader.heavy, p.request)
	}
}

func (p *pending) mayHedge() bool {
	return p.isWrite && p.lane() == Small && p.resendAt != 0 && !p.hedged
}
