package life

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// outcomes returns each list of members that the leader can come to by itself, in whatever order the learners catch up.
func outcomes(r Membership) map[string]Membership {
	if leaver, _, swapping := r.Swap(); swapping {
		return outcomes(r.Without(leaver.Name))
	}
	all := map[string]Membership{}
	for _, s := range r.List {
		if s.Learner {
			maps.Copy(all, outcomes(r.WithVoter(s)))
		}
	}
	if len(all) == 0 {
		var names []string
		for _, s := range r.List {
			names = append(names, s.Name)
		}
		all[fmt.Sprint(names)] = r
	}
	return all
}

// changeSearch visits every order of the operators' commands and the leader's own steps.
type changeSearch struct {
	*testing.T
	seen map[string]bool
}

func (s changeSearch) visit(r Membership, newcomers []string) {
	state := fmt.Sprint(r.List, newcomers)
	if s.seen[state] {
		return
	}
	s.seen[state] = true
	size := s.finalSize(r)
	_, _, swapping := r.Swap()
	replaceable := []string{""}
	for _, member := range r.List {
		replaceable = append(replaceable, member.Name)
		if member.Learner && !swapping {
			s.visit(r.WithVoter(member), newcomers)
		}
		if rest := r.Without(member.Name); r.MayLeave(member.Name) && rest.Voters() > 0 {
			s.visit(rest, newcomers)
		}
	}
	if len(newcomers) == 0 {
		return
	}
	for _, replaces := range replaceable {
		for _, region := range []string{"a", "c", "d", newcomers[0]} {
			next, err := r.WithLearner(Member{Name: newcomers[0], Region: region}, replaces)
			if err != nil {
				continue
			}
			if grown := s.finalSize(next) - size; (grown == 0) != (replaces != "") {
				s.Fatalf("%+v ends with %d more voters than %+v", next.List, grown, r.List)
			}
			s.visit(next, newcomers[1:])
		}
	}
}

// finalSize fails unless the changes that have begun can end in only one way, with one voter in each region.
func (s changeSearch) finalSize(r Membership) int {
	all := slices.Collect(maps.Values(outcomes(r)))
	regions := map[string]bool{}
	for _, member := range all[0].List {
		regions[member.Region] = true
	}
	if len(all) > 1 || len(regions) != len(all[0].List) {
		s.Fatalf("%+v can end as %+v", r.List, all)
	}
	return len(regions)
}

func threeRegions() Membership {
	return MembershipOf([]Member{{Name: "a", Region: "a"}, {Name: "b", Region: "b"}, {Name: "c", Region: "c"}})
}

func TestNoOrderOfChangesLetsASwapAddAVote(t *testing.T) {
	s := changeSearch{t, map[string]bool{}}
	s.visit(threeRegions(), []string{"d", "e", "f"})
	t.Logf("%d states", len(s.seen))
}

func TestOnlyOneOfTwoStoredSuccessorsGetsAVote(t *testing.T) {
	r := threeRegions()
	for _, name := range []string{"d", "e"} {
		r.List = append(r.List, MemberState{Member: Member{Name: name, Region: name}, Learner: true, Replaces: "c"})
	}
	if got := slices.Sorted(maps.Keys(outcomes(r))); !slices.Equal(got, []string{"[a b d]", "[a b e]"}) {
		t.Errorf("the log can end with %v", got)
	}
}
