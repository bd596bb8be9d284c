package voter

import "slices"

// A voter of two may be emptied just after the other's removal was proposed. It commits the removal as it catches up, and
// is then alone, without the idempotency keys. So it goes on asking the one that has left, and waits if that is down.

// departed is that voter.
type departed struct {
	Member
	// Lineage is the log's as it left. It hears of no later epoch.
	Lineage [8]byte
}

// noteDeparture is told of each change of members before it is applied.
func (c *core) noteDeparture(next membership) {
	if !next.OnlyVoter(c.id) || !c.lacksKeys() {
		c.departed.Store(nil)
		return
	}
	for _, s := range c.members.List {
		if s.Voting() && !next.Has(s.ID()) {
			c.awaitDeparted(departed{s.Member, c.Lineage()})
		}
	}
}

// recallDeparture takes what a mark holds, since a start replays only the last minutes of the log.
func (c *core) recallDeparture(d *departed) {
	if d != nil && c.members.OnlyVoter(c.id) && c.lacksKeys() {
		c.awaitDeparted(*d)
	}
}

// awaitDeparted calls it only at an address from the config or from itself, since this disk may be in a staging copy.
func (c *core) awaitDeparted(d departed) {
	d.Addr = ""
	if p := c.peers[d.ID()]; p != nil {
		d.Addr = p.Addr
	} else if i := slices.IndexFunc(c.config.Members, func(m Member) bool { return m.Name == d.Name }); i >= 0 {
		d.Addr = c.config.Members[i].Addr
	}
	c.departed.Store(&d)
}

// keepers returns the voters that may have keys which this one lacks.
func (v *Voter) keepers() []Peer {
	peers := v.otherMembers()
	if d := v.departed.Load(); d != nil {
		peers = append(peers, Peer{Member: d.Member, Impairment: Absent})
	}
	return peers
}

// lineageAt returns the name that the voter at an address has for this one's history.
func (v *Voter) lineageAt(addr string) [8]byte {
	if d := v.departed.Load(); d != nil && d.Addr == addr {
		return d.Lineage
	}
	return v.Lineage()
}
