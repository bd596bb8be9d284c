package life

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
type hearsay []Identity

func (all hearsay) of(cluster Cluster) Claims {
	if i := slices.IndexFunc(all, func(h Identity) bool { return h.Cluster == cluster }); i >= 0 {
		return all[i].Claims
	}
	return nil
}

// held returns the latest claim to a name that counts in a cluster.
func (m *Machine) held(cluster Cluster, voter uint64) Claim {
	return m.note.Claims.Of(voter).merge(m.note.Hearsay.of(cluster).Of(voter))
}

// rivalOf returns the latest claim that a caller's must match. One with no cluster's name may come to belong to any.
func (m *Machine) rivalOf(h Hello) Claim {
	latest := m.held(h.Cluster, h.From.ID())
	if h.Cluster == noCluster {
		for _, said := range m.note.Hearsay {
			latest = latest.merge(said.Claims.Of(h.From.ID()))
		}
	}
	return latest
}

func (m *Machine) keepApart(cluster Cluster, heard Claim) {
	known := m.note.Hearsay.of(cluster)
	if latest := known.Of(heard.Voter).merge(heard); latest != known.Of(heard.Voter) {
		others := slices.DeleteFunc(slices.Clone(m.note.Hearsay), func(h Identity) bool { return h.Cluster == cluster })
		m.note.Hearsay, m.noteChanged = append(others, Identity{Cluster: cluster, Claims: known.with(latest)}), true
	}
}

// settleHearsay keeps what was said in this voter's cluster, once that is known, and drops the rest.
func (m *Machine) settleHearsay() {
	if len(m.note.Hearsay) == 0 || !m.named() {
		return
	}
	for _, heard := range m.note.Hearsay.of(m.view.History.Cluster) {
		m.keep(m.view.History.Cluster, heard)
	}
	m.note.Hearsay, m.noteChanged = nil, true
}

// disbelieves reports whether a cluster is not this voter's or, until it has one, is not that of most who answer. Its
// members and its witnesses then do not count.
func (m *Machine) disbelieves(cluster Cluster) bool {
	if m.named() || cluster == noCluster {
		return m.Foreign(cluster)
	}
	weights := map[Cluster]int{}
	for _, p := range m.peers {
		if !m.healthy(p) || p.said.cluster == noCluster {
			continue
		}
		weights[p.said.cluster] += m.weightOf(p)
	}
	for other, weight := range weights {
		if cmp.Or(cmp.Compare(weight, weights[cluster]), bytes.Compare(other[:], cluster[:])) > 0 {
			return true
		}
	}
	return false
}

// weightOf is what a peer's word counts for with a voter that knows no members. Those that the config lists outweigh all
// others, which may be of another cluster, or have left the log.
func (m *Machine) weightOf(p *peer) int {
	if m.lists(p.Name) {
		return 1 + len(m.peers)
	}
	return 1
}

// followMemberships adopts the newest membership that is believed, and gives up one that no longer is, with its witnesses' word.
func (m *Machine) followMemberships() {
	if m.disbelieves(m.membership.Cluster) || m.abandoned(m.membership) {
		m.membership, m.surveyed = MembershipOf(m.config.Listed), 0
		m.adoptMembership(m.view.Members)
	}
	for _, p := range m.peers {
		if p.said != nil && !m.disbelieves(p.said.Membership.Cluster) && !m.abandoned(p.said.Membership) {
			m.adoptMembership(p.said.Membership)
		}
	}
}
