package life

import "slices"

// A lone voter's disk may be a copy from before the log grew, and no other voter need be in reach to say so. Its nodes
// can: a lone voter commits every change of members itself, so no node of its history knows of one that its log lacks.

// LaterMembers is a node's word that the log has had several voters since an entry.
type LaterMembers struct{ Index uint64 }

func (e LaterMembers) happen(m *Machine) {
	m.laterMembers = max(m.laterMembers, e.Index)
	if m.Sound() && m.outgrownByNodesWord() {
		m.stop("voter %s has led alone, but a node knows that the log has had other voters since. If this disk is an old copy, "+
			"what it acknowledged meanwhile is not in the log: list all the voters, and start it with an empty disk. "+
			"If you put the whole cluster back on purpose, stop the nodes that have run since before that, and start it again", m.config.Self.Name)
	}
}

// outgrownByNodesWord reports whether this voter is alone, and a node knows of members that it has not heard of.
func (m *Machine) outgrownByNodesWord() bool {
	held := slices.ContainsFunc(m.view.Unapplied, func(r Membership) bool { return r.Index >= m.laterMembers })
	return m.membership.OnlyVoter(m.id) && m.laterMembers > m.membership.Index && !held && !m.overruledNodes
}
