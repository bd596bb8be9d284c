package bulk

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/storage/replica"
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
	return newStaging(&replica.Routes{Self: p.Member("a1"), Placement: p}, p.Copies(nil), 0)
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
	for _, o := range s.chooseRelays(map[string]int{"b0": 1, "c1": chancesToFail}, false) {
		for _, target := range o.Targets {
			got = append(got, target.Name)
		}
	}
	if fmt.Sprint(got) != "[a1 a0 b1 b0]" {
		t.Fatal(got)
	}
}

// wideStaging returns a staging for one region of the given shape, whose nodes are named cell-number.
func wideStaging(t *testing.T, cells, width int) *staging {
	var members []placement.Member
	for i := range cells * width {
		members = append(members, placement.Member{Name: fmt.Sprint(i/width, "-", i%width), Region: "a", Cell: i / width})
	}
	p, err := placement.New(members)
	if err != nil {
		t.Fatal(err)
	}
	return newStaging(&replica.Routes{Self: p.Member("0-0"), Placement: p}, p.Copies(nil), 0)
}

func TestNoRelaySendsMoreThanThreeCopies(t *testing.T) {
	for _, shape := range [][2]int{{1, 1}, {1, 20}, {2, 4}, {3, 1}, {10, 20}, {64, 4}} {
		reached := map[string]int{}
		var follow func(o order)
		follow = func(o order) {
			reached[o.Targets[0].Name]++
			sent := 0
			for _, next := range o.onward() {
				if sent += next.slots().Len(); next.patience() >= o.patience() {
					t.Errorf("%v: a relay would be given up before one behind it", shape)
				}
				follow(next)
			}
			if sent > 3*ident.Slots || len(o.onward()) > shape[1]+1 {
				t.Errorf("%v: a relay sends %d slots to %d nodes", shape, sent, len(o.onward()))
			}
		}
		follow(wideStaging(t, shape[0], shape[1]).chooseRelays(nil, false)[0])
		if counts := slices.Collect(maps.Values(reached)); len(counts) != shape[0]*shape[1] || slices.Max(counts) != 1 {
			t.Errorf("%v: reached %v", shape, reached)
		}
	}
}

func TestThoseLeftOverDependOnNoNodeThatMayBeDead(t *testing.T) {
	s := wideStaging(t, 3, 2)
	s.hold("1-0", "1-1")
	o := s.chooseRelays(map[string]int{"0-0": 1, "0-1": 1, "2-0": 1, "2-1": 1}, false)[0]
	if _, proven := s.holders[o.Targets[0].Name]; !proven || len(o.onward()) != 4 || len(o.Targets) != 5 {
		t.Fatalf("%s relays to %d of %d targets", o.Targets[0].Name, len(o.onward()), len(o.Targets))
	}
}

func TestAfterARelayFailsTheNextIsInAnotherCell(t *testing.T) {
	s := wideStaging(t, 2, 8)
	for range 20 {
		if relay := s.chooseRelays(map[string]int{"0-3": 1}, false)[0].Targets[0]; relay.Group != 1 {
			t.Fatalf("%s may have failed with its cell", relay.Name)
		}
	}
}

func TestACopyThatMayBeRemovedCountsOnlyWithItsHeirs(t *testing.T) {
	leaving, joining := placement.Member{Name: "old", State: placement.Leaving}, placement.Member{Name: "new", State: placement.Joining}
	inOtherCell := placement.Member{Name: "new", Cell: 1}
	for name, c := range map[string]struct {
		members          []placement.Member
		serving, copying []string
		partly, durable  bool
	}{
		"only the node that leaves":       {members: []placement.Member{leaving, joining}, serving: []string{"old"}},
		"it and its heir":                 {members: []placement.Member{leaving, joining}, serving: []string{"old"}, copying: []string{"new"}, durable: true},
		"its heir lacks a part":           {members: []placement.Member{leaving, joining}, serving: []string{"old"}, copying: []string{"new"}, partly: true},
		"only the cell that leaves":       {members: []placement.Member{leaving, inOtherCell}, serving: []string{"old"}},
		"it and the cell that stays":      {members: []placement.Member{leaving, inOtherCell}, serving: []string{"old"}, copying: []string{"new"}, durable: true},
		"only a cell that is still new":   {members: []placement.Member{{Name: "old", Cell: 1}, joining}, serving: []string{"new"}},
		"only the owner, as a node joins": {members: []placement.Member{{Name: "old"}, joining}, serving: []string{"old"}, durable: true},
	} {
		for i := range c.members {
			c.members[i].Region = "a"
		}
		p, err := placement.New(c.members)
		if err != nil {
			t.Fatal(err)
		}
		s := newStaging(&replica.Routes{Placement: p}, p.Copies(nil), 0)
		s.hold(c.serving...)
		for _, name := range c.copying {
			s.holders[name], s.partly[name] = ident.SlotSet{}, c.partly
		}
		if err := s.checkDurable(); (err == nil) != c.durable {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheCellsOfTheRegionShareTheValidationOfALoad(t *testing.T) {
	var members []placement.Member
	for _, name := range []string{"a00", "a01", "a10", "a11", "b00"} {
		members = append(members, placement.Member{Name: name, Addr: name, Region: name[:1], Cell: int(name[1] - '0'), State: placement.Active})
	}
	p, err := placement.New(members)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		holders  []string
		failures map[string]int
		isShared bool
		want     [][]string
	}{
		{[]string{"a00", "a01", "a10", "a11", "b00"}, nil, true, [][]string{{"a00", "a01", "a10", "a11"}}},
		{[]string{"a00", "a01", "a10", "a11", "b00"}, nil, false, [][]string{{"a00", "a01"}, {"a10", "a11"}}},
		{[]string{"a00", "a01", "a10", "a11", "b00"}, map[string]int{"a11": 1}, true, [][]string{{"a00", "a01", "a10"}}},
		{[]string{"a00", "b00"}, nil, true, [][]string{{"a00", "b00"}}},
	} {
		s := newStaging(&replica.Routes{Self: p.Member("a00"), Placement: p}, p.Copies(nil), 0)
		s.hold(c.holders...)
		chosen, err := s.verifiers(c.failures, c.isShared)
		var names []string
		var all ident.SlotSet
		for _, node := range chosen {
			if !all.Intersect(node.Slots).Empty() || !node.Slots.Minus(s.holders[node.Name]).Empty() {
				t.Errorf("%+v: %s has slots that it lacks, or that another has", c, node.Name)
			}
			if len(chosen) == 4 && node.Slots.Len() > ident.Slots/3 {
				t.Errorf("%+v: %s has %d slots", c, node.Name, node.Slots.Len())
			}
			names, all = append(names, node.Name), all.Union(node.Slots)
		}
		if err != nil || all != ident.AllSlots() || !slices.ContainsFunc(c.want, func(want []string) bool { return slices.Equal(names, want) }) {
			t.Errorf("%+v: %v have %d slots: %v", c, names, all.Len(), err)
		}
	}
}
