package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

func healthy() *Report {
	r := &Report{SeenFrom: "a-1", Leader: "a-log"}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		region := Region{Name: name, Voter: &Voter{Name: name + "-log", Reachable: true, Serving: true}}
		for i := range 8 {
			region.Nodes = append(region.Nodes, Node{Name: fmt.Sprint(name, "-", i+1), Reachable: true, Fresh: true, FreeBytes: 1 << 40})
		}
		r.Regions = append(r.Regions, region)
	}
	return r
}

func TestDiagnose(t *testing.T) {
	loseVoters := func(n int) func(*Report) {
		return func(r *Report) {
			for _, region := range r.Regions[len(r.Regions)-n:] {
				*region.Voter = Voter{Name: region.Voter.Name}
			}
		}
	}
	loseNodes := func(n int) func(*Report) {
		return func(r *Report) {
			for i := range n {
				r.Regions[1].Nodes[i].Reachable = false
			}
		}
	}
	for name, c := range map[string]struct {
		harm func(*Report)
		want []string
	}{
		"nothing":      {func(*Report) {}, nil},
		"one voter":    {loseVoters(1), []string{"e-log does not answer"}},
		"two voters":   {loseVoters(2), []string{"losing one more", "d-log", "e-log"}},
		"three voters": {loseVoters(3), []string{"the log needs 3", "c-log", "d-log", "e-log"}},
		"one reason twice": {func(r *Report) {
			for _, region := range r.Regions[3:] {
				region.Voter.Serving, region.Voter.Problem = false, "voter "+region.Voter.Name+" has restarted"
			}
		}, []string{"losing one more", "d-log, e-log: Not voting, as the voter has restarted"}},
		"lost slots": {func(r *Report) {
			r.Regions[1].Nodes[2].MissingSlots, r.Regions[1].Nodes[2].cover = 9, controller.Nowhere
		}, []string{"b-3: Lacking slots that no other node can supply"}},
		"a slow voter": {func(r *Report) { r.Regions[1].Voter.LagMillis = 3000 }, []string{"b-log is more than a second behind"}},
		"a learner": {func(r *Report) {
			loseVoters(2)(r)
			r.Regions[0].Voter.Learner = true
		}, []string{"2 voters of 4 work", "d-log", "e-log"}},
		"warming":     {func(r *Report) { r.Regions[1].Nodes[2].Warming = true }, []string{"b-3: Still reading"}},
		"an election": {func(r *Report) { r.Leader = "" }, []string{"no leader"}},
		"many nodes":  {loseNodes(7), []string{"b-5 and 2 more: No answer"}},
		"a region":    {loseNodes(8), []string{"No node of b"}},
		"worst first": {func(r *Report) {
			r.Regions[0].Nodes[0].LagMillis = 3000
			r.Regions[2].Nodes[0].FreeBytes = 1
			r.Regions[3].Nodes[0].Fresh, r.Regions[3].Nodes[0].LagMillis = false, 9000
		}, []string{"d-1: Refusing checks", "c-1: Disk", "a-1: More than a second"}},
	} {
		r := healthy()
		c.harm(r)
		got := diagnose(r)
		matches := len(got) == len(c.want)
		for i := 0; matches && i < len(got); i++ {
			matches = strings.Contains(got[i], c.want[i])
		}
		if !matches {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// The empty voters are past an override, and wait for a log that only the one which has restarted since has.
func TestAMajorityOfWhichNoneCanLeadIsNotSaidToRecover(t *testing.T) {
	survivor := &Voter{Name: "a-log", Reachable: true, Unvouched: true, Program: Program{Format: format.Newest}}
	survivor.testimony = recovery.Report{Standing: recovery.Suspect, Last: recovery.Position{Term: 2, Index: 9}}
	q := quorum{survivor}
	for _, name := range []string{"b-log", "c-log"} {
		q = append(q, &Voter{Name: name, Reachable: true, Program: survivor.Program})
	}
	if remedy := q.remedy(); !strings.Contains(remedy, "does not end by itself") {
		t.Error(remedy)
	}
	if q[1].testimony.Last = survivor.testimony.Last; !strings.Contains(q.remedy(), "Enough of them answer") {
		t.Error(q.remedy())
	}
}

func TestLagAllowsForWhenEachAnswered(t *testing.T) {
	at := func(revision tuple.Revision, logMillis, heardMillis int64) progress {
		return progress{revision, tuple.Time(1e6 + 1000*logMillis), time.UnixMilli(heardMillis)}
	}
	for name, c := range map[string]struct {
		p, other progress
		want     time.Duration
	}{
		"behind":                   {at(10, 0, 0), at(16, 3000, 0), 3 * time.Second},
		"asked earlier":            {at(10, 0, 0), at(900, 2000, 2000), 0},
		"behind and asked earlier": {at(10, 0, 0), at(900, 5000, 2000), 3 * time.Second},
		"asked later in a stall":   {at(10, 0, 2000), at(10, 0, 0), 0},
		"a tick is on its way":     {at(10, 0, 0), at(11, 500, 0), 0},
		"silent":                   {progress{}, at(16, 3000, 0), 0},
	} {
		if got := c.p.lag([]progress{c.p, c.other}); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestLaggingVoterCannotCarryTheLog(t *testing.T) {
	r := healthy()
	r.Regions = r.Regions[:3]
	for _, v := range r.voters() {
		v.inTouch = []string{"a-log", "b-log", "c-log"}
	}
	r.Voter("c-log").LagMillis = 3000
	r.judgeStops()
	for _, v := range r.voters() {
		if v.SafeToStop != (v.Name == "c-log") {
			t.Errorf("%s is safe to stop: %v", v.Name, v.SafeToStop)
		}
	}
}

func TestVotersWhoseDisksAreAllCopiesAreNotSaidToRecoverByThemselves(t *testing.T) {
	var q quorum
	for _, name := range []string{"a-log", "b-log", "c-log"} {
		v := &Voter{Name: name, Reachable: true, Unvouched: true, amongCopies: true, Program: Program{Format: format.Newest}}
		v.testimony = recovery.Report{Standing: recovery.Suspect, Last: recovery.Position{Term: 2, Index: 9}}
		q = append(q, v)
	}
	if remedy := q.remedy(); !strings.Contains(remedy, "does not end by itself") || !strings.Contains(remedy, "`pemba voter rollback`") {
		t.Error(remedy)
	}
}

func TestANodeThatHasStoppedForAFullDiskIsNotCalledCutOff(t *testing.T) {
	r := healthy()
	r.Regions[0].Nodes[0].Fresh, r.Regions[0].Nodes[0].diskIsFull = false, true
	if problems := diagnose(r); len(problems) != 1 || !strings.Contains(problems[0], "Disk full, and refusing checks") {
		t.Errorf("status says %q", problems)
	}
}
