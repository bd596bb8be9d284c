package status

import (
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/fitness"
)

// slowness is what a voter says of its own speed, and of its peers'.
type slowness struct {
	weakness fitness.Weakness
	// late says that commits reach it late, and onProbation that it has lost the lead and not yet proved itself.
	late, onProbation bool
	// slowPeers names the voters that answer it, but slowly.
	slowPeers []string
}

func slownessOf(s *voter.Status) slowness {
	found := slowness{weakness: s.Weakness, late: s.Late && s.Serving, onProbation: s.OnProbation}
	for _, p := range s.Peers {
		if p.Healthy && p.Sluggish {
			found.slowPeers = append(found.slowPeers, p.Name)
		}
	}
	return found
}

// weaknesses says what each shows, and where to look.
var weaknesses = map[fitness.Weakness]string{
	fitness.SlowDisk:    "its disk takes much longer to sync than the others' do. Look for a failing or throttled disk, or another program that uses it",
	fitness.SlowTrips:   "its messages take much longer than the others' do. Look for delay, loss or a full link on its network, and for a lack of CPU",
	fitness.NarrowLinks: "its links could not carry the log to the other voters. Look for a limit on its bandwidth, or other traffic that fills it",
}

// diagnoseSlowVoters names the voters that are much slower than the rest, or says that all are slow.
func diagnoseSlowVoters(r *Report) (problems []string) {
	q := r.quorum()
	for _, v := range q {
		if finding, slow := weaknesses[q.weaknessOf(v)]; slow {
			problems = append(problems, fmt.Sprintf("Voter %s is slow: %s. %s", v.Name, finding, q.adviseOnSlow(v, r.Leader)))
		}
	}
	switch late := q.names(func(v *Voter) bool { return v.slowness.late }); {
	case len(problems) > 0 || len(late) == 0:
	case len(late) >= q.majority():
		problems = append(problems, "The log commits late, and no voter is much slower than the rest, so stopping one will not help. "+
			"Write less, or give the voters faster disks or links.")
	default:
		problems = append(problems, fmt.Sprintf("Commits reach %s late, and the other voters on time. Look at the links to and from the leader, %s.", list(late), r.Leader))
	}
	return problems
}

// weaknessOf takes a voter's own word or, if it was too slow to answer, that of a majority.
func (q quorum) weaknessOf(v *Voter) fitness.Weakness {
	witnesses := q.names(func(other *Voter) bool { return slices.Contains(other.slowness.slowPeers, v.Name) })
	if !v.Reachable && len(witnesses) >= q.majority() {
		return fitness.SlowTrips
	}
	return v.slowness.weakness
}

// adviseOnSlow says what a slow voter costs, and so whether stopping it would help.
func (q quorum) adviseOnSlow(v *Voter, leader string) string {
	others := q.names(func(other *Voter) bool { return other != v && (other.Works() || other.leaderless) })
	switch {
	case !q.canElect(others):
		return "The log has no majority without it, so every write waits for it. Do not stop it: bring back the other voters."
	case v.Name == leader:
		return "The others will take the lead from it if that makes commits late."
	case v.slowness.onProbation:
		return "It has lost the lead until it is quick again, and writes do not wait for it."
	default:
		return "Writes do not wait for it."
	}
}
