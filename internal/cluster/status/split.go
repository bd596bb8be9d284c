package status

import (
	"fmt"

	"quillhouse.example/pemba/internal/log/voter"
)

// describeSplit says how the voters that answered show that they keep more than one log, or returns "".
//
// The answers are from different moments, and a leader learns late that it has been replaced. So two voters that
// each claim the lead prove nothing. Only what they have committed can justify the advice to give up a disk.
func describeSplit(answers []*voter.Status) (description string) {
	var voters []voter.Status
	var leaders []*voter.Status
	for _, s := range answers {
		if s == nil {
			continue
		}
		voters = append(voters, *s)
		if leadsItsTerm(s) {
			leaders = append(leaders, s)
		}
	}
	if one, other, found := voter.TwoClusters(voters); found {
		return fmt.Sprintf("Voters %s and %s have the data of different clusters. Correct the address or the disk of the one that does not belong. "+
			"Keep its data, which the other cluster may need.", one, other)
	}
	for i, a := range leaders {
		for _, b := range leaders[i+1:] {
			switch {
			case a.Name == b.Name:
			case haveTwoHistories(a, b):
				return fmt.Sprintf("The log has more than one leader: %s and %s have committed different records, so it has split and writes are being lost. "+
					"Stop the one that the other voters do not follow, keep its disk aside, and start it with an empty one.", a.Name, b.Name)
			case !majoritiesOverlap(a, b):
				description = fmt.Sprintf("The log may have more than one leader: %s and %s each claim to lead, with different lists of voters. "+
					"If that lasts, let them reach each other, and see their own messages. Keep every disk.", a.Name, b.Name)
			}
		}
	}
	return description
}

// leadsItsTerm reports whether a voter claims the lead, and has committed in its term.
func leadsItsTerm(s *voter.Status) bool {
	return s.Leader == s.Name && s.BatchTerm != 0 && s.BatchTerm == s.Testimony.Term
}

// haveTwoHistories reports whether no single log could have had both leaders, whenever each was asked.
// In one log a term has one leader, and that leader has every record that was committed in an earlier term.
func haveTwoHistories(a, b *voter.Status) bool {
	earlier, later := a, b
	if later.BatchTerm < earlier.BatchTerm {
		earlier, later = b, a
	}
	return later.BatchTerm == earlier.BatchTerm || later.Revision < earlier.Revision
}

// majoritiesOverlap reports whether every majority of one leader's voters shares a voter with every majority of the
// other's. The earlier leader can then commit nothing more, and steps down by itself.
func majoritiesOverlap(a, b *voter.Status) bool {
	all, needed := map[string]bool{}, 0
	for _, leader := range []*voter.Status{a, b} {
		voters := 0
		for _, peer := range leader.Peers {
			if peer.Votes() {
				all[peer.Name] = true
				voters++
			}
		}
		needed += voters/2 + 1
	}
	return needed > len(all)
}
