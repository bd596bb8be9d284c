package voter

import (
	"bytes"
	"cmp"
	"slices"
)

// hearsay holds the claims that a voter with no cluster's name has had from those with one, by cluster. It is replaced,
// never changed, since envelopes share it.
//
// Such a voter must listen to every caller, and two clusters may have voters of the same names, as after a start on
// empty folders. So each cluster's claims are held against its own voters alone, and are passed on under its name.
type hearsay []identity

func (all hearsay) of(cluster [8]byte) claims {
	if i := slices.IndexFunc(all, func(h identity) bool { return h.Cluster == cluster }); i >= 0 {
		return all[i].Claims
	}
	return nil
}

// held returns the latest claim to a name that counts in a cluster.
func (c *core) held(cluster [8]byte, voter uint64) claim {
	return c.claims.of(voter).merge(c.hearsay.of(cluster).of(voter))
}

// rivalOf returns the latest claim that a caller's must match. One with no cluster's name may come to belong to any.
func (c *core) rivalOf(h hello) claim {
	latest := c.held(h.Cluster, h.From.id())
	if h.Cluster == [8]byte{} {
		for _, said := range c.hearsay {
			latest = latest.merge(said.Claims.of(h.From.id()))
		}
	}
	return latest
}

func (c *core) keepApart(cluster [8]byte, heard claim) {
	known := c.hearsay.of(cluster)
	if latest := known.of(heard.Voter).merge(heard); latest != known.of(heard.Voter) {
		others := slices.DeleteFunc(slices.Clone(c.hearsay), func(h identity) bool { return h.Cluster == cluster })
		c.hearsay, c.sharedIdentity = append(others, identity{Cluster: cluster, Claims: known.with(latest)}), nil
		c.takeNote()
	}
}

// settleHearsay keeps what was said in this voter's cluster, once that is known, and drops the rest.
func (c *core) settleHearsay() {
	if len(c.hearsay) == 0 || !c.named() {
		return
	}
	for _, heard := range c.hearsay.of(c.machine.Cluster.Name) {
		c.keep(c.machine.Cluster.Name, heard)
	}
	c.hearsay, c.sharedIdentity = nil, nil
	c.takeNote()
}

// disbelieves reports whether a cluster is not this voter's or, until it has one, is not that of most who answer. Its
// members and its witnesses then do not count. Voters that the config lists outweigh all others.
func (c *core) disbelieves(cluster [8]byte) bool {
	if c.named() || cluster == [8]byte{} {
		return c.foreign(cluster)
	}
	weights := map[[8]byte]int{}
	for _, p := range c.peers {
		if !c.healthy(p) || p.report.cluster == [8]byte{} {
			continue
		}
		weights[p.report.cluster]++
		if c.lists(p.Name) {
			weights[p.report.cluster] += len(c.peers)
		}
	}
	for other, weight := range weights {
		if cmp.Or(cmp.Compare(weight, weights[cluster]), bytes.Compare(other[:], cluster[:])) > 0 {
			return true
		}
	}
	return false
}

// followRosters adopts the newest roster that is believed, and gives up one that no longer is, with its witnesses' word.
func (c *core) followRosters() {
	if c.disbelieves(c.roster.Cluster) || c.abandoned(c.roster) {
		c.roster, c.surveyed = rosterOf(c.config.Members), 0
		c.adoptRoster(c.members)
	}
	for _, p := range c.peers {
		if p.report != nil && !c.disbelieves(p.report.Roster.Cluster) && !c.abandoned(p.report.Roster) {
			c.adoptRoster(p.report.Roster)
		}
	}
}
