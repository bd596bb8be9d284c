package status

import (
	"fmt"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/log/voter/fitness"
)

// unknown is the Condition of a process whose silence may be due to the slow links of the node that asks.
const unknown = "unknown"

// farFromLog reports whether most voters were slow to answer, or were silent although the log works. The fault is then in the
// links of the node that asks.
func (r *Report) farFromLog() bool {
	return r.majorityAfter > voterTimeout || (r.logMoves && !r.quorum().answers())
}

// cutOffFromLog reports whether the node that asks hears from no majority of the voters, and gets no records.
// It cannot tell whether the log goes on without it.
func (r *Report) cutOffFromLog() bool { return !r.logMoves && !r.quorum().answers() }

// markUnknown finds the silences that mean nothing. From afar, those are the silences of most voters,
// and of the nodes of a region in which no other process answered promptly. Otherwise they are those of a region that is slow to reach.
func (r *Report) markUnknown() {
	for _, region := range r.Regions {
		if !r.farFromLog() && !r.isSlowToReach(region) {
			continue
		}
		v, near := region.Voter, r.isNear(region)
		if v != nil && !v.Reachable && (r.majorityAfter == 0 || !r.farFromLog()) {
			v.Condition = unknown
		}
		for i, n := range region.Nodes {
			if !n.Reachable && !near {
				region.Nodes[i].Condition = unknown
			}
		}
	}
}

// isNear reports whether some other process of a region answered the asking node promptly.
func (r *Report) isNear(region Region) bool {
	return (region.Voter != nil && region.Voter.prompt) ||
		slices.ContainsFunc(region.Nodes, func(n Node) bool { return n.Reachable && n.Name != r.SeenFrom })
}

// hasSlowLinks reports whether the node that asks is far from the log, and no voter's own links explain that.
func (r *Report) hasSlowLinks() bool {
	return r.farFromLog() && !slices.ContainsFunc(r.quorum(), func(v *Voter) bool { return v.isFar })
}

// isSlowToReach reports whether a region's voter did not answer in time, although other voters hear from it.
func (r *Report) isSlowToReach(region Region) bool {
	v := region.Voter
	return v != nil && !v.Reachable && (r.quorum().weaknessOf(v) == fitness.SlowTrips || len(r.hearersOf(v)) > 0)
}

// hearersOf names the voters that are in touch with one.
func (r *Report) hearersOf(v *Voter) []string {
	return r.quorum().names(func(other *Voter) bool { return other != v && slices.Contains(other.inTouch, v.Name) })
}

// diagnoseSlowRegions names those whose nodes are unknown for their own slow links.
func diagnoseSlowRegions(r *Report) (problems []string) {
	for _, region := range r.Regions {
		if r.hasSlowLinks() || region.Voter == nil || !slices.ContainsFunc(region.Nodes, func(n Node) bool { return n.Condition == unknown }) {
			continue
		}
		cause := "and its voter answers the others late, so the region is slow to reach"
		if r.quorum().weaknessOf(region.Voter) != fitness.SlowTrips && r.farFromLog() {
			cause = "and neither did a voter there, so the region is down or slow to reach"
		} else if r.quorum().weaknessOf(region.Voter) != fitness.SlowTrips {
			cause = fmt.Sprintf("but its voter answers %s, so the link between %s and %s is slow or cut", list(r.hearersOf(region.Voter)), r.region, region.Name)
		}
		problems = append(problems, fmt.Sprintf("No node of %s answered %s within %v, %s. It may still serve, and its lag is unknown. To find out, ask one of its nodes.",
			region.Name, r.SeenFrom, voterTimeout, cause))
	}
	return problems
}

// describeDistance explains hasSlowLinks.
func (r *Report) describeDistance() string {
	delay := fmt.Sprintf("over %.0f s", majorityTimeout.Seconds())
	if r.majorityAfter > 0 {
		delay = fmt.Sprintf("%.1f s", r.majorityAfter.Seconds())
	}
	var text strings.Builder
	if r.logMoves || r.quorum().works() {
		text.WriteString("The log works, but most")
	} else {
		text.WriteString("Most")
	}
	fmt.Fprintf(&text, " voters take %s to answer %s: its network is slow, or it is overloaded. ", delay, r.SeenFrom)
	text.WriteString("So it may be that far behind the log, and so may its region. Checks with new tokens are slower there, and past 5 s all are refused.")
	var unknowns []string
	for _, region := range r.Regions {
		if v := region.Voter; v != nil && v.Condition == unknown {
			unknowns = append(unknowns, v.Name)
		}
		for _, n := range region.Nodes {
			if n.Condition == unknown {
				unknowns = append(unknowns, n.Name)
			}
		}
	}
	if len(unknowns) > 0 {
		fmt.Fprintf(&text, " It cannot tell which of these are down and which only slow to reach: %s. To find out, ask another node.", list(unknowns))
	}
	return text.String()
}
