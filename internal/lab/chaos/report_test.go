package chaos

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
	"quillhouse.example/pemba/internal/lab/chaos/witness"
)

func TestSlowFaultsAreJudgedByTheirCost(t *testing.T) {
	slow := nemesis.Episode{Fault: "slow-disk-voter", Slowness: "syncs: 1s"}
	r := Report{Episodes: []Episode{
		{Episode: nemesis.Episode{Fault: "restart-all"}, Refused: 900, WritePause: time.Minute},
		{Episode: slow, Answered: 900, WritePause: maxSlowPause},
		{Episode: slow, Answered: 899, Refused: 1},
		{Episode: slow, Answered: 900, WritePause: 4 * time.Second},
	}}
	r.judgeAvailability()
	want := []string{
		"slow-disk-voter at 0.0s: sound regions refused 1 of 900 checks (syncs: 1s)",
		"slow-disk-voter at 0.0s: writes paused for 4.00s (syncs: 1s)",
	}
	if got := r.Broken(); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAFaultExcusesOnlyWhatThePromisesAllow(t *testing.T) {
	const s = time.Second
	node := nemesis.Episode{Spared: []string{"spared"}, Struck: 10 * s, Repaired: 20 * s, Converged: 21 * s}
	region, most := node, node
	region.SomeVoters, most.SomeVoters, most.MostVoters = true, true, true
	check := func(in string, at time.Duration) []witness.Refusal {
		return []witness.Refusal{{Region: in, Sent: at, Done: at + s}}
	}
	write := func(in string, at time.Duration) []witness.Refusal {
		return []witness.Refusal{{Region: in, Sent: at, Done: at + s, NeedsLog: true}}
	}
	for name, c := range map[string]struct {
		fault    nemesis.Episode
		refusals []witness.Refusal
		pause    time.Duration
		excused  bool
	}{
		"where it struck":            {node, check("struck", 15*s), 0, true},
		"before it":                  {most, check("struck", 8*s), 0, false},
		"long after it":              {most, check("struck", 32*s), 0, false},
		"a check elsewhere":          {region, check("spared", 10*s), 0, false},
		"a write beside a lost node": {node, write("spared", 10*s), 0, false},
		"the Go client's":            {node, write("", 10*s), 0, false},
		"a write in the election":    {region, write("spared", 10*s), 2 * s, true},
		"a write after it":           {region, write("spared", 16*s), 0, false},
		"a long election":            {region, nil, 6 * s, false},
		"with no majority":           {most, check("spared", 16*s), time.Minute, true},
	} {
		r := Report{Episodes: []Episode{{Episode: c.fault, WritePause: c.pause}}, refusals: c.refusals}
		if r.judgeAvailability(); len(r.Broken()) == 0 != c.excused {
			t.Errorf("%s: found %q", name, r.Broken())
		}
	}
}

func TestARefusalIsAnnouncedOnceNoLaterFaultCanExcuseIt(t *testing.T) {
	const s = time.Second
	refusals := []witness.Refusal{
		{What: "early", Region: "spared", Sent: 11 * s, Done: 12 * s},
		{What: "struck next", Region: "spared", Sent: 20 * s, Done: 23 * s},
	}
	episodes := []nemesis.Episode{
		{Spared: []string{"spared"}, Struck: 10 * s, Converged: 21 * s},
		{Struck: 22 * s, Converged: 30 * s},
	}
	var out strings.Builder
	played := announceRefusals(func() []witness.Refusal { return refusals }, &out)
	played(episodes[:1])
	played(episodes)
	want := "        BROKEN: no fault excuses 1 refusals\n        BROKEN: from 11.00s to 12.00s, early\n"
	if out.String() != want {
		t.Errorf("got %q", out.String())
	}
}

func TestTheReportKeepsEveryUnexcusedRefusal(t *testing.T) {
	r := Report{refusals: make([]witness.Refusal, 3*maxRefusalsShown)}
	if r.judgeAvailability(); len(r.Unexcused) != len(r.refusals) || len(r.Broken()) != 1+maxRefusalsShown {
		t.Errorf("it keeps %d, and prints %d lines", len(r.Unexcused), len(r.Broken()))
	}
}
