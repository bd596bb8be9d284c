package bulk

import (
	"fmt"
	"testing"

	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/placement"
	"quillhouse.example/pemba/internal/replica"
)

// stagingOver returns a staging for regions a, b and so on, each of one cell of two nodes: a0, a1, b0...
func stagingOver(t *testing.T, regions int) *staging {
	var members []placement.Member
	for i := range 2 * regions {
		region := string(rune('a' + i/2))
		members = append(members, placement.Member{Name: fmt.Sprint(region, i%2), Region: region})
	}
	p, err := placement.New(members)
	if err != nil {
		t.Fatal(err)
	}
	return newStaging(&replica.Routes{Self: p.Member("a1"), Placement: p}, &replica.Snapshot{})
}

func (s *staging) hold(names ...string) {
	for _, name := range names {
		s.holders[name] = s.routes.Placement.Slots(name)
	}
}

func TestEverySlotNeedsAMajorityOfRegions(t *testing.T) {
	for _, c := range []struct {
		regions int
		holders []string
		durable bool
	}{
		{1, []string{"a0", "a1"}, true},
		{1, []string{"a0"}, false},
		{2, []string{"a0", "a1"}, false},
		{3, []string{"a0", "a1", "c0", "c1"}, true},
		{3, []string{"a0", "a1", "b0", "c0"}, false},
		{5, []string{"a0", "a1", "b0", "b1", "c0", "d0"}, false},
	} {
		s := stagingOver(t, c.regions)
		s.hold(c.holders...)
		if err := s.checkDurable(); (err == nil) != c.durable {
			t.Errorf("%v in %d regions: %v", c.holders, c.regions, err)
		}
	}
}

func TestAHolderThatServesNothingDoesNotCount(t *testing.T) {
	s := stagingOver(t, 3)
	s.hold("a0", "a1", "b0")
	s.holders["b1"] = ident.SlotSet{}
	if s.checkDurable() == nil {
		t.Fatal("b1 is refilling, and may never apply its share")
	}
}

func TestARelayThatFailedIsNotChosenAgain(t *testing.T) {
	s := stagingOver(t, 4)
	s.hold("c0", "d0", "d1")
	var got []string
	for _, o := range s.chooseRelays(map[string]int{"b0": 1, "c1": chancesToFail}) {
		for _, target := range o.Targets {
			got = append(got, target.Name)
		}
	}
	if fmt.Sprint(got) != "[a1 a0 b1 b0]" {
		t.Fatal(got)
	}
}
