package status

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/format"
)

// The link from a to e is cut, and b answers but commits nothing. Without d, only c can lead.
func TestNoVoterCanStopIfAnOldOneMightThenLeadInVain(t *testing.T) {
	for level, safe := range map[format.Level]bool{format.Level4: false, format.Level5: true} {
		var q quorum
		for i, reached := range []string{"abcd", "abcde", "abcde", "abcde", "bcde"} {
			q = append(q, &Voter{Name: "abcde"[i : i+1], Reachable: true, Serving: true, inTouch: strings.Split(reached, "")})
		}
		q[0].Format, q[1].LagMillis = level, 10*worryingLagMillis
		if harm := q.ifStopped(q[3]); (harm == "") != safe {
			t.Errorf("with a at format %d, the harm is %q", level, harm)
		}
	}
}
