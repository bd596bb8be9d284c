package voter

import (
	"slices"
	"strings"
)

// A voter that has missed the growth of the log has a sound disk which names only the earlier members. With old copies
// of the others' disks, it could run a second log beside the real one. So a new voter gets an added vote only once every
// present voter has its name on disk, which makes each of them wait for it after a restart. See awaited.
//
// A swap does not wait for that, since it is how a dead voter is replaced.

// storedMembers reports, on the leader, whether a peer would start with the present members after a power cut.
func (c *core) storedMembers(p *peer) bool {
	if !c.healthy(p) {
		return false
	}
	holds := p.report.Last.Term == c.term && p.report.Last.Index >= c.members.Index
	return holds && !slices.ContainsFunc(p.report.Unapplied, func(r membership) bool { return r.Index <= c.members.Index })
}

// votersFailing lists the names of the other voters for which a test fails, or returns "".
func (c *core) votersFailing(test func(*peer) bool) string {
	var names []string
	for _, s := range c.members.List {
		if s.Learner || s.ID() == c.id {
			continue
		}
		if p := c.peers[s.ID()]; p == nil || !test(p) {
			names = append(names, s.Name)
		}
	}
	return strings.Join(names, ", ")
}
