package voter

import "slices"

// A voter of two may be emptied just after the other's removal was proposed. It commits the removal as it catches up, and
// is then alone, without the idempotency keys. So it goes on asking the one that has left, and waits if that is down.

// departed is that voter.
type departed struct {
	Member
	// lineage is the log's as it left. It hears of no later epoch.
	lineage [8]byte
}

// noteDeparture is told of each change of members before it is applied.
func (c *core) noteDeparture(next membership) {
	if !next.OnlyVoter(c.id) || !c.lacksKeys() {
		c.departed.Store(nil)
		return
	}
	for _, s := range c.members.List {
		if s.Voting() && !next.Has(s.ID()) {
			// It is called only at an address from the config or from itself, since this disk may be in a staging copy.
			s.Addr = ""
			if p := c.peers[s.ID()]; p != nil {
				s.Addr = p.Addr
			} else if i := slices.IndexFunc(c.config.Members, func(m Member) bool { return m.Name == s.Name }); i >= 0 {
				s.Addr = c.config.Members[i].Addr
			}
			c.departed.Store(&departed{s.Member, c.Lineage()})
		}
	}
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
		return d.lineage
	}
	return v.Lineage()
}
