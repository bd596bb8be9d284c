package controller

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/placement"
)

func TestSlotsMoveToWarmOwners(t *testing.T) {
	p, err := placement.New([]placement.Member{
		{Name: "old", Region: "east"},
		{Name: "new", Region: "east", State: placement.Joining},
		{Name: "other", Region: "east", Cell: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		cold, silent []string
		settles      bool
	}{
		"all are warm":                 {settles: true},
		"the heir is cold":             {cold: []string{"new"}},
		"only its own cell is warm":    {cold: []string{"new"}, silent: []string{"other"}},
		"only another cell is warm":    {cold: []string{"new", "old"}},
		"an import has left all cold":  {cold: []string{"new", "old", "other"}, settles: true},
		"the only warm cell is silent": {cold: []string{"new", "old"}, silent: []string{"other"}, settles: true},
		"the heir is silent":           {cold: []string{"old", "other"}, silent: []string{"new"}},
	} {
		s := &survey{region: p.Region("east"), placement: 1, reports: map[string]*report{}}
		for _, m := range p.Members() {
			r := &report{Placement: 1, Durable: 1, Served: p.Slots(m.Name)}
			if slices.Contains(c.cold, m.Name) {
				r.Cold = r.Served
			}
			if !slices.Contains(c.silent, m.Name) {
				s.reports[m.Name] = r
			}
		}
		if settles := len(s.settled()) > 0; settles != c.settles {
			t.Errorf("%s: the move is complete: %v, want %v", name, settles, c.settles)
		}
	}
}

func TestNodesThatAreOutDoNotCountAgainstTheirCell(t *testing.T) {
	p, err := placement.New([]placement.Member{
		{Name: "alive", Region: "east"}, {Name: "dead", Region: "east"}, {Name: "gone", Region: "east", State: placement.Out},
	})
	if err != nil {
		t.Fatal(err)
	}
	s := &survey{region: p.Region("east"), reports: map[string]*report{"alive": {Fresh: true}}}
	if got := s.replaceable(map[string]bool{"dead": true, "gone": true}); !slices.Equal(got, []string{"dead"}) {
		t.Errorf("it would replace %v", got)
	}
}

func TestNodesThatAnswerAgainFromWhereTheyWereAreReadmittedTogether(t *testing.T) {
	nodes := map[string]struct {
		before, after placement.State
		report        *report
	}{
		"failed":  {placement.Failed, placement.Active, &report{Fresh: true}},
		"out":     {placement.Out, placement.Joining, &report{Fresh: true}},
		"leaving": {placement.Leaving, placement.Leaving, &report{Fresh: true}},
		"silent":  {placement.Out, placement.Out, nil},
		"behind":  {placement.Out, placement.Out, &report{}},
		"moved":   {placement.Out, placement.Out, &report{Fresh: true, Addr: "elsewhere"}},
	}
	var members []placement.Member
	s := &survey{reports: map[string]*report{}}
	for name, n := range nodes {
		members, s.reports[name] = append(members, placement.Member{Name: name, Region: "east", State: n.before}), n.report
	}
	p := must.Get(placement.New(members))
	s.region = p.Region("east")
	for _, m := range must.Get(p.Readmit(s.returned()...)).Members() {
		if m.State != nodes[m.Name].after {
			t.Errorf("the %s node is %s", m.Name, m.State)
		}
	}
}
