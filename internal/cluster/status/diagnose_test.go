package status

import (
	"fmt"
	"strings"
	"testing"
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
