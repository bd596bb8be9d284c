package status

import (
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/log/voter"
)

// describeSplit says how the voters that answered show that they keep more than one log, or returns "".
func describeSplit(answers []*voter.Status) string {
	var voters []voter.Status
	var leaders []string
	for _, s := range answers {
		if s == nil {
			continue
		}
		voters = append(voters, *s)
		if s.Leader == s.Name && !slices.Contains(leaders, s.Name) {
			leaders = append(leaders, s.Name)
		}
	}
	if one, other, found := voter.TwoClusters(voters); found {
		return fmt.Sprintf("Voters %s and %s have the data of different clusters. Stop the one with the wrong disk, and start it with an empty one.", one, other)
	}
	if len(leaders) > 1 {
		return fmt.Sprintf("The log has more than one leader: %s. If that lasts over a few seconds, it has split and writes are being lost: "+
			"stop the one that the other voters do not follow, and start it with an empty disk.", list(leaders))
	}
	return ""
}
