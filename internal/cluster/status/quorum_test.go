package status

import (
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/recovery"
)

// soundVoters returns voters that are all in touch, after edit has seen the status of each.
func soundVoters(edit func(*voter.Status), names ...string) (voters []*Voter) {
	for _, name := range names {
		s, v := voter.Status{Member: voter.Member{Name: name}, Serving: true, Leader: names[0]}, &Voter{Name: name}
		for _, peer := range names {
			s.Peers = append(s.Peers, voter.Peer{Member: voter.Member{Name: peer}, Healthy: true})
		}
		edit(&s)
		v.describe(&s, time.Now())
		voters = append(voters, v)
	}
	return voters
}

func TestARegionsSecondVoteCounts(t *testing.T) {
	v := soundVoters(func(*voter.Status) {}, "a", "b", "c")
	r := Report{Regions: []Region{{Voter: v[0]}, {Voter: v[1], SecondVoter: &Voter{Name: "dead"}}, {Voter: v[2]}}}
	if r.judgeStops(); r.Voter("a").SafeToStop || r.Voter("dead") == nil {
		t.Errorf("with three of four up: %s", r.describeStops())
	}
}

func TestTheOnlyHolderOfTheKeysCannotStop(t *testing.T) {
	q := quorum(soundVoters(func(s *voter.Status) {
		if s.Name != "a" {
			s.CopyingKeys, s.StuckCopy = true, "it lacks the audit trail"
		}
	}, "a", "b", "c"))
	if harm := q.ifStopped(q[0]); !strings.Contains(harm, "idempotency keys") {
		t.Errorf("the harm is %q", harm)
	}
}

func TestVotersThatCopyStillMakeAMajority(t *testing.T) {
	q := quorum(soundVoters(func(s *voter.Status) { s.CopyingTrail = s.Name != "a" }, "a", "b", "c"))
	if harm := q.ifStopped(q[0]); !q.works() || !strings.Contains(harm, "a copy to finish") {
		t.Errorf("the log works: %v, and the harm of a stop is %q", q.works(), harm)
	}
}

func TestNoVoterCanStopWhileAnotherMayGetItsVoteAtAnyMoment(t *testing.T) {
	v := soundVoters(func(*voter.Status) {}, "a", "b", "c")
	r := Report{Regions: []Region{{Voter: v[0], SecondVoter: &Voter{Name: "new", Learner: true}}, {Voter: v[1]}, {Voter: v[2]}}}
	if r.judgeStops(); r.Voter("c").SafeToStop || !r.Voter("new").SafeToStop {
		t.Errorf("with a learner: %s", r.describeStops())
	}
}

func TestAnOutageIsNotSaidToEndWhileANeededDiskStalls(t *testing.T) {
	v := soundVoters(func(s *voter.Status) {
		if s.Name == "b" { // The fifth release says no more, and nor does any voter of a majority in the first 10 s.
			s.Serving, s.Problem = false, "voter b has a disk that does not answer"
		}
	}, "a", "b")
	if got := (quorum{v[0], v[1], {Name: "c"}}).remedy(); !strings.Contains(got, "does not end by itself: mend the disk of b") {
		t.Errorf("the remedy is %q", got)
	}
}

func TestTheLinkThatKeepsRestartedVotersWaitingIsNamed(t *testing.T) {
	for sees, named := range map[voter.Impairment]bool{voter.Absent: true, voter.Unvouched: false} {
		q := quorum(soundVoters(func(s *voter.Status) {
			s.Serving, s.Leader, s.Testimony.Standing = false, "", recovery.Sound
			if other, restarted := map[string]int{"b": 2, "c": 1}[s.Name]; restarted {
				s.Recovering, s.Unvouched, s.Testimony.Standing, s.Peers[other].Impairment = true, true, recovery.Suspect, sees
			}
		}, "a", "b", "c"))
		if got := q.remedy(); strings.Contains(got, "mend the links between b, c") != named || strings.Contains(got, "that ends") == named {
			t.Errorf("if each finds that the other %s, the remedy is %q", sees, got)
		}
	}
}
