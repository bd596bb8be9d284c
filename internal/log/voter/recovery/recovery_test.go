package recovery

import (
	"math/bits"
	"testing"
)

// The states in which a voter can be found by a survey, after an entry was committed.
const (
	sound = iota
	restarted
	resumed
	old
	emptied
	absent
	states
)

// TestFloorCoversEveryCommittedEntry tries every group of up to five voters, every quorum that could hold an entry,
// and every state of each voter. Whenever voter 0 may rejoin, its floor must cover the entry, as long as no more
// disks were lost than the design allows.
func TestFloorCoversEveryCommittedEntry(t *testing.T) {
	before, entry := Position{Term: 2, Index: 5}, Position{Term: 2, Index: 6}
	rejoined := 0
	for n, worlds := 1, states; n <= 5; n, worlds = n+1, worlds*states {
		for holders := range uint(1) << n {
			if bits.OnesCount(holders) <= n/2 || holders&1 == 0 {
				continue
			}
			for world := range worlds {
				s, count := Survey{Voters: n, IsVoter: true}, [states]int{}
				for voter, rest := 0, world; voter < n; voter, rest = voter+1, rest/states {
					r, state := Report{Term: 2, Last: before, Standing: Suspect}, rest%states
					if count[state]++; holders>>voter&1 == 1 && state != old {
						r.Last = entry
					}
					switch state {
					case sound:
						r.Standing = Sound
					case resumed:
						r.Resumed = true
					case emptied:
						r = Report{}
					}
					if voter == 0 {
						s.Self = r
					} else if state != absent {
						s.Others = append(s.Others, r)
					}
				}
				lost, verdict := count[old]+count[emptied], s.Verdict()
				if self := world % states; self == sound || self == absent || lost > n/2 || lost*2 == n && n > 2 || verdict == Wait {
					continue
				}
				if _, floor := s.Floor(); floor != entry {
					t.Fatalf("holders %b: %+v gives verdict %d with floor %v", holders, s, verdict, floor)
				}
				rejoined++
			}
		}
	}
	if rejoined < 1000 {
		t.Fatalf("only %d surveys let the voter rejoin", rejoined)
	}
}
